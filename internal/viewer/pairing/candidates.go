package pairing

import (
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/protocol"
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
	// maxUnusedRequests is the number of consecutive requests without an offer after
	// which a slot no longer waits for neighbours, and requests slow down.
	maxUnusedRequests     = 2
	unusedRequestInterval = 3 * time.Second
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
func (l *candidateList) takeBest(p *Planner, isStandby bool, minProximity protocol.Proximity) (best Candidate, found bool) {
	l.candidates = slices.DeleteFunc(l.candidates, func(candidate Candidate) bool {
		return candidate.Relay != nil && !candidate.Relay.canRelay() || p.HasPairWith(candidate.Handle.Account)
	})
	bestIndex, bestScore := -1, 0.0
	for index := range l.candidates {
		if l.candidates[index].Proximity < minProximity {
			continue
		}
		score := p.scoreCandidate(&l.candidates[index], isStandby)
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
	// unusedRequestCount is the number of requests since the last relayed offer.
	unusedRequestCount int
}

func (p *Planner) isAwaitingIntroductions(now time.Time) bool {
	state := &p.introductions
	return state.unusedRequestCount <= maxUnusedRequests && now.Sub(state.requestedAt) < introductionTimeout &&
		slices.ContainsFunc(p.pairs, func(pair *Pair) bool { return pair.hasPendingRequest && pair.requestedAt.Equal(state.requestedAt) })
}

// requestIntroductions asks the neighbours that were asked least recently, and reports
// whether a reply is worth waiting for.
func (p *Planner) requestIntroductions(now time.Time) bool {
	state := &p.introductions
	if p.isAwaitingIntroductions(now) {
		return true
	}
	if state.unusedRequestCount >= maxUnusedRequests && now.Sub(state.requestedAt) < unusedRequestInterval {
		return false
	}
	for count := range relaysPerRequest {
		var relay *Pair
		for _, pair := range p.pairs {
			if pair.canRelay() && now.Sub(pair.requestedAt) > MinIntroductionInterval && (relay == nil || pair.requestedAt.Before(relay.requestedAt)) {
				relay = pair
			}
		}
		if relay == nil {
			break
		}
		if count == 0 {
			state.candidates.candidates = state.candidates.candidates[:0]
			state.requestedAt = now
			state.unusedRequestCount++
		}
		relay.requestedAt, relay.hasPendingRequest = now, true
		p.host.RequestIntroductions(relay)
	}
	return p.isAwaitingIntroductions(now)
}

// AddIntroductions reports the reply of relay to Host.RequestIntroductions. A reply that
// was not requested is ignored.
func (p *Planner) AddIntroductions(relay *Pair, candidates []Candidate, now time.Time) {
	if !relay.hasPendingRequest {
		return
	}
	relay.hasPendingRequest = false
	list := &p.introductions.candidates
	candidates = candidates[:min(len(candidates), MaxIntroductions)]
	list.candidates = slices.Grow(list.candidates, len(candidates))
	for _, candidate := range candidates {
		candidate.Relay = relay
		list.candidates = append(list.candidates, candidate)
	}
	list.receivedAt = now
}
