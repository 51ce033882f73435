package hub

import (
	"strconv"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestDrainIsGradualAndWaitsForReplies(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		waiting := f.joinSwarm("waiting")
		waiting.send(&protocol.GetBalance{})
		for index := range minDrainCount + 10 {
			f.joinSwarm("viewer-" + strconv.Itoa(index))
		}
		drainRound := func() (remainingCount int) {
			f.Update(func() { remainingCount = f.drainRound(2) })
			return remainingCount
		}
		testutil.RequireEqual(t, "viewers after one round", drainRound(), 11)
		testutil.RequireEqual(t, "viewers after two rounds", drainRound(), 1)
		f.answerSubmissions(&protocol.Balance{})
		waiting.expect(new(protocol.Balance))
		testutil.RequireEqual(t, "viewers after the reply", drainRound(), 0)
	})
}
