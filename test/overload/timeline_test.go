//go:build linux

package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/report"
)

const (
	maxP99 = 500 * time.Millisecond
	// windowSeconds is the span over which a p99 is taken.
	windowSeconds = 10
)

// timeline is the result of a run. A latency belongs to the second in which its request was due.
type timeline struct {
	t *testing.T
	*report.Report
	queueHistory []queueCounts
}

func (l *timeline) checkSettlement() {
	l.t.Helper()
	if violationCount, pendingCount := l.CountViolations(), *l.Counts[measure.RedemptionsPending]; violationCount+pendingCount > 0 {
		l.t.Errorf("the run has %d violations and %d pending redemptions, expected none", violationCount, pendingCount)
	}
}

func (l *timeline) sumSeconds(from, to int) measure.Interval {
	return measure.SumIntervals(l.Measurements.Seconds[from:to]...)
}

// findP99 returns an hour if no request was due, so that no limit is met by default.
func (l *timeline) findP99(distribution measure.Distribution, from, to int) time.Duration {
	histogram := l.sumSeconds(from, to).Histograms[distribution]
	if histogram.CountSamples() == 0 {
		return time.Hour
	}
	return histogram.FindQuantile(0.99).Round(time.Millisecond)
}

func (l *timeline) countConnected(second int) int {
	return int(l.Measurements.Seconds[second].Counters[measure.ConnectedViewers])
}

func (l *timeline) findConnectedShare(second int) float64 {
	return float64(l.countConnected(second)) / float64(l.Measurements.Seconds[second].Counters[measure.WatchingViewers])
}

// findRecoveryTime returns the seconds after faultEnd from which, to the end of the run, minShare
// of the viewers are connected, and the opens and redemptions of each window meet maxP99.
func (l *timeline) findRecoveryTime(faultEnd int, minShare float64) int {
	secondCount := len(l.Measurements.Seconds)
	for second := secondCount - 1; second >= faultEnd; second-- {
		windowStart := min(second, secondCount-windowSeconds)
		if l.findConnectedShare(second) < minShare || l.findP99(measure.HonestLatency, windowStart, windowStart+windowSeconds) > maxP99 {
			return second + 1 - faultEnd
		}
	}
	return 0
}

// findConnectionViolation returns an error unless minShare of the viewers stay connected from maxSeconds after faultEnd.
func (l *timeline) findConnectionViolation(faultEnd int, minShare float64, maxSeconds int) error {
	l.t.Helper()
	second := len(l.Measurements.Seconds)
	for second > faultEnd && l.findConnectedShare(second-1) >= minShare {
		second--
	}
	if l.t.Logf("%.0f%% are connected after %d s", 100*minShare, second-faultEnd); second-faultEnd > maxSeconds {
		return fmt.Errorf("%.0f%% are connected after %d s, expected at most %d s", 100*minShare, second-faultEnd, maxSeconds)
	}
	return nil
}

func (l *timeline) checkRecovery(faultEnd int, minShare float64, maxSeconds int) {
	l.t.Helper()
	seconds := l.findRecoveryTime(faultEnd, minShare)
	if l.t.Logf("%.0f%% are connected with a p99 of at most %v after %d s", 100*minShare, maxP99, seconds); seconds > maxSeconds {
		l.t.Errorf("the recovery time is %d s, expected at most %d s", seconds, maxSeconds)
	}
}

func (l *timeline) findP99Violation(distribution measure.Distribution, from, to int) error {
	l.t.Helper()
	p99 := l.findP99(distribution, from, to)
	if l.t.Logf("the p99 of %s from second %d to %d is %v", distribution, from, to, p99); p99 > maxP99 {
		return fmt.Errorf("the p99 is %v, expected at most %v", p99, maxP99)
	}
	return nil
}

func (l *timeline) checkP99(distribution measure.Distribution, from, to int) {
	l.t.Helper()
	if violation := l.findP99Violation(distribution, from, to); violation != nil {
		l.t.Error(violation)
	}
}

func (l *timeline) formatCSV() []byte {
	output := []byte("second,watching,connected,offered_packets,delivered_packets,opens,redemptions,payments,p99_ms,redeem_p99_ms,first_commitment_p99_ms\n")
	for second, interval := range l.Measurements.Seconds {
		before, after, counters := l.queueHistory[second], l.queueHistory[second+1], interval.Counters
		output = fmt.Appendf(output, "%d,%d,%d,%d,%d,%d,%d,%d", second, counters[measure.WatchingViewers], l.countConnected(second),
			after.Packets+after.Drops-before.Packets-before.Drops, after.Packets-before.Packets,
			counters[measure.ChainsOpened], counters[measure.RedemptionsAcknowledged], counters[measure.Payments])
		for _, distribution := range []measure.Distribution{measure.HonestLatency, measure.RedeemLatency, measure.FirstCommitmentLatency} {
			output = fmt.Appendf(output, ",%d", interval.Histograms[distribution].FindQuantile(0.99).Milliseconds())
		}
		output = append(output, '\n')
	}
	return output
}
