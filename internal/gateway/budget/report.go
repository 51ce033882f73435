package budget

import "github.com/novellastream/chunkpay/protocol"

const (
	// ReportingDeviceCount is the number of an account's devices whose reports count in full.
	ReportingDeviceCount = 4
	// MaxReportedKiBPerSecond is 100 Mbit/s.
	MaxReportedKiBPerSecond = 12_500
	// ReportedEventMillis is the playback that each stall and each result of an offer needs.
	ReportedEventMillis = 4000
	// reportedStartupMillis is the least playback that a start-up needs, which is one sample however short it is.
	reportedStartupMillis = 1000
)

// ChargeReport makes report consistent, and scales it down to the playback that sender has had the time for.
func (t *Table) ChargeReport(sender *Account, report *protocol.Report) {
	report.TURNKiB = min(report.TURNKiB, report.PeerKiB)
	report.LocalKiB = min(report.LocalKiB, report.PeerKiB-report.TURNKiB)
	report.LowBufferMillis = min(report.LowBufferMillis, report.PlayMillis)
	report.PlayedKiB = uint32(min(int64(report.PlayedKiB), int64(report.PlayMillis)*MaxReportedKiBPerSecond/1000))
	pairCount := int64(report.DirectPairCount) + int64(report.TURNPairCount) + int64(report.FailedPairCount)
	claimedMillis := max(
		int64(report.PlayMillis)+int64(report.RebufferMillis)+int64(report.StartupMillis),
		(int64(report.PeerKiB)+int64(report.OriginKiB))*1000/MaxReportedKiBPerSecond,
		max(int64(report.StallCount), pairCount)*ReportedEventMillis,
		int64(min(report.StartupMillis, 1))*reportedStartupMillis,
	)
	grantedMillis := t.limits[reportResource].TakeUpTo(&sender.Buckets[reportResource], claimedMillis, t.now)
	if grantedMillis < claimedMillis {
		report.StartupMillis = 0
		for _, field := range report.ListSums() {
			*field = uint32(int64(*field) * grantedMillis / claimedMillis)
		}
	}
}
