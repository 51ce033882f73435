package trackerclient

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fakeAudience has viewers of one title, whose peer IDs are their slots. Every third is an uploader.
type fakeAudience struct {
	client      *Client
	memberships []Membership
	scheduled   []func()
}

func newAudience(viewerCount int) *fakeAudience {
	a := &fakeAudience{memberships: make([]Membership, viewerCount)}
	for slot := range a.memberships {
		a.memberships[slot].Announce = protocol.Announce{Title: "finale", SpareKbps: uint32(slot % 3 / 2)}
	}
	a.client = new(New(a))
	return a
}

func (a *fakeAudience) ListMemberships(firstSlot, stride int) iter.Seq2[protocol.PeerID, *Membership] {
	return func(yield func(protocol.PeerID, *Membership) bool) {
		for slot := firstSlot; slot < len(a.memberships) && yield(protocol.PeerID(slot), &a.memberships[slot]); {
			slot += stride
		}
	}
}

func (a *fakeAudience) SyncMembership(peer protocol.PeerID) {
	if m := &a.memberships[peer]; a.client.AssignTracker(m, peer) {
		a.client.SendMembership(m, peer, payword.AccountID{}, 0)
	}
}

func (a *fakeAudience) Schedule(_ time.Duration, action func()) {
	a.scheduled = append(a.scheduled, action)
}

// runSteps calls the scheduled actions stepCount times.
func (a *fakeAudience) runSteps(stepCount int) {
	for range stepCount {
		due := a.scheduled
		a.scheduled = nil
		for _, action := range due {
			action()
		}
	}
}

// countMembers returns the uploaders and the other viewers that a tracker has.
func (a *fakeAudience) countMembers() (counts [2]int) {
	for _, m := range a.memberships {
		if m.Tracker != nil {
			counts[1-m.Announce.SpareKbps]++
		}
	}
	return counts
}

func (a *fakeAudience) receiveNotice(t *testing.T, link *Link, notice protocol.Message) {
	testutil.RequireNoError(t, a.client.HandleNotice(link, protocol.AppendMessage(nil, 0, notice)))
}

func TestViewersMoveAtAFixedRateAndUploadersFirst(t *testing.T) {
	const stepSize = 3 * MinResyncStepSize
	const uploaderCount = stepSize * ResyncStepCount / 3
	a := newAudience(3 * uploaderCount)
	a.client.AddLink(&fakeTracker{brokerID: 1}, 0)
	testutil.RequireEqual(t, "members after one step", a.countMembers(), [2]int{stepSize, 0})
	a.runSteps(ResyncStepCount/2 - 1)
	testutil.RequireEqual(t, "members after half of the steps", a.countMembers(), [2]int{uploaderCount, uploaderCount / 2})
	a.runSteps(ResyncStepCount / 2)
	testutil.RequireEqual(t, "members after all steps", a.countMembers(), [2]int{uploaderCount, 2 * uploaderCount})
	testutil.RequireEqual(t, "scheduled steps", len(a.scheduled), 0)
}

func TestNoViewerMovesToATrackerWithABacklog(t *testing.T) {
	a := newAudience(12 * MinResyncStepSize)
	a.client.AddLink(&fakeTracker{brokerID: 1}, 0)
	a.receiveNotice(t, a.client.Links[0], &wire.Backlog{IsBacklogged: true})
	a.runSteps(5)
	testutil.RequireEqual(t, "members during the backlog", a.countMembers(), [2]int{MinResyncStepSize, 0})
	a.receiveNotice(t, a.client.Links[0], &wire.Backlog{})
	a.runSteps(1)
	testutil.RequireEqual(t, "members one step after it", a.countMembers(), [2]int{2 * MinResyncStepSize, 0})
}

func TestOnlyTheTrackerOfTheTitleDecidesItsPlan(t *testing.T) {
	a := newAudience(MinResyncStepSize)
	for brokerID := range uint16(3) {
		a.client.AddLink(&fakeTracker{brokerID: brokerID}, 0)
	}
	countUsedTrackers := func() int {
		used := map[*Link]bool{}
		for _, m := range a.memberships {
			used[m.Tracker] = true
		}
		return len(used)
	}
	plan := &wire.SwarmPlan{
		Swarm: wire.SwarmKey{Title: "finale"}, PartitionCount: 32, SpreadNetworks: []wire.SpreadNetwork{{PartitionCount: 32}},
	}
	home := a.client.SelectTitleTracker("finale")
	for _, link := range a.client.Links {
		if link != home {
			a.receiveNotice(t, link, plan)
		}
	}
	testutil.RequireEqual(t, "trackers after the plans of others", countUsedTrackers(), 1)
	a.receiveNotice(t, home, plan)
	testutil.RequireEqual(t, "trackers after the plan", countUsedTrackers(), 3)

	// A broker of release 0.5.0 takes the title over.
	a.client.AddLink(&fakeTracker{brokerID: home.BrokerID(), isReleased: true}, 0)
	a.client.RemoveLink(home.Tracker)
	a.runSteps(3)
	testutil.RequireEqual(t, "trackers without a planner", countUsedTrackers(), 1)
	testutil.RequireEqual(t, "scheduled samples", len(a.scheduled), 0)
}

func TestSampleStandsForAllMembersWithinItsLimit(t *testing.T) {
	const viewerCount = 3 * wire.MaxSampleLength
	a := newAudience(viewerCount)
	for _, stride := range []uint16{0, 1, 64} {
		sample := a.client.drawSample(&wire.SwarmPlan{Swarm: wire.SwarmKey{Title: "finale"}, SampleStride: stride})
		testutil.RequireEqual(t, fmt.Sprint("members at stride ", stride), len(sample.Networks)*int(sample.Stride), viewerCount)
		testutil.RequireEqual(t, "refusal", protocol.RawMessage(protocol.AppendMessage(nil, 0, sample)).Decode(new(wire.SwarmSample)), nil)
	}
}
