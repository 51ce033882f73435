package pairing

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// trackerCandidateCount is the size of a request to the tracker.
	trackerCandidateCount = 12
	// ampleCandidateCount is the number of usable candidates in a reply from which the
	// tracker is taken to know more.
	ampleCandidateCount = 6
	// searchTimeout bounds the wait for the tracker's reply. The interval between searches that
	// force a frame doubles from it, until they only join the periodic frame.
	searchTimeout = 2 * time.Second
)

// trackerSearch is the state of the exchange with the tracker. Its zero value is that of a joiner.
type trackerSearch struct {
	candidates candidateList
	// searchedAt is the time of the last search that forced a frame, and interval the
	// least time from then to the next.
	searchedAt time.Time
	interval   time.Duration
	// shortageAt is when a required slot last lacked a candidate.
	shortageAt  time.Time
	isSearching bool
	// isExhausted is set by a reply which shows that another would name nobody new.
	isExhausted bool
	// wasSymmetric is true if the tracker knew at the last search that the viewer is behind a symmetric NAT.
	wasSymmetric bool
}

func (t *trackerSearch) isPending(now time.Time) bool {
	return t.isSearching && now.Sub(t.searchedAt) < searchTimeout
}

// search asks the tracker: at once for a joiner, whose first pairs it funds, soon if the
// tracker could supply an uploader, and otherwise in the periodic frame.
func (p *Planner) search(now time.Time) {
	t, chainCount := &p.tracker, 0
	// The gateway would also fund the uploaders whose pairs have outlasted a change of track or title.
	if t.searchedAt.IsZero() && p.CountSlots(now) == 0 {
		chainCount = min(p.demand.SlotCount, firstPairCount)
	}
	if now.Sub(t.shortageAt) > client.ExchangeInterval {
		t.interval = 0
	}
	t.shortageAt = now
	// A relay whose offers all fail may be keeping the viewer from other uploaders.
	isExhausted := t.isExhausted && !slices.ContainsFunc(p.pairs, func(pair *Pair) bool { return pair.failedRelayCount >= maxFailedRelays })
	// A joiner learns its NAT after its first search, whose candidates it then mostly cannot reach.
	isSymmetric := p.demand.Reachability.NAT == protocol.NATSymmetric
	isExhausted = isExhausted && (t.wasSymmetric || !isSymmetric)
	switch {
	case t.isPending(now):
	case now.Before(p.searchNotBefore):
		p.service.FindPeersLater(trackerCandidateCount)
	case chainCount == 0 && (isExhausted || t.interval > client.ExchangeInterval/2):
		p.service.FindPeersLater(trackerCandidateCount)
	case now.Sub(t.searchedAt) >= t.interval:
		t.isSearching, t.searchedAt, t.interval = true, now, max(2*t.interval, searchTimeout)
		t.wasSymmetric = isSymmetric
		p.service.FindAndFundPeers(trackerCandidateCount, chainCount)
	}
}

// AddTrackerCandidates reports the reply to a search. hasCrowd says that it names viewers with
// spare upload who play at the same position, and so may hold the next chunk soon.
func (p *Planner) AddTrackerCandidates(candidates []client.Candidate, hasCrowd bool, now time.Time) {
	t, usableCount := &p.tracker, 0
	t.candidates, t.isSearching = candidateList{make([]Candidate, len(candidates)), now}, false
	for index, candidate := range candidates {
		t.candidates.candidates[index] = Candidate{Candidate: candidate, isPrefunded: p.service.IsFunded(candidate)}
		if candidate.SpareKbps >= UsefulSpareKbps && !p.HasPairWith(candidate.Handle.Account) && p.scoreCandidate(&t.candidates.candidates[index], true) > 0 {
			usableCount++
		}
	}
	// A new swarm gains uploaders quickly, so a second search may succeed.
	isForming := len(candidates) < trackerCandidateCount && t.interval <= searchTimeout
	t.isExhausted = usableCount < ampleCandidateCount && !hasCrowd && !isForming
}

// delaySearch keeps searches from forcing a frame within delay.
func (p *Planner) delaySearch(delay time.Duration, now time.Time) {
	if notBefore := now.Add(delay); notBefore.After(p.searchNotBefore) {
		p.searchNotBefore = notBefore
	}
}

// ResetSearch allows a search at once, as after a new connection to a gateway.
func (p *Planner) ResetSearch() {
	if !p.tracker.isSearching {
		p.tracker.interval, p.tracker.isExhausted = 0, false
	}
}
