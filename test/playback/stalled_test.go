package playback

import (
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/load/liar"
	"github.com/novellastream/chunkpay/peer"
)

func TestStalledUploaderLosesItsSlotBeforeTheIdleTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var isRequested atomic.Bool
	f.startLiars(t, 1, liar.Strategy{AnswerRequest: func(liar.State) liar.Response { isRequested.Store(true); return liar.Refuse }})
	victim := f.startViewer(t, "victim", viewerOptions{policy: peer.Policy{IdleTimeout: 10 * waitTimeout}})
	victim.waitFor(0, "the liar is dropped", func(s peer.Statistics) bool { return isRequested.Load() && s.UploaderCount == 0 })
}
