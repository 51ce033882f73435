package pairing

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
)

const (
	// candidateLifetime is how long the positions and capacities in a list are trusted.
	candidateLifetime = 20 * time.Second

	// relaysPerRequest is the number of neighbours that are asked at once.
	relaysPerRequest = 2
	// introductionTimeout bounds the wait for a reply, which may follow a chunk.
	introductionTimeout = 700 * time.Millisecond
	// MinIntroductionInterval is the least time between two requests to one neighbour.
	MinIntroductionInterval = time.Second
	// maxFruitlessRequests is the number of consecutive requests without an offer after
	// which a slot no longer waits for neighbours, and requests slow down.
	maxFruitlessRequests = 2
	fruitlessInterval    = 3 * time.Second

	// trackerCandidateCount is the size of a request to the tracker.
	trackerCandidateCount = 12
	// searchTimeout bounds the wait for the tracker's reply.
	searchTimeout = 2 * time.Second
	// The interval between searches doubles from minSearchInterval for as long as a slot
	// is empty. Beyond maxSearchInterval, searches only join the periodic frame.
	minSearchInterval = 2 * time.Second
	maxSearchInterval = 32 * time.Second
	// refreshInterval is the time between the pairs that come from the tracker although
	// neighbours suffice, so that no neighbourhood stays closed.
	refreshInterval = 10 * time.Minute
)

// candidateList holds candidates that have had no offer.
type candidateList struct {
	candidates []Candidate
	receivedAt time.Time
}

// dropExpired frees the candidates once they are no longer trusted.
func (l *candidateList) dropExpired(now time.Time) {
	if l.candidates != nil && now.Sub(l.receivedAt) > candidateLifetime {
		l.candidates = nil
	}
}

// takeBest removes and returns the candidate with the highest score.
func (l *candidateList) takeBest(p *Planner, isStandby bool) (best Candidate, found bool) {
	l.candidates = slices.DeleteFunc(l.candidates, func(candidate Candidate) bool {
		return candidate.Relay != nil && !candidate.Relay.canRelay() || p.HasPairWith(candidate.Handle.Account)
	})
	bestIndex, bestScore := -1, 0.0
	for index := range l.candidates {
		score := p.host.ScoreCandidate(&l.candidates[index], isStandby)
		if score > 0 && l.candidates[index].isPrefunded {
			score = math.Inf(1)
		}
		if score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	if bestIndex < 0 {
		return best, false
	}
	best = l.candidates[bestIndex]
	l.candidates = slices.Delete(l.candidates, bestIndex, bestIndex+1)
	return best, true
}

// introductions is the state of the exchange with neighbours.
type introductions struct {
	candidates  candidateList
	requestedAt time.Time
	// fruitlessCount is the number of requests since the last relayed offer.
	fruitlessCount int
}

func (p *Planner) isAwaitingIntroductions(now time.Time) bool {
	state := &p.introductions
	return state.fruitlessCount <= maxFruitlessRequests && now.Sub(state.requestedAt) < introductionTimeout &&
		slices.ContainsFunc(p.pairs, func(pair *Pair) bool { return pair.isAsked && pair.askedAt.Equal(state.requestedAt) })
}

// requestIntroductions asks the neighbours that were asked least recently, and reports
// whether a reply is worth waiting for.
func (p *Planner) requestIntroductions(now time.Time) bool {
	state := &p.introductions
	if p.isAwaitingIntroductions(now) {
		return true
	}
	if state.fruitlessCount >= maxFruitlessRequests && now.Sub(state.requestedAt) < fruitlessInterval {
		return false
	}
	for count := range relaysPerRequest {
		var relay *Pair
		for _, pair := range p.pairs {
			if pair.canRelay() && now.Sub(pair.askedAt) > MinIntroductionInterval && (relay == nil || pair.askedAt.Before(relay.askedAt)) {
				relay = pair
			}
		}
		if relay == nil {
			break
		}
		if count == 0 {
			state.candidates.candidates = state.candidates.candidates[:0]
			state.requestedAt = now
			state.fruitlessCount++
		}
		relay.askedAt, relay.isAsked = now, true
		p.host.RequestIntroductions(relay)
	}
	return p.isAwaitingIntroductions(now)
}

// AddIntroductions reports the reply of relay to Host.RequestIntroductions. A reply that
// was not requested is ignored.
func (p *Planner) AddIntroductions(relay *Pair, candidates []Candidate, now time.Time) {
	if !relay.isAsked {
		return
	}
	relay.isAsked = false
	list := &p.introductions.candidates
	candidates = candidates[:min(len(candidates), MaxIntroductions)]
	list.candidates = slices.Grow(list.candidates, len(candidates))
	for _, candidate := range candidates {
		candidate.Relay = relay
		list.candidates = append(list.candidates, candidate)
	}
	list.receivedAt = now
}

// trackerSearch is the state of the exchange with the tracker.
type trackerSearch struct {
	candidates candidateList
	// searchedAt is the time of the last search that forced a frame, and interval the
	// least time from then to the next.
	searchedAt time.Time
	interval   time.Duration
	// lackedAt is when a slot last lacked a candidate.
	lackedAt    time.Time
	isSearching bool
	refreshAt   time.Time
	// isPairDue is set from a refresh until one of its candidates has had an offer.
	isPairDue bool
}

// newTrackerSearch draws the first refresh, so that viewers who join together do not
// refresh together.
func newTrackerSearch(now time.Time) trackerSearch {
	return trackerSearch{refreshAt: now.Add(rand.N(refreshInterval))}
}

func (t *trackerSearch) isPending(now time.Time) bool {
	return t.isSearching && now.Sub(t.searchedAt) < searchTimeout
}

func (t *trackerSearch) restart() {
	*t = trackerSearch{refreshAt: t.refreshAt, isPairDue: t.isPairDue}
}

// search asks the tracker, at once if the back-off allows and otherwise with the next frame.
// It funds pairs with up to chainCount of the candidates.
func (t *trackerSearch) search(service Service, chainCount int, now time.Time) {
	if now.Sub(t.lackedAt) > maxSearchInterval {
		t.interval = 0
	}
	t.lackedAt = now
	switch {
	case t.isPending(now):
	case t.interval > maxSearchInterval:
		service.FindPeersLater(trackerCandidateCount)
	case now.Sub(t.searchedAt) >= t.interval:
		t.isSearching, t.searchedAt, t.interval = true, now, max(2*t.interval, minSearchInterval)
		service.FindAndFundPeers(trackerCandidateCount, chainCount)
	}
}

func (t *trackerSearch) refreshIfDue(service Service, now time.Time) {
	if now.Before(t.refreshAt) {
		return
	}
	t.refreshAt, t.isPairDue, t.candidates = now.Add(refreshInterval), true, candidateList{}
	service.FindPeersLater(trackerCandidateCount)
}

// AddTrackerCandidates reports the reply to a search.
func (p *Planner) AddTrackerCandidates(candidates []client.Candidate, now time.Time) {
	list := candidateList{make([]Candidate, len(candidates)), now}
	for index, candidate := range candidates {
		list.candidates[index] = Candidate{Candidate: candidate, isPrefunded: p.service.IsFunded(candidate)}
	}
	p.tracker.candidates, p.tracker.isSearching = list, false
}

// ResetSearch allows a search at once, as after a new connection to a gateway.
func (p *Planner) ResetSearch() {
	if !p.tracker.isSearching {
		p.tracker.interval = 0
	}
}
