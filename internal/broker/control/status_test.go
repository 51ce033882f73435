package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestStatusReportsAnOutageButNoHandover(t *testing.T) {
	// maxDelay is 50 ms with the largest jitter.
	const maxDelay = 62500 * time.Microsecond
	for name, testCase := range map[string]struct {
		secondRole                               string
		leaderlessTime, minDuration, maxDuration time.Duration
		expectServing                            bool
	}{
		"handover":    {"candidate", 200 * time.Millisecond, 200 * time.Millisecond, 200*time.Millisecond + maxDelay, true},
		"outage":      {"follower", time.Hour, time.Second - maxDelay, time.Second, false},
		"no majority": {roleUnreachable, time.Hour, 0, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, replicas := time.Now(), []admin.ReplicaStatus{{Role: "follower"}, {Role: testCase.secondRole}, {Role: roleUnreachable}}
			status := waitForHandovers(t.Context(), func() *admin.Status {
				return &admin.Status{Shards: []admin.ShardStatus{{Serving: time.Since(start) >= testCase.leaderlessTime, Replicas: replicas}}}
			})
			testutil.RequireEqual(t, name+": serving", status.Shards[0].Serving, testCase.expectServing)
			if duration := time.Since(start); duration < testCase.minDuration || duration > testCase.maxDuration {
				t.Errorf("%s: duration is %v, expected %v to %v", name, duration, testCase.minDuration, testCase.maxDuration)
			}
		})
	}
}
