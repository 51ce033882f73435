package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// The conditions under which the load of a run without faults counts as carried.
const (
	minLoadFraction = 0.95
	maxLagMillis    = 50
)

// A peer takes a late message for a queue on its uplink, and cuts its rate if the delay exceeds
// 15 ms. A round trip has two messages, so each may add at most maxNetworkLagMillis.
const maxNetworkLagMillis = 7

// formatValue prints value times factor, or "-" if it was not measured.
func formatValue[Number int64 | float64](format string, value *Number, factor float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, float64(*value)*factor)
}

func formatCount(value *int64) string     { return formatValue("%.0f", value, 1) }
func formatPercent(value *float64) string { return formatValue("%.2f%%", value, 100) }
func formatMillis(value *float64) string  { return formatValue("%.1f ms", value, 1) }
func formatSeconds(value *float64) string { return formatValue("%.1f s", value, 1) }
func formatMemory(value *int64) string    { return formatValue("%.0f MiB", value, 1.0/(1<<20)) }

// WriteSummary prints the main figures for a person to read.
func (r *Report) WriteSummary(output io.Writer) {
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "%-17s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	if source := r.Run.Workload; source != nil {
		printRow("run", "%s %s, scale %v, seed %d, %v s", r.Run.Driver, source.Name, r.Run.Scale, source.Seed, source.Duration)
		printRow("viewers", "mean %s, peak %s; %s accounts, %s checked", formatValue("%.0f", r.Viewers.Mean, 1),
			formatCount(r.Viewers.Peak), formatCount(r.Accounts.Count), formatCount(r.Accounts.Checked))
	}
	printRow("service", "%s cores per million viewers; CPU %s (gateways %s), memory %s (gateways %s)",
		formatValue("%.2f", r.Service.CoresPerMillionViewers, 1), formatSeconds(r.Service.CPUSeconds), formatSeconds(r.Service.GatewayCPUSeconds),
		formatMemory(r.Service.PeakRSSBytes), formatMemory(r.Service.GatewayPeakRSSBytes))
	if r.Run.Workload == nil {
		return
	}
	printRow("gateways", "%s frames (%s steady) and %s packets per viewer-second, imbalance %s",
		formatValue("%.3f", r.Service.FramesPerViewerSecond, 1), formatValue("%.3f", r.Service.SteadyFramesPerViewerSecond, 1),
		formatValue("%.3f", r.Service.PacketsPerViewerSecond, 1), formatValue("%.2f", r.Service.GatewayImbalance, 1))
	printRow("both directions", "%s packets per viewer-second; the busiest %d s had %s times the rate before the first event",
		formatValue("%.3f", r.Service.TotalPacketsPerViewerSecond, 1), peakSecondCount, formatValue("%.2f", r.Service.PeakPacketsRatio, 1))
	if r.hasUnsteadyBaseline() {
		printRow("", "that ratio is too low, since sim starts with a burst: it needs a first event at %d s or later",
			steadyStartSecond+baselineSecondCount)
	}
	printRow("frames by cause", "%s", formatFrameCauses(r.Service.FramesByCause))
	printRow("generator", "CPU %s, memory %s, lag p99 %s",
		formatSeconds(r.Generator.CPUSeconds), formatMemory(r.Generator.PeakRSSBytes), formatMillis(r.Generator.LagP99Millis))
	if r.Load.PairFraction != nil {
		printRow("load carried", "%s of payments, %s of pairs", formatPercent(r.Load.PaymentFraction), formatPercent(r.Load.PairFraction))
	}
	printRow("pairing", "%s of joiners unmatched; %s of pairs relayed; the top 1%% of uploaders took %s of payments",
		formatPercent(r.Load.UnmatchedFraction), formatPercent(r.Load.RelayedFraction), formatPercent(r.Load.TopUploaderShare))
	if playback := r.Playback; playback.RebufferFraction != nil {
		printRow("playback", "peer share %s (bound %s), start-up p95 %s, rebuffering %s, waste %s",
			formatPercent(playback.PeerShare), formatPercent(playback.PeerShareBound), formatValue("%.2f s", playback.StartupP95Seconds, 1),
			formatPercent(playback.RebufferFraction), formatPercent(playback.WastedFraction))
		printRow("origin", "offload %s, peak %s", formatPercent(playback.Offload), formatValue("%.0f Mbit/s", playback.OriginPeakMbps, 1))
		printRow("serving only", "%s connections per viewer; seeded bytes served %s times",
			formatValue("%.3f", playback.ServingConnectionsPerViewer, 1), formatValue("%.1f", playback.SeedReturn, 1))
		printRow("buffer", "under 6 s for %s of the watch time", formatPercent(playback.LowBufferFraction))
		printRow("pairs", "%s uploaders per viewer, for %s each; %s of answered offers connected",
			formatValue("%.1f", playback.UploadersPerViewer, 1), formatSeconds(playback.MeanPairLifetimeSeconds),
			formatPercent(playback.ConnectFraction))
		if r.Run.Workload.Network != nil {
			printRow("network", "%s of peer bytes within one ISP; lag p95 %s",
				formatPercent(playback.SameISPFraction), formatMillis(r.Generator.NetworkLagP95Millis))
		}
	}
	for _, distribution := range measure.Latencies {
		if latency := r.LatencyMillis[distribution]; latency.Count > 0 {
			printRow(string(distribution), "p50 %s, p99 %s, max %s (%d)",
				formatMillis(latency.P50), formatMillis(latency.P99), formatMillis(latency.Max), latency.Count)
		}
	}
	for _, fault := range r.Faults {
		printRow("fault", "%s %s at %v s for %v s: p99 %s, stall %s",
			fault.Action, fault.Target, fault.At, fault.For, formatMillis(fault.P99Millis), formatMillis(fault.StallMillis))
	}
	printRow("payments", "%s on %s new chains; unredeemed age p99 %s",
		formatCount(r.Counts[measure.Payments]), formatCount(r.Counts[measure.ChainsOpened]), formatSeconds(r.UnredeemedAge.P99))
	printRow("redemptions", "%s acknowledged, %s refused, %s pending", formatCount(r.Counts[measure.RedemptionsAcknowledged]),
		formatCount(r.Counts[measure.RedemptionsRefused]), formatCount(r.Counts[measure.RedemptionsPending]))
	printRow("honest viewers", "paid for %s of their uploads; %s refused by their own escrow",
		formatPercent(r.Economy.HonestPaidFraction), formatPercent(r.Economy.RefusedWhileEscrowedFraction))
	for _, behavior := range slices.Sorted(maps.Keys(r.Economy.Cheaters)) {
		result := r.Economy.Cheaters[behavior]
		printRow(string(behavior), "%d cheaters, %d attempts, gain %d micro-credits", result.Count, result.AttemptCount, result.Gain)
	}
	if _, hasLiars := r.Economy.Cheaters[workload.FalseSupply]; hasLiars {
		printRow("first chains", "%s went to false_supply accounts", formatPercent(r.Economy.FalseSupplyFraction))
	}
	printRow("violations", "%s", r.describeViolations())
	for _, example := range r.Measurements.ViolationExamples {
		printRow("", "%s", example)
	}
	for _, warning := range r.listWarnings() {
		printRow("warning", "%s", warning)
	}
}

func (r *Report) describeViolations() string {
	var parts []string
	for _, violation := range measure.Violations {
		if count := r.Violations[violation]; count != nil && *count > 0 {
			parts = append(parts, fmt.Sprintf("%s %d", violation, *count))
		}
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}

// listWarnings returns the reasons why the figures may not describe the workload.
func (r *Report) listWarnings() (warnings []string) {
	if count := len(r.Run.WorkerIndexes); count < r.Run.WorkerCount {
		warnings = append(warnings, fmt.Sprintf("this report covers %d of %d workers", count, r.Run.WorkerCount))
	}
	if count := len(r.Run.ServiceNodes); count < r.Run.NodeCount {
		warnings = append(warnings, fmt.Sprintf("the service figures cover %d of %d brokers and gateways", count, r.Run.NodeCount))
	}
	if lag := r.Generator.LagP99Millis; lag != nil && *lag > maxLagMillis {
		warnings = append(warnings, fmt.Sprintf("generator lag p99 exceeds %d ms: add generator cores or lower the scale", maxLagMillis))
	}
	if lag := r.Generator.NetworkLagP95Millis; lag != nil && *lag > maxNetworkLagMillis {
		warnings = append(warnings, fmt.Sprintf("network lag p95 exceeds %d ms, so the playback figures do not count: "+
			"the generator was short of CPU; add cores or lower the scale", maxNetworkLagMillis))
	}
	isLow := func(fraction *float64) bool { return fraction != nil && *fraction < minLoadFraction }
	if len(r.Faults) == 0 && (isLow(r.Load.PaymentFraction) || isLow(r.Load.PairFraction)) {
		warnings = append(warnings, fmt.Sprintf("less than %v%% of the load was carried, so the key number does not count", 100*minLoadFraction))
	}
	return warnings
}

// String returns the row as one line of progress.
func (s Second) String() string {
	line := fmt.Sprintf("%4d s  %s viewers  %d payments  %d opens  %d redemptions  redeem p99 %s", s.Second+1,
		formatCount(s.Viewers), s.Payments, s.Opens, s.Redemptions, formatMillis(s.P99Millis[measure.RedeemLatency]))
	if s.TotalPackets != nil {
		line += fmt.Sprintf("  %d packets", *s.TotalPackets)
	}
	if s.ServiceCores != nil {
		line += fmt.Sprintf("  %.2f service cores", *s.ServiceCores)
	}
	if s.PeerShare != nil {
		line += "  peer share " + formatPercent(s.PeerShare)
	}
	return line
}
