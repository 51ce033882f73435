package router

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// fakeTrackerHandler records the available trackers and what they send.
type fakeTrackerHandler struct {
	mutex    sync.Mutex
	trackers []Tracker
	received string
}

func (h *fakeTrackerHandler) AddTracker(tracker Tracker) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.trackers = append(h.trackers, tracker)
}

func (h *fakeTrackerHandler) RemoveTracker(tracker Tracker) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := slices.Index(h.trackers, tracker)
	h.trackers = slices.Delete(h.trackers, index, index+1)
}

func (h *fakeTrackerHandler) ReceiveItems(_ Tracker, items []byte) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.received += string(items)
	return nil
}

// readAfter returns the state after delay.
func (h *fakeTrackerHandler) readAfter(delay time.Duration) (trackers []Tracker, received string) {
	time.Sleep(delay)
	synctest.Wait()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.trackers), h.received
}

func TestTrackerIsAvailableWhileItsIdleBrokerAnswers(t *testing.T) {
	handler := new(fakeTrackerHandler)
	runWithRouter(t, Options{Trackers: handler}, func(f *fixture) {
		requireCount := func(description string, delay time.Duration, expected int) {
			trackers, _ := handler.readAfter(delay)
			testutil.RequireEqual(f, "trackers "+description, len(trackers), expected)
		}
		requireCount("without traffic", time.Minute, 2)
		for _, pause := range []time.Duration{0, time.Minute} {
			f.first.update(func() { f.first.paused = true })
			requireCount("early in a pause", heartbeatInterval, 2)
			requireCount("in a pause", maxSilentHeartbeats*heartbeatInterval+pause, 1)
			f.first.update(func() { f.first.paused = false })
			requireCount("after a pause", silenceTimeout+time.Second, 2)
		}
		f.first.update(func() { f.first.down = true; f.first.connection.Close() })
		requireCount("after a crash", 0, 1)
	})
}

func TestSilentBrokerLosesItsTrackerAndBatchesWithItsShard(t *testing.T) {
	for isSilent, expectedCount := range map[bool]int{true: 1, false: 2} {
		handler := new(fakeTrackerHandler)
		runWithRouter(t, Options{Trackers: handler}, func(f *fixture) {
			f.first.update(func() { f.first.paused = isSilent })
			f.send(1)
			trackers, _ := handler.readAfter(pingDelay + sweepInterval/2)
			testutil.RequireEqual(f, "trackers before the election", len(trackers), 2)
			f.second.update(func() { f.second.claiming = true })
			trackers, _ = handler.readAfter(0)
			testutil.RequireEqual(f, "trackers at the election", len(trackers), expectedCount)
			f.expectReply(1, map[bool]protocol.Code{true: protocol.CodeUnknown, false: protocol.CodeOK}[isSilent], 0)
			trackers, _ = handler.readAfter(time.Second)
			testutil.RequireEqual(f, "trackers after the election", len(trackers), expectedCount)
		})
	}
}

func TestOnlyUrgentItemsLeaveBeforeTheWindow(t *testing.T) {
	handler := new(fakeTrackerHandler)
	runWithRouter(t, Options{Trackers: handler, Window: time.Hour}, func(f *fixture) {
		f.router.mutex.Lock()
		f.router.pacer.RecordRequests(time.Now(), 1000)
		f.router.mutex.Unlock()
		trackers, _ := handler.readAfter(0)
		requireEcho := func(expected string) {
			_, received := handler.readAfter(time.Millisecond)
			testutil.RequireEqual(f, "echo", received, expected)
		}
		trackers[0].Send([]byte("a"), false)
		f.router.Flush()
		requireEcho("")
		trackers[0].Send([]byte("b"), true)
		requireEcho("")
		f.router.Flush()
		trackers[0].Send([]byte("c"), false)
		f.router.Flush()
		requireEcho("ab")
		time.Sleep(time.Hour)
		requireEcho("abc")
	})
}

func TestTrackerWithANewRankIsAddedAgain(t *testing.T) {
	handler := new(fakeTrackerHandler)
	runWithRouter(t, Options{Trackers: handler}, func(f *fixture) {
		for _, broker := range []*fakeBroker{f.first, f.second} {
			broker.update(func() { broker.sendLocked(wire.AppendPacket(nil, wire.PacketTrackerRank, []byte{7})) })
			trackers, _ := handler.readAfter(0)
			testutil.RequireEqual(f, "rank of the tracker that was added last", trackers[1].Rank(), 7)
		}
		f.first.update(func() { f.first.connection.Close() })
		trackers, _ := handler.readAfter(time.Second)
		testutil.RequireEqual(f, "rank on a new connection", trackers[1].Rank(), 0)
	})
}
