package process_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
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
	testutil.RequireEqual(t, "quality price of the shard", testutil.Must(viewer.GetEntitlement(h.ctx)).QualityPrice, 777_000)
}

// startSplitCluster starts four brokers, of which near cannot reach far.
func startSplitCluster(t *testing.T) (h *harness, near, far []config.Identity) {
	h = startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: gatewayCount, Partitionable: true, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 4
	}})
	// Two replicas of shard 0 are on one side. Some other shard has its majority on the other.
	replicas := testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Replicas[:2]
	for _, broker := range h.ListRole(config.RoleBroker) {
		if slices.ContainsFunc(replicas, func(replica admin.ReplicaStatus) bool { return replica.Broker == broker.ID }) {
			near = append(near, broker)
		} else {
			far = append(far, broker)
		}
	}
	for _, first := range near {
		for _, second := range far {
			testutil.RequireNoError(t, errors.Join(h.Block(first, second), h.Block(second, first)))
		}
	}
	h.waitUntil("the rollout is changed", func() bool {
		_, err := h.admin.UpdateSettings(h.ctx, func(settings *admin.Settings) { settings.RolloutPercent = 50 })
		return err == nil
	})
	return h, near, far
}

func TestRefusedPriceDoesNotBlockTheKillSwitch(t *testing.T) {
	t.Parallel()
	h, _, _ := startSplitCluster(t)
	before := testutil.Must(h.admin.GetSettings(h.ctx))
	// With a token, the command sends no order when the ledger is slow to refuse.
	h.requireOutput("settings --quality-price 777000 --rollout 0 --admin-token "+h.connectAdmin(0).token, false, "prices and windows cannot change")
	after := testutil.Must(h.admin.GetSettings(h.ctx))
	testutil.RequireEqual(t, "rollout", after.RolloutPercent, 0)
	testutil.RequireEqual(t, "quality price", after.QualityPrice, before.QualityPrice)
}

func TestBrokerIsAddedAndPeersAreSwitchedOffWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 4 }})
	// Shard 0 keeps two replicas. Some other shard has its majority on the two brokers that fail.
	viewer, survivors := h.connectWelcomedDevice("viewer", 0), testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Replicas[:2]
	for _, broker := range h.ListRole(config.RoleBroker) {
		if !slices.ContainsFunc(survivors, func(replica admin.ReplicaStatus) bool { return replica.Broker == broker.ID }) {
			testutil.RequireNoError(t, h.Kill(broker))
		}
	}
	h.waitUntil("shard 0 serves, and another is down", func() bool {
		status := testutil.Must(h.admin.GetStatus(h.ctx))
		return status.Shards[0].Serving && !status.Serving
	})
	addresses := testutil.Must(h.ReserveAddresses(2))
	h.requireOutput(fmt.Sprintf("broker add 9 --spare --address %s --admin-address %s", addresses[0], addresses[1]), true, "is a member")
	// With a token, the command sends no signed order, so the change is that of the ledger.
	h.requireOutput("settings --rollout 0 --admin-token "+h.connectAdmin(int(survivors[0].Broker)-1).token, true, "rollout        0%")
	h.waitForPeersEnabled(viewer, false)
	h.requireOutput("settings --price 200", false, "prices and windows cannot change")
}

func TestPricesDoNotChangeWhileAShardIsCutOff(t *testing.T) {
	t.Parallel()
	h, near, far := startSplitCluster(t)
	setPrice := func(settings *admin.Settings) { settings.QualityPrice = 777_000 }
	connection, changed := h.connectAdmin(int(near[0].ID)-1), testutil.Must(h.admin.GetSettings(h.ctx))
	setPrice(changed)
	status := connection.callUntilFinal(http.MethodPut, admin.PathSettings, "price", string(testutil.Must(json.Marshal(changed))))
	testutil.RequireEqual(t, "status of the change", status, http.StatusConflict)
	if _, err := h.admin.UpdateSettings(h.ctx, setPrice); err == nil || !strings.Contains(err.Error(), "prices and windows cannot change") {
		t.Fatalf("the change ended with %v, expected a refusal that names the shard", err)
	}
	testutil.RequireEqual(t, "revision", testutil.Must(h.admin.GetSettings(h.ctx)).Revision, changed.Revision)

	for _, broker := range far {
		testutil.RequireNoError(t, h.Heal(broker))
	}
	h.waitUntil("the price is changed", func() bool {
		_, err := h.admin.UpdateSettings(h.ctx, setPrice)
		return err == nil
	})
}
