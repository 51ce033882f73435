package client

import (
	"io"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestRequestQueueRepeatsAllButSingleAttempts(t *testing.T) {
	var env environment
	queue := &env.requests
	var outcomes []Code
	now := time.Now()
	start := func(dueAt time.Time) *request {
		return queue.startRequest(dueAt, new(protocol.GetBalance), new(Balance), func(_ Timing, refusal *Error) { outcomes = append(outcomes, refusal.Reason) })
	}
	repeated, single, later := start(now), start(now), start(now.Add(time.Minute))
	single.once = true
	testutil.RequireEqual(t, "frame size", len(queue.appendRequests(nil, now)), 2*protocol.HeaderSize)
	testutil.RequireEqual(t, "deadline", env.findRequestDeadline(), later.attemptAt)
	firstID := repeated.id

	queue.requeueRequests(io.EOF, now)
	if len(outcomes) != 1 || outcomes[0] != CodeUnknown {
		t.Fatalf("outcomes are %v, expected one unknown", outcomes)
	}
	testutil.RequireEqual(t, "frame size", len(queue.appendRequests(nil, now)), protocol.HeaderSize)
	testutil.RequireEqual(t, "attempt count", repeated.AttemptCount, 2)
	testutil.RequireEqual(t, "request of the first attempt's ID", queue.findRequest(firstID), nil)
	testutil.RequireEqual(t, "request of the second attempt's ID", queue.findRequest(repeated.id), repeated)
}
