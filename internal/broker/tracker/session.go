package tracker

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxMemberCount and maxTotalSlotCount bound the memory that gateways can claim. They allow
	// 4 million viewers at one tracker, and 33 million in a cluster.
	maxMemberCount, maxTotalSlotCount = 1 << 22, 1 << 25
	// prefetchDistance is the number of members by which a sweep's memory requests lead.
	prefetchDistance = 8
)

// Connection carries a Session. No method blocks or calls the Service.
type Connection interface {
	// Flush has Session.AppendOutput called soon, and the result sent.
	Flush()
	// Close ends the connection, whose owner then calls Session.Close. It is called at most once.
	Close(cause error)
}

// Session is the state of one gateway's connection.
type Session struct {
	silentSweeps atomic.Int32
	// Every search reads silentSweeps, so it shares no cache line with a field that changes often.
	_ [64]byte

	service *Service
	input   inputQueue
	output  outputQueue

	// mutex guards the remaining fields, and is locked before that of a partition. A Member also
	// needs the mutex of its partition.
	mutex sync.Mutex
	// members is indexed by wire.FindSlot.
	members []*Member
	// isEnded is true once the connection is closed or replaced. Its remaining items are dropped.
	isEnded bool
	cursor  partitionCursor
	// spareMember is the last one that was removed, or nil. A joiner's first membership ends with its search.
	spareMember *Member
	// lastTitle is that of the last member. In a surge, it is likely to be that of the next.
	lastTitle string
	// candidates, outcomes and scratch are reused between items.
	candidates []protocol.Candidate
	outcomes   protocol.Outcomes
	scratch    []byte
}

// Connect starts the session of a gateway.
func (s *Service) Connect(connection Connection) *Session {
	g := &Session{
		service: s, output: outputQueue{connection: connection, flusher: s.flusher}, cursor: partitionCursor{table: &s.partitions},
	}
	g.input.taken.L = &g.input.mutex
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[g] = struct{}{}
	return g
}

// Close removes the gateway's members and its route.
func (g *Session) Close() {
	g.end()
	g.service.mutex.Lock()
	defer g.service.mutex.Unlock()
	delete(g.service.sessions, g)
}

func (g *Session) end() {
	g.lock()
	defer g.unlock()
	g.isEnded = true
	g.unregister()
}

// RecordPacket must be called for each packet of any kind that the gateway sends.
func (g *Session) RecordPacket() {
	if g.silentSweeps.Load() != 0 {
		g.silentSweeps.Store(0)
	}
}

// isSilent reports whether the gateway is likely to be down or cut off.
func (g *Session) isSilent() bool { return g.silentSweeps.Load() > maxListedSilentSweeps }

// lock takes the mutex and reads the clock. The following methods need it.
func (g *Session) lock() {
	g.mutex.Lock()
	g.cursor.wallTime = time.Now()
}

func (g *Session) unlock() {
	g.cursor.unlock()
	g.mutex.Unlock()
}

func (g *Session) unregister() {
	g.service.relay.removeRoute(g)
	for slot := range g.members {
		g.removeMember(slot)
		if slot%maxTurnLength == 0 {
			g.cursor.unlock()
		}
	}
	g.service.slotCount.Add(-int64(len(g.members)))
	g.members = nil
}

func (g *Session) findMember(slot int) *Member {
	if slot < len(g.members) {
		return g.members[slot]
	}
	return nil
}

// addMember replaces the member in the slot of peer. It returns nil at the limits.
func (g *Session) addMember(peer protocol.PeerID, partition uint8) *Member {
	s, slot := g.service, wire.FindSlot(peer)
	g.removeMember(slot)
	addedSlotCount := max(slot+1-len(g.members), 0)
	if s.memberCount.Load() >= maxMemberCount || s.slotCount.Load()+int64(addedSlotCount) > maxTotalSlotCount {
		return nil
	}
	if addedSlotCount > 0 {
		g.members = slices.Grow(g.members, addedSlotCount)[:slot+1]
		s.slotCount.Add(int64(addedSlotCount))
	}
	s.memberCount.Add(1)
	member := g.spareMember
	if member == nil {
		member = new(Member)
	}
	*member = Member{Peer: peer, session: g, partition: partition}
	g.members[slot], g.spareMember = member, nil
	return member
}

func (g *Session) removeMember(slot int) {
	if member := g.findMember(slot); member != nil {
		tracker, _ := g.cursor.lock(member.partition)
		tracker.Remove(member)
		g.members[slot], g.spareMember = nil, member
		g.service.memberCount.Add(-1)
	}
}

// refreshMembers refreshes one of every sweepsPerCycle members. It takes the mutex.
func (g *Session) refreshMembers(phase int) {
	g.lock()
	defer g.unlock()
	for slot := phase; slot < len(g.members); slot += sweepsPerCycle {
		if next := slot + prefetchDistance*sweepsPerCycle; next < len(g.members) {
			prefetch.Value(g.members[next])
		}
		if member := g.members[slot]; member != nil && member.canUpload() {
			tracker, now := g.cursor.lock(member.partition)
			tracker.Refresh(member, now)
		}
	}
}
