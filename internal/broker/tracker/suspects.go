package tracker

import (
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Suspect is an account whose standing is protocol.StandingSuspect.
type Suspect struct {
	Account payword.AccountID
	// Weight is the net negative weight of the votes on it.
	Weight float64
	// ServedCount, UnusedCount and FailedCount count those votes by result.
	ServedCount, UnusedCount, FailedCount int
	ConnectionCount                       int
}

// ListSuspects returns the suspect accounts that are in a swarm, in no order. It omits those
// below minNegativeClassWeight, which one false report or a few unreachable pairs can cause.
func (t *Tracker) ListSuspects(now time.Duration) (suspects []Suspect) {
	for a := range t.suspects {
		if now >= a.nextEvaluationAt {
			t.evaluateAccount(a, now)
		}
		if a.standing != protocol.StandingSuspect || a.memberCount == 0 || -a.computeNetWeight() < minNegativeClassWeight {
			continue
		}
		var counts [protocol.PairFailed + 1]int
		for _, v := range a.votes {
			counts[v.result]++
		}
		suspects = append(suspects, Suspect{
			Account: a.id, Weight: -a.computeNetWeight(), ConnectionCount: int(a.memberCount),
			ServedCount: counts[protocol.PairServed], UnusedCount: counts[protocol.PairUnused], FailedCount: counts[protocol.PairFailed],
		})
	}
	return suspects
}

// ListSuspects is Tracker.ListSuspects. It has an element for each partition that suspects an account.
func (s *Service) ListSuspects() (suspects []Suspect) {
	for _, p := range s.partitions.lockEach() {
		suspects = append(suspects, p.ListSuspects(time.Since(p.startTime))...)
	}
	return suspects
}
