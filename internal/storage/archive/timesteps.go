package archive

import (
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// maxFutureStep limits a timeStep by the backup's clock. One entry with a wrong date would otherwise
// count as later than every operation until that date.
const maxFutureStep = time.Hour

// AdminEventKinds lists the kinds of event that admin operations cause.
var AdminEventKinds = []ledger.EventKind{
	ledger.EventDeposited, ledger.EventAdjusted, ledger.EventQualityGranted, ledger.EventChargedBack,
	ledger.EventDebtIncurred, ledger.EventAllowanceLowered, ledger.EventInvoicePaid, ledger.EventErased,
}

// timeStep keeps Event.MaxEarlierMillis beyond the retention, since the history files have only each item's own time.
// It says that the archive had reached MaxMillis before it received, from Cursor on, any entry after AfterCount.
type timeStep struct {
	Cursor     Cursor `json:"cursor"`
	AfterCount uint64 `json:"after_count"`
	MaxMillis  int64  `json:"max_ms"`
}

func (i *indexer) raiseMaxMillis(timeMillis int64) {
	i.maxMillis = max(i.maxMillis, min(timeMillis, time.Now().Add(maxFutureStep).UnixMilli()))
}

// addTimeStep skips a step that the catalog has already.
func (i *indexer) addTimeStep(afterCount uint64) {
	if i.maxMillis > 0 && i.cursor.isAfter(i.archive.history.getCatalog().Indexed) {
		i.timeSteps = append(i.timeSteps, timeStep{i.cursor, afterCount, i.maxMillis})
	}
}

// checkEventTime compares whole seconds, as `reconcile` prints its end, so that the jitter of a clock rarely adds a step.
func (i *indexer) checkEventTime(event *ledger.Event) {
	if event.TimeMillis/1000 >= i.maxMillis/1000 || !slices.Contains(AdminEventKinds, event.Kind) {
		return
	}
	if count := len(i.timeSteps); count == 0 || i.timeSteps[count-1].MaxMillis < i.maxMillis || i.timeSteps[count-1].AfterCount >= i.cursor.EntryCount {
		i.addTimeStep(i.cursor.EntryCount - 1)
	}
}

// findMaxEarlierMillis returns the latest time that the steps up to cursor place before the entry with entryCount, or 0.
func (c *catalog) findMaxEarlierMillis(cursor Cursor, entryCount uint64) int64 {
	// Invariant: MaxMillis never falls from one step to the next.
	for _, step := range slices.Backward(c.TimeSteps) {
		if !step.Cursor.isAfter(cursor) && step.AfterCount < entryCount {
			return step.MaxMillis
		}
	}
	return 0
}

// findStartOfUnread returns the entry count and the time after which the items of segments, the history at the cursor end, are new to
// a reader at after. It serves where the retention has deleted the timelines in between, which may have repeated the reader's entry counts.
func (s *shardArchive) findStartOfUnread(after, end Cursor, segments []history.Segment) (startCount uint64, startMillis int64) {
	startCount, startMillis = after.EntryCount, math.MaxInt64
	for _, t := range s.entries.timelines {
		for _, step := range s.history.getCatalog().TimeSteps {
			if step.Cursor.Timeline == t.number && t.number > after.Timeline && !step.Cursor.isAfter(end) {
				if startCount = min(startCount, step.AfterCount); t.followsRollback {
					startMillis = min(startMillis, step.MaxMillis)
				}
			}
		}
		// The gaps that an earlier release has archived have no step.
		for _, segment := range segments {
			if t.number == after.Timeline && segment.End.Generation > t.end.Generation {
				startCount = min(startCount, findLastItemEntry(segment))
				break
			}
		}
	}
	return startCount, startMillis
}
