package timerslack

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestSleepNeverReturnsEarlyUnlessClosed(t *testing.T) {
	sleeper := testutil.Must(NewSleeper())
	for _, duration := range []time.Duration{time.Nanosecond, 0, time.Millisecond, time.Microsecond, 20 * time.Millisecond} {
		start := time.Now()
		sleeper.SetAlarm(duration)
		if sleeper.Wait(); time.Since(start) < duration {
			t.Errorf("Wait for %v returned after %v", duration, time.Since(start))
		}
	}
	sleeper.SetAlarm(time.Hour)
	time.AfterFunc(time.Millisecond, func() { sleeper.SetAlarm(time.Millisecond) })
	sleeper.Wait()
	sleeper.SetAlarm(time.Hour)
	testutil.RequireNoError(t, sleeper.Close())
	sleeper.Wait()
}
