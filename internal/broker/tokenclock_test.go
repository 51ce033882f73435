package broker

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

// A broker that no other confirms cannot tell a wrong date of the last entry from a clock that is behind.
func TestLoneBrokerChecksTokensByTheLastEntryOnlyUntilItsClockIsConfirmed(t *testing.T) {
	shard, batch, wrongDate := shardstate.New(0, 1), ledger.NewBatch(1), time.Now().Add(48*time.Hour)
	batch.Append(&op.Tick{})
	testutil.RequireNoError(t, shard.Ledger.Apply(batch.Finish(wrongDate, ledger.DefaultTariff()), nil))
	b := broker{clock: clusterclock.New(nil), shards: []*shardstate.Shard{shard}}
	testutil.RequireEqual(t, "time of the lone broker", b.readTokenClock().UnixMilli(), wrongDate.UnixMilli())
	b.clock.RecordOffsets([]time.Duration{0}, 2, 3)
	testutil.RequireEqual(t, "error after a second broker confirms the clock", time.Until(b.readTokenClock()).Round(time.Hour), 0)
}
