package acceptors

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

const testLimit = 19_744

// testHost runs the reviews of its processes on a simulated clock.
type testHost struct {
	*testing.T
	election election
	loads    []Load
	stopped  []bool
	now      time.Duration
}

func newTestHost(t *testing.T, processCount int) *testHost {
	h := &testHost{T: t, loads: slices.Repeat([]Load{{ConnectionLimit: testLimit}}, processCount), stopped: make([]bool, processCount), now: time.Hour}
	h.election.processCount.Store(int64(processCount))
	return h
}

// runReviews returns the processes that accept after count reviews of each.
func (h *testHost) runReviews(count int) (acceptorIndexes []int) {
	for range count {
		h.now += ReviewInterval
		acceptorIndexes = nil
		for index, load := range h.loads {
			if !h.stopped[index] && h.election.review(index, load, h.now) {
				acceptorIndexes = append(acceptorIndexes, index)
			}
		}
	}
	return acceptorIndexes
}

func (h *testHost) requireAcceptors(reviewCount int, expected ...int) {
	h.Helper()
	if actual := h.runReviews(reviewCount); !slices.Equal(actual, expected) {
		h.Fatalf("processes %v accept, expected %v", actual, expected)
	}
}

func TestPrimaryHandsOverBeforeItIsFull(t *testing.T) {
	h := newTestHost(t, 3)
	h.requireAcceptors(1, 0)
	h.loads[0].ConnectionCount = testLimit - 300
	h.requireAcceptors(1, 0, 1)
	h.requireAcceptors(1, 1)
	h.loads[0].ConnectionCount = testLimit / 2
	h.requireAcceptors(1, 1)
	h.loads[1].ConnectionCount = testLimit
	h.requireAcceptors(2, 0)
}

func TestPrimaryThatCannotServeIsReplaced(t *testing.T) {
	h := newTestHost(t, 3)
	h.requireAcceptors(1, 0)
	h.stopped[0] = true
	h.requireAcceptors(int(reviewTimeout/ReviewInterval), 1)
	h.loads[1].ConnectionLimit = 0
	h.requireAcceptors(1, 2)
	h.stopped[0] = false
	h.requireAcceptors(1, 2)
}

func TestHelpersFollowTheLoad(t *testing.T) {
	h := newTestHost(t, 6)
	h.loads[1].ConnectionCount = testLimit
	h.requireAcceptors(1, 0)
	h.loads[0].PendingLoginCount = loginsPerAcceptor
	h.requireAcceptors(1, 0, 2)
	h.loads[0].PendingLoginCount, h.loads[2].PendingLoginCount = loginsPerAcceptor/2, loginsPerAcceptor/2
	h.requireAcceptors(100, 0, 2)
	h.loads[0].PendingLoginCount = 100 * loginsPerAcceptor
	h.requireAcceptors(1, 0, 2, 3, 4, 5)
	h.loads[0].PendingLoginCount = 0
	const reviewsPerStep = int(helpTime/ReviewInterval) + 1
	h.requireAcceptors(reviewsPerStep, 0, 2, 3)
	h.requireAcceptors(2*reviewsPerStep, 0)
}

func TestHostUsesItsLastConnectionsAndThenKeepsAccepting(t *testing.T) {
	h := newTestHost(t, 3)
	h.loads[0].ConnectionCount, h.loads[1].ConnectionCount, h.loads[2].ConnectionCount = testLimit, testLimit-1, testLimit
	h.requireAcceptors(2, 1)
	h.loads[1].ConnectionCount = testLimit
	h.requireAcceptors(2, 0, 1, 2)
}

func TestChurnLeavesSpareProcessesIdle(t *testing.T) {
	const viewerCount, joinsPerReview, neededCount = 105_000, 50, 6
	h, random := newTestHost(t, 9), rand.New(rand.NewPCG(1, 2))
	var processIndexes []int
	for range 20_000 {
		acceptorIndexes := h.runReviews(1)
		if count := len(acceptorIndexes); count == 0 || count > 2 || slices.Max(acceptorIndexes) >= neededCount {
			t.Fatalf("processes %v accept with loads %v, expected 1 or 2 of the first %d", acceptorIndexes, h.loads, neededCount)
		}
		for range joinsPerReview {
			acceptorIndex := acceptorIndexes[random.IntN(len(acceptorIndexes))]
			h.loads[acceptorIndex].ConnectionCount++
			if len(processIndexes) < viewerCount {
				processIndexes = append(processIndexes, acceptorIndex)
				continue
			}
			replaced := &processIndexes[random.IntN(viewerCount)]
			h.loads[*replaced].ConnectionCount--
			*replaced = acceptorIndex
		}
	}
}

func TestOnlyLiveAcceptorsDropConnections(t *testing.T) {
	h := newTestHost(t, 3)
	h.loads[0].DroppedShare, h.loads[1].DroppedShare, h.loads[2].DroppedShare = 0.5, 0.25, 0.75
	h.loads[0].Rate, h.loads[1].Rate, h.loads[2].Rate = 20, 30, 10
	for _, expected := range []admission.Limits{{Rate: 20, DroppedShare: 0.5}, {Rate: 30, DroppedShare: 0.25}} {
		h.runReviews(int(reviewTimeout / ReviewInterval))
		if actual := h.election.sumLoads(h.now).Limits; actual != expected {
			t.Errorf("Limits are %+v, expected %+v", actual, expected)
		}
		h.stopped[0] = true
	}
}
