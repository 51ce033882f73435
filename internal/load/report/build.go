package report

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// steadyStartSecond is the first second that counts towards the peer share and the steady frames.
	steadyStartSecond = 30
	// offloadStartSecond is the first second whose playback counts towards the offload.
	offloadStartSecond = 60
	// faultRecoverySeconds extends the span of a Fault, to cover the node's return.
	faultRecoverySeconds = 5
)

// Build computes the report of run from its measurements.
func Build(run Run, measurements *measure.Measurements) *Report {
	r := &Report{Version: Version, Run: run, Measurements: measurements, Faults: []Fault{}}
	seconds := measurements.Seconds
	during := measure.SumIntervals(seconds...)
	steady := measure.SumIntervals(seconds[min(steadyStartSecond, len(seconds)):]...)
	withDrain := measure.SumIntervals(during, measurements.Drain)
	whole := measure.SumIntervals(measurements.SetUp, withDrain)

	r.Viewers.Mean = divideCount(during, measure.ConnectedViewers, float64(len(seconds)))
	r.Viewers.Peak = findPeak(seconds, measure.ConnectedViewers)
	r.Accounts.Count = measurements.AccountCount
	r.Accounts.Checked = findCount(whole, measure.CheckedAccounts)
	r.Load.PaymentFraction = computeRatio(during, measure.PaymentsMade, measure.PaymentsDue)
	r.Load.PairFraction = computeRatio(during, measure.PairsFormed, measure.PairsDue)
	r.Load.UnmatchedFraction = computeRatio(during, measure.UnmatchedJoiners, measure.FundedJoiners)
	r.Load.RelayedFraction = divideCount(during, measure.PairsRelayed, float64(during.Counters[measure.PairsFormed]))
	r.Load.TopUploaderShare = computeTopShare(measurements.UploaderCounts)

	r.Service.CPUSeconds = divideCount(during, measure.ServiceCPU, 1e6)
	r.Service.PeakRSSBytes = findPeak(seconds, measure.ServiceRSSBytes)
	// Processor microseconds per viewer-second equal cores per million viewers.
	r.Service.CoresPerMillionViewers = divideCount(during, measure.ServiceCPU, float64(during.Counters[measure.ConnectedViewers]))
	r.Service.GatewayCPUSeconds = divideCount(during, measure.GatewayCPU, 1e6)
	r.Service.GatewayPeakRSSBytes = findPeak(seconds, measure.GatewayRSSBytes)
	r.Service.FramesPerViewerSecond = divideCount(during, measure.GatewayFrames, float64(during.Counters[measure.ConnectedViewers]))
	r.Service.SteadyFramesPerViewerSecond = divideCount(steady, measure.GatewayFrames, float64(steady.Counters[measure.ConnectedViewers]))
	r.Service.PacketsPerViewerSecond = divideCount(during, measure.ViewerPackets, float64(during.Counters[measure.ConnectedViewers]))
	r.Service.TotalPacketsPerViewerSecond = divideCount(during, measure.TotalPackets, float64(during.Counters[measure.ConnectedViewers]))
	if run.Workload != nil {
		r.Service.PeakPacketsRatio = computePeakPacketsRatio(seconds, run.Workload.Events)
	}
	r.Service.FramesByCause = during.CountFramesByCause()
	r.Service.GatewayImbalance = computeImbalance(measurements.GatewayConnections)
	r.Generator.CPUSeconds = divideCount(during, measure.GeneratorCPU, 1e6)
	r.Generator.LagP99Millis = findQuantile(during.Histograms[measure.GeneratorLag], 0.99, time.Millisecond)
	r.Generator.NetworkLagP95Millis = findNetworkLag(seconds)
	r.Generator.PeakRSSBytes = findPeak(seconds, measure.GeneratorRSSBytes)

	r.LatencyMillis = map[measure.Distribution]Latency{}
	for _, distribution := range measure.Latencies {
		r.LatencyMillis[distribution] = summarizeLatency(during.Histograms[distribution])
	}
	r.UnredeemedAge.P99 = findQuantile(withDrain.Histograms[measure.UnredeemedAge], 0.99, time.Second)
	r.Counts = findCounts(during, measure.ChainsOpened, measure.OpensRefused, measure.Payments,
		measure.SignallingMessages, measure.RedemptionsAcknowledged, measure.RedemptionsRefused, measure.TitleSwitches)
	r.Counts[measure.RedemptionsPending] = findCount(whole, measure.RedemptionsPending)
	r.Violations = findCounts(whole, measure.Violations...)

	r.Economy = Economy{
		HonestPaidFraction:           divideCount(whole, measure.HonestTokensCredited, float64(whole.Counters[measure.HonestBytesServed])/payword.ChunkSize),
		MaxRingGain:                  measurements.MaxRingGain,
		UnearnedCredit:               findCount(whole, measure.UnearnedCredit),
		HonestBanned:                 findCount(whole, measure.HonestBanned),
		RefusedWhileEscrowedFraction: computeRatio(whole, measure.EscrowRefusedViewers, measure.FundedViewers),
		FalseSupplyFraction:          computeRatio(steady, measure.FalseSupplyChains, measure.FirstChains),
		Cheaters:                     measurements.Cheaters,
	}
	r.Playback = buildPlayback(steady, during, withDrain)
	if r.Playback.PeerShare != nil && run.Workload != nil {
		r.Playback.PeerShareBound = computePeerShareBound(steady, run.Workload)
	}
	r.Playback.SeedReturn = computeRatio(whole, measure.SeedBytesServed, measure.SeedBytes)
	r.Playback.ServingConnectionsPerViewer = divideCount(during, measure.ServingConnections, float64(during.Counters[measure.WatchingViewers]))
	r.Playback.Offload = computeOffload(seconds, whole)
	for index, second := range seconds {
		row := BuildSecond(index, second)
		r.Timeline = append(r.Timeline, row)
		if peak := r.Playback.OriginPeakMbps; peak == nil || row.OriginMbps != nil && *row.OriginMbps > *peak {
			r.Playback.OriginPeakMbps = row.OriginMbps
		}
	}
	if run.Workload != nil {
		for _, event := range run.Workload.Events {
			if event.Type == workload.Fault {
				r.Faults = append(r.Faults, buildFault(event, seconds))
			}
		}
	}
	return r
}

// BuildSecond computes the timeline row of one second.
func BuildSecond(index int, second measure.Interval) Second {
	row := Second{
		Second:       index,
		Viewers:      findCount(second, measure.ConnectedViewers),
		Opens:        second.Counters[measure.ChainsOpened],
		Redemptions:  second.Counters[measure.RedemptionsAcknowledged],
		Payments:     second.Counters[measure.Payments],
		P99Millis:    map[measure.Distribution]*float64{},
		ServiceCores: divideCount(second, measure.ServiceCPU, 1e6),
		PeerShare:    computeRatio(second, measure.PeerBytes, measure.PlayedBytes),

		TotalPackets:  findCount(second, measure.TotalPackets),
		FramesByCause: second.CountFramesByCause(),
	}
	if second.Counters[measure.PlayedBytes] > 0 {
		row.OriginMbps = new(float64(second.Counters[measure.OriginBytes]+second.Counters[measure.SeedBytes]) * 8 / 1e6)
	}
	for _, distribution := range measure.Latencies {
		row.P99Millis[distribution] = findQuantile(second.Histograms[distribution], 0.99, time.Millisecond)
	}
	return row
}

func buildPlayback(steady, during, withDrain measure.Interval) Playback {
	return Playback{
		PeerShare:               computeRatio(steady, measure.PeerBytes, measure.PlayedBytes),
		StartupP95Seconds:       findQuantile(withDrain.Histograms[measure.StartupTime], 0.95, time.Second),
		RebufferFraction:        computeRatio(withDrain, measure.StallMillis, measure.WatchMillis),
		WastedFraction:          computeRatio(withDrain, measure.WastedBytes, measure.FetchedBytes),
		LowBufferFraction:       computeRatio(withDrain, measure.LowBufferMillis, measure.SettledMillis),
		ConnectFraction:         computeRatio(during, measure.OffersConnected, measure.OffersAnswered),
		SameISPFraction:         computeRatio(steady, measure.SameISPBytes, measure.PairBytes),
		UploadersPerViewer:      divideCount(during, measure.UploaderSeconds, float64(during.Counters[measure.WatchingViewers])),
		MeanPairLifetimeSeconds: divideCount(during, measure.UploaderSeconds, float64(during.Counters[measure.PairsFormed])),
	}
}

// findNetworkLag returns the highest 95th percentile of any minute. The rate controller needs
// minutes to recover from a shortage of CPU, so the rest of a long run must not hide one.
func findNetworkLag(seconds []measure.Interval) (highest *float64) {
	for minute := range slices.Chunk(seconds, 60) {
		var lags measure.Histogram
		for _, second := range minute {
			lags.Merge(second.Histograms[measure.NetworkLag])
		}
		if lag := findQuantile(lags, 0.95, time.Millisecond); highest == nil || lag != nil && *lag > *highest {
			highest = lag
		}
	}
	return highest
}

// computePeerShareBound returns the upload capacity over the demand, up to 1.
func computePeerShareBound(steady measure.Interval, source *workload.Workload) *float64 {
	demandKbps := float64(steady.Counters[measure.WatchingViewers]) * source.ComputeMeanMbps() * 1000
	if bound := divideCount(steady, measure.UploadCapacityKbps, demandKbps); bound != nil {
		return new(min(*bound, 1))
	}
	return nil
}

// computeOffload counts the bytes for seeding over the whole run, set-up included.
func computeOffload(seconds []measure.Interval, whole measure.Interval) *float64 {
	steady := measure.SumIntervals(seconds[min(offloadStartSecond, len(seconds)):]...).Counters
	if steady[measure.PlayedBytes] == 0 {
		return nil
	}
	return new(1 - float64(steady[measure.OriginBytes]+whole.Counters[measure.SeedBytes])/float64(steady[measure.PlayedBytes]))
}

func buildFault(event workload.Event, seconds []measure.Interval) Fault {
	end := min(int(event.At+event.For)+faultRecoverySeconds, len(seconds))
	span := measure.SumIntervals(seconds[min(int(event.At), end):end]...)
	var requests measure.Histogram
	for _, distribution := range []measure.Distribution{measure.OpenLatency, measure.RedeemLatency, measure.BalanceLatency} {
		requests.Merge(span.Histograms[distribution])
	}
	latency := summarizeLatency(requests)
	return Fault{Event: event, P99Millis: latency.P99, StallMillis: latency.Max}
}

func summarizeLatency(histogram measure.Histogram) Latency {
	return Latency{
		Count: histogram.CountSamples(),
		P50:   findQuantile(histogram, 0.5, time.Millisecond),
		P99:   findQuantile(histogram, 0.99, time.Millisecond),
		P999:  findQuantile(histogram, 0.999, time.Millisecond),
		Max:   findQuantile(histogram, 1, time.Millisecond),
	}
}

func findQuantile(histogram measure.Histogram, quantile float64, unit time.Duration) *float64 {
	if len(histogram.Buckets) == 0 {
		return nil
	}
	return new(float64(histogram.FindQuantile(quantile).Round(time.Microsecond)) / float64(unit))
}

func findCount(interval measure.Interval, counter measure.Counter) *int64 {
	if count, isMeasured := interval.Counters[counter]; isMeasured {
		return &count
	}
	return nil
}

func findCounts(interval measure.Interval, counters ...measure.Counter) map[measure.Counter]*int64 {
	counts := make(map[measure.Counter]*int64, len(counters))
	for _, counter := range counters {
		counts[counter] = findCount(interval, counter)
	}
	return counts
}

func findPeak(seconds []measure.Interval, gauge measure.Counter) *int64 {
	var values []int64
	for _, second := range seconds {
		if value := findCount(second, gauge); value != nil {
			values = append(values, *value)
		}
	}
	if len(values) == 0 {
		return nil
	}
	return new(slices.Max(values))
}

// divideCount returns nil if counter was not measured or divisor is 0.
func divideCount(interval measure.Interval, counter measure.Counter, divisor float64) *float64 {
	count := findCount(interval, counter)
	if count == nil || divisor == 0 {
		return nil
	}
	return new(float64(*count) / divisor)
}

// computeRatio returns nil if nothing was counted in denominator, which implies
// that numerator was measured.
func computeRatio(interval measure.Interval, numerator, denominator measure.Counter) *float64 {
	if interval.Counters[denominator] == 0 {
		return nil
	}
	return new(float64(interval.Counters[numerator]) / float64(interval.Counters[denominator]))
}
