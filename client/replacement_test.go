package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// failoverTarget is the time in which a request that meets a failed host completes elsewhere.
const failoverTarget = 6 * time.Second

// hostFault is the state of the first host of a faultyPool.
type hostFault string

const (
	// hostDead answers no dial and no frame.
	hostDead hostFault = "dead"
	// hostHung accepts a dial, and answers no frame.
	hostHung hostFault = "hung"
	// hostCutOff refuses ledger requests at once, and hostBlackholed after the router's timeout.
	hostCutOff     hostFault = "cut off"
	hostBlackholed hostFault = "blackholed"
	// hostWithoutKeys refuses logins.
	hostWithoutKeys hostFault = "without login keys"
)

// faultyPool is a Dialer that shows no TCP handshake, as in a browser. With several addresses,
// its first host is the address that is dialed first. With one, dials alternate between two hosts.
type faultyPool struct {
	service      *fakeService
	firstAddress atomic.Pointer[string]
	dialCount    atomic.Int32
	fault        atomic.Value
}

type faultyConn struct {
	*fakeservice.Conn
	pool *faultyPool
}

const balancerAddress = "balancer:1"

func (p *faultyPool) Dial(ctx context.Context, address string) (Conn, error) {
	p.firstAddress.CompareAndSwap(nil, &address)
	if address != *p.firstAddress.Load() || address == balancerAddress && p.dialCount.Add(1)%2 == 0 {
		return p.service.Dial(ctx, address)
	}
	if p.fault.Load() == hostDead {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := p.service.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return faultyConn{conn.(*fakeservice.Conn), p}, nil
}

func (c faultyConn) WriteFrame(frame []byte) error {
	for len(frame) > 0 {
		message, rest, _ := protocol.SplitMessage(frame)
		refuse := func(refusal *Error, delay time.Duration) {
			reply := protocol.AppendMessage(nil, message.RequestID(), refusal)
			time.AfterFunc(delay, func() { c.Output <- reply })
		}
		switch fault := c.pool.fault.Load(); {
		case fault == hostDead || fault == hostHung:
		case fault == hostWithoutKeys && message.Type() == protocol.TypeHello:
			refuse(&Error{Reason: protocol.CodeUnavailable, RetryAfterMillis: 60_000}, 0)
			return nil
		case fault == hostCutOff && message.Type() != protocol.TypeHello:
			refuse(protocol.NewError(protocol.CodeUnavailable), 0)
		case fault == hostBlackholed && message.Type() != protocol.TypeHello:
			refuse(protocol.NewError(CodeUnknown), 1400*time.Millisecond)
		default:
			_ = c.Conn.WriteFrame(message)
		}
		frame = rest
	}
	return nil
}

func TestRequestAndLoginCompleteElsewhere(t *testing.T) {
	for _, addresses := range [][]string{{"a:1", "b:1"}, {balancerAddress}} {
		for _, fault := range []hostFault{hostDead, hostHung, hostCutOff, hostBlackholed, hostWithoutKeys} {
			for _, precedesLogin := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v/%s/precedesLogin=%v", addresses, fault, precedesLogin), func(t *testing.T) {
					runSimulated(t, func(t *testing.T, f *fixture) {
						pool := &faultyPool{service: f.fakeService}
						if precedesLogin {
							pool.fault.Store(fault)
						}
						client := f.startClient("alice", func(config *Config) { config.Directory, config.Dialer = StaticGateways(addresses...), pool })
						pool.fault.Store(fault)
						ctx, cancel := context.WithTimeout(t.Context(), failoverTarget)
						defer cancel()
						_, err := client.GetBalance(ctx)
						testutil.RequireNoError(t, err)
					})
				})
			}
		}
	}
}

func TestRequestMovesFromASilentGatewayToAnother(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		for range 2 {
			advanceTime(timing.StableConnectionAge)
			requireBalanceRead(t, client)
			f.interceptNext(1, protocol.TypeGetBalance, nil, true)
			start := time.Now()
			requireBalanceRead(t, client)
			testutil.RequireEqual(t, "latency", time.Since(start).Round(time.Second), timing.FailoverDelay)
		}
		if len(f.Dials) != 3 || f.Dials[0].Address == f.Dials[1].Address || f.Dials[1].Address == f.Dials[2].Address {
			t.Errorf("dials are %v, expected 3 that alternate between the gateways", f.Dials)
		}
	})
}

func TestIdleClientLeavesAGatewayThatSendsNoPing(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		f.findConn(client).Heartbeat.Stop()
		f.takeFrames("alice")
		advanceTime(protocol.IdleTimeout - time.Second)
		f.requireFrames("alice")
		advanceTime(2 * time.Second)
		f.requireFrames("alice", []protocol.Type{protocol.TypeHello, protocol.TypeAcceptExtensions})
		testutil.RequireEqual(t, "Connections", client.Stats().Connections, 2)
		testutil.RequireEqual(t, "Connected", client.Connected(), true)
	})
}

func TestCongestedLinkIsKept(t *testing.T) {
	for _, testCase := range []struct {
		dialDelay, replyDelay time.Duration
		maxDialCount          int
	}{
		{time.Hour, 20 * time.Second, 2},
		{time.Hour, 5 * time.Minute, 7},
		// The new link is as slow as the old one.
		{0, timing.FailoverDelay + time.Second, 2},
	} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice")
			f.setDialDelay(testCase.dialDelay)
			f.setReplyDelay(testCase.replyDelay)
			requireBalanceRead(t, client)
			if dialCount := f.countDials(); dialCount > testCase.maxDialCount {
				t.Errorf("%+v: dial count is %d", testCase, dialCount)
			}
			testutil.RequireEqual(t, "Connections", client.Stats().Connections, 1)
		})
	}
}

func TestBacklogOfASilentLinkSharesOneFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		f.takeFrames("alice")
		f.setDialDelay(time.Hour)
		f.setReplyDelay(20 * time.Second)
		for range 3 {
			go func() { _, _ = client.GetBalance(t.Context()) }()
			advanceTime(5 * time.Second)
		}
		advanceTime(30 * time.Second)
		f.requireFrames("alice", []protocol.Type{protocol.TypeGetBalance}, []protocol.Type{protocol.TypeGetBalance, protocol.TypeGetBalance})
	})
}

func TestLedgerOutageMovesNobody(t *testing.T) {
	for outage, maxDialCount := range map[time.Duration]int{
		time.Second: 1, timing.FailoverDelay: 2, time.Minute: 2, time.Hour: 30,
	} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice")
			f.interceptNext(math.MaxInt, protocol.TypeGetBalance, protocol.NewError(protocol.CodeUnavailable), false)
			time.AfterFunc(outage, func() { f.Update(func() { f.Intercept = nil }) })
			requireBalanceRead(t, client)
			if dialCount := f.countDials(); dialCount > maxDialCount {
				t.Errorf("an outage of %v caused %d dials, expected at most %d", outage, dialCount, maxDialCount)
			}
			// A constant back-off of at most 4 s would send about 1,400 frames in an hour.
			if frameCount := client.Stats().FramesSent; frameCount > 200 {
				t.Errorf("an outage of %v caused %d frames, expected at most 200", outage, frameCount)
			}
			testutil.RequireEqual(t, fmt.Sprint("Connections after ", outage), client.Stats().Connections, 1)
		})
	}
}

func TestConfiguredAddressNeedsNoDirectory(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice", func(config *Config) {
			config.Address = "a:1"
			config.Directory = func(context.Context) (*Directory, error) {
				t.Error("the directory was fetched")
				return nil, errors.New("no directory")
			}
		})
		f.requireFrames("alice", []protocol.Type{protocol.TypeHello, protocol.TypeAcceptExtensions, protocol.TypeGetDirectory})
		conn := f.findConn(client)
		conn.Push(&Directory{Version: protocol.Version, Gateways: []string{"b:1"}})
		completeExchange()
		f.Update(func() { f.RefuseDial = func(address string) bool { return address == "a:1" } })
		conn.Close()
		completeExchange()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testutil.RequireNoError(t, client.WaitConnected(ctx))
		testutil.RequireEqual(t, "last address", f.Dials[len(f.Dials)-1].Address, "b:1")
	})
}

func TestDirectoryIsFetchedAfterAFailure(t *testing.T) {
	for dialDelay, maxDialCount := range map[time.Duration]int{0: 2, time.Hour: 8} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			f.DialDelays = map[string]time.Duration{"cdn:1": dialDelay}
			f.RefuseDial = func(address string) bool { return address == "cdn:1" }
			client := f.startClient("alice", func(config *Config) { config.Address = "cdn:1" })
			testutil.RequireNoError(t, client.WaitConnected(t.Context()))
			if dialCount := f.countDials(); dialCount > maxDialCount {
				t.Errorf("dial count is %d, expected at most %d", dialCount, maxDialCount)
			}
		})
	}
}
