package router

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestOneReplyScalesTheLimit(t *testing.T) {
	const initialBytes = 64 << 10
	for name, testCase := range map[string]struct {
		replyTime, sinceSaturation time.Duration
		expectedBytes              float64
	}{
		"prompt, just after saturation": {10 * time.Millisecond, 900 * time.Millisecond, initialBytes*1.25 + fairnessBytes},
		"prompt, a second after it":     {10 * time.Millisecond, time.Second, initialBytes*2 + fairnessBytes},
		"late, below the limit":         {900 * time.Millisecond, time.Hour, initialBytes},
		"timed out, below the limit":    {DefaultTimeout, time.Hour, (initialBytes - fairnessBytes) / 2},
	} {
		now := time.Now()
		limit := inFlightLimit{maxBytes: initialBytes, updatedAt: now}
		limit.recordReply(replySample{
			flightState: flightState{initialBytes, initialBytes}, replyTime: testCase.replyTime, saturatedAt: now.Add(-testCase.sinceSaturation),
		}, now)
		testutil.RequireEqual(t, name, limit.maxBytes, testCase.expectedBytes)
	}
}
