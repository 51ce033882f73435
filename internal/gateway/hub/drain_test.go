package hub

import (
	"strconv"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestDrainEndsAtItsDeadline(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.joinSwarm("waiting").send(&protocol.GetBalance{})
		start := time.Now()
		f.DrainViewers(start.Add(MaxDrainTime / 2))
		testutil.RequireEqual(t, "duration", time.Since(start), MaxDrainTime/2)
	})
}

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
