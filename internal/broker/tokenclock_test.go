package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

func TestLoneBrokerChecksTokensByItsCorrectClockAfterAnAgreedWrongDate(t *testing.T) {
	shard, batch := shardstate.New(0, 1), ledger.NewBatch(1)
	batch.Append(&op.Tick{})
	testutil.RequireNoError(t, shard.Ledger.Apply(batch.Finish(time.Now().Add(48*time.Hour), ledger.DefaultTariff()), nil))
	b := broker{clock: clusterclock.New(nil), shards: []*shardstate.Shard{shard}}
	var violation error
	if offset := time.Until(b.readTokenClock()); offset > time.Hour {
		violation = fmt.Errorf("tokens are checked by a time that is %v ahead", offset)
	}
	testutil.ExpectBug(t, "K166", violation)
}
