package process_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/payword"
)

func TestBrokerCutOffFromTheSettingsShardFollowsAChange(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: gatewayCount, Partitionable: true, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 4
	}})
	// ownShard is led by a broker without a replica of shard 0.
	var settingsShard, ownShard admin.ShardStatus
	findShards := func() bool {
		shards := testutil.Must(h.admin.GetStatus(h.ctx)).Shards
		index := slices.IndexFunc(shards, func(shard admin.ShardStatus) bool {
			return shard.Serving && !slices.ContainsFunc(shards[0].Replicas, func(replica admin.ReplicaStatus) bool { return replica.Broker == shard.Leader })
		})
		settingsShard, ownShard = shards[0], shards[max(index, 0)]
		return index > 0 && settingsShard.Serving
	}
	h.waitUntil("a broker without shard 0 leads a shard", findShards)
	subject, accountKey := "", testutil.Must(h.Config.LoadAccountKey())
	for number := 0; subject == "" || payword.DeriveAccountID(accountKey, subject).Shard(h.Config.ShardCount) != ownShard.Shard; number++ {
		subject = fmt.Sprint("viewer-", number)
	}
	viewer, cutOff := h.connectDevice(subject, 0), cluster.Broker(ownShard.Leader)
	testutil.RequireNoError(t, h.Block(cutOff, cluster.Broker(settingsShard.Leader)))
	testutil.Must(h.admin.UpdateSettings(h.ctx, func(settings *admin.Settings) { settings.QualityPrice = 777_000 }))
	h.waitUntil("the shard quotes the new price", func() bool { return testutil.Must(viewer.GetEntitlement(h.ctx)).QualityPrice == 777_000 })
}
