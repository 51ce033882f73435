package hub

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestSurgePacer(t *testing.T) {
	for _, testCase := range []struct {
		name                          string
		establishedCount, joinerCount int
		duration, expectedMaxDelay    time.Duration
	}{
		{"finale's wave is not delayed", 20_000, 3000, time.Minute, 0},
		{"flash crowd starts at 100 a second", 20_000, 3000, 10 * time.Second, 18 * time.Second},
		{"delay has a limit", 20_000, 20_000, 10 * time.Second, protocol.MaxPairingDelay},
		{"small audience has no surge", minEstablishedCount - 1, 3000, 10 * time.Second, 0},
	} {
		var pacer surgePacer
		var delays []time.Duration
		for index := range testCase.joinerCount {
			now := time.Hour + testCase.duration*time.Duration(index)/time.Duration(testCase.joinerCount)
			pacer.recordArrival(now)
			// Connections that end at once must not change the result.
			pacer.recordArrival(now)
			pacer.recordDeparture(now, now)
			delays = append(delays, pacer.takePairingDelay(testCase.establishedCount+index+1, now))
		}
		testutil.RequireEqual(t, testCase.name, slices.Max(delays).Round(time.Second), testCase.expectedMaxDelay)
	}
}

func TestJoinedNamesAPairingDelayOnlyToNewViewersInASurge(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		readDelay := func(joiner *fakeViewer) time.Duration {
			request := newJoin()
			request.Open.Urgent = true
			joiner.send(request)
			f.answerSubmissions(f.grantJoin(1))
			var joined protocol.Joined
			joiner.expect(&joined)
			return joined.PairingDelay()
		}
		join := func(name string) *fakeViewer {
			joiner := f.joinSwarm(name)
			joiner.send(new(protocol.AcceptExtensions))
			return joiner
		}
		var audience []*fakeViewer
		for index := range minEstablishedCount {
			audience = append(audience, join(fmt.Sprint("viewer-", index)))
		}
		time.Sleep(2 * arrivalInterval)
		var delays []time.Duration
		for index := range 11 {
			delays = append(delays, readDelay(join(fmt.Sprint("joiner-", index))))
		}
		testutil.RequireEqual(t, "first delay", delays[0], 0)
		testutil.RequireEqual(t, "last delay", delays[10], 2*time.Second)
		testutil.RequireEqual(t, "delay after a seek", readDelay(audience[0]), 0)

		// The process now accepts for a host whose other processes are full.
		f.CountAudience = func() int { return 100 * minEstablishedCount }
		time.Sleep(2 * arrivalInterval)
		for index := range 11 {
			testutil.RequireEqual(t, "delay on a large host", readDelay(join(fmt.Sprint("later-joiner-", index))), 0)
		}
	})
}
