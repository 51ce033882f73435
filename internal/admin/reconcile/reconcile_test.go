package reconcile

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

func TestMissingHistoryFailsUnlessItPrecedesSince(t *testing.T) {
	until := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	event := &archive.Event{HistoryGaps: []history.Gap{{Cause: history.CauseNotKept, Until: until}}}
	for since, expectsError := range map[time.Time]bool{{}: true, until.Add(-time.Second): true, until: false} {
		if err := checkHistoryGaps(event, since); (err != nil) != expectsError {
			t.Errorf("since %v yields the error %v, expected an error: %t", since, err, expectsError)
		}
	}
}
