package tracker

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// maxSearchBacklogSize is the unsent output above which searches are refused. A reply has up to 64
// times the size of its request, so a burst of them would otherwise end the gateway's connection.
const maxSearchBacklogSize = wire.MaxRepliesSize / 4

type item struct {
	peer    protocol.PeerID
	message protocol.RawMessage
}

// handleTurn handles up to maxTurnLength of items, and returns the others. If isLate, it refuses the searches.
func (g *Session) handleTurn(items []byte, isLate bool) (remaining []byte, err error) {
	turn := make([]item, 0, maxTurnLength)
	for len(items) > 0 && len(turn) < cap(turn) {
		var next item
		next.peer, next.message, items, _ = wire.SplitItem(items) // QueueItems has checked the framing.
		turn = append(turn, next)
	}
	g.lock()
	wallTime := g.cursor.wallTime
	g.prefetchMembers(turn)
	for index := 0; index < len(turn) && err == nil && !g.isEnded; index++ {
		err = g.handleItem(turn[index].peer, turn[index].message, isLate)
	}
	g.unlock()
	g.service.flusher.recordItems(len(turn), wallTime)
	return items, err
}

// prefetchMembers overlaps the cache misses of a turn. A viewer sends an item about twice a minute, so none of its
// state is cached.
func (g *Session) prefetchMembers(turn []item) {
	for _, next := range turn {
		if member := g.findMember(wire.FindSlot(next.peer)); member != nil {
			prefetch.Value(member)
		}
	}
	for _, next := range turn {
		if member := g.findMember(wire.FindSlot(next.peer)); member != nil && member.account != nil {
			prefetch.Value(member.account)
		}
	}
}

func (g *Session) handleItem(peer protocol.PeerID, message protocol.RawMessage, isLate bool) (err error) {
	switch message.Type() {
	case wire.TypeRegister:
		err = g.handleRegister(message)
	case wire.TypeMember:
		err = g.handleMember(peer, message)
	case wire.TypeLeave:
		g.removeMember(wire.FindSlot(peer))
	case protocol.TypeFindPeers:
		err = g.handleFindPeers(peer, message, isLate)
	case protocol.TypeOutcomes:
		err = g.handleOutcomes(peer, message)
	case wire.TypeSeedOffer:
		err = g.handleSeedOffer(peer, message)
	case wire.TypeSwarmSample:
		err = g.handleSample(message)
	default:
		// This is a viewer's request that a later release has added.
		g.addReply(peer, message, protocol.Errorf(protocol.CodeUnavailable, "the tracker does not know type %d", message.Type()))
	}
	if err != nil {
		return fmt.Errorf("tracker item of type %d: %w", message.Type(), err)
	}
	return nil
}

func (g *Session) addReply(peer protocol.PeerID, request protocol.RawMessage, reply protocol.Message) {
	g.scratch = protocol.AppendMessage(g.scratch[:0], request.RequestID(), reply)
	g.output.addReply(peer, g.scratch)
}

func (g *Session) handleRegister(message protocol.RawMessage) error {
	g.unregister()
	var registration wire.Register
	if err := codec.Decode(message.Body(), &registration); err != nil {
		return err
	}
	isAdded, replaced := g.service.relay.addRoute(g, registration)
	if !isAdded {
		g.output.addReply(wire.BuildPeerID(registration.Route, 0, 0), protocol.BeginMessage(nil, wire.TypeRouteConflict, 0))
		return nil
	}
	if replaced != nil {
		replaced.output.closeConnection(errors.New("the gateway has registered on a new connection"))
		// No goroutine may hold the mutexes of two sessions.
		go replaced.end()
	}
	g.service.planner.sendPlans(g)
	return nil
}

func (g *Session) handleMember(peer protocol.PeerID, message protocol.RawMessage) error {
	slot := wire.FindSlot(peer)
	member := g.findMember(slot)
	// The decoder allocates no string for a title that is unchanged.
	var state wire.Member
	previousTitle := g.lastTitle
	if member != nil {
		previousTitle = member.Title()
	}
	state.Announce.Title = previousTitle
	decoder := codec.NewDecoder(message.Body())
	state.Transcode(&decoder)
	extension := codec.NewDecoder(message.Extension())
	state.TranscodeExtension(&extension)
	if err := cmp.Or(decoder.Finish(), extension.Err()); err != nil {
		return err
	}
	if title := state.Announce.Title; title != previousTitle && protocol.ValidateTitle(title) != nil {
		// An error would end the connection, and with it the memberships of all other viewers.
		g.removeMember(slot)
		return nil
	}
	if member == nil || member.Peer != peer || member.partition != state.Partition {
		if member = g.addMember(peer, state.Partition); member == nil {
			return nil // The viewer gets no candidates, and plays from the origin.
		}
	}
	tracker, now := g.cursor.lock(member.partition)
	member.Handle.Account, member.acceptsRoutes = state.Account, len(message.Extension()) > 0
	tracker.SetLocality(member, state.Locality)
	tracker.Announce(member, &state.Announce, now-time.Duration(state.AgeMillis)*time.Millisecond)
	if state.AgeMillis > 0 {
		tracker.Refresh(member, now)
	}
	tracker.RecordOriginBytes(member, state.OriginKiB, now)
	g.lastTitle = state.Announce.Title
	return nil
}

func (g *Session) handleFindPeers(peer protocol.PeerID, message protocol.RawMessage, isLate bool) error {
	var request protocol.FindPeers
	decoder := codec.NewDecoder(message.Body())
	request.Transcode(&decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	if isLate || g.output.getSize() > maxSearchBacklogSize {
		g.addReply(peer, message, &protocol.Error{Reason: protocol.CodeOverloaded})
		return nil
	}
	g.candidates = g.candidates[:0]
	requester := g.findMember(wire.FindSlot(peer))
	if requester != nil {
		tracker, now := g.cursor.lock(requester.partition)
		g.candidates = tracker.FindCandidates(g.candidates, requester, min(int(request.Count), protocol.MaxPeersPerReply), now)
	}
	reply := protocol.Peers{Candidates: g.candidates}
	encoder := codec.NewEncoder(protocol.BeginMessage(g.scratch[:0], protocol.TypePeers, message.RequestID()))
	reply.Transcode(&encoder)
	extensionStart := len(encoder.Buffer())
	if requester != nil && requester.acceptsRoutes {
		reply.TranscodeExtension(&encoder)
	}
	g.scratch = protocol.FinishExtendedMessage(encoder.Buffer(), 0, extensionStart)
	g.output.addReply(peer, g.scratch)
	return nil
}

func (g *Session) handleOutcomes(peer protocol.PeerID, message protocol.RawMessage) error {
	decoder := codec.NewDecoder(message.Body())
	g.outcomes.Transcode(&decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	if reporter := g.findMember(wire.FindSlot(peer)); reporter != nil {
		tracker, now := g.cursor.lock(reporter.partition)
		for _, outcome := range g.outcomes.Outcomes {
			tracker.RecordOutcome(reporter, outcome, now)
		}
	}
	return nil
}

func (g *Session) handleSeedOffer(peer protocol.PeerID, message protocol.RawMessage) error {
	var offer wire.SeedOffer
	if refusal := message.Decode(&offer); refusal != nil {
		return refusal
	}
	g.cursor.unlock()
	assigned := g.service.partitions.assignSeedRange(&offer)
	g.addReply(peer, message, &assigned)
	return nil
}

func (g *Session) handleSample(message protocol.RawMessage) error {
	var sample wire.SwarmSample
	if refusal := message.Decode(&sample); refusal != nil {
		return refusal
	}
	g.cursor.unlock()
	g.service.planner.recordSample(g, &sample)
	return nil
}
