package pairing

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fixture is a Planner's host and service. Its Payers belong to a client that never connects.
type fixture struct {
	*client.Client
	planner *Planner
	now     time.Time
	demand  Demand
	funds   client.Funds

	lastAccount                                 byte
	asked, offered, activated                   []*Pair
	searchCount, deferredSearchCount, readCount int
	offerCount, joinCount                       int
}

func newFixture(t *testing.T, slotCount int) *fixture {
	offline := func(context.Context) (*client.Directory, error) { return nil, errors.New("offline") }
	f := &fixture{
		Client: testutil.Must(client.New(client.Config{Directory: offline, Login: client.StaticLogin("token")})),
		now:    time.Unix(1000, 0), demand: Demand{SlotCount: slotCount, RequiredSlotCount: slotCount}, funds: client.Funds{IsKnown: true, AvailableTokens: 100_000},
	}
	t.Cleanup(f.Abort)
	f.planner = NewPlanner(f, f)
	return f
}

func (f *fixture) ScoreCandidate(*Candidate, bool) float64 { return 1 }
func (f *fixture) Activate(pair *Pair)                     { f.activated = append(f.activated, pair) }
func (f *fixture) Disconnect(*Pair)                        {}
func (f *fixture) RequestIntroductions(pair *Pair)         { f.asked = append(f.asked, pair) }
func (f *fixture) Notify(*Pair) func()                     { return nil }
func (f *fixture) FindPeersLater(int)                      { f.deferredSearchCount++ }
func (f *fixture) LastFunds() client.Funds                 { return f.funds }
func (f *fixture) RefreshBalance()                         { f.readCount++ }

func (f *fixture) FindAndFundPeers(_, chainCount int) {
	f.searchCount++
	f.joinCount += min(chainCount, 1)
}

func (f *fixture) Connect(pair *Pair) {
	if f.offered = append(f.offered, pair); !pair.IsRelayed() {
		_ = f.planner.SendOffer(pair, nil) // The fixture's service does not fail.
	}
}

func (f *fixture) Offer(candidate client.Candidate, _ []byte, _ int, notify func()) (*client.Payer, error) {
	f.offerCount++
	return f.NewPayer(candidate, notify), nil
}

// advance calls Update twice a second for duration, and at least once.
func (f *fixture) advance(duration time.Duration) {
	f.planner.Update(f.demand, f.now)
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(500 * time.Millisecond)
		f.planner.Update(f.demand, f.now)
	}
}

func (f *fixture) createCandidate() client.Candidate {
	f.lastAccount++
	return client.Candidate{Handle: payword.Handle{Account: payword.AccountID{f.lastAccount}}, SpareKbps: 1000}
}

func (f *fixture) answerSearch(candidateCount int) {
	candidates := make([]client.Candidate, candidateCount)
	for index := range candidates {
		candidates[index] = f.createCandidate()
	}
	f.planner.AddTrackerCandidates(candidates, false, f.now)
	f.advance(0)
}

// completeOffers connects and funds every offered pair, and has every asked neighbour
// introduce introductionCount uploaders, until the Planner starts nothing more.
func (f *fixture) completeOffers(introductionCount int) {
	for len(f.offered)+len(f.asked) > 0 {
		offered, asked := f.offered, f.asked
		f.offered, f.asked = nil, nil
		for _, pair := range offered {
			f.planner.MarkConnected(pair, pair.Handle, 1)
			pair.isFunded, pair.relayBudget = true, OffersPerCommitment
		}
		for _, relay := range asked {
			var candidates []Candidate
			for range introductionCount {
				candidates = append(candidates, Candidate{Candidate: f.createCandidate(), Ticket: new(protocol.Ticket)})
			}
			f.planner.AddIntroductions(relay, candidates, f.now)
		}
		f.advance(0)
	}
}

// join fills the slots and the reserve.
func (f *fixture) join() {
	f.advance(0)
	f.answerSearch(trackerCandidateCount)
	f.completeOffers(MaxIntroductions)
}

func (f *fixture) findSlot() *Pair {
	return f.planner.Pairs()[slices.IndexFunc(f.planner.Pairs(), (*Pair).HasSlot)]
}

func TestJoinerSignalsOnlyItsFirstPairsThroughTheGateway(t *testing.T) {
	f := newFixture(t, 6)
	f.join()
	counts := f.planner.countPairs(f.now)
	if f.searchCount != 1 || f.offerCount != firstPairCount || counts.slots != 6 || counts.standby != 5 {
		t.Errorf("%d searches and %d offers gave %+v, expected 1 and %d for 6 slots and 5 standby pairs",
			f.searchCount, f.offerCount, counts, firstPairCount)
	}
}

func TestReserveFollowsChurn(t *testing.T) {
	for pairInterval, expectedSize := range map[time.Duration]int{5 * time.Second: protocol.MaxChainsPerOpen, 40 * time.Second: 3, 9 * time.Minute: 1} {
		var churn churnEstimate
		now := time.Unix(1000, 0)
		for end := now.Add(time.Hour); now.Before(end); now = now.Add(pairInterval) {
			churn.computeReserveSize(6, now)
			churn.recordEnd(now)
		}
		testutil.RequireEqual(t, "reserve for a pair every "+pairInterval.String(), churn.computeReserveSize(6, now), expectedSize)
	}
}

func TestReserveOfAnOldViewerResistsAWaveOfExits(t *testing.T) {
	var churn churnEstimate
	now := time.Unix(1000, 0)
	for end := now.Add(time.Hour); now.Before(end); now = now.Add(30 * time.Second) {
		churn.computeReserveSize(6, now)
		churn.recordEnd(now)
	}
	for range 6 {
		churn.recordEnd(now)
	}
	testutil.RequireEqual(t, "reserve for three ends in 90 s, after six at once", churn.computeReserveSize(6, now), 4)
}

func TestLostUploaderIsReplacedFromTheReserve(t *testing.T) {
	f := newFixture(t, 3)
	f.join()
	for range 20 {
		f.now, f.activated = f.now.Add(20*time.Second), nil
		lost := f.findSlot()
		f.planner.MarkDelivered(lost)
		f.planner.Remove(lost, f.now)
		f.advance(0)
		if len(f.activated) != 1 || !f.activated[0].isFunded {
			t.Fatalf("%d pairs were activated, expected one that is funded", len(f.activated))
		}
		f.completeOffers(MaxIntroductions)
	}
	testutil.RequireEqual(t, "exchanges with the tracker", f.searchCount+f.deferredSearchCount+f.offerCount, 1+firstPairCount)
}

func TestOnlyAJoinOrASeekFundsItsSearch(t *testing.T) {
	f := newFixture(t, 3)
	f.advance(10 * time.Second)
	testutil.RequireEqual(t, "joins", f.joinCount, 1)
	f.planner.Restart()
	f.advance(0)
	testutil.RequireEqual(t, "joins after a seek", f.joinCount, 2)
}

func TestSlotThatIsNotRequiredCostsNoFrame(t *testing.T) {
	f := newFixture(t, 3)
	f.advance(0)
	f.answerSearch(trackerCandidateCount)
	f.completeOffers(0)
	f.demand.RequiredSlotCount = 1
	f.planner.Remove(f.findSlot(), f.now)
	f.advance(10 * time.Minute)
	testutil.RequireEqual(t, "requests", f.searchCount+f.deferredSearchCount+f.offerCount, 1+firstPairCount)
	f.demand.RequiredSlotCount = 3
	f.advance(time.Second)
	testutil.RequireEqual(t, "searches for a required slot", f.searchCount, 2)
}

func TestExhaustedTrackerIsAskedOnlyInThePeriodicFrame(t *testing.T) {
	f := newFixture(t, 3)
	for range 20 {
		f.advance(time.Second)
		f.answerSearch(0)
	}
	if f.searchCount != 2 || f.deferredSearchCount == 0 {
		t.Errorf("%d searches and %d deferred ones, expected 2 and some", f.searchCount, f.deferredSearchCount)
	}
}

func TestSwarmWithoutSupplyStopsForcingSearches(t *testing.T) {
	f := newFixture(t, 3)
	f.advance(2 * time.Minute)
	forcedCount := f.searchCount
	f.advance(time.Hour)
	if forcedCount > 12 || f.searchCount != forcedCount || f.deferredSearchCount == 0 {
		t.Errorf("%d searches in 2 minutes, %d in the next hour and %d deferred, expected at most 12, none and some",
			forcedCount, f.searchCount-forcedCount, f.deferredSearchCount)
	}
}

func TestOverdueOffersAreReplaced(t *testing.T) {
	f := newFixture(t, 3)
	f.advance(0)
	f.answerSearch(trackerCandidateCount)
	f.advance(overdueDelay + time.Second)
	testutil.RequireEqual(t, "offers", f.offerCount, 2*firstPairCount)
}

func TestConnectedStandbyPairTakesTheSlotOfAnUnconnectedOne(t *testing.T) {
	f := newFixture(t, 2)
	f.advance(0)
	f.answerSearch(trackerCandidateCount)
	unreachable := f.offered[1]
	f.offered = f.offered[:1]
	f.completeOffers(MaxIntroductions)
	testutil.RequireEqual(t, "slot of the unreachable pair", unreachable.HasSlot(), false)
	testutil.RequireEqual(t, "funded slots", f.planner.countPairs(f.now).fundedSlots, 2)
}

func TestViewerWithoutFundsOnlyReadsItsBalance(t *testing.T) {
	f := newFixture(t, 3)
	f.funds.AvailableTokens = 0
	f.advance(10 * time.Minute)
	if f.searchCount != 0 || f.readCount < 10 || f.readCount > 14 {
		t.Errorf("%d searches and %d reads in 10 minutes, expected none and about one a minute", f.searchCount, f.readCount)
	}
	f.funds.AvailableTokens = minReserveTokens - 1
	f.join()
	if counts := f.planner.countPairs(f.now); counts.slots != 3 || counts.standby != 0 {
		t.Errorf("a small deposit gave %+v, expected 3 slots and no reserve", counts)
	}
}
