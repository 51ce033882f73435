package peer

import (
	"errors"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
)

var errSuspended = errors.New("the peer is suspended")

// Suspend ends every pair and settles its chains without waiting for the network,
// for a process that may be ended or frozen at once: see [client.Client.Suspend].
// Until Resume, the Peer plays from the origin.
func (p *Peer) Suspend() {
	if p.client == nil {
		return
	}
	p.connection.suspendEarlierPeers()
	p.suspendPairs()
	p.connection.kept.endAll()
	p.client.Suspend()
	p.uploader.link.Counter.saveChanges()
}

func (p *Peer) suspendPairs() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.suspended = true
	for _, s := range p.downloader.sources {
		s.cancel(errSuspended)
	}
	for _, s := range slices.Concat(p.uploader.sinks, p.uploader.standbySinks) {
		s.cancel(errSuspended)
	}
	// Leaving the swarm shares the frame of the final redemptions.
	p.announcer.announced = client.Announce{}
	p.announcer.sendAnnounceLocked()
}

// Resume joins the swarm again after Suspend.
func (p *Peer) Resume() {
	if p.client != nil {
		p.client.Resume()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.suspended = false
	p.restartPairingLocked()
	p.maintainLocked(time.Now())
}
