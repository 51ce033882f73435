package history

import (
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// An archive of release 0.2 begins at entry 83 and ends at 88, and its restore closes that segment at 89.
func TestMergeFindsACommonStartOfBothLists(t *testing.T) {
	buildSegment := func(start, end uint64) Segment {
		return Segment{Start: ledger.Position{EntryCount: start}, End: ledger.Position{EntryCount: end}}
	}
	newer := []Segment{buildSegment(83, 89), buildSegment(89, 100)}
	for _, earlier := range [][]Segment{nil, {buildSegment(0, 50)}} {
		merged := Merge(append(slices.Clone(earlier), buildSegment(83, 88)), newer)
		if expected := slices.Concat(earlier, newer); !slices.Equal(merged, expected) {
			t.Errorf("the merged segments are %v, expected %v", merged, expected)
		}
	}
}
