package trackerclient

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Membership is a viewer's announcement, which the gateway keeps to repeat it to a new tracker.
type Membership struct {
	// Tracker has the viewer as a member, or is nil.
	Tracker *Link
	// trackerEpoch is the epoch of the Client when tracker was chosen.
	trackerEpoch uint32
	OriginKiB    uint32
	AnnouncedAt  time.Duration
	// Changed is true if tracker lacks the present state.
	Changed bool
	// Unlisted is true if tracker was told not to introduce the viewer.
	Unlisted bool
	// partition is the one that Tracker has the viewer in.
	partition uint8
	Locality  protocol.Locality
	// Announce has an empty title outside a swarm.
	Announce protocol.Announce
}

// AssignTracker moves the membership m of peer to the tracker of its partition, and reports whether
// SendMembership is due. m.Locality must be current.
func (c *Client) AssignTracker(m *Membership, peer protocol.PeerID) bool {
	if m.Announce.Title == "" {
		return false
	}
	if partition := c.findPartition(m, peer); m.Tracker == nil || m.trackerEpoch != c.epoch || partition != m.partition {
		if selected := c.selectPartitionTracker(c.Preferred, m.Announce.Title, partition); selected != m.Tracker {
			c.LeaveTracker(m, peer)
			m.Tracker, m.Changed = selected, true
		}
		m.Changed = m.Changed || partition != m.partition
		m.trackerEpoch, m.partition = c.epoch, partition
	}
	return m.Changed && m.Tracker != nil
}

// SendMembership sends m to its tracker. now is on the clock of m.AnnouncedAt.
func (c *Client) SendMembership(m *Membership, peer protocol.PeerID, account payword.AccountID, now time.Duration) {
	state := wire.Member{Account: account, Announce: m.Announce, AgeMillis: uint32((now - m.AnnouncedAt).Milliseconds()), OriginKiB: m.OriginKiB}
	state.Locality, state.Partition = m.Locality, m.partition
	m.Changed, m.OriginKiB = false, 0
	// A tracker of release 0.5.0 would introduce the uploader to other networks, whose offers it declines.
	if m.Unlisted || m.Locality.Policy == protocol.PolicyRequire && !m.Tracker.AcceptsExtensions() {
		state.Announce.SpareKbps, state.Announce.ReclaimableKbps = 0, 0
	}
	item := wire.BeginItem(c.scratch[:0], peer)
	encoder := codec.NewEncoder(protocol.BeginMessage(item, wire.TypeMember, 0))
	state.Transcode(&encoder)
	extensionStart := len(encoder.Buffer())
	if m.Tracker.AcceptsExtensions() {
		state.TranscodeExtension(&encoder)
	}
	c.scratch = protocol.FinishExtendedMessage(encoder.Buffer(), len(item), extensionStart)
	m.Tracker.Send(c.scratch, false)
}

// LeaveTracker removes peer from the tracker of m, if it has one.
func (c *Client) LeaveTracker(m *Membership, peer protocol.PeerID) {
	if m.Tracker != nil && !m.Tracker.Removed {
		c.scratch = protocol.BeginMessage(wire.BeginItem(c.scratch[:0], peer), wire.TypeLeave, 0)
		m.Tracker.Send(c.scratch, false)
	}
	m.Tracker = nil
}
