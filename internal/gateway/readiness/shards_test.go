package readiness

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func buildStateWithShards(shards ...uint16) OwnState {
	state := buildState(len(shards))
	state.ServedShardsDigest = DigestShards(shards)
	return state
}

func countWithdrawals(first, second OwnState) (count int) {
	for _, cause := range []Cause{first.findCause(second.State), second.findCause(first.State)} {
		if cause != NoCause {
			count++
		}
	}
	return count
}

func TestOneOfTwoGatewaysWithHalfOfTheShardsWithdraws(t *testing.T) {
	lower, upper := buildStateWithShards(0, 1), buildStateWithShards(2, 3)
	addOldKeys := func(state OwnState) OwnState {
		state.HasKeyFetchFailed, state.KeysDigest, state.KeysAge = true, "old", time.Hour
		return state
	}
	testutil.RequireEqual(t, "withdrawals with different shards", countWithdrawals(lower, upper), 1)
	testutil.RequireEqual(t, "withdrawals with old keys at the first", countWithdrawals(addOldKeys(lower), upper), 1)
	testutil.RequireEqual(t, "withdrawals with old keys at the second", countWithdrawals(lower, addOldKeys(upper)), 1)
	testutil.RequireEqual(t, "withdrawals with the same shards", countWithdrawals(lower, lower), 0)
	testutil.RequireEqual(t, "withdrawals with the same shards and old keys", countWithdrawals(addOldKeys(lower), lower), 1)
	testutil.RequireEqual(t, "withdrawals without any shard", countWithdrawals(buildStateWithShards(), buildStateWithShards()), 0)
	for _, single := range []OwnState{buildStateWithShards(0), buildStateWithShards(1), buildStateWithShards(2), buildStateWithShards(3)} {
		testutil.RequireEqual(t, "cause with fewer shards", single.findCause(lower.State), CauseLedger)
		testutil.RequireEqual(t, "cause with more shards", lower.findCause(single.State), NoCause)
	}
}
