package pairing

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// changeTitle fills the slots and the reserve, and passes the pairs to a new Planner.
func (f *fixture) changeTitle() (kept []*Pair) {
	f.join()
	handover := f.planner.HandOver()
	f.planner, f.searchCount, f.offerCount, f.activated = NewPlanner(f, f), 0, 0, nil
	f.planner.Adopt(handover, f.demand.SlotCount, f.now)
	kept, f.offered = f.offered, nil
	return kept
}

func TestKeptPairsFillTheSlotsWithoutTheService(t *testing.T) {
	f := newFixture(t, 3)
	kept := f.changeTitle()
	f.advance(time.Second)
	for _, pair := range kept {
		payer := pair.Payer
		f.planner.MarkConnected(pair, pair.Handle, 1)
		testutil.RequireEqual(t, "Payer", pair.Payer, payer)
	}
	f.advance(time.Minute)
	testutil.RequireEqual(t, "activated pairs", len(f.activated), 3)
	testutil.RequireEqual(t, "searches and offers", f.searchCount+f.offerCount+len(f.offered), 0)
}

func TestSlotWaitsOnlyForAnUploaderThatExpectsTheTitle(t *testing.T) {
	for name, testCase := range map[string]struct {
		mark          func(*Planner, *Pair)
		expectedDelay time.Duration
	}{
		"no answer":     {func(*Planner, *Pair) {}, overdueDelay},
		"no next title": {(*Planner).MarkUnexpected, -time.Millisecond},
		"expected":      {(*Planner).MarkExpected, expectedDelay},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			for _, pair := range f.changeTitle() {
				testCase.mark(f.planner, pair)
			}
			if testCase.expectedDelay > 0 {
				f.advance(testCase.expectedDelay)
				testutil.RequireEqual(t, "slots within the delay", f.planner.CountSlots(f.now), 3)
			}
			f.advance(time.Millisecond)
			testutil.RequireEqual(t, "slots after the delay", f.planner.CountSlots(f.now), 0)
		})
	}
}

func TestSearchesAfterAChangeOfTitleAreSpread(t *testing.T) {
	const viewerCount = 200
	var earlyCount int
	for range viewerCount {
		f := newFixture(t, 3)
		f.planner.Adopt(new(Handover), 3, f.now)
		f.advance(maxSearchDelay / 2)
		earlyCount += f.joinCount
		f.advance(maxSearchDelay / 2)
		testutil.RequireEqual(t, "joins", f.joinCount, 1)
	}
	// The bounds are 7 standard deviations from the mean.
	if earlyCount < viewerCount/4 || earlyCount > 3*viewerCount/4 {
		t.Errorf("%d of %d viewers searched within half of maxSearchDelay, expected about half", earlyCount, viewerCount)
	}
}

func TestPlayerThatClimbsThroughRenditionsSearchesOnlyAtTheFirstAndTheLast(t *testing.T) {
	f := newFixture(t, 3)
	switchTrack := func(track uint16, duration time.Duration) {
		f.planner.Restart()
		f.planner.RecordTrack(track, f.now)
		f.advance(duration)
	}
	for track := range uint16(4) {
		switchTrack(track, time.Second)
	}
	testutil.RequireEqual(t, "joins during the climb", f.joinCount, 1)
	f.advance(climbTime)
	testutil.RequireEqual(t, "joins after the climb", f.joinCount, 2)
	switchTrack(0, 0)
	testutil.RequireEqual(t, "joins after a later drop", f.joinCount, 3)
}

func TestResumedStandbyPairTakesTheSlotOfALaterUploader(t *testing.T) {
	f := newFixture(t, 3)
	kept := f.changeTitle()
	standby := kept[len(kept)-1]
	testutil.RequireEqual(t, "the last pair has a slot", standby.HasSlot(), false)
	f.planner.MarkConnected(standby, standby.Handle, 1)
	f.advance(0)
	testutil.RequireEqual(t, "it has a slot once it has resumed", standby.HasSlot(), true)
}

func TestMismatchedPairIsReplacedAndReturnsToTheReserve(t *testing.T) {
	f := newFixture(t, 1)
	f.join()
	pairs := f.planner.Pairs()
	for _, pair := range pairs {
		f.planner.MarkMismatched(pair, false, f.now)
	}
	f.planner.ForgetCandidates()
	f.searchCount, f.activated = 0, nil
	f.advance(0)
	testutil.RequireEqual(t, "searches", f.searchCount, 1)
	testutil.RequireEqual(t, "requests for introductions", len(f.asked), 0)
	f.planner.MarkMatched(pairs[0])
	f.advance(0)
	testutil.RequireEqual(t, "the matched pair has the slot", pairs[0].HasSlot(), true)
}
