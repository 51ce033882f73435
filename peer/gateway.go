package peer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// joinConnection starts to use the Connection that config gives or describes, if any.
func (p *Peer) joinConnection(config *Config) (err error) {
	if config.Client != nil && config.Connection != nil {
		return errors.New("peer.Config has both Client and Connection, expected at most one")
	}
	if p.connection, p.ownsConnection = config.Connection, config.Client != nil; p.ownsConnection {
		p.connection, err = Connect(*config.Client)
	}
	if p.connection == nil {
		return err
	}
	p.client = p.connection.client
	p.downloader.planner = pairing.NewPlanner(pairingHost{p}, p.client)
	p.credentials = credentials{title: p.title, client: p.client, swarmDigest: protocol.DigestTitle(p.announcer.swarm), keyPair: p.connection.keyPair}
	return p.connection.attachPeer(p)
}

// getUplink returns the Uplink of the Peer. Those of one Connection upload together after a HandOver, so they share one.
func (c *Config) getUplink() *Uplink {
	switch {
	case c.Uplink != nil:
		return c.Uplink
	case c.Connection != nil:
		return &c.Connection.uplink
	}
	return new(Uplink)
}

// leaveConnection redeems the earnings. The next Peer need not wait for that.
func (p *Peer) leaveConnection(ctx context.Context) error {
	if p.ownsConnection {
		return p.connection.Close(ctx)
	}
	p.connection.closeEarlierPeers(ctx)
	p.client.EndPairs()
	p.connection.detachPeer(p)
	return p.client.Flush(ctx)
}

// rejoinSwarm repeats a join that the gateway refused, whose empty result says nothing of the swarm.
func (p *Peer) rejoinSwarm() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.client.RejoinSwarm()
	p.announcer.announcedAt = time.Time{}
	p.downloader.planner.ForgetCandidates()
}

func (p *Peer) handleWelcome(welcome client.Welcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peersEnabled, p.liveness.welcomedAt = welcome.PeersEnabled, time.Now()
	p.announcer.announcedAt = time.Time{}
	p.downloader.planner.ResetSearch()
}

// handleCandidates receives the tracker's reply.
func (p *Peer) handleCandidates(candidates []client.Candidate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for _, candidate := range candidates {
		p.recordAddressLocked(candidate.Handle.Account, candidate.Peer)
	}
	if p.downloader.canOfferLocked(now) {
		p.election.electSeederLocked(candidates, now)
	}
	p.downloader.planner.AddTrackerCandidates(candidates, p.election.includesNearbyUploaderLocked(candidates), now)
	p.downloader.updatePairsLocked(now)
	p.scheduler.scheduleLocked(now)
}

func (p *Peer) broadcastHandle(handle payword.Handle) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range slices.Concat(p.uploader.sinks, p.uploader.standbySinks) {
		if s.isConnected() {
			s.sendLocked(&peerwire.Handle{Nonce: handle.Nonce})
		}
	}
}

// handleTicket receives each of the Peer's own tickets.
func (p *Peer) handleTicket(ticket *client.Ticket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.credentials.ticket = ticket
	p.broadcastStatusLocked(now)
	p.downloader.updatePairsLocked(now)
}

// clientUsage is one Peer's part of the counters of a client.
type clientUsage struct {
	client *client.Client
	start  client.Stats
	// end is nil until the next Peer starts.
	end atomic.Pointer[client.Stats]
}

func (u *clientUsage) stopCounting() client.Stats {
	end := u.client.Stats()
	u.end.Store(&end)
	return end
}

// readStats returns the counters of payments.
func (u *clientUsage) readStats() client.Stats {
	end := u.client.Stats()
	if stopped := u.end.Load(); stopped != nil {
		end = *stopped
	}
	return client.Stats{
		TokensEarned: end.TokensEarned - u.start.TokensEarned,
		// The ledger's reply on an earlier Peer's tokens can also lower these two.
		CreditPaid: max(end.CreditPaid-u.start.CreditPaid, 0), CreditEarned: max(end.CreditEarned-u.start.CreditEarned, 0),
		CreditLost: end.CreditLost - u.start.CreditLost, CreditUnknown: end.CreditUnknown - u.start.CreditUnknown,
	}
}
