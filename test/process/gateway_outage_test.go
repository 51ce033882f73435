package process_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

func TestOutageOfAllGatewaysExpiresNoToken(t *testing.T) {
	t.Parallel()
	const redemptionWindow = 20 * time.Second
	h := startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Payments.Price, settings.Payments.Fee = 2, price, fee
		settings.Payments.SpendWindow, settings.Payments.RedemptionWindow = time.Second, redemptionWindow
		settings.Payments.EpochLength, settings.Payments.AllowShortWindows = time.Second, true
	}})
	payer, payee := h.connectPair()
	chain := h.openChain(payer, payee, 100)
	for _, gateway := range h.ListRole(config.RoleGateway) {
		testutil.RequireNoError(t, h.Kill(gateway))
	}
	time.Sleep(redemptionWindow + 6*time.Second)
	testutil.RequireNoError(t, h.Restart(cluster.Gateway(1)))
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, cluster.Gateway(1)))
	result := h.redeemUntilFinal(h.connectDevice(payee.subject, 0), chain.buildRedeem(10, true))
	testutil.RequireEqual(t, "code of the redemption", result.Code, protocol.CodeOK)
}

func TestBrokerThatNoGatewayReachesHandsItsShardsOver(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: 1, Partitionable: true, Configure: func(settings *config.Cluster) { settings.ShardCount = 3 }})
	countLedShards := func() int { return testutil.Must(h.admin.GetStatus(h.ctx)).Brokers[2].LeaderCount }
	h.waitUntil("broker 3 leads a shard", func() bool { return countLedShards() > 0 })
	testutil.RequireNoError(t, h.Block(cluster.Gateway(1), cluster.Broker(3)))
	h.waitUntil("the gateway has lost that shard", func() bool { return h.countServedShards() < 3 })
	h.waitUntil("the gateway reaches every shard", func() bool { return h.countServedShards() == 3 })
	testutil.RequireNoError(t, h.Heal(cluster.Gateway(1)))
	h.waitUntil("broker 3 leads a shard again", func() bool { return countLedShards() > 0 })
}

// countServedShards reads the metrics of the first gateway.
func (h *harness) countServedShards() int { return h.countServedShardsAt(0) }

func (h *harness) countServedShardsAt(gatewayIndex int) int {
	metrics := testutil.Must(testutil.FetchText(h.viewerTLS, "https://"+h.Config.Gateways[gatewayIndex].AdminAddress+"/metrics"))
	return testutil.Must(strconv.Atoi(regexp.MustCompile(`(?m)^chunkpay_gateway_served_shards\S* (\d+)$`).FindStringSubmatch(metrics)[1]))
}

func TestBrokerThatOnlyAWithdrawnGatewayReachesHandsItsShardsOver(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 3, GatewayCount: 2, Partitionable: true, Configure: func(settings *config.Cluster) { settings.ShardCount = 3 }})
	countLedShards := func() int { return testutil.Must(h.admin.GetStatus(h.ctx)).Brokers[2].LeaderCount }
	h.waitUntil("broker 3 leads one shard", func() bool { return countLedShards() == 1 })
	// Gateway 2 then withdraws, since gateway 1 reaches more shards.
	testutil.RequireNoError(t, h.Block(cluster.Gateway(2), cluster.Broker(1)))
	testutil.RequireNoError(t, h.Block(cluster.Gateway(2), cluster.Broker(2)))
	testutil.RequireNoError(t, h.Block(cluster.Gateway(1), cluster.Broker(3)))
	h.waitUntil("gateway 1 has lost that shard", func() bool { return h.countServedShards() < 3 })
	h.waitUntil("gateway 1 reaches every shard", func() bool { return h.countServedShards() == 3 })
	testutil.RequireNoError(t, h.Heal(cluster.Gateway(2)))
	testutil.RequireNoError(t, h.Heal(cluster.Gateway(1)))
	h.waitUntil("broker 3 leads a shard again", func() bool { return countLedShards() > 0 })
}

func TestOneOfTwoGatewaysWithEquallyManyShardsGetsThemAll(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 3, GatewayCount: 2, Partitionable: true, Configure: func(settings *config.Cluster) { settings.ShardCount = 3 }})
	h.waitUntil("each broker leads one shard", func() bool {
		brokers := testutil.Must(h.admin.GetStatus(h.ctx)).Brokers
		return brokers[0].LeaderCount == 1 && brokers[1].LeaderCount == 1 && brokers[2].LeaderCount == 1
	})
	countMostShards := func() int { return max(h.countServedShardsAt(0), h.countServedShardsAt(1)) }
	testutil.RequireNoError(t, h.Block(cluster.Gateway(1), cluster.Broker(3)))
	testutil.RequireNoError(t, h.Block(cluster.Gateway(2), cluster.Broker(1)))
	h.waitUntil("each gateway has lost a shard", func() bool { return countMostShards() < 3 })
	h.waitUntil("one gateway reaches every shard", func() bool { return countMostShards() == 3 })
}
