package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

func TestConsecutiveSlowRepliesCauseFewDials(t *testing.T) {
	for _, testCase := range []struct {
		dialDelay, replyDelay time.Duration
		maxDialCount          int
	}{
		{500 * time.Millisecond, timing.FailoverDelay + 250*time.Millisecond, 2},
		// replacementBackoff allows three speculative dials in these 145 s.
		{2 * time.Second, timing.ReplyTimeout - time.Second, 4},
	} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice")
			requireBalanceRead(t, client)
			f.setDialDelay(testCase.dialDelay)
			f.setReplyDelay(testCase.replyDelay)
			for range 5 {
				requireBalanceRead(t, client)
			}
			if dialCount := f.countDials(); dialCount > testCase.maxDialCount {
				t.Errorf("%+v: dial count is %d", testCase, dialCount)
			}
			testutil.RequireEqual(t, "Connections", client.Stats().Connections, 1)
		})
	}
}

func TestLeavingAGatewayWithoutTheLedgerCostsOneDial(t *testing.T) {
	for _, fault := range []hostFault{hostCutOff, hostBlackholed} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			pool := &faultyPool{service: f.fakeService}
			client := f.startClient("alice", func(config *Config) { config.Dialer = pool })
			pool.fault.Store(fault)
			start := time.Now()
			requireBalanceRead(t, client)
			if elapsed := time.Since(start); elapsed < timing.FailoverDelay || elapsed > failoverTarget {
				t.Errorf("%s: the read took %v, expected %v to %v", fault, elapsed, timing.FailoverDelay, failoverTarget)
			}
			testutil.RequireEqual(t, "dial count", f.countDials(), 2)
		})
	}
}

func TestOneLateReplyDoesNotBlockALaterFailover(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pool := &faultyPool{service: f.fakeService}
		client := f.startClient("alice", func(config *Config) { config.Dialer = pool })
		f.setDialDelay(time.Hour)
		f.setReplyDelay(timing.FailoverDelay + time.Second/2)
		requireBalanceRead(t, client)
		f.setDialDelay(0)
		f.setReplyDelay(0)
		advanceTime(5 * time.Second)
		pool.fault.Store(hostHung)
		ctx, cancel := context.WithTimeout(t.Context(), failoverTarget)
		defer cancel()
		testutil.Must(client.GetBalance(ctx))
	})
}

// A gateway that resumes after a pause has lost its brokers for a moment.
func TestLateRefusalDoesNotBlockALaterFailover(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pool := &faultyPool{service: f.fakeService}
		client := f.startClient("alice", func(config *Config) { config.Dialer = pool })
		f.setDialDelay(time.Hour)
		f.setReplyDelay(timing.FailoverDelay + time.Second/2)
		f.interceptNext(1, protocol.TypeGetBalance, protocol.NewError(protocol.CodeUnavailable), false)
		time.AfterFunc(time.Second, func() { f.setReplyDelay(0) })
		requireBalanceRead(t, client)
		f.setDialDelay(0)
		advanceTime(5 * time.Second)
		pool.fault.Store(hostHung)
		ctx, cancel := context.WithTimeout(t.Context(), failoverTarget)
		defer cancel()
		_, err := client.GetBalance(ctx)
		testutil.RequireNoError(t, err)
	})
}

// The first link hangs before it is stable, and the only reply on the second comes before that is.
func TestIdleClientLeavesASecondHungGateway(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		for range 3 {
			f.interceptNext(1, protocol.TypeGetBalance, nil, true)
			start := time.Now()
			requireBalanceRead(t, client)
			testutil.RequireEqual(t, "latency", time.Since(start).Round(time.Second), timing.FailoverDelay)
			advanceTime(timing.StableConnectionAge)
		}
	})
}

func TestFirstLoginLeavesAHungAddress(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pool := &faultyPool{service: f.fakeService}
		pool.fault.Store(hostHung)
		client := f.startClient("alice", func(config *Config) { config.Address, config.Dialer = "a:1", pool })
		ctx, cancel := context.WithTimeout(t.Context(), failoverTarget)
		defer cancel()
		testutil.RequireNoError(t, client.WaitConnected(ctx))
	})
}

func TestCloseLeavesADeadHostDespiteTheBackoff(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pool := &faultyPool{service: f.fakeService}
		uploader := f.startClient("uploader", func(config *Config) { config.Dialer = pool })
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		pool.fault.Store(hostDead)
		f.setDialDelay(time.Hour)
		// The dial after 57 s for the redemption and 3 s of silence has timed out.
		advanceTime(time.Minute + replacementTimeout + time.Second)
		f.setDialDelay(0)
		ctx, cancel := context.WithTimeout(t.Context(), timing.ClosingDialDelay+time.Second)
		defer cancel()
		testutil.RequireNoError(t, uploader.Close(ctx))
	})
}

// tcpBalancer is a faultyPool that passes TCP through, so that a hung host also stalls the TLS handshake.
type tcpBalancer struct{ *faultyPool }

func (b tcpBalancer) Dial(ctx context.Context, address string) (Conn, error) {
	conn, err := b.faultyPool.Dial(ctx, address)
	if _, isFirstHost := conn.(faultyConn); isFirstHost && b.fault.Load() == hostHung {
		<-ctx.Done()
		return nil, errors.Join(ctx.Err(), conn.Close())
	}
	return conn, err
}

// readAfterHang returns the error of a read whose speculative dial reaches the hung gateway again, through
// dialer, which is a balancer without health checks in front of pool.
func (f *fixture) readAfterHang(pool *faultyPool, dialer Dialer) error {
	client := f.startClient("alice", func(config *Config) { config.Directory, config.Dialer = StaticGateways(balancerAddress), dialer })
	pool.dialCount.Add(1) // Another client has taken the turn of the working gateway.
	pool.fault.Store(hostHung)
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*failoverTarget)
	defer cancel()
	_, err := client.GetBalance(ctx)
	return err
}

func TestClientLeavesAHungGatewayBehindATLSBalancer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pool := &faultyPool{service: f.fakeService}
		testutil.RequireNoError(t, f.readAfterHang(pool, pool))
	})
}

func TestBalancerKeepsAClientOnItsHungGateway(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pool := &faultyPool{service: f.fakeService}
		testutil.ExpectBug(t, "K18", f.readAfterHang(pool, tcpBalancer{pool}))
	})
}

func TestHungPoolBehindATLSBalancerCausesFewDials(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice", func(config *Config) { config.Directory = StaticGateways(balancerAddress) })
		f.Update(func() { f.Intercept = func(protocol.RawMessage) (*Error, bool) { return nil, true } })
		client.RefreshBalance()
		advanceTime(90 * time.Second)
		testutil.RequireEqual(t, "dial count", f.countDials(), 2+timing.MaxBalancerRetries)
	})
}
