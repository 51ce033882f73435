package hub

import (
	"math"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestSampledLatencyCountsEveryRequestFromItsArrival(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const requestCount, brokerTime = 12, 30 * time.Millisecond
		alice := f.joinSwarm("alice")
		f.requestTimer = requestTimer{skipCount: 3}
		for range requestCount {
			alice.send(&protocol.GetBalance{})
			time.Sleep(brokerTime)
			f.answerSubmissions(&protocol.Balance{})
			alice.expect(new(protocol.Balance))
		}
		testutil.RequireEqual(t, "requests between 75 and 100 ms", f.requestTimer.counts[5], requestCount)
		testutil.RequireEqual(t, "sum in milliseconds", int64(math.Round(1000*f.requestTimer.sumSeconds)), requestCount*(fakeInputAge+brokerTime).Milliseconds())
		testutil.RequireEqual(t, "requests still timed", len(f.requestTimer.timed), 0)
	})
}
