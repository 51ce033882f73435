package ledger

import "slices"

// A segment applies its earnings before its use. If a chargeback turns out to have taken cash that the account then
// used, the replay would pay for that use with earnings that came later, where the account really paid with allowance.
// A stepBoundary therefore separates earnings from an earlier use that may have exceeded the cash.
//
// Viewers cause these steps, and must not be able to end a correction early by filling the timeline. So boundaries
// have a limit of their own.

// maxOpenBoundaryCount limits the boundaries that follow an open chain of cash. Of two consecutive boundaries
// that removeRedundantBoundaries leaves, the second is one of those, so this and maxTimelineLength bound them all.
const maxOpenBoundaryCount = 128

// mayExceedCash reports whether the use of cash in the segment can be more than its earnings.
func (s *segment) mayExceedCash() bool { return s.used.Cash+s.escrow.Cash > s.earned.Cash }

// separateLaterEarnings must precede an addition to the earned cash of the last segment.
func (b billing) separateLaterEarnings(t *timeline) {
	t.removeRedundantBoundaries()
	if t.getLastSegment().mayExceedCash() {
		b.appendStep(t, timelineStep{kind: stepBoundary})
	}
}

// removeRedundantBoundaries merges two segments if the cash is never lower at their boundary than before the first or after the second.
func (t *timeline) removeRedundantBoundaries() {
	for index := 0; index < len(t.steps)-1; index++ {
		step, next := &t.steps[index], &t.steps[index+1]
		if step.kind != stepBoundary || step.mayExceedCash() && next.used.Cash < next.earned.Cash {
			continue
		}
		next.earned.Add(step.earned)
		next.used.Add(step.used)
		next.escrow.Add(step.escrow)
		next.chains = append(step.chains, next.chains...)
		// The boundary before the merged segment may now be redundant too.
		t.steps = slices.Delete(t.steps, index, index+1)
		index = max(-1, index-2)
	}
}

// hasBoundaryCapacity reports whether the account may open another chain of cash.
func (t *timeline) hasBoundaryCapacity() bool {
	count := 0
	for index := range t.steps {
		if step := &t.steps[index]; step.kind == stepBoundary && step.escrow.Cash > 0 {
			count++
		}
	}
	return count < maxOpenBoundaryCount
}
