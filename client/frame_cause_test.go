package client

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestObserverReceivesTheCauseOfEveryFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var mutex sync.Mutex
		var causes []FrameCause
		other := f.startClient("other")
		viewer := f.startClient("viewer", func(config *Config) {
			config.Observer.Frame = func(cause FrameCause) {
				mutex.Lock()
				defer mutex.Unlock()
				causes = append(causes, cause)
			}
		})
		requireCauses := func(step string, expected ...FrameCause) {
			t.Helper()
			completeExchange()
			frames := f.takeFrames("viewer")
			var types [][]protocol.Type
			for _, frame := range frames {
				types = append(types, frame.ListTypes())
			}
			mutex.Lock()
			defer mutex.Unlock()
			if !slices.Equal(causes, expected) || len(frames) != len(expected) {
				t.Fatalf("%s: the frames %v have the causes %v, expected %v", step, types, causes, expected)
			}
			causes = nil
		}
		requireCauses("start", FrameCauseLogin)

		testutil.RequireNoError(t, viewer.Announce(Announce{Title: "first"}))
		requireCauses("title", FrameCauseJoin)
		testutil.RequireNoError(t, viewer.Announce(Announce{Title: "first", SpareKbps: 1}))
		viewer.FlushAnnounce()
		requireCauses("capacity", FrameCauseAnnouncement)

		f.interceptNext(1, protocol.TypeFindPeers, protocol.NewError(CodeOverloaded), false)
		viewer.FindPeers(4)
		advanceTime(10 * time.Second)
		requireCauses("refused search", FrameCausePairing, FrameCauseRetry)
		viewer.FindPeersLater(4)
		advanceTime(ExchangeInterval)
		requireCauses("deferred search", FrameCausePeriodic)

		otherPeer := f.buildCandidate(other).Peer
		testutil.RequireNoError(t, viewer.SendSignal(otherPeer, SignalOffer, nil))
		requireCauses("offer", FrameCausePairing)
		testutil.RequireNoError(t, viewer.SendSignal(otherPeer, SignalAnswer, nil))
		requireCauses("answer", FrameCauseAnswer)

		f.startPair(other, viewer).transferChunks(1)
		requireCauses("registration of the payee's account", FrameCauseOther)
		testutil.RequireNoError(t, viewer.Flush(t.Context()))
		requireCauses("flush", FrameCauseRedemption)
		testutil.Must(viewer.GetBalance(t.Context()))
		requireCauses("balance", FrameCauseOther)

		viewer.Disconnect(time.Second)
		advanceTime(10 * time.Second)
		requireCauses("disconnect", FrameCauseReconnect)
		testutil.RequireNoError(t, viewer.Announce(Announce{}))
		viewer.EndPairs()
		requireCauses("end of the title", FrameCauseExit)
	})
}
