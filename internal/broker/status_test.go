package broker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestStatusReportsAnOutageButNoHandover(t *testing.T) {
	for name, testCase := range map[string]struct {
		secondRole                       string
		leaderlessTime, expectedDuration time.Duration
		expectServing                    bool
	}{
		"handover":    {"candidate", 200 * time.Millisecond, 200 * time.Millisecond, true},
		"outage":      {"follower", time.Hour, 1050 * time.Millisecond, false},
		"no majority": {roleUnreachable, time.Hour, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, replicas := time.Now(), []admin.ReplicaStatus{{Role: "follower"}, {Role: testCase.secondRole}, {Role: roleUnreachable}}
			status := waitForHandovers(t.Context(), func() *admin.Status {
				return &admin.Status{Shards: []admin.ShardStatus{{Serving: time.Since(start) >= testCase.leaderlessTime, Replicas: replicas}}}
			})
			testutil.RequireEqual(t, name+": serving", status.Shards[0].Serving, testCase.expectServing)
			testutil.RequireEqual(t, name+": duration", time.Since(start), testCase.expectedDuration)
		})
	}
}
