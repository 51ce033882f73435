package process_test

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/cluster"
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
