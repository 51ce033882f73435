package trackerclient

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fakeTracker records the type of the last message that it receives.
type fakeTracker struct {
	brokerID uint16
	rank     uint8
	lastType protocol.Type
	// isReleased makes it the tracker of release 0.5.0.
	isReleased bool
}

func (f *fakeTracker) BrokerID() uint16        { return f.brokerID }
func (f *fakeTracker) AcceptsExtensions() bool { return !f.isReleased }

func (f *fakeTracker) Rank() uint8       { return f.rank }
func (f *fakeTracker) IsCongested() bool { return false }

func (f *fakeTracker) Send(item []byte, _ bool) {
	_, message, _, _ := wire.SplitItem(item)
	f.lastType = message.Type()
}

func TestNewTrackerTakesOnlyItsOwnTitlesAndReturnsThem(t *testing.T) {
	client, first, second := newAudience(0).client, &fakeTracker{brokerID: 1}, &fakeTracker{brokerID: 2}
	client.AddLink(first, 0)
	movedCount := 0
	for number := range 100 {
		m := Membership{Announce: protocol.Announce{Title: fmt.Sprint("title-", number)}}
		testutil.RequireEqual(t, "a new membership is due", client.AssignTracker(&m, 1), true)
		client.SendMembership(&m, 1, payword.AccountID{}, 0)
		client.AddLink(second, 0)
		hasMoved := client.AssignTracker(&m, 1)
		testutil.RequireEqual(t, "the second tracker has the title", m.Tracker.Tracker == second, hasMoved)
		testutil.RequireEqual(t, "the viewer has left the first tracker", first.lastType == wire.TypeLeave, hasMoved)
		if hasMoved {
			movedCount++
		}
		client.RemoveLink(second)
		client.AssignTracker(&m, 1)
		testutil.RequireEqual(t, "broker after the removal", m.Tracker.BrokerID(), first.brokerID)
	}
	if movedCount < 30 || movedCount > 70 {
		t.Errorf("%d of 100 titles moved, expected 30 to 70", movedCount)
	}
}

func TestTitlesUseOnlyTheAvailableTrackersOfTheLowestRank(t *testing.T) {
	client := newAudience(0).client
	trackers := []*fakeTracker{{brokerID: 1, rank: 2}, {brokerID: 2}, {brokerID: 3, rank: 1}, {brokerID: 4}}
	for _, tracker := range trackers {
		client.AddLink(tracker, 0)
	}
	for _, step := range []struct {
		expectedIDs  string
		removedIndex int
	}{{"[2 4]", 1}, {"[4]", 3}, {"[3]", 2}, {"[1]", 0}} {
		usedIDs := map[uint16]bool{}
		for number := range 100 {
			usedIDs[client.SelectTitleTracker(fmt.Sprint("title-", number)).BrokerID()] = true
		}
		testutil.RequireEqual(t, "brokers with titles", fmt.Sprint(slices.Sorted(maps.Keys(usedIDs))), step.expectedIDs)
		client.RemoveLink(trackers[step.removedIndex])
	}
	testutil.RequireEqual(t, "tracker without links", client.SelectTitleTracker("title"), nil)
}
