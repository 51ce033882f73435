package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// announceDelay is the longest that a significant change waits for a frame.
	announceDelay = 20 * time.Second
	// positionTolerance is the error of the tracker's extrapolated position, in
	// chunks, above which a change is significant.
	positionTolerance = 64
	// maxQueuedSignals limits each of the queues of signals and releases.
	maxQueuedSignals = 64
)

type swarmState struct {
	// announce is the latest announcement, and published the one that the tracker has.
	announce, published timedAnnounce
	announceChanged     bool
	// announceDeadline is zero if the change only accompanies other messages.
	announceDeadline time.Time
	findingPeers     bool
	report           Report
	tickets          ticketKeeper
	// releases holds encoded signals. Unlike other signals, they outlive a connection.
	releases        [][]byte
	releaseDeadline time.Time
}

// timedAnnounce is an announcement with the time at which its Position was exact.
type timedAnnounce struct {
	Announce
	at time.Time
}

func (a *timedAnnounce) extrapolatePosition(now time.Time) uint32 {
	return a.Position + uint32(now.Sub(a.at).Minutes()*float64(a.ChunksPerMinute))
}

// Announce sets what the tracker knows of the viewer; the client fills in Nonce.
// A new title is sent at once. A seek, a new rendition,
// or upload capacity that appears or ends, is sent within 20 s. Other changes
// wait for the next frame, so frequent calls cost nothing.
func (c *Client) Announce(announce Announce) error {
	if err := checkTitle(announce.Title); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, published := time.Now(), &c.published
	c.announce, c.announceChanged = timedAnnounce{announce, now}, true
	positionError := int64(announce.Position) - int64(published.extrapolatePosition(now))
	switch {
	case announce.Title != published.Title:
		c.announceDeadline = now
	case announce.Rendition != published.Rendition || announce.Entitlement != published.Entitlement,
		(announce.SpareKbps == 0) != (published.SpareKbps == 0),
		max(positionError, -positionError) > positionTolerance:
		c.announceDeadline = findEarliest(c.announceDeadline, now.Add(announceDelay))
	}
	c.schedule(now)
	return nil
}

// FlushAnnounce sends a waiting announcement now, at the cost of a frame.
func (c *Client) FlushAnnounce() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); c.announceChanged {
		c.announceDeadline = now
		c.schedule(now)
	}
}

// announceAgain repeats the current announcement no later than deadline.
func (c *Client) announceAgain(deadline time.Time) {
	if c.announce.Title != "" {
		c.announceChanged, c.announceDeadline = true, findEarliest(c.announceDeadline, deadline)
	}
}

// Report adds a player's statistics to the next frame. It never forces one.
func (c *Client) Report(report Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.PeerKiB += report.PeerKiB
	c.report.OriginKiB += report.OriginKiB
	c.report.PlayMillis += report.PlayMillis
	c.report.RebufferMillis += report.RebufferMillis
	c.report.StartupMillis = max(c.report.StartupMillis, report.StartupMillis)
}

// FindPeers asks for up to count (at most 24) uploaders that suit the last
// Announce, and passes them to Handlers.Peers. Calls made while a request is
// pending share its reply.
func (c *Client) FindPeers(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.findPeers(count, now)
	c.schedule(now)
}

func (c *Client) findPeers(count int, now time.Time) {
	if count <= 0 || c.findingPeers {
		return
	}
	c.findingPeers = true
	reply := new(protocol.Peers)
	search := c.startRequest(now, &protocol.FindPeers{Count: uint8(min(count, protocol.MaxPeersPerReply))}, reply, func(_ Timing, refusal *Error) {
		c.findingPeers = false
		if refusal != nil {
			reply.Candidates = nil
		}
		queueCallback(c, c.config.Handlers.Peers, reply.Candidates)
	})
	if c.pairingNotBefore.After(now) {
		search.attemptAt = c.pairingNotBefore
	}
}

// Offer starts a pair with one frame, which holds a SignalOffer with payload, the
// request for the first chain, and FindPeers(nextCandidateCount) unless that is
// 0. See NewPayer for notify. Close the Payer if the candidate declines. While
// the gateway's replies are slow, Offer fails with CodeOverloaded and a retry time.
func (c *Client) Offer(candidate Candidate, payload []byte, nextCandidateCount int, notify func()) (*Payer, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if refusal := c.checkPairing(now); refusal != nil {
		return nil, refusal
	}
	if err := c.queueSignal(candidate.Peer, SignalOffer, payload); err != nil {
		return nil, err
	}
	payer := c.newPayer(candidate, notify)
	payer.openDueAt = now
	c.findPeers(nextCandidateCount, now)
	c.schedule(now)
	return payer, nil
}

// SendSignal relays payload to another viewer, at most once. An offer fails like Offer.
func (c *Client) SendSignal(peer PeerID, kind SignalKind, payload []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if refusal := c.checkPairing(now); refusal != nil && kind == SignalOffer {
		return refusal
	}
	err := c.queueSignal(peer, kind, payload)
	c.schedule(now)
	return err
}

func (c *Client) queueSignal(peer PeerID, kind SignalKind, payload []byte) error {
	switch {
	case c.closing:
		return ErrClosed
	case !c.isLoggedIn():
		return ErrDisconnected
	case len(payload) > protocol.MaxSignalSize:
		return protocol.Errorf(protocol.CodeTooLarge, "signal payload has %d bytes, maximum %d", len(payload), protocol.MaxSignalSize)
	case len(c.link.signals) == maxQueuedSignals:
		return protocol.Errorf(protocol.CodeOverloaded, "%d signals are waiting to be sent", maxQueuedSignals)
	}
	c.link.signals = append(c.link.signals, protocol.AppendMessage(nil, 0, &Signal{Peer: peer, Kind: kind, Payload: payload}))
	return nil
}

func (c *Client) findSwarmDeadline(now time.Time) time.Time {
	switch {
	case len(c.releases) == 0:
		return c.announceDeadline
	case c.closing:
		return now
	default:
		return findEarliest(c.announceDeadline, c.releaseDeadline)
	}
}

// appendSwarmMessages appends the messages that have no reply. The announcement
// comes first, because offers and FindPeers depend on it.
func (c *Client) appendSwarmMessages(frame []byte, now time.Time) []byte {
	if c.announceChanged {
		c.tickets.recordAnnounce(&c.announce.Announce, c.announce.Title != c.published.Title, now)
		c.published = timedAnnounce{c.announce.Announce, now}
		c.published.Position = c.announce.extrapolatePosition(now)
		c.published.Nonce = c.earner.getHandle().Nonce
		c.announceChanged, c.announceDeadline = false, time.Time{}
		frame = protocol.AppendMessage(frame, 0, &c.published.Announce)
	}
	if c.report != (Report{}) {
		frame = protocol.AppendMessage(frame, 0, &c.report)
		c.report = Report{}
	}
	return c.appendSignals(c.appendSignals(frame, &c.link.signals), &c.releases)
}

// appendSignals moves from queue to frame as many signals as fit.
func (c *Client) appendSignals(frame []byte, queue *[][]byte) []byte {
	count := 0
	for ; count < len(*queue) && len(frame)+len((*queue)[count]) <= protocol.MaxFrameSize; count++ {
		frame = append(frame, (*queue)[count]...)
	}
	c.stats.SignalsSent += int64(count)
	*queue = slices.Delete(*queue, 0, count)
	return frame
}

func (c *Client) handleSignal(message protocol.RawMessage, now time.Time) error {
	var signal Signal
	if err := message.Decode(&signal); err != nil {
		return err
	}
	c.stats.SignalsReceived++
	if signal.Kind != protocol.SignalRelease {
		queueCallback(c, c.config.Handlers.Signal, signal)
	} else if err := c.earner.acceptRelease(signal.Payload, signal.Account, now); err != nil {
		c.config.Logger.Debug("ignored a release", "payer", signal.Account, "error", err)
	}
	return nil
}
