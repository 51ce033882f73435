package readiness

import (
	"errors"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// A State has only the count of its shards, so these two may reach different ones.
func TestOneOfTwoGatewaysWithHalfOfTheShardsWithdraws(t *testing.T) {
	first, second := buildState(shardCount/2), buildState(shardCount/2)
	var violation error
	if first.findCause(second.State) == NoCause && second.findCause(first.State) == NoCause {
		violation = errors.New("neither gateway withdraws, so no broker hands its shards over")
	}
	testutil.ExpectBug(t, "K247", violation)
}
