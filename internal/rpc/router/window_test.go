package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestDueRequestsWaitForASearchOnlyWithinTheirWindow(t *testing.T) {
	const window = 50 * time.Millisecond
	handler := new(fakeTrackerHandler)
	runWithRouter(t, Options{Trackers: handler, Window: window}, func(f *fixture) {
		trackers, _ := handler.readAfter(0)
		searchAt := func(offset time.Duration, tag uint64) {
			time.Sleep(pacing.FindAlignedDelay(time.Now(), window) + window + offset)
			f.router.mutex.Lock()
			f.router.pacer.RecordRequests(time.Now(), 1000)
			f.router.mutex.Unlock()
			testutil.RequireEqual(f, "refusal", f.submit(tag), nil)
			trackers[0].Send([]byte("a"), true)
			f.router.FlushWith(FlushOptions{EndsWindow: true, AwaitsSearch: true})
			synctest.Wait()
		}

		searchAt(-6*time.Millisecond, 1)
		_, echo := handler.readAfter(2 * time.Millisecond)
		testutil.RequireEqual(f, "echo of the search", echo, "a")
		testutil.RequireEqual(f, "backlog", f.router.InspectBacklog(), Backlog{Unanswered: true, Paced: true, Held: true})
		f.send(2)
		f.expectReply(1, protocol.CodeOK, 0)
		f.expectReply(2, protocol.CodeOK, 0)
		testutil.RequireEqual(f, "batches", f.first.countBatches(), 1)

		// No further flush follows this search.
		searchAt(-6*time.Millisecond, 3)
		f.expectReply(3, protocol.CodeOK, 9*time.Millisecond)

		// The caller is too late for its window.
		searchAt(10*time.Millisecond, 4)
		f.expectReply(4, protocol.CodeOK, 0)

		// After the end of a window, only an urgent request still leaves.
		time.Sleep(window - 9*time.Millisecond)
		f.send(5)
		testutil.RequireEqual(f, "replies", len(f.replies), 0)
		open := protocol.AppendMessage(nil, 106, &protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, 1)})
		testutil.RequireEqual(f, "refusal", f.router.Submit(0, payword.AccountID{6}, open, 6), nil)
		f.router.Flush()
		f.expectReply(5, protocol.CodeOK, 0)
		f.expectReply(6, protocol.CodeOK, 0)
	})
}
