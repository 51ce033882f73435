package trackerclient

import (
	"iter"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// When the trackers or a plan change, all gateways have viewers to move. At once, those would queue ahead
// of the searches for seconds, and use the cores that a failover of the ledger needs.
const (
	// ResyncStepInterval is the time between two steps of a resync.
	ResyncStepInterval = 50 * time.Millisecond
	// ResyncStepCount steps could move all viewers of a gateway, so the rate is a tenth of the audience a second.
	ResyncStepCount = 200
	// MinResyncStepSize lets a gateway with few viewers finish sooner.
	MinResyncStepSize = 128
	// earlyUploaderCount uploaders of each partition of a swarm move before all other viewers, so that a
	// small swarm can be searched as soon as a large one.
	earlyUploaderCount = 4
	// EarlyResyncDuration is how long after a change a swarm may have no uploaders at its tracker.
	EarlyResyncDuration = 6 * ResyncStepInterval
)

// Audience is the owner of a Client, and of the memberships of its viewers.
type Audience interface {
	// ListMemberships yields the viewers in every stride-th slot from firstSlot.
	ListMemberships(firstSlot, stride int) iter.Seq2[protocol.PeerID, *Membership]
	// SyncMembership calls AssignTracker and, if that is due, SendMembership. The viewer may have left.
	SyncMembership(peer protocol.PeerID)
	// Schedule calls action after delay, with exclusive use of the Client.
	Schedule(delay time.Duration, action func())
}

// resync holds the viewers that have not moved since the last change.
type resync struct {
	// moves is in the order in which the viewers move.
	moves    []move
	stepSize int
	// isScheduled is true while a call of stepResync is due.
	isScheduled bool
}

type move struct {
	peer        protocol.PeerID
	destination *Link
}

// startResync follows each change of the trackers or of a plan. Uploaders move first. Any viewer
// also moves with its next announcement or search.
func (c *Client) startResync() {
	type partitionKey struct {
		swarm     wire.SwarmKey
		partition uint8
	}
	c.epoch++
	var early, uploaders, others []move
	earlyCounts, viewerCount := make(map[partitionKey]int), 0
	for peer, m := range c.audience.ListMemberships(0, 1) {
		viewerCount++
		if m.Announce.Title == "" {
			continue
		}
		key := partitionKey{wire.BuildSwarmKey(&m.Announce), c.findPartition(m, peer)}
		switch next := (move{peer, c.selectPartitionTracker(c.Preferred, key.swarm.Title, key.partition)}); {
		case next.destination == nil, next.destination == m.Tracker && key.partition == m.partition:
		case m.Unlisted || m.Announce.SpareKbps == 0 && m.Announce.ReclaimableKbps == 0:
			others = append(others, next)
		case earlyCounts[key] < earlyUploaderCount:
			earlyCounts[key]++
			early = append(early, next)
		default:
			uploaders = append(uploaders, next)
		}
	}
	c.resync.moves = slices.Concat(early, uploaders, others)
	c.resync.stepSize = max(viewerCount/ResyncStepCount, MinResyncStepSize)
	if !c.resync.isScheduled {
		c.stepResync()
	}
}

// stepResync moves up to stepSize viewers. It leaves out those whose tracker is behind.
func (c *Client) stepResync() {
	r := &c.resync
	isBehind := make(map[*Link]bool, len(c.Preferred))
	for _, link := range c.Preferred {
		isBehind[link] = link.isBacklogged || link.IsCongested()
	}
	remainingCount := r.stepSize
	r.moves = slices.DeleteFunc(r.moves, func(next move) bool {
		if remainingCount == 0 || isBehind[next.destination] {
			return false
		}
		remainingCount--
		c.audience.SyncMembership(next.peer)
		return true
	})
	if r.isScheduled = len(r.moves) > 0; r.isScheduled {
		c.audience.Schedule(ResyncStepInterval, c.stepResync)
	} else {
		r.moves = nil
	}
}

// IsMoving reports whether the swarm of m has moved within EarlyResyncDuration, so that its tracker may lack uploaders.
func (c *Client) IsMoving(m *Membership, peer protocol.PeerID) bool {
	if split := c.splits[wire.BuildSwarmKey(&m.Announce)]; split != nil && time.Since(split.changedAt) < EarlyResyncDuration {
		return true
	}
	if time.Since(c.linksChangedAt) >= EarlyResyncDuration {
		return false
	}
	title, partition := m.Announce.Title, c.findPartition(m, peer)
	return c.selectPartitionTracker(c.previousPreferred, title, partition) != c.selectPartitionTracker(c.Preferred, title, partition)
}
