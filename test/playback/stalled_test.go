package playback

import (
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/liar"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

func TestStalledUploaderLosesItsSlotBeforeTheIdleTimeout(t *testing.T) {
	t.Parallel()
	requireStalledUploaderIsDropped(t, startFixture(t), viewerOptions{})
}

func TestStalledUploaderLosesItsSlotWithTheDefaultBuffer(t *testing.T) {
	t.Parallel()
	f := startFixtureWithTitleLength(t, uint32(2*peer.DefaultReadAhead/synthetic.ChunkDuration))
	// Only a viewer that uploads has the full read-ahead.
	options := viewerOptions{usesDefaultBuffer: true, settings: peer.Settings{UploadBitsPerSecond: fastUpload}}
	victim := requireStalledUploaderIsDropped(t, f, options)
	victim.waitFor(0, "the origin fills the buffer floor", func(s peer.Statistics) bool {
		return s.OriginBytes >= int64(peer.DefaultUrgentWindow/synthetic.ChunkDuration)*manifest.ChunkSize
	})
	victim.close()
	balance := f.getBalance(t, victim.subject)
	testutil.RequireEqual(t, "the victim's allowance and escrow", balance.Allowance+balance.Escrow, initialAllowance)
}

// requireStalledUploaderIsDropped starts a viewer whose only uploader refuses every request.
func requireStalledUploaderIsDropped(t *testing.T, f *fixture, options viewerOptions) (victim *viewer) {
	var isRequested atomic.Bool
	f.startLiars(t, 1, liar.Strategy{AnswerRequest: func(liar.State) liar.Response { isRequested.Store(true); return liar.Refuse }})
	options.policy.IdleTimeout = 10 * waitTimeout
	victim = f.startViewer(t, "victim", options)
	victim.waitFor(0, "the liar is dropped", func(s peer.Statistics) bool { return isRequested.Load() && s.UploaderCount == 0 })
	return victim
}
