package trackerclient

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fakeTracker records the type of the last message that it receives.
type fakeTracker struct {
	brokerID uint16
	lastType protocol.Type
}

func (f *fakeTracker) BrokerID() uint16        { return f.brokerID }
func (f *fakeTracker) AcceptsExtensions() bool { return true }

func (f *fakeTracker) IsCongested() bool { return false }

func (f *fakeTracker) Send(item []byte, _ bool) {
	_, message, _, _ := wire.SplitItem(item)
	f.lastType = message.Type()
}

func TestNewTrackerTakesOnlyItsOwnTitlesAndReturnsThem(t *testing.T) {
	client, first, second := New(), &fakeTracker{brokerID: 1}, &fakeTracker{brokerID: 2}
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
