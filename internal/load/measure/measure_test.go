package measure

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestMergedHistogramBoundsExactQuantiles(t *testing.T) {
	const seed, sampleCount = 1, 20_000
	random := rand.New(rand.NewPCG(seed, 0))
	var halves [2]Histogram
	samples := make([]time.Duration, sampleCount)
	for index := range samples {
		samples[index] = time.Duration(math.Exp(random.Float64() * 29)) // 1 ns to about an hour
		halves[index%2].AddSample(samples[index])
	}
	slices.Sort(samples)
	halves[0].Merge(halves[1])
	for _, quantile := range []float64{0.01, 0.3, 0.4, 0.5, 0.99, 0.999, 1} {
		exact := samples[int(math.Ceil(quantile*sampleCount))-1]
		if found := halves[0].FindQuantile(quantile); found < exact || found > exact+exact/64+time.Microsecond {
			t.Errorf("seed %d: quantile %v is %v, expected %v or at most 1/64 more", seed, quantile, found, exact)
		}
	}
}

func TestRecorderFilesFiguresBySecond(t *testing.T) {
	recorder, start := NewRecorder(2), time.Now()
	recorder.AddCountAt(start.Add(time.Second), Payments, 1)
	recorder.SetStart(start)
	for offset, amount := range map[time.Duration]int64{-1: 10, 0: 100, time.Second - 1: 200, time.Second: 1000, 2 * time.Second: 10000} {
		recorder.AddCountAt(start.Add(offset), Payments, amount)
	}
	m := recorder.CopyMeasurements()
	counts := [4]int64{m.SetUp.Counters[Payments], m.Seconds[0].Counters[Payments], m.Seconds[1].Counters[Payments], m.Drain.Counters[Payments]}
	if expected := [4]int64{11, 300, 1000, 10000}; counts != expected {
		t.Errorf("set-up, seconds and drain have %v payments, expected %v", counts, expected)
	}
}
