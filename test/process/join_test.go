package process_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

// lossyDialer is a Dialer whose connections discard all input while isLossy is set.
type lossyDialer struct {
	client.Dialer
	isLossy atomic.Bool
}

type lossyConn struct {
	client.Conn
	dialer *lossyDialer
}

func (d *lossyDialer) Dial(ctx context.Context, address string) (client.Conn, error) {
	conn, err := d.Dialer.Dial(ctx, address)
	return lossyConn{conn, d}, err
}

func (c lossyConn) ReadFrame() ([]byte, error) {
	for {
		if frame, err := c.Conn.ReadFrame(); err != nil || !c.dialer.isLossy.Load() {
			return frame, err
		}
	}
}

func TestJoinWhoseReplyAndGatewayAreLostStrandsNoEscrow(t *testing.T) {
	t.Parallel()
	t.Run("uploaders on another gateway", func(t *testing.T) { testLostJoin(t, false) })
	t.Run("uploaders on the lost gateway", func(t *testing.T) { testLostJoin(t, true) })
}

func testLostJoin(t *testing.T, sharesGateway bool) {
	t.Parallel()
	h := startCluster(t)
	var gatewayIndex atomic.Int32
	listGateway := func(ctx context.Context) (*client.Directory, error) {
		return client.StaticGateways(h.Config.Gateways[gatewayIndex.Load()].Address)(ctx)
	}
	uploaderDirectory := listGateway
	if !sharesGateway {
		uploaderDirectory = client.StaticGateways(h.Config.Gateways[1].Address)
	}
	var uploaders []swarmMember
	for range 6 {
		uploaders = append(uploaders, h.joinSwarmThrough(uploaderDirectory, h.createAccount(payword.Cash, 0), 5000))
	}
	dialer, peers := new(lossyDialer), make(chan []client.Candidate, 8)
	joiner := h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), 0, func(settings *client.Config) {
		dialer.Dialer, settings.Dialer = settings.Dialer, dialer
		settings.Directory = listGateway
		settings.Handlers.Peers = func(candidates []client.Candidate) { peers <- candidates }
	})
	testutil.RequireNoError(t, joiner.Announce(client.Announce{Title: "title", Transports: 1}))
	h.waitUntil("the tracker lists the uploaders", func() bool {
		joiner.FindPeers(12)
		return len(receiveEvent(h, peers)) == len(uploaders)
	})

	observer := h.connectDevice(joiner.subject, 1)
	dialer.isLossy.Store(true)
	joiner.FindAndFundPeers(12, 3)
	h.waitUntil("the chains are open", func() bool { return h.readBalance(observer).Escrow > 0 })
	// No process that has handled the join survives.
	testutil.RequireNoError(t, h.Kill(config.Identity{Role: config.RoleGateway, ID: h.Config.Gateways[0].ID}))
	for _, broker := range h.Config.Brokers {
		identity := config.Identity{Role: config.RoleBroker, ID: broker.ID}
		testutil.RequireNoError(t, h.Kill(identity))
		testutil.RequireNoError(t, h.Restart(identity))
	}
	dialer.isLossy.Store(false)
	gatewayIndex.Store(1)

	receiveEvent(h, peers)
	h.waitUntil("the tracker lists the uploaders again", func() bool {
		joiner.FindPeers(12)
		return len(receiveEvent(h, peers)) == len(uploaders)
	})
	h.waitUntil("the escrow is refunded", func() bool {
		for _, uploader := range uploaders {
			testutil.RequireNoError(t, uploader.Flush(h.ctx))
		}
		return h.readBalance(joiner) == client.Balance{Allowance: ampleFunds}
	})
	h.requireBalancedAudit()
}
