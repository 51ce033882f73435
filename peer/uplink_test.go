package peer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
)

// simulatedLink is a bottleneck with an unbounded queue, in simulated time. An
// Uplink always has chunks to send through it.
type simulatedLink struct {
	uplink               Uplink
	capacity             int64
	roundTrip            time.Duration
	jitter               time.Duration
	random               *rand.Rand
	now, emptyAt         time.Time
	probedAt             time.Time
	echoes               []simulatedEcho
	uploader, downloader simulatedHost
}

// simulatedHost alternates between running and pausing. The zero value never pauses.
type simulatedHost struct {
	runTime, pauseTime time.Duration
	// random, if set, makes both times the means of exponential distributions.
	random              *rand.Rand
	resumesAt, pausesAt time.Time
}

// findRunTime returns when the host handles an event that is due at dueAt. Calls must be in order of time.
func (h *simulatedHost) findRunTime(dueAt time.Time) time.Time {
	drawDuration := func(mean time.Duration) time.Duration {
		if h.random == nil {
			return mean
		}
		return time.Duration(h.random.ExpFloat64() * float64(mean))
	}
	h.pausesAt = cmp.Or(h.pausesAt, dueAt)
	for h.pauseTime > 0 && dueAt.After(h.pausesAt) {
		h.resumesAt = h.pausesAt.Add(drawDuration(h.pauseTime))
		h.pausesAt = h.resumesAt.Add(drawDuration(h.runTime))
	}
	return dueAt.Add(max(h.resumesAt.Sub(dueAt), 0))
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
		dueAt := l.now.Add(max(endAt.Sub(l.now), 0))
		wakesAt := l.uploader.findRunTime(dueAt)
		l.uplink.recordLateness(wakesAt.Sub(dueAt), wakesAt)
		elapsed := wakesAt.Sub(l.now)
		otherLinkTime := elapsed * time.Duration(otherRate) / time.Duration(l.capacity)
		l.now = l.now.Add(elapsed)
		l.emptyAt = l.now.Add(max(l.emptyAt.Sub(l.now)+otherLinkTime, 0) + computeLinkTime(size, l.capacity))
		delay := l.emptyAt.Sub(l.now)
		rate, delays = rate+float64(8*size)/duration.Seconds(), append(delays, delay)
		if l.now.Sub(l.probedAt) >= probeInterval {
			delay += time.Duration(l.random.ExpFloat64() * float64(l.jitter))
			delay = l.downloader.findRunTime(l.now.Add(delay)).Sub(l.now)
			l.probedAt, l.echoes = l.now, append(l.echoes, simulatedEcho{l.now.Add(delay + l.roundTrip), max(delay-pieceDuration/2, 0)})
		}
		for ; len(l.echoes) > 0 && !l.echoes[0].arrivesAt.After(l.now); l.echoes = l.echoes[1:] {
			measuredDelay := l.echoes[0].queueDelay + min(l.now.Sub(dueAt), l.now.Sub(l.echoes[0].arrivesAt))
			l.uplink.recordDelayLocked(measuredDelay, measuredDelay+l.roundTrip, limit, l.now)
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

// runWithPauses runs test for several patterns of pauses, at either end of a link and at both.
func runWithPauses(t *testing.T, capacity int64, test func(*testing.T, *simulatedLink)) {
	for pattern, host := range map[string]simulatedHost{
		"throttled":   {runTime: 20 * time.Millisecond, pauseTime: 80 * time.Millisecond},
		"long pauses": {runTime: time.Second, pauseTime: 400 * time.Millisecond},
		"contended":   {runTime: 10 * time.Millisecond, pauseTime: 40 * time.Millisecond},
	} {
		for _, end := range []string{"uploader", "downloader", "both"} {
			t.Run(pattern+"/"+end, func(t *testing.T) {
				link := newSimulatedLink(capacity, 40*time.Millisecond)
				if pattern == "contended" {
					host.random = link.random
				}
				if end != "downloader" {
					link.uploader = host
				}
				if end != "uploader" {
					link.downloader = host
				}
				test(t, link)
			})
		}
	}
}

func TestPausesDoNotCollapseTheRate(t *testing.T) {
	runWithPauses(t, 100e6, func(t *testing.T, link *simulatedLink) {
		link.run(20*time.Second, 10e6, 0)
		rate, _ := link.run(2*time.Minute, 10e6, 0)
		if t.Logf("%.2f Mbit/s", rate/1e6); rate < 0.7*initialRate {
			t.Error("expected at least 70% of initialRate")
		}
	})
}

func TestUplinkYieldsToAQueueDespitePauses(t *testing.T) {
	const capacity = 3e6
	runWithPauses(t, capacity, func(t *testing.T, link *simulatedLink) {
		var shortfall error
		// The other flow leaves less than initialRate.
		for _, otherRate := range []int64{0, capacity * 2 / 3} {
			link.run(20*time.Second, 1e9, otherRate)
			rate, delay := link.run(time.Minute, 1e9, otherRate)
			usage := rate / float64(capacity-otherRate)
			if t.Logf("beside %d bit/s: %.0f%% of the rest, delay p95 %v", otherRate, 100*usage, delay); usage < 0.3 || usage > 1 || delay > 100*time.Millisecond {
				t.Error("expected 30 to 100% and at most 100ms")
			}
			if usage < 0.5 {
				shortfall = fmt.Errorf("beside %d bit/s, %.0f%% of the rest is used, expected at least 50%%", otherRate, 100*usage)
			}
		}
		checkSpeedGoal(t, shortfall, "throttled/uploader", "throttled/both")
	})
}

// checkSpeedGoal expects shortfall in the subtests whose names end with one of failingNames, and nil in the others.
func checkSpeedGoal(t *testing.T, shortfall error, failingNames ...string) {
	t.Helper()
	if slices.ContainsFunc(failingNames, func(name string) bool { return strings.HasSuffix(t.Name(), name) }) {
		testutil.ExpectBug(t, "K171", shortfall)
	} else {
		testutil.RequireNoError(t, shortfall)
	}
}

// A bulk transfer keeps the link's buffer full, so the delay cannot rise any further.
func TestUplinkYieldsToAStandingQueueDespitePauses(t *testing.T) {
	const capacity = 10e6
	for _, queueDelay := range []time.Duration{200 * time.Millisecond, time.Second} {
		t.Run(queueDelay.String(), func(t *testing.T) {
			runWithPauses(t, capacity, func(t *testing.T, link *simulatedLink) {
				link.run(20*time.Second, 1e9, 0)
				start := link.now
				checkRateAfter := func(duration time.Duration) error {
					for link.now.Sub(start) < duration {
						link.emptyAt = link.now.Add(queueDelay)
						link.run(time.Millisecond, 1e9, capacity)
					}
					if rate, _ := link.uplink.getState(1e9, link.now); rate > 2*minRate {
						return fmt.Errorf("rate is %d after %v, expected about %v", rate, duration, minRate)
					}
					return nil
				}
				testutil.RequireNoError(t, checkRateAfter(15*time.Second))
				testutil.RequireNoError(t, checkRateAfter(20*time.Second))
			})
		})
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
		link.recordDelayLocked(0, 0, 1e9, now)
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

// Every event of the uploader is late, so each echo waits too, and no sample shows an empty queue.
func TestSteadySchedulingDelayDoesNotCollapseTheRate(t *testing.T) {
	for _, lateness := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond} {
		link, now, sentSize := new(Uplink), time.Unix(1000, 0), 0
		for start := now; now.Sub(start) < time.Minute; {
			size, endAt := link.reservePiece(manifest.ChunkSize, 1e9, time.Time{}, now)
			if sentSize += size; endAt.After(now) {
				now = endAt.Add(lateness)
				link.recordLateness(lateness, now)
				link.recordDelayLocked(lateness, lateness+40*time.Millisecond, 1e9, now)
			}
		}
		if rate := float64(8*sentSize) / 60; rate < 0.9*retryRate {
			t.Errorf("with a lateness of %v, %.0f bit/s were sent, expected about %v or more", lateness, rate, retryRate)
		}
	}
}
