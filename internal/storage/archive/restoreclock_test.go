package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// restoreWithClockError returns the gap of a statement after a restore, and the time of the last lost entry. The
// brokers' clocks are clockError behind that of the restore, and the archive lacks their last hour.
func restoreWithClockError(t *testing.T, clockError time.Duration) (gap history.Gap, lastLostAt time.Time) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.now = time.Now().Add(-clockError - time.Hour)
	c.runForDuration(10, 10*time.Millisecond)
	c.backUp(directory)
	c.runForDuration(10, 6*time.Minute)
	c.restore(directory, RestoreOptions{})
	account := c.accounts[0]
	gaps := c.keepers[account.Shard(testShardCount)].ReadAccount(account).BuildStatement(c.now, 30).Gaps
	if len(gaps) != 1 || gaps[0].Cause != history.CauseLostWrites {
		t.Fatalf("the statement has the gaps %+v, expected one of lost writes", gaps)
	}
	return gaps[0], c.now
}

func TestStatementShowsTheLossOfARestoreWithASlowClock(t *testing.T) {
	if gap, _ := restoreWithClockError(t, -365*24*time.Hour); gap.Until.Before(gap.After) {
		t.Errorf("the gap %+v ends before its start", gap)
	}
}

func TestGapOfARestoreWithASlowClockCoversTheLostWrites(t *testing.T) {
	var violation error
	if gap, lastLostAt := restoreWithClockError(t, -30*time.Minute); gap.Until.Before(lastLostAt.Add(-time.Minute)) {
		violation = fmt.Errorf("the gap ends at %v, and the last lost entry is of %v", gap.Until, lastLostAt)
	}
	testutil.ExpectBug(t, "K282", violation)
}
