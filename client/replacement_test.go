package client

import (
	"context"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func (f *fixture) setDialDelay(delay time.Duration) {
	f.update(func() { f.dialDelays = map[string]time.Duration{"a:1": delay, "b:1": delay} })
}

func TestRequestMovesFromASilentGatewayToAnother(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		for range 2 {
			advanceTime(stableConnectionAge)
			requireBalanceRead(t, client)
			f.interceptNext(1, protocol.TypeGetBalance, nil, true)
			start := time.Now()
			requireBalanceRead(t, client)
			testutil.RequireEqual(t, "latency", time.Since(start).Round(time.Second), suspicionDelay)
		}
		if len(f.dials) != 3 || f.dials[0].address == f.dials[1].address || f.dials[1].address == f.dials[2].address {
			t.Errorf("dials are %v, expected 3 that alternate between the gateways", f.dials)
		}
	})
}

// monitoredDialer gives its first connection a host that is silent from lostAt.
type monitoredDialer struct {
	Dialer
	lostAt time.Time
}

type monitoredConn struct {
	Conn
	lostAt time.Time
}

func (c monitoredConn) readHostSilence() time.Duration { return max(time.Since(c.lostAt), 0) }

func (d *monitoredDialer) Dial(ctx context.Context, address string) (Conn, error) {
	conn, err := d.Dialer.Dial(ctx, address)
	monitored := monitoredConn{conn, d.lostAt}
	d.lostAt = d.lostAt.Add(time.Hour)
	return monitored, err
}

func TestIdleClientLeavesASilentHost(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice", func(config *Config) {
			config.Dialer = &monitoredDialer{config.Dialer, time.Now().Add(40 * time.Second)}
		})
		f.takeFrames("alice")
		advanceTime(50 * time.Second)
		f.requireFrames("alice")
		advanceTime(5 * time.Second)
		f.requireFrames("alice", []protocol.Type{protocol.TypeHello})
		testutil.RequireEqual(t, "Connections", client.Stats().Connections, 2)
		testutil.RequireEqual(t, "Connected", client.Connected(), true)
	})
}

func TestCongestedLinkIsKeptAndCostsOneDial(t *testing.T) {
	for _, delays := range []struct{ dial, reply time.Duration }{
		{2 * promptHandshakeTimeout, replyTimeout - time.Second},
		{promptHandshakeTimeout / 2, suspicionDelay + promptHandshakeTimeout/4},
	} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice")
			requireBalanceRead(t, client)
			f.setDialDelay(delays.dial)
			f.setReplyDelay(delays.reply)
			for range 5 {
				requireBalanceRead(t, client)
			}
			testutil.RequireEqual(t, "dial count", f.countDials(), 2)
			testutil.RequireEqual(t, "Connections", client.Stats().Connections, 1)
		})
	}
}
