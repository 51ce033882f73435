package peer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/protocol"
)

// A viewer's downloaders play behind it, so they still need the end of a title when it starts the next.
// Its earlier Peer therefore keeps serving them, until each has moved on and taken its pair along.
// It accepts no new downloader, since offering an earlier title needs the separate consent that package seed takes.

// earlierPeer is a Peer from its HandOver until it has closed.
type earlierPeer struct {
	*Peer
	// stop makes it close in order, after which stopped is closed.
	stop    context.CancelFunc
	stopped <-chan struct{}
}

// inheritance is what the next Peer of a Connection gets from a HandOver.
type inheritance struct {
	pairs          *pairing.Handover
	exclusions     exclusionList
	filterEvidence filterEvidence
}

// PrepareTitle names the swarm of the title that is likely to follow, such as the next episode. The
// Connection fetches its ticket in a periodic frame, so that a HandOver to it costs the service nothing.
// Other viewers learn of it only if they have a ticket for it too. An empty swarm ends the preparation.
func (c *Connection) PrepareTitle(swarm string) error {
	if refusal := protocol.ValidateTitle(swarm); refusal != nil {
		return refusal
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextSwarm = &swarm
	c.prepareTitleLocked()
	return nil
}

// prepareTitleLocked passes nextSwarm to the client, once the current Peer no longer needs the ticket that this replaces.
func (c *Connection) prepareTitleLocked() {
	if c.nextSwarm != nil && (c.peer == nil || c.ticket != nil && c.ticket.Ticket.Title == c.peer.credentials.swarmDigest) {
		_ = c.client.PrepareTitle(*c.nextSwarm) // It has been validated.
		c.nextSwarm = nil
	}
}

// HandOver replaces Close when another title follows on Config.Connection. It fails all reads and frees the
// Connection at once. The next Peer takes over the pairs and their chains, wherever both ends play its title.
//
// The Peer accepts no further downloader. It keeps uploading to those that it has, within the settings and the
// cache size of the next Peer, until they have moved on too or its ticket expires, which is within 10 minutes.
// It then closes itself, and the returned channel: its Store must stay usable until then. It does so at once when
// the next Peer closes or is suspended, when the network's policy changes, or if no Peer starts within 30 s.
func (p *Peer) HandOver() (closed <-chan struct{}) {
	ctx, stop := context.WithCancel(p.ctx)
	stopped := make(chan struct{})
	earlier := &earlierPeer{Peer: p, stop: stop, stopped: stopped}
	isServing := p.connection != nil && !p.ownsConnection && p.connection.beginHandOver(earlier)
	go func() {
		defer close(stopped)
		defer stop()
		if isServing {
			defer p.connection.removeEarlierPeer(earlier)
			earlier.serve(ctx)
		}
		if isServing || !p.isHandedOver() {
			closeCtx, cancel := context.WithTimeout(context.Background(), maxDrainTime)
			defer cancel()
			_ = p.Close(closeCtx) // The caller may have closed it, and unredeemed tokens stay in the wallet.
		}
		<-p.ctx.Done()
		p.pairGoroutines.Wait()
		p.goroutines.Wait()
	}()
	return stopped
}

func (p *Peer) isHandedOver() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.handedOver
}

// beginHandOver reports whether earlier was the open Peer of c, and now only uploads.
func (c *Connection) beginHandOver(earlier *earlierPeer) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, now := earlier.Peer, time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.peer != p || p.closed {
		return false
	}
	p.sendReportLocked()
	p.handedOver, p.announcer.isLeaving = true, true
	p.broadcastStatusLocked(now)
	p.failReadsLocked()
	pairs := p.downloader.keepSourcesLocked(&c.kept, now)
	if p.window.started {
		p.stopDownloadsLocked(p.window.cursor)
	}
	c.client.RequestGenerators()

	for _, older := range c.earlierPeers {
		older.stop()
	}
	c.peer, c.earlierPeers = nil, append(c.earlierPeers, earlier)
	c.inheritance = &inheritance{pairs: pairs, exclusions: maps.Clone(p.exclusions), filterEvidence: p.filterEvidence}
	if c.handOverTimer != nil {
		c.handOverTimer.Stop()
	}
	c.handOverTimer = time.AfterFunc(pairing.KeptTimeout, c.checkNextTitle)
	return true
}

// inheritLocked passes the result of the last HandOver, if any, to the next Peer.
func (c *Connection) inheritLocked(next *Peer) {
	if c.inheritance != nil {
		next.mutex.Lock()
		next.downloader.handover, next.exclusions = c.inheritance.pairs, c.inheritance.exclusions
		next.filterEvidence = c.inheritance.filterEvidence
		next.election.handedOverAt = time.Now()
		next.announcer.quietUntil = time.Now().Add(client.ExchangeInterval)
		next.mutex.Unlock()
	}
	c.inheritance = nil
	c.limitEarlierPeersLocked()
}

// checkNextTitle leaves the earlier swarm if the viewer has joined no other, and ends all pairs if no Peer has started.
func (c *Connection) checkNextTitle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p := c.peer; p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.announcer.announced.Title == "" {
			p.announcer.sendAnnounceLocked()
		}
		return
	}
	_ = c.client.Announce(client.Announce{}) // An empty title is valid.
	c.stopEarlierPeersLocked()
}

// serve returns once the Peer has no downloader or may no longer upload, or ctx has ended.
func (e *earlierPeer) serve(ctx context.Context) {
	for e.isNeeded(time.Now()) && sleep.For(ctx, 2*tickInterval) == nil {
		e.connection.limitEarlierPeers()
		e.mutex.Lock()
		evicted := e.cache.evictLocked()
		e.mutex.Unlock()
		e.cache.store.delete(evicted...)
	}
}

func (e *earlierPeer) isNeeded(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	hasSinks := len(e.uploader.sinks)+len(e.uploader.standbySinks) > 0
	return e.uploader.getMaxSinksLocked() > 0 && e.cache.size > 0 && pairing.ServesEarlierTitle(e.credentials.ticket, hasSinks, now)
}

func (c *Connection) limitEarlierPeers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limitEarlierPeersLocked()
}

// limitEarlierPeersLocked gives the earlier Peers the settings of the current one, and the cache size that it leaves.
func (c *Connection) limitEarlierPeersLocked() {
	if c.peer == nil || len(c.earlierPeers) == 0 {
		return
	}
	c.peer.mutex.Lock()
	settings, usedSize := c.peer.settings, c.peer.cache.size+c.peer.cache.reservedSize
	c.peer.mutex.Unlock()
	for _, earlier := range c.earlierPeers {
		earlier.mutex.Lock()
		earlier.settings, earlier.cache.reservedSize = settings, usedSize
		earlier.uploader.maintainSinksLocked(time.Now())
		earlier.mutex.Unlock()
	}
}

// applyPolicyLocked stops the earlier Peers whose tickets have another policy, since those are not renewed.
func (c *Connection) applyPolicyLocked(policy protocol.NetworkPolicy) {
	for _, earlier := range c.earlierPeers {
		earlier.mutex.Lock()
		isOutdated := earlier.credentials.getLocality().Policy != policy
		earlier.mutex.Unlock()
		if isOutdated {
			earlier.stop()
		}
	}
}

func (c *Connection) removeEarlierPeer(earlier *earlierPeer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.earlierPeers = slices.DeleteFunc(c.earlierPeers, func(other *earlierPeer) bool { return other == earlier })
}

// stopEarlierPeers begins to end all that has outlasted a title, and returns the Peers that are closing.
func (c *Connection) stopEarlierPeers() []*earlierPeer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopEarlierPeersLocked()
	return slices.Clone(c.earlierPeers)
}

func (c *Connection) stopEarlierPeersLocked() {
	if c.handOverTimer != nil && c.handOverTimer.Stop() {
		_ = c.client.Announce(client.Announce{}) // The tracker may still have the earlier title.
	}
	c.inheritance = nil
	c.kept.endAll()
	for _, earlier := range c.earlierPeers {
		earlier.stop()
	}
}

// closeEarlierPeers waits until the earlier Peers have ended their pairs in order, or ctx has ended.
func (c *Connection) closeEarlierPeers(ctx context.Context) {
	for _, earlier := range c.stopEarlierPeers() {
		select {
		case <-earlier.stopped:
		case <-ctx.Done():
			earlier.cancel()
		}
	}
	c.kept.endAll()
}

// suspendEarlierPeers ends the pairs of the earlier Peers without waiting for the network.
func (c *Connection) suspendEarlierPeers() {
	for _, earlier := range c.stopEarlierPeers() {
		earlier.suspendPairs()
	}
}

func (c *Connection) abortEarlierPeers() {
	for _, earlier := range c.stopEarlierPeers() {
		earlier.cancel()
	}
}

func (c *Connection) getPeer() *Peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.peer
}

// handleSignalLocked passes a signal to the current Peer. Between two titles it declines an offer, since the
// tracker may still name the viewer.
func (c *Connection) handleSignalLocked(signal client.Signal) {
	if c.peer != nil {
		c.peer.handleSignal(signal)
	} else if signal.Kind == client.SignalOffer {
		newGatewayResponder(c.client, signal.Peer).decline(errTitleNotServed)
	}
}
