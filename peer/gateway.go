package peer

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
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
	p.client, p.keyPair = p.connection.client, p.connection.keyPair
	p.planner = pairing.NewPlanner(pairingHost{p}, p.client)
	p.swarmDigest, p.seenOffers = protocol.DigestTitle(p.swarm), make(map[peerwire.Nonce]int64)
	return p.connection.attachPeer(p)
}

// leaveConnection redeems the earnings. The next Peer need not wait for that.
func (p *Peer) leaveConnection(ctx context.Context) error {
	if p.ownsConnection {
		return p.connection.Close(ctx)
	}
	p.client.EndPairs()
	p.connection.detachPeer()
	return p.client.Flush(ctx)
}

// rejoinSwarm repeats a join that the gateway refused, whose empty result says nothing of the swarm.
func (p *Peer) rejoinSwarm() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.client.RejoinSwarm()
	p.restartPairingLocked()
}

func (p *Peer) isClosed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.closed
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
		TokensEarned: end.TokensEarned - u.start.TokensEarned, CreditPaid: end.CreditPaid - u.start.CreditPaid,
		// The loss of an earlier Peer's tokens also lowers CreditEarned.
		CreditEarned: max(end.CreditEarned-u.start.CreditEarned, 0), CreditLost: end.CreditLost - u.start.CreditLost,
	}
}
