package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/replica"
)

func TestOnlyALaterSuccessfulReadConfirmsLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finishRead func(error)
		confirmLeadership := newLeadershipCheck(2, func(_ replica.GroupID, done func(error)) { finishRead = done })
		dueAt := time.Now()
		testutil.RequireEqual(t, "before any read", confirmLeadership(1, dueAt), false)
		finishRead(replica.ErrOverloaded)
		testutil.RequireEqual(t, "after a failed read", confirmLeadership(1, dueAt), false)
		time.Sleep(time.Minute)
		finishRead(nil)
		testutil.RequireEqual(t, "after a successful read", confirmLeadership(1, dueAt), true)
		testutil.RequireEqual(t, "for a time after the start of that read", confirmLeadership(1, dueAt.Add(time.Second)), false)
		testutil.RequireEqual(t, "for another shard", confirmLeadership(0, dueAt), false)
	})
}
