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

func (f *fixture) submitUrgentOpen(tag uint64) *protocol.Error {
	open := protocol.AppendMessage(nil, uint32(tag)+100, &protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, 1)})
	return f.router.Submit(0, payword.AccountID{byte(tag)}, open, tag)
}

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
		f.expectReply(3, protocol.CodeOK, 6*time.Millisecond)

		// The open that follows it leaves at once, and starts a round of its own.
		time.Sleep(10 * time.Millisecond)
		testutil.RequireEqual(f, "refusal", f.submitUrgentOpen(7), nil)
		f.router.Flush()
		f.expectReply(7, protocol.CodeOK, 0)

		// The caller is too late for its window.
		searchAt(10*time.Millisecond, 4)
		f.expectReply(4, protocol.CodeOK, 0)

		// After the end of a window, only an urgent request still leaves.
		time.Sleep(window - 9*time.Millisecond)
		f.send(5)
		testutil.RequireEqual(f, "replies", len(f.replies), 0)
		testutil.RequireEqual(f, "refusal", f.submitUrgentOpen(6), nil)
		f.router.Flush()
		f.expectReply(5, protocol.CodeOK, 0)
		f.expectReply(6, protocol.CodeOK, 0)
	})
}

func TestOnlyUrgentRequestsLeaveWithinAPeriodOfTheSlowLane(t *testing.T) {
	const window, lead = 75 * time.Millisecond, 6 * time.Millisecond // A period has two such windows.
	handler := new(fakeTrackerHandler)
	runWithRouter(t, Options{Trackers: handler, Window: window, UsesSlowLane: true}, func(f *fixture) {
		trackers, _ := handler.readAfter(0)
		endWindow := func(tag uint64) {
			time.Sleep(pacing.FindAlignedDelay(time.Now().Add(lead), window))
			f.router.AssumeLoad()
			testutil.RequireEqual(f, "refusal", f.submit(tag), nil)
			f.router.FlushWith(FlushOptions{EndsWindow: true})
			synctest.Wait()
		}
		time.Sleep(window)
		endWindow(1)
		f.expectReply(1, protocol.CodeOK, 0)

		trackers[0].Send([]byte("a"), false)
		endWindow(2)
		_, echo := handler.readAfter(0)
		testutil.RequireEqual(f, "replies and echoed items", len(f.replies)+len(echo), 0)
		endWindow(3)
		f.expectReply(2, protocol.CodeOK, 0)
		f.expectReply(3, protocol.CodeOK, 0)
		_, echo = handler.readAfter(0)
		testutil.RequireEqual(f, "echo", echo, "a")

		testutil.RequireEqual(f, "refusal", f.submitUrgentOpen(4), nil)
		testutil.RequireEqual(f, "NeedsNextWindow", f.router.InspectBacklog().NeedsNextWindow, true)
		endWindow(5)
		f.expectReply(4, protocol.CodeOK, 0)
		f.expectReply(5, protocol.CodeOK, 0)
		endWindow(6)
		f.expectReply(6, protocol.CodeOK, 0)

		// No further flush follows this request.
		endWindow(7)
		testutil.RequireEqual(f, "replies", len(f.replies), 0)
		f.expectReply(7, protocol.CodeOK, window+lead)
	})
}
