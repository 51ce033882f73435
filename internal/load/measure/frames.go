package measure

import "strings"

const frameCounterPrefix = "frames_by_cause."

// FormatFrameCounter returns the counter of the frames that viewers sent for cause.
func FormatFrameCounter(cause string) Counter { return Counter(frameCounterPrefix + cause) }

// CountFramesByCause returns the number of frames for each cause that had any, or nil if none had.
func (i *Interval) CountFramesByCause() (counts map[string]int64) {
	for counter, count := range i.Counters {
		if cause, isFrameCounter := strings.CutPrefix(string(counter), frameCounterPrefix); isFrameCounter {
			addSums(&counts, map[string]int64{cause: count})
		}
	}
	return counts
}
