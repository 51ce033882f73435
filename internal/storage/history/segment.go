package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
)

const (
	fileSuffix = ".history"
	// MillisPerDay is the length of a UTC day.
	MillisPerDay = 24 * 60 * 60 * 1000
)

// Segment identifies a run of one shard's entries, all of the same UTC day.
type Segment struct {
	// Start is the position before the first entry, and End that after the last.
	Start ledger.Position `json:"start"`
	End   ledger.Position `json:"end"`
	// StartMillis and EndMillis are the wall times of those entries.
	StartMillis int64 `json:"start_ms"`
	EndMillis   int64 `json:"end_ms"`
}

// Transcode implements the binary encoding.
func (s *Segment) Transcode(c *codec.Codec) {
	s.Start.Transcode(c)
	s.End.Transcode(c)
	c.Int64(&s.StartMillis)
	c.Int64(&s.EndMillis)
}

// FormatName returns the name of the segment's file.
func (s Segment) FormatName() string {
	return fmt.Sprintf("%s-%d-%d-%016x%s", formatDate(s.StartMillis), s.Start.EntryCount, s.End.EntryCount, s.End.Hash, fileSuffix)
}

func (s Segment) isEmpty() bool { return s.Start == s.End }

func (s Segment) getSegment() Segment { return s }

func formatDate(millis int64) string { return convertMillis(millis).Format(time.DateOnly) }

func convertMillis(millis int64) time.Time { return time.UnixMilli(millis).UTC() }

// hasSegment is Segment, or a type that embeds it.
type hasSegment interface{ getSegment() Segment }

// Merge joins two ordered lists of one shard's segments, so that none overlap.
// From the first point at which both have a boundary, newer takes precedence.
func Merge[Element hasSegment](older, newer []Element) []Element {
	if len(newer) == 0 {
		return older
	}
	olderCounts := map[ledger.Position]int{{}: 0}
	for index, element := range older {
		// The history of a shard of release 0.2 starts at no segment's end.
		olderCounts[element.getSegment().Start] = index
		olderCounts[element.getSegment().End] = index + 1
	}
	for index, element := range newer {
		if count, found := olderCounts[element.getSegment().Start]; found && (count > 0 || index == 0) {
			return slices.Concat(older[:count], newer[index:])
		}
	}
	var merged []Element
	var coveredCount uint64
	for _, element := range older {
		if end := element.getSegment().End.EntryCount; end <= newer[len(newer)-1].getSegment().End.EntryCount {
			merged, coveredCount = append(merged, element), end
		}
	}
	for _, element := range newer {
		if element.getSegment().Start.EntryCount >= coveredCount {
			merged = append(merged, element)
		}
	}
	return merged
}

// The causes of a Gap.
const (
	// CauseNotKept is a time for which no history is kept where it was read.
	CauseNotKept = "not_kept"
	// CauseUnreadable is a time whose history file is damaged or missing.
	CauseUnreadable = "unreadable"
	// CauseLostWrites is a time whose writes a restore or an override discarded.
	CauseLostWrites = "lost_writes"
)

// Gap is a time whose movements are not known.
type Gap struct {
	Cause string `json:"cause"`
	// After is zero if the gap begins with the cluster.
	After time.Time `json:"after,omitzero"`
	Until time.Time `json:"until"`
	// segment is set for CauseUnreadable.
	segment Segment
}

func newUnreadableGap(segment Segment) Gap {
	return Gap{Cause: CauseUnreadable, After: convertMillis(segment.StartMillis), Until: convertMillis(segment.EndMillis), segment: segment}
}

func (g Gap) String() string {
	span := "until " + g.Until.Format(time.RFC3339)
	if !g.After.IsZero() {
		span = "from " + g.After.Format(time.RFC3339) + " " + span
	}
	switch g.Cause {
	case CauseLostWrites:
		return "a restore or an override discarded any writes " + span
	case CauseUnreadable:
		return "the history file " + span + " is damaged or missing"
	default:
		return "no history is kept " + span
	}
}

// FindGapBefore returns the gap between segments[index] and its predecessor, or
// the start of the shard.
func FindGapBefore[Element hasSegment](segments []Element, index int) (gap Gap, found bool) {
	var previous Segment
	segment := segments[index].getSegment()
	gap = Gap{Cause: CauseNotKept, Until: convertMillis(segment.StartMillis)}
	if index > 0 {
		previous = segments[index-1].getSegment()
		gap.After = convertMillis(previous.EndMillis)
	}
	return gap, previous.End.EntryCount != segment.Start.EntryCount
}
