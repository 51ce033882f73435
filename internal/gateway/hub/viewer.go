package hub

import (
	"hash/maphash"
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// link is the hub's view of a connection. No method blocks or calls the hub.
type link interface {
	// sendFrame copies frame into the connection's queue. It returns false if the
	// connection has failed or the queue is full.
	sendFrame(frame []byte) bool
	// sendKeepAlive is sendFrame for data that only proxies notice.
	sendKeepAlive() bool
	// sendProbe is sendFrame for a ping whose answer calls hub.prober.receiveProbeReply.
	sendProbe() bool
	// CountQueuedBytes returns the size of the data that the socket has not accepted.
	CountQueuedBytes() int
	// ReadInputAge returns the time since the kernel has last received data, or 0 if input does not wait for a poll.
	ReadInputAge() time.Duration
	// PrefetchWrite requests the memory that sendFrame will read.
	PrefetchWrite()
	// ReleaseLease reports the first login.
	ReleaseLease()
	// close ends the connection after a bounded attempt to write its queue.
	close(cause CloseCause)
}

// viewer is the hub's state for one connection.
type viewer struct {
	link link
	peer protocol.PeerID
	// account is nil before the first login.
	account *budget.Account
	// unproven is nil, except from a sealed login until its protocol.Proof.
	unproven *SealedLogin
	// output holds the messages of the next frame, or is nil.
	output []byte
	// pollTimeReply is the encoded protocol.PollTime that waits for any next frame, or nil.
	pollTimeReply []byte

	// lastReceivedAt starts as the time of the connection.
	lastReceivedAt, lastSentAt, keptAliveAt time.Duration
	// heardAt is the time of the login, or of the last frame or answer to a probe since.
	heardAt time.Duration
	// probedAt is the time of the last latency probe, and releasedAt that of the end of the last postponement.
	connectedAt, probedAt, releasedAt time.Duration
	// holdUntil ends the wait of output for further replies.
	holdUntil time.Duration
	// loginExpiresAt and entitlementExpiresAt are in seconds since the Unix epoch.
	loginExpiresAt, entitlementExpiresAt int64
	// offeredAt is the time of the oldest offer since the last received frame, or 0.
	offeredAt time.Duration
	// awaitsGoneUntil is signalLifetime after the last signal from the viewer that was no release.
	awaitsGoneUntil time.Duration

	// anonymousCost is the input before the login.
	anonymousCost int32
	// pendingCount is the number of requests that brokers and trackers have not answered.
	pendingCount uint8
	// unansweredOfferCount counts only the offers of the last received frame.
	unansweredOfferCount uint8
	closed               bool
	// dirty is true while the viewer is in hub.outbox.dirtyViewers.
	dirty bool
	// awaitsTicket is true while hub.tickets.unsignedTickets has a ticket of the viewer.
	awaitsTicket bool
	// held is true if a flush has skipped output.
	held bool
	// isPostponed is true while the viewer is in hub.backpressure.viewers.
	isPostponed bool
	// verifying is true while a Hello is being checked. Later input waits in deferredInput.
	verifying bool
	// pinged is true if a Ping has been sent since the last received frame.
	pinged         bool
	expiryReported bool
	// isTimed is true while hub.requestTimer times a request.
	isTimed bool
	// probed is true from a latency probe until its reply.
	probed       bool
	behindProxy  bool
	peersEnabled bool
	// acceptsExtensions is set by protocol.AcceptExtensions.
	acceptsExtensions bool
	preferences       protocol.AcceptExtensions

	// locality is current from the login on, to within one cycle of the sweep.
	locality      locality.Lookup
	membership    trackerclient.Membership
	signals       signalLog
	deferredInput []byte
	// deliveredJoin is nil before the first join, and then names the last one whose chains were sent.
	deliveredJoin *joinID
	// titleClaims is nil if the login allows every title.
	titleClaims *auth.Claims
}

// awaitsReplies reports whether more output is expected soon.
func (v *viewer) awaitsReplies() bool { return v.pendingCount > 0 }

func (v *viewer) checkPendingCount() *protocol.Error {
	if v.pendingCount >= maxPendingRequests {
		return protocol.Errorf(protocol.CodeOverloaded, "the connection has %d unanswered requests", maxPendingRequests)
	}
	return nil
}

func (v *viewer) allowsTitle(title string) bool {
	return v.titleClaims == nil || v.titleClaims.AllowsTitle(title)
}

// Each connection needs a slot.
const _ = uint(wire.MaxSlotCount - config.MaxGatewayConnections)

// viewerTable finds viewers by peer ID without hashing.
type viewerTable struct {
	slots     []*viewer
	freeSlots []uint32
	route     wire.Route
	// addedCount includes the viewers that have left.
	addedCount uint32
}

var serialSeed = maphash.MakeSeed()

// takeSerial returns a secret permutation of a counter, by a Feistel network. Peer IDs then
// cannot be enumerated, and unlike random ones they do not repeat for 4 million
// connections, so a late reply never reaches the next viewer of a slot.
func (t *viewerTable) takeSerial() uint64 {
	const halfBits, halfMask, roundCount = wire.SerialBits / 2, 1<<(wire.SerialBits/2) - 1, 6
	t.addedCount++
	left, right := uint64(t.addedCount>>halfBits&halfMask), uint64(t.addedCount&halfMask)
	for round := range uint64(roundCount) {
		left, right = right, left^maphash.Comparable(serialSeed, round<<halfBits|right)&halfMask
	}
	return left<<halfBits | right
}

func drawRoute() wire.Route { return rand.N(wire.MaxRoute + 1) }

// addViewer stores v and assigns its peer ID.
func (t *viewerTable) addViewer(v *viewer) {
	slot := uint32(len(t.slots))
	if lastIndex := len(t.freeSlots) - 1; lastIndex >= 0 {
		slot, t.freeSlots = t.freeSlots[lastIndex], t.freeSlots[:lastIndex]
		t.slots[slot] = v
	} else {
		t.slots = append(t.slots, v)
	}
	v.peer = wire.BuildPeerID(t.route, slot, t.takeSerial())
}

func (t *viewerTable) removeViewer(v *viewer) {
	slot := uint32(wire.FindSlot(v.peer))
	t.slots[slot] = nil
	t.freeSlots = append(t.freeSlots, slot)
}

// findViewer returns the viewer with the given ID, or nil.
func (t *viewerTable) findViewer(id protocol.PeerID) *viewer {
	if slot := wire.FindSlot(id); slot < len(t.slots) && t.slots[slot] != nil && t.slots[slot].peer == id {
		return t.slots[slot]
	}
	return nil
}

func (t *viewerTable) prefetchViewer(id protocol.PeerID) {
	if slot := wire.FindSlot(id); slot < len(t.slots) {
		prefetch.Value(t.slots[slot])
	}
}

func (t *viewerTable) countViewers() int { return len(t.slots) - len(t.freeSlots) }

// countUploaders returns the number of viewers that a tracker can introduce.
func (t *viewerTable) countUploaders() (count int) {
	for _, v := range t.slots {
		if v != nil && v.membership.Tracker != nil && v.membership.Announce.SpareKbps > 0 && !v.membership.Unlisted {
			count++
		}
	}
	return count
}

// CloseCause is the reason why a WebSocket ended.
type CloseCause int

const (
	CauseDisconnected CloseCause = iota
	causeRefused
	causeIdle
	CauseWriteFailed
	causeShutdown
	closeCauseCount
)

var closeCauseNames = [closeCauseCount]string{"disconnected", "refused", "idle", "write_failed", "shutdown"}
