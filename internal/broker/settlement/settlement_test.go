package settlement

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

func TestTicksCountOnlyServingTimeAndCarryOnlyCurrentAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var enqueued Maintenance
		shards := []*shardstate.Shard{shardstate.New(0, 2), shardstate.New(1, 2)}
		settler := NewSettler(shards, func(_ uint16, work Maintenance) { enqueued = work }, slog.New(slog.DiscardHandler))
		tickAfter := func(delay time.Duration) Maintenance {
			time.Sleep(delay)
			enqueued = Maintenance{}
			settler.runRound(true)
			return enqueued
		}
		testutil.RequireEqual(t, "time of a follower", tickAfter(time.Hour).elapsed, 0)
		shards[0].SetServing(true)
		testutil.RequireEqual(t, "time of a new leader", tickAfter(time.Hour).elapsed, 0)
		testutil.RequireEqual(t, "time of a leader", tickAfter(tickInterval).elapsed, tickInterval)
		testutil.RequireEqual(t, "time of a late tick", tickAfter(maxTickElapsed).elapsed, maxTickElapsed)
		testutil.RequireEqual(t, "time after a pause", tickAfter(time.Hour).elapsed, pausedTickElapsed)

		replies := []router.Reply{{Tag: shards[0].GetServingChanges()<<32 | 1, Message: protocol.AppendMessage(nil, 1, &op.Outcome{Number: 5})}}
		settler.HandleReplies(replies)
		testutil.RequireEqual(t, "acknowledgement count", len(tickAfter(tickInterval).acknowledgements), 1)
		shards[0].SetServing(false)
		shards[0].SetServing(true)
		tickAfter(tickInterval)
		settler.HandleReplies(replies)
		testutil.RequireEqual(t, "acknowledgement count after a late reply", len(tickAfter(tickInterval).acknowledgements), 0)
	})
}
