package readiness

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

const shardCount = 4

func buildState(servedShardCount int) OwnState {
	return OwnState{State: State{IsReady: true, ServedShardCount: servedShardCount}, LacksShards: servedShardCount < shardCount}
}

// serveExcept returns a host that lacks the ledger from second start until second end.
func serveExcept(start, end float64) func(float64) OwnState {
	return func(seconds float64) OwnState {
		if start <= seconds && seconds < end {
			return buildState(0)
		}
		return buildState(shardCount)
	}
}

func serveWith(change func(*OwnState)) func(float64) OwnState {
	state := buildState(shardCount)
	change(&state)
	return func(float64) OwnState { return state }
}

func TestGatewayWithdrawsOnlyIfAnotherDoesBetter(t *testing.T) {
	healthy := serveExcept(0, 0)
	withoutKeys := serveWith(func(s *OwnState) { s.IsReady, s.LacksKeys = false, true })
	withOldKeys := serveWith(func(s *OwnState) { s.HasKeyFetchFailed, s.KeysDigest, s.KeysAge = true, "old", time.Hour })
	for name, testCase := range map[string]struct {
		own, other func(seconds float64) OwnState
		cause      Cause
		// The gateway is withdrawn from within a second after start until within a second of end.
		start, end float64
	}{
		"cut off":                        {serveExcept(0, 20), healthy, CauseLedger, 2.2, 20},
		"cut off from one broker":        {func(float64) OwnState { return buildState(3) }, healthy, CauseLedger, 2.2, 30},
		"cut off before a whole outage":  {serveExcept(0, 99), serveExcept(10, 99), CauseLedger, 2.2, 13},
		"cut off after a whole outage":   {serveExcept(0, 99), serveExcept(0, 10), CauseLedger, 15, 30},
		"change of leader":               {own: serveExcept(0, 2), other: healthy},
		"whole outage, noticed unevenly": {own: serveExcept(0, 23.5), other: serveExcept(2, 20)},
		"the other host is full":         {own: serveExcept(0, 20), other: serveWith(func(s *OwnState) { s.Occupancy = 1 })},
		"no keys":                        {withoutKeys, healthy, CauseLoginKeys, 1, 30},
		"no keys anywhere":               {own: withoutKeys, other: withoutKeys},
		"missed rotation":                {withOldKeys, serveWith(func(s *OwnState) { s.KeysDigest = "new" }), CauseLoginKeys, 1, 30},
		"issuer down, same keys":         {own: withOldKeys, other: serveWith(func(s *OwnState) { s.KeysDigest = "old" })},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			readSeconds := func() float64 { return time.Since(startTime).Seconds() }
			evaluator := Evaluator{
				ReadOwnState: func() OwnState { return testCase.own(readSeconds()) }, ListAddresses: func() []string { return []string{"dead", "other"} },
				FetchState: func(_ context.Context, address string) (State, error) {
					if address == "dead" {
						return healthy(0).State, errors.New("no answer")
					}
					return testCase.other(readSeconds()).State, nil
				},
			}
			var cause Cause
			var start, end float64
			for ; readSeconds() < 30; time.Sleep(200 * time.Millisecond) {
				if withdrawal := evaluator.Review(t.Context()); withdrawal.Cause != NoCause {
					if cause, end = withdrawal.Cause, readSeconds(); start == 0 {
						start = end
					}
				}
			}
			if cause != testCase.cause || start < testCase.start || start > testCase.start+1 || end < testCase.end-1 || end > testCase.end+1 {
				t.Errorf("%s: cause %q from %.1f s to %.1f s, expected %q from %.1f s to %.1f s", name, cause, start, end, testCase.cause, testCase.start, testCase.end)
			}
		})
	}
}

func TestViewersAreShedOnlyWithoutCongestion(t *testing.T) {
	for _, testCase := range []struct{ isOwnCongested, isOtherCongested, shedsViewers bool }{
		{shedsViewers: true}, {isOwnCongested: true}, {isOtherCongested: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			own, other := buildState(0), buildState(shardCount)
			own.IsCongested, other.IsCongested = testCase.isOwnCongested, testCase.isOtherCongested
			evaluator := Evaluator{
				ReadOwnState: func() OwnState { return own }, ListAddresses: func() []string { return []string{"other"} },
				FetchState: func(context.Context, string) (State, error) { return other.State, nil },
			}
			evaluator.Review(t.Context())
			time.Sleep(staleStateTime)
			if actual, expected := evaluator.Review(t.Context()), (Withdrawal{CauseLedger, "other", testCase.shedsViewers}); actual != expected {
				t.Errorf("%+v: the withdrawal is %+v, expected %+v", testCase, actual, expected)
			}
		})
	}
}

func TestRebalancingEvensOutARestartAndEnds(t *testing.T) {
	const capacity = 10_000.0
	for name, testCase := range map[string]struct {
		isRestarted, reachesNewHost bool
		minMoveCount, maxMoveCount  int
	}{
		"restart": {true, true, 280, 320}, "a balancer sends them back": {true, false, 1, 510}, "imbalance without a restart": {},
	} {
		synctest.Test(t, func(t *testing.T) {
			ownCount, otherCount, moveCount := 700, 65, 0
			rebalancer := Rebalancer{FetchState: func(context.Context, string) (State, error) {
				return State{IsReady: true, ServedShardCount: shardCount, Occupancy: float64(otherCount) / capacity}, nil
			}}
			peers := []registry.Peer{{Address: "own"}, {Address: "other"}}
			for range 1000 {
				count := rebalancer.CountMoves(t.Context(), peers, Audience{ownCount, ownCount, float64(ownCount) / capacity}, shardCount)
				if moveCount += count; testCase.reachesNewHost {
					ownCount, otherCount = ownCount-count, otherCount+count
				}
				if time.Sleep(RebalanceInterval); testCase.isRestarted {
					peers[1].StartedAtMillis = 1
				}
			}
			if moveCount < testCase.minMoveCount || moveCount > testCase.maxMoveCount {
				t.Errorf("%s: %d viewers have moved, expected %d to %d", name, moveCount, testCase.minMoveCount, testCase.maxMoveCount)
			}
		})
	}
}

func TestRestartOfOneHostMovesOnlyItsShareOfAFleet(t *testing.T) {
	const hostCount, viewerCount = 36, 64_000
	synctest.Test(t, func(t *testing.T) {
		// Without a balancer, few of the moved viewers reach the new host.
		rebalancer := Rebalancer{FetchState: func(context.Context, string) (State, error) {
			return State{IsReady: true, ServedShardCount: shardCount}, nil
		}}
		peers := make([]registry.Peer, hostCount)
		for index := range peers {
			peers[index].StartedAtMillis = int64(index)
		}
		moveCount := 0
		for range 1000 {
			moveCount += rebalancer.CountMoves(t.Context(), peers, Audience{viewerCount, viewerCount, 0.5}, shardCount)
			time.Sleep(RebalanceInterval)
			peers[1].StartedAtMillis = hostCount
		}
		if share := viewerCount / hostCount; moveCount < share || moveCount > 2*share {
			t.Errorf("%d viewers have moved, expected %d to %d", moveCount, share, 2*share)
		}
	})
}
