package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestConsecutiveSlowRepliesCauseFewDials(t *testing.T) {
	for _, testCase := range []struct {
		dialDelay, replyDelay time.Duration
		maxDialCount          int
	}{
		{500 * time.Millisecond, requestFailoverDelay + 250*time.Millisecond, 2},
		// replacementBackoff allows three speculative dials in these 145 s.
		{2 * time.Second, replyTimeout - time.Second, 4},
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
			if elapsed := time.Since(start); elapsed < requestFailoverDelay || elapsed > failoverTarget {
				t.Errorf("%s: the read took %v, expected %v to %v", fault, elapsed, requestFailoverDelay, failoverTarget)
			}
			testutil.RequireEqual(t, "dial count", f.countDials(), 2)
		})
	}
}
