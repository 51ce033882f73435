package peer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// simulatedLink is a bottleneck with an unbounded queue, in simulated time. An
// Uplink always has chunks to send through it.
type simulatedLink struct {
	uplink       Uplink
	capacity     int64
	roundTrip    time.Duration
	jitter       time.Duration
	random       *rand.Rand
	now, emptyAt time.Time
	probedAt     time.Time
	echoes       []simulatedEcho
}

type simulatedEcho struct {
	arrivesAt  time.Time
	queueDelay time.Duration
}

// run sends for duration, beside another flow of otherRate bit/s. It returns the
// upload's rate and the 95th percentile of the queueing delay.
func (l *simulatedLink) run(duration time.Duration, limit, otherRate int64) (rate float64, delayP95 time.Duration) {
	var delays []time.Duration
	for end := l.now.Add(duration); l.now.Before(end); {
		size, endAt := l.uplink.reservePiece(manifest.ChunkSize, limit, time.Time{}, l.now)
		elapsed := max(endAt.Sub(l.now), 0)
		otherLinkTime := elapsed * time.Duration(otherRate) / time.Duration(l.capacity)
		l.now = l.now.Add(elapsed)
		l.emptyAt = l.now.Add(max(l.emptyAt.Sub(l.now)+otherLinkTime, 0) + computeLinkTime(size, l.capacity))
		delay := l.emptyAt.Sub(l.now)
		rate, delays = rate+float64(8*size)/duration.Seconds(), append(delays, delay)
		if l.now.Sub(l.probedAt) >= probeInterval {
			delay += time.Duration(l.random.ExpFloat64() * float64(l.jitter))
			l.probedAt, l.echoes = l.now, append(l.echoes, simulatedEcho{l.now.Add(delay + l.roundTrip), max(delay-pieceDuration/2, 0)})
		}
		for ; len(l.echoes) > 0 && !l.echoes[0].arrivesAt.After(l.now); l.echoes = l.echoes[1:] {
			l.uplink.recordDelay(l.echoes[0].queueDelay, l.echoes[0].queueDelay+l.roundTrip, limit, l.now)
		}
	}
	slices.Sort(delays)
	return rate, delays[len(delays)*95/100]
}

func newSimulatedLink(capacity int64, roundTrip time.Duration) *simulatedLink {
	start := time.Unix(1000, 0)
	return &simulatedLink{capacity: capacity, roundTrip: roundTrip, jitter: 3 * time.Millisecond, random: rand.New(rand.NewPCG(1, 2)), now: start, emptyAt: start}
}

func TestUplinkUsesSpareCapacityWithShortQueue(t *testing.T) {
	const limit = 1e9
	for _, capacity := range []int64{1e6, 3e6, 20e6, 100e6} {
		for _, roundTrip := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
			t.Run(fmt.Sprint(capacity, "/", roundTrip), func(t *testing.T) {
				link := newSimulatedLink(capacity, roundTrip)
				// A call takes 40% of the link, and then ends.
				for _, otherRate := range []int64{0, capacity * 2 / 5, 0} {
					link.run(20*time.Second, limit, otherRate)
					rate, delay := link.run(time.Minute, limit, otherRate)
					usage := rate / float64(capacity-otherRate)
					t.Logf("beside %d bit/s: %.0f%% of the rest, delay p95 %v", otherRate, 100*usage, delay)
					if usage < 0.7 || delay > 50*time.Millisecond {
						t.Error("expected at least 70% and at most 50ms")
					}
				}
			})
		}
	}
}

func TestUplinkStaysAtItsCap(t *testing.T) {
	const limit = 6e6
	for _, isFixed := range []bool{false, true} {
		link := newSimulatedLink(100e6, 40*time.Millisecond)
		link.uplink.FixedRate = isFixed
		link.run(10*time.Second, limit, 0)
		if rate, _ := link.run(time.Minute, limit, 0); rate > 1.01*limit || rate < 0.95*limit {
			t.Errorf("FixedRate %v: rate is %.0f, expected %.0f", isFixed, rate, limit)
		}
	}
}

func TestUnsaturatedUplinkKeepsItsRate(t *testing.T) {
	link, now := new(Uplink), time.Unix(1000, 0)
	for range 1000 {
		now = now.Add(probeInterval)
		link.reservePiece(minPieceSize, 1e9, now, now)
		link.recordDelay(0, 0, 1e9, now)
	}
	if rate, _ := link.getState(1e9, now); rate != initialRate {
		t.Errorf("rate is %d, expected %v: the link has never carried more", rate, initialRate)
	}
}

func TestIdleUplinkLeavesItsMinimumRate(t *testing.T) {
	const limit = 1e9
	link := newSimulatedLink(minRate, 40*time.Millisecond)
	for _, retryDelay := range []time.Duration{minRetryDelay, 2 * minRetryDelay, 4 * minRetryDelay} {
		link.run(time.Minute, limit, 0)
		if rate, _ := link.uplink.getState(limit, link.now.Add(retryDelay-time.Second)); rate > 2*minRate {
			t.Fatalf("rate is %d before an idle time of %v, expected about %v", rate, retryDelay, minRate)
		}
		link.now = link.now.Add(retryDelay + time.Second)
		if rate, _ := link.uplink.getState(limit, link.now); rate != retryRate {
			t.Fatalf("rate is %d after an idle time of %v, expected %v", rate, retryDelay, retryRate)
		}
	}
}
