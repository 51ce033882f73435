package hub

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPollTimeSharesTheReplyAndCountsFromTheArrival(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		bestAt := time.Now().Add(10 * time.Millisecond)
		f.FindArrivalDelay = func(arrivedAt time.Time) (delay, period time.Duration) { return bestAt.Sub(arrivedAt), time.Second }
		v := f.joinSwarm("alice")
		v.send(new(protocol.GetBalance), new(protocol.GetPollTime))
		v.expectNothing()
		f.answerSubmissions(new(protocol.Balance))
		v.expect(new(protocol.Balance))
		var reply protocol.PollTime
		v.expect(&reply)
		testutil.RequireEqual(t, "delay", reply.Delay(), fakeInputAge+10*time.Millisecond)
		testutil.RequireEqual(t, "interval", reply.Interval(), time.Second)
	})
}
