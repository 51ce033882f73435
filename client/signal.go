package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxQueuedSignals limits each of the queues of signals and releases.
	maxQueuedSignals = 64
	// offerDelay is the longest that an offer of a join waits for the others, each of which a
	// transport prepares by itself.
	offerDelay = 100 * time.Millisecond
)

// Offer starts a pair with one frame, which holds a SignalOffer with payload, the
// request for the first chain, and FindPeers(nextCandidateCount) unless that is
// 0. See NewPayer for notify. Close the Payer if the candidate declines. While
// the gateway's replies are slow, Offer fails with CodeOverloaded and a retry time.
func (c *Client) Offer(candidate Candidate, payload []byte, nextCandidateCount int, notify func()) (*Payer, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if refusal := c.connection.checkPairing(now); refusal != nil {
		return nil, refusal
	}
	if err := c.queueSignal(candidate.Peer, SignalOffer, payload); err != nil {
		return nil, err
	}
	payer := c.opener.adoptPayer(candidate, notify)
	if payer == nil {
		payer = c.opener.newPayer(candidate, notify)
		payer.openDueAt = now
	}
	if c.swarm.signalDeadline = findEarliest(c.swarm.signalDeadline, now.Add(offerDelay)); len(c.opener.join.unadopted) == 0 {
		c.swarm.signalDeadline = now
	}
	c.swarm.findPeers(nextCandidateCount, now)
	c.schedule(now)
	return payer, nil
}

// SendSignal relays payload to another viewer, at most once. An offer fails like Offer.
func (c *Client) SendSignal(peer PeerID, kind SignalKind, payload []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if refusal := c.connection.checkPairing(now); refusal != nil && kind == SignalOffer {
		return refusal
	}
	if err := c.queueSignal(peer, kind, payload); err != nil {
		return err
	}
	c.swarm.signalDeadline = now
	c.schedule(now)
	return nil
}

func (c *Client) queueSignal(peer PeerID, kind SignalKind, payload []byte) error {
	switch {
	case c.closing:
		return ErrClosed
	case !c.connection.isLoggedIn():
		return ErrDisconnected
	case len(payload) > protocol.MaxSignalSize:
		return protocol.Errorf(protocol.CodeTooLarge, "signal payload has %d bytes, maximum %d", len(payload), protocol.MaxSignalSize)
	case len(c.swarm.signals) == maxQueuedSignals:
		return protocol.Errorf(protocol.CodeOverloaded, "%d signals are waiting to be sent", maxQueuedSignals)
	}
	c.swarm.signals = append(c.swarm.signals, protocol.AppendMessage(nil, 0, &Signal{Peer: peer, Kind: kind, Payload: payload}))
	return nil
}

// queueRelease asks the viewer at peer to finalize the chain of an unused commitment.
func (s *swarm) queueRelease(peer PeerID, commitment *payword.Commitment, now time.Time) {
	if len(s.releases) < maxQueuedSignals {
		signal := Signal{Peer: peer, Kind: protocol.SignalRelease, Payload: codec.Append(nil, commitment)}
		s.releases = append(s.releases, protocol.AppendMessage(nil, 0, &signal))
	}
}

func (s *swarm) findSignalDeadline(now time.Time) time.Time {
	if len(s.releases) > 0 && s.env.closing {
		return now
	}
	return s.signalDeadline
}

// appendSignals moves from queue to frame as many signals as fit.
func (s *swarm) appendSignals(frame []byte, queue *[][]byte) []byte {
	count := 0
	for ; count < len(*queue) && len(frame)+len((*queue)[count]) <= protocol.MaxFrameSize; count++ {
		frame = append(frame, (*queue)[count]...)
	}
	s.env.stats.SignalsSent += int64(count)
	*queue = slices.Delete(*queue, 0, count)
	return frame
}
