package timerslack

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/testutil"
)

func TestSleepNeverReturnsEarlyUnlessClosed(t *testing.T) {
	sleeper := testutil.Must(NewSleeper())
	for _, duration := range []time.Duration{time.Nanosecond, 0, time.Millisecond, time.Microsecond, 20 * time.Millisecond} {
		start := time.Now()
		if sleeper.Sleep(duration); time.Since(start) < duration {
			t.Errorf("Sleep(%v) returned after %v", duration, time.Since(start))
		}
	}
	testutil.RequireNoError(t, sleeper.Close())
	sleeper.Sleep(time.Hour)
}
