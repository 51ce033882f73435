package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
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

func TestShardWhoseLeaderCompletesNoWriteIsNotServing(t *testing.T) {
	const failure = "no write has completed for 3 s"
	var answers []controlAnswer[description]
	for index, group := range []replica.GroupStatus{
		{Role: "leader", Serving: true, WriteFailure: failure, WaitReason: failure, Voters: []replica.NodeID{1, 2}},
		{Role: "follower", WaitReason: "the disk is full"},
	} {
		result := description{Replicas: replica.Status{Groups: []replica.GroupStatus{group}}, Ledgers: []ledger.Status{{}}}
		answers = append(answers, controlAnswer[description]{node: config.Node{ID: uint16(index + 1)}, result: result})
	}
	status := buildStatus(answers, nil, 1)
	testutil.RequireEqual(t, "serving", status.Serving, false)
	testutil.RequireEqual(t, "leader", status.Shards[0].Leader, 1)
	testutil.RequireEqual(t, "wait reason", status.Shards[0].WaitReason, failure+"; broker 2: the disk is full")
}
