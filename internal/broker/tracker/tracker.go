// Package tracker matches viewers with uploaders that hold the chunks they need next.
// Its state is soft: gateways rebuild it by repeating their viewers' announcements, and
// viewers by reporting the outcomes of further introductions.
//
// [Tracker] is the index. The time of each of its operations has a bound that is
// independent of the size of the swarm. It reads no clock, so now is the time since any
// fixed instant, and it is not safe for concurrent use. [Service] serves several to gateways.
package tracker

import (
	"math"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// RefreshInterval is how often the caller must pass each member to
	// [Tracker.Refresh] for its indexed range to stay accurate.
	RefreshInterval = 8 * time.Second
	// minCacheChunks is the cache size that the tracker assumes when it
	// extrapolates the held range of an uploader whose cache is still filling.
	minCacheChunks = 128
	// minIndexedKbps is the spare capacity below which an uploader's range is not
	// indexed. Where upload is scarce, most are saturated and would hide the rest.
	minIndexedKbps = 500
	// maxAccountUploaders limits the listed members of an account that connects to many gateways.
	maxAccountUploaders = 16
)

// Tracker holds the swarms of some titles.
type Tracker struct {
	// Invariant: every swarm has at least one member.
	swarms        map[wire.SwarmKey]*swarm
	uploaderCount int
	accountTable  accountTable
	// suspects holds the accounts of accountTable whose standing is protocol.StandingSuspect.
	suspects map[*account]struct{}
	random   *rand.Rand
	// search is reused by FindCandidates, which therefore allocates nothing.
	search       search
	shortageList shortageList
}

// New returns an empty Tracker whose random choices are fixed by seed.
func New(seed uint64) *Tracker {
	return &Tracker{
		swarms: make(map[wire.SwarmKey]*swarm), random: rand.New(rand.NewPCG(seed, 0)),
		accountTable: accountTable{accounts: make(map[payword.AccountID]*account)}, suspects: make(map[*account]struct{}),
	}
}

// SwarmCount returns the number of swarms.
func (t *Tracker) SwarmCount() int { return len(t.swarms) }

// UploaderCount returns the number of members that can be introduced.
func (t *Tracker) UploaderCount() int { return t.uploaderCount }

// Member is the tracker's state for one connection. The caller sets Peer and
// Handle.Account, and does not copy a Member that has announced.
type Member struct {
	Peer   protocol.PeerID
	Handle payword.Handle

	// session is that of the member's gateway. It is nil without a Service.
	session *Session
	// swarm and account are nil outside a swarm.
	swarm                           *swarm
	account                         *account
	announcedAt                     time.Duration
	position, heldBehind, heldAhead uint32
	spareKbps                       uint32
	// claimedNetwork is protocol.Announce.Network.
	claimedNetwork                   uint32
	locality                         protocol.Locality
	chunksPerMinute, reclaimableKbps uint16
	transports                       uint8
	reachability                     protocol.Reachability
	// acceptsRoutes is true if the member's gateway reads the extension of protocol.Peers.
	acceptsRoutes bool
	// partition is the index of the Tracker that a Service uses for the member.
	partition uint8
	// listed is true while the member is in the lists of swarm for tier.
	listed bool
	tier   tier
	// isAudience is true if the member counts in swarm.audienceCount.
	isAudience bool
	// slots holds the member's index in each list that contains it.
	slots [listKindCount]int32
}

// A Member fills two cache lines, to which the allocator aligns objects of this size.
const _ = 128 - unsafe.Sizeof(Member{})

// estimateRange extrapolates the last announcement to now. The member plays
// chunk position and holds the chunks in [first, end).
func (m *Member) estimateRange(now time.Duration) (first, position, end int64) {
	advance := (now - m.announcedAt).Milliseconds() * int64(m.chunksPerMinute) / time.Minute.Milliseconds()
	position = int64(m.position) + advance
	behind := max(int64(m.heldBehind), min(int64(m.heldBehind)+advance, minCacheChunks))
	return position - behind, position, position + int64(m.heldAhead)
}

// canUpload reports whether the tracker may introduce m to anyone.
func (m *Member) canUpload() bool {
	return (m.spareKbps > 0 || m.reclaimableKbps > 0) && m.locality.Policy.AllowsUpload()
}

// buildIndexEntry returns an entry with the chunks that m may hold from now to its next refresh.
func (m *Member) buildIndexEntry(now time.Duration) indexEntry {
	entry := indexEntry{regionTag: uint16(m.locality.Labels.Region), class: classifyReachability(m.getBelievedReachability())}
	if m.spareKbps < minIndexedKbps {
		if m.spareKbps+uint32(m.reclaimableKbps) < minIndexedKbps {
			return indexEntry{}
		}
		entry.class += reclaimableClass
	}
	first, _, _ := m.estimateRange(now)
	_, _, end := m.estimateRange(now + RefreshInterval)
	if m.chunksPerMinute == 0 && end-first >= minUpcomingLength {
		first -= maxUpcomingChunks
	}
	entry.chunkRange = chunkRange{first: clampChunk(first), end: clampChunk(end)}
	return entry
}

func clampChunk(chunk int64) uint32 { return uint32(min(max(chunk, 0), math.MaxUint32)) }

// Title returns the title that m watches, or "" outside a swarm.
func (m *Member) Title() string {
	if m.swarm == nil {
		return ""
	}
	return m.swarm.key.Title
}

// SetLocality records where member is. It takes effect with the next Announce.
func (t *Tracker) SetLocality(member *Member, locality protocol.Locality) {
	if locality != member.locality {
		t.unlist(member)
		member.locality = locality
	}
}

// Announce records the state of member, moving it between swarms if necessary.
// The caller has checked the member's access to the title and rendition.
func (t *Tracker) Announce(member *Member, announce *protocol.Announce, now time.Duration) {
	key := wire.BuildSwarmKey(announce)
	if member.swarm == nil || member.swarm.key != key {
		t.Remove(member)
		if key.Title == "" {
			return
		}
		t.joinSwarm(member, key)
	}
	member.spareKbps, member.reclaimableKbps = announce.SpareKbps, announce.ReclaimableKbps
	if !member.canUpload() || announce.Network != member.claimedNetwork {
		t.unlist(member)
	}
	member.Handle.Nonce = announce.Nonce
	member.announcedAt = now
	member.position, member.chunksPerMinute = announce.Position, announce.ChunksPerMinute
	member.heldBehind, member.heldAhead = announce.HeldBehind, announce.HeldAhead
	member.claimedNetwork, member.transports, member.reachability = announce.Network, announce.Transports, announce.Reachability
	member.account.reachability, member.account.addressLabel = member.reachability, member.locality.Labels.Address
	t.Refresh(member, now)
}

func (t *Tracker) joinSwarm(member *Member, key wire.SwarmKey) {
	member.swarm = t.swarms[key]
	if member.swarm == nil {
		member.swarm = newSwarm(key)
		t.swarms[key] = member.swarm
	}
	member.swarm.memberCount++
	member.account = t.accountTable.acquireAccount(member.Handle.Account)
	if member.isAudience = member.account.memberCount <= maxAudienceMembers; member.isAudience {
		member.swarm.audienceCount++
	}
}

// Refresh lists member under its extrapolated position and its present tier, if it has spare upload.
func (t *Tracker) Refresh(member *Member, now time.Duration) {
	if member.swarm == nil || !member.canUpload() {
		return
	}
	if now >= member.account.nextEvaluationAt {
		t.evaluateAccount(member.account, now)
	}
	if selected := member.selectTier(now); !member.listed || selected != member.tier {
		if t.unlist(member); member.account.listedCount == maxAccountUploaders {
			return
		}
		member.swarm.addUploader(member, selected)
		t.uploaderCount++
	}
	member.swarm.setEntry(member, member.buildIndexEntry(now))
}

// unlist stops introducing member until the next Announce or Refresh.
func (t *Tracker) unlist(member *Member) {
	if member.listed {
		member.swarm.removeUploader(member)
		t.uploaderCount--
	}
}

// Remove takes member out of its swarm, if it is in one.
func (t *Tracker) Remove(member *Member) {
	if member.swarm == nil {
		return
	}
	t.unlist(member)
	if member.swarm.memberCount--; member.isAudience {
		member.swarm.audienceCount--
	}
	if member.swarm.memberCount == 0 {
		delete(t.swarms, member.swarm.key)
	}
	t.accountTable.releaseAccount(member.account)
	member.swarm, member.account = nil, nil
}
