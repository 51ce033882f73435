package tracker

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxRelayBacklog is the unsent output above which a gateway receives no signals. It
// keeps them from delaying the ledger's replies on a congested connection.
const maxRelayBacklog = 1 << 20

// maxSearchBacklogSize is the unsent output above which searches are refused. A reply has up to 64
// times the size of its request, so a burst of them would otherwise end the gateway's connection.
const maxSearchBacklogSize = wire.MaxRepliesSize / 4

// Connection carries a Session. No method blocks or calls the Service.
type Connection interface {
	// Flush has Session.AppendOutput called soon, and the result sent.
	Flush()
	// Close ends the connection, whose owner then calls Session.Close.
	Close()
}

// Session is the state of one gateway's connection.
type Session struct {
	service      *Service
	connection   Connection
	silentSweeps atomic.Int32

	// The service's mutex guards these fields.
	registration wire.Register
	// members is indexed by wire.FindSlot.
	members []*Member
	// unflushed is true while the session is in Service.unflushed.
	unflushed bool

	outputMutex sync.Mutex
	// output holds the items of the next packet.
	output []byte
	// outputAge is the number of windows in which output has not been taken.
	outputAge int
}

// Connect starts the session of a gateway.
func (s *Service) Connect(connection Connection) *Session {
	session := &Session{service: s, connection: connection}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[session] = struct{}{}
	return session
}

// Close removes the gateway's members and its route.
func (g *Session) Close() {
	g.service.mutex.Lock()
	defer g.service.mutex.Unlock()
	g.unregister()
	delete(g.service.sessions, g)
}

func (g *Session) unregister() {
	for slot := range g.members {
		g.removeMember(slot)
	}
	g.service.slotCount -= len(g.members)
	if g.members = nil; g.service.routes[g.registration.Route] == g {
		delete(g.service.routes, g.registration.Route)
	}
}

// RecordPacket must be called for each packet of any kind that the gateway sends.
func (g *Session) RecordPacket() { g.silentSweeps.Store(0) }

// isSilent reports whether the gateway is likely to be down or cut off.
func (g *Session) isSilent() bool { return g.silentSweeps.Load() > maxListedSilentSweeps }

// AppendOutput moves the output of g to packets, as at most one wire.PacketTracker.
func (g *Session) AppendOutput(packets []byte) []byte {
	g.outputMutex.Lock()
	defer g.outputMutex.Unlock()
	if g.outputAge = 0; len(g.output) > 0 {
		packets, g.output = wire.AppendPacket(packets, wire.PacketTracker, g.output), g.output[:0]
	}
	return packets
}

// incrementOutputAge returns the new outputAge, which stays 0 without output.
func (g *Session) incrementOutputAge() int {
	g.outputMutex.Lock()
	defer g.outputMutex.Unlock()
	if len(g.output) > 0 {
		g.outputAge++
	}
	return g.outputAge
}

// queueItem returns false, and queues nothing, if the output has more than maxBacklog bytes.
func (g *Session) queueItem(peer protocol.PeerID, message []byte, maxBacklog int) bool {
	g.outputMutex.Lock()
	defer g.outputMutex.Unlock()
	if len(g.output) > maxBacklog {
		return false
	}
	if g.output = append(wire.BeginItem(g.output, peer), message...); !g.unflushed {
		g.unflushed, g.service.unflushed = true, append(g.service.unflushed, g)
	}
	return true
}

func (g *Session) getOutputSize() int {
	g.outputMutex.Lock()
	defer g.outputMutex.Unlock()
	return len(g.output)
}

// queueReply ends the connection of a gateway that does not read its replies.
func (g *Session) queueReply(peer protocol.PeerID, message []byte) {
	if !g.queueItem(peer, message, wire.MaxRepliesSize/2) {
		g.connection.Close()
	}
}

// HandleItems handles the payload of a wire.PacketTracker. If urgent, the replies are
// flushed at once. After an error, the caller must close the connection.
func (g *Session) HandleItems(items []byte, urgent bool) (err error) {
	s := g.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wallTime, wasFlushed, itemCount := time.Now(), len(s.unflushed) == 0, 0
	for now := wallTime.Sub(s.startTime); len(items) > 0 && err == nil; itemCount++ {
		var peer protocol.PeerID
		var message protocol.RawMessage
		if peer, message, items, err = wire.SplitItem(items); err == nil {
			err = g.handleItem(peer, message, now)
		}
	}
	if urgent {
		g.connection.Flush()
	}
	if s.pacer.RecordRequests(wallTime, itemCount); s.pacer.IsLight(wallTime) {
		s.flushLocked()
	} else if wasFlushed && len(s.unflushed) > 0 {
		s.flushTimer.Reset(s.findFlushDelay(wallTime))
	}
	return err
}

func (g *Session) handleItem(peer protocol.PeerID, message protocol.RawMessage, now time.Duration) (err error) {
	switch message.Type() {
	case wire.TypeRegister:
		err = g.handleRegister(message)
	case wire.TypeMember:
		err = g.handleMember(peer, message, now)
	case wire.TypeLeave:
		g.removeMember(wire.FindSlot(peer))
	case wire.TypeRelay:
		err = g.handleRelay(peer, message, now)
	case protocol.TypeFindPeers:
		err = g.handleFindPeers(peer, message, now)
	case protocol.TypeOutcomes:
		err = g.handleOutcomes(peer, message, now)
	case wire.TypeSeedOffer:
		err = g.handleSeedOffer(peer, message, now)
	default:
		// This is a viewer's request that a later release has added.
		g.queueReply(peer, protocol.AppendMessage(nil, message.RequestID(), protocol.Errorf(protocol.CodeUnavailable, "the tracker does not know type %d", message.Type())))
	}
	if err != nil {
		return fmt.Errorf("tracker item of type %d: %w", message.Type(), err)
	}
	return nil
}

func (g *Session) handleRegister(message protocol.RawMessage) error {
	g.unregister()
	if err := codec.Decode(message.Body(), &g.registration); err != nil {
		return err
	}
	switch owner := g.service.routes[g.registration.Route]; {
	case owner == nil:
	case owner.registration.Instance != g.registration.Instance:
		g.queueReply(wire.BuildPeerID(g.registration.Route, 0, 0), protocol.BeginMessage(nil, wire.TypeRouteConflict, 0))
		return nil
	default:
		// The gateway has replaced a connection whose end has not arrived here.
		owner.unregister()
		owner.connection.Close()
	}
	g.service.routes[g.registration.Route] = g
	return nil
}

func (g *Session) findMember(slot int) *Member {
	if slot < len(g.members) {
		return g.members[slot]
	}
	return nil
}

func (g *Session) removeMember(slot int) {
	if member := g.findMember(slot); member != nil {
		g.service.tracker.Remove(member)
		g.members[slot] = nil
		g.service.memberCount--
	}
}

func (g *Session) handleMember(peer protocol.PeerID, message protocol.RawMessage, now time.Duration) error {
	slot := wire.FindSlot(peer)
	member := g.findMember(slot)
	if member == nil || member.Peer != peer {
		g.removeMember(slot)
		addedSlotCount := max(slot+1-len(g.members), 0)
		if g.service.memberCount >= maxMemberCount || g.service.slotCount+addedSlotCount > maxTotalSlotCount {
			return nil // The viewer gets no candidates, and plays from the origin.
		}
		g.members = append(g.members, make([]*Member, addedSlotCount)...)
		g.service.slotCount += addedSlotCount
		member = &Member{Peer: peer, session: g}
		g.members[slot] = member
		g.service.memberCount++
	}
	// The decoder allocates no string for a title that is unchanged.
	state := wire.Member{Announce: protocol.Announce{Title: member.Title()}}
	decoder := codec.NewDecoder(message.Body())
	state.Transcode(&decoder)
	extension := codec.NewDecoder(message.Extension())
	state.TranscodeExtension(&extension)
	if err := cmp.Or(decoder.Finish(), extension.Err()); err != nil {
		return err
	}
	if title := state.Announce.Title; title != member.Title() && protocol.ValidateTitle(title) != nil {
		// An error would end the connection, and with it the memberships of all other viewers.
		g.removeMember(slot)
		return nil
	}
	member.Handle.Account, member.acceptsRoutes = state.Account, len(message.Extension()) > 0
	g.service.tracker.SetLocality(member, state.Locality)
	g.service.tracker.Announce(member, &state.Announce, now-time.Duration(state.AgeMillis)*time.Millisecond)
	if state.AgeMillis > 0 {
		g.service.tracker.Refresh(member, now)
	}
	g.service.tracker.RecordOriginBytes(member, state.OriginKiB, now)
	return nil
}

func (g *Session) handleFindPeers(peer protocol.PeerID, message protocol.RawMessage, now time.Duration) error {
	var request protocol.FindPeers
	decoder := codec.NewDecoder(message.Body())
	request.Transcode(&decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	s := g.service
	if g.getOutputSize() > maxSearchBacklogSize {
		s.scratch = protocol.AppendMessage(s.scratch[:0], message.RequestID(), &protocol.Error{Reason: protocol.CodeOverloaded})
		g.queueReply(peer, s.scratch)
		g.connection.Flush()
		return nil
	}
	s.candidates = s.candidates[:0]
	requester := g.findMember(wire.FindSlot(peer))
	if requester != nil {
		s.candidates = s.tracker.FindCandidates(s.candidates, requester, min(int(request.Count), protocol.MaxPeersPerReply), now)
	}
	reply := protocol.Peers{Candidates: s.candidates}
	encoder := codec.NewEncoder(protocol.BeginMessage(s.scratch[:0], protocol.TypePeers, message.RequestID()))
	reply.Transcode(&encoder)
	extensionStart := len(encoder.Buffer())
	if requester != nil && requester.acceptsRoutes {
		reply.TranscodeExtension(&encoder)
	}
	s.scratch = protocol.FinishExtendedMessage(encoder.Buffer(), 0, extensionStart)
	g.queueReply(peer, s.scratch)
	return nil
}

func (g *Session) handleOutcomes(peer protocol.PeerID, message protocol.RawMessage, now time.Duration) error {
	s, decoder := g.service, codec.NewDecoder(message.Body())
	s.outcomes.Transcode(&decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	if reporter := g.findMember(wire.FindSlot(peer)); reporter != nil {
		for _, outcome := range s.outcomes.Outcomes {
			s.tracker.RecordOutcome(reporter, outcome, now)
		}
	}
	return nil
}

func (g *Session) handleSeedOffer(peer protocol.PeerID, message protocol.RawMessage, now time.Duration) error {
	var offer wire.SeedOffer
	if refusal := message.Decode(&offer); refusal != nil {
		return refusal
	}
	assigned := g.service.tracker.AssignSeedRange(&offer, now)
	g.queueReply(peer, protocol.AppendMessage(nil, message.RequestID(), &assigned))
	return nil
}

// broadcastLimit bounds the releases that a tracker sends to all gateways.
var broadcastLimit = ratelimit.NewLimitPerSecond(500, 10*time.Second)

// chargeOffer reports whether account is within its limit on offers.
func (s *Service) chargeOffer(account payword.AccountID, now time.Duration) bool {
	bucket := s.offerBuckets[account]
	isAdmitted := s.offerLimit.Take(&bucket, 1, now) == 0
	s.offerBuckets[account] = bucket
	return isAdmitted
}

// handleRelay passes a signal to the gateway of receiver. All gateways send the signals
// of an account to one tracker, so its limit on offers holds across them.
func (g *Session) handleRelay(receiver protocol.PeerID, message protocol.RawMessage, now time.Duration) error {
	relay, err := wire.DecodeRelay(message)
	if err != nil {
		return err
	}
	s, signal := g.service, &relay.Signal
	if receiver == wire.PayeeOfRelease {
		if signal.Kind == protocol.SignalRelease && s.chargeOffer(signal.Account, now) && broadcastLimit.Take(&s.broadcastBucket, 1, now) == 0 {
			for _, destination := range s.routes {
				destination.queueItem(receiver, message, maxRelayBacklog)
			}
		}
		return nil
	}
	destination := s.routes[wire.FindRoute(receiver)]
	admitted := destination != nil && (signal.Kind != protocol.SignalOffer || s.chargeOffer(signal.Account, now))
	if admitted && destination.queueItem(receiver, message, maxRelayBacklog) {
		return nil
	}
	if signal.Kind != protocol.SignalGone {
		s.scratch = wire.AppendRelay(s.scratch[:0], wire.BuildGone(receiver))
		g.queueReply(signal.Peer, s.scratch)
	}
	return nil
}
