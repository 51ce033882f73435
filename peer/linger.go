package peer

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
)

// Linger ends all downloads, and keeps uploading until the Peer's next periodic frame, for at most
// 55 s. Call it when the viewer has finished watching, and call Close when it returns. An audience that
// leaves in this way needs far less gateway capacity than one that closes at once.
//
// It returns early if ctx ends, the settings allow no upload, playback resumes, or the Peer is suspended, handed over or closed.
func (p *Peer) Linger(ctx context.Context) {
	if !p.startLingering() {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, p.client.FindDepartureTime())
	defer cancel()
	for p.isLingering() {
		if sleep.For(ctx, tickInterval) != nil {
			return
		}
	}
}

// startLingering stops playback without a frame, and reports whether the Peer may upload.
func (p *Peer) startLingering() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.uploader.getMaxSinksLocked() == 0 {
		return false
	}
	p.announcer.isLeaving = true
	p.stopDownloadsLocked(p.window.cursor)
	p.announcer.announceLocked(time.Now())
	return true
}

func (p *Peer) isLingering() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.announcer.isLeaving && !p.handedOver && p.uploader.getMaxSinksLocked() > 0
}
