package fitness

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

var seedCount = flag.Int("seeds", 20, "runs of the test with random delays")

const (
	testMinDelay         = 75 * time.Millisecond
	fastDelay, slowDelay = 20 * time.Millisecond, 300 * time.Millisecond
)

// model is a cluster in which each broker sees the others' reports of the previous sample.
type model struct {
	now       time.Time
	detectors []shortageDetector
	reports   []peerDelay
	// handoverCounts and yieldTimes are indexed like detectors.
	handoverCounts []int
	yieldTimes     []time.Duration
}

func newModel(brokerCount int) *model {
	m := &model{now: time.Unix(1_800_000_000, 0), handoverCounts: make([]int, brokerCount), yieldTimes: make([]time.Duration, brokerCount)}
	for index := range brokerCount {
		m.detectors = append(m.detectors, shortageDetector{minDelay: testMinDelay})
		m.reports = append(m.reports, peerDelay{brokerID: uint16(index), delay: fastDelay})
	}
	return m
}

func (m *model) runFor(duration time.Duration, getDelay func(index int) time.Duration) {
	for range duration / sampleInterval {
		m.now = m.now.Add(sampleInterval)
		var reports []peerDelay
		for index := range m.detectors {
			peers := append(append([]peerDelay{}, m.reports[:index]...), m.reports[index+1:]...)
			delay := getDelay(index)
			isYielding := m.detectors[index].review(m.now, delay, peers)
			reports = append(reports, peerDelay{uint16(index), delay, isYielding})
			if isYielding {
				m.yieldTimes[index] += sampleInterval
			}
			if isYielding && !m.reports[index].isYielding {
				m.handoverCounts[index]++
			}
		}
		m.reports = reports
	}
}

// selectDelays gives the first brokers delays, and the others fastDelay.
func selectDelays(delays ...time.Duration) func(int) time.Duration {
	return func(index int) time.Duration {
		if index < len(delays) {
			return delays[index]
		}
		return fastDelay
	}
}

func TestSlowBrokerYieldsUntilItHasBeenFastForTheHold(t *testing.T) {
	m := newModel(3)
	for _, step := range []struct {
		name            string
		duration, delay time.Duration
		expected        bool
	}{
		{"two slow samples", 2 * sampleInterval, slowDelay, false},
		{"third slow sample", sampleInterval, slowDelay, true},
		{"long shortage", time.Hour, slowDelay, true},
		{"most of the hold", minHold - sampleInterval, fastDelay, true},
		{"end of the hold", sampleInterval, fastDelay, false},
	} {
		m.runFor(step.duration, selectDelays(step.delay))
		testutil.RequireEqual(t, "yielding after "+step.name, m.reports[0].isYielding, step.expected)
	}
	testutil.RequireEqual(t, "handovers", fmt.Sprint(m.handoverCounts), "[1 0 0]")
}

func TestBrokersThatYield(t *testing.T) {
	for name, testCase := range map[string]struct {
		brokerCount int
		delays      []time.Duration
		expected    string
	}{
		"alone":                 {1, []time.Duration{slowDelay}, "[0]"},
		"below the least delay": {3, []time.Duration{testMinDelay - 1, 0, 0}, "[0 0 0]"},
		"all equally slow":      {3, []time.Duration{slowDelay, slowDelay, slowDelay}, "[0 0 0]"},
		"twice as slow":         {3, []time.Duration{2 * slowDelay, slowDelay, slowDelay}, "[0 0 0]"},
		"two of three":          {3, []time.Duration{slowDelay, slowDelay}, "[0 0 0]"},
		"two of six":            {6, []time.Duration{slowDelay, slowDelay}, "[1 1 0 0 0 0]"},
	} {
		m := newModel(testCase.brokerCount)
		m.runFor(time.Hour, selectDelays(testCase.delays...))
		testutil.RequireEqual(t, name, fmt.Sprint(m.handoverCounts), testCase.expected)
	}
}

func TestShortageThatShowsOnlyUnderLoadIsRetriedEverMoreRarely(t *testing.T) {
	m := newModel(3)
	getDelay := func(index int) time.Duration {
		if index == 0 && !m.reports[0].isYielding {
			return slowDelay
		}
		return fastDelay
	}
	m.runFor(time.Hour, getDelay)
	testutil.RequireEqual(t, "handovers in an hour", fmt.Sprint(m.handoverCounts), "[8 0 0]")
	m.runFor(2*maxHold+time.Minute, selectDelays())
	m.runFor(lastingSampleCount*sampleInterval, getDelay)
	testutil.RequireEqual(t, "hold after a long recovery", m.detectors[0].hold, minHold)
}

func TestHandoverThatOverloadsTheOthersIsUndone(t *testing.T) {
	m := newModel(3)
	m.runFor(time.Hour, func(index int) time.Duration {
		if (index == 0) != m.reports[0].isYielding {
			return slowDelay
		}
		return fastDelay
	})
	testutil.RequireEqual(t, "handovers in an hour", fmt.Sprint(m.handoverCounts), "[8 0 0]")
	testutil.RequireEqual(t, "time without broker 0", m.yieldTimes[0], 8*(lastingSampleCount+1)*sampleInterval)
}

// Each broker's delay varies by a factor of 2 around a common level, and single samples include a pause.
func TestEquallyBusyBrokersNeverYield(t *testing.T) {
	for seed := range uint64(*seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newModel(3 + random.IntN(4))
		for range 100 {
			level, pausedIndex := time.Duration(random.Int64N(int64(time.Second))), random.IntN(len(m.detectors))
			getDelay := func(int) time.Duration { return level + time.Duration(random.Int64N(int64(level)+1)) }
			m.runFor(5*time.Second, getDelay)
			m.runFor(sampleInterval, func(index int) time.Duration {
				if index == pausedIndex {
					return time.Minute
				}
				return getDelay(index)
			})
			m.runFor(5*time.Second, getDelay)
		}
		testutil.RequireEqual(t, fmt.Sprint("handovers with seed ", seed), fmt.Sprint(m.handoverCounts), fmt.Sprint(make([]int, len(m.detectors))))
	}
}
