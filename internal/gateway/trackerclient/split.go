package trackerclient

import (
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// SampleInterval is the time between two samples of a swarm that has a plan.
const SampleInterval = 2 * time.Second

// split is the state of a swarm that has a plan. Invariant: its title has a tracker.
type split struct {
	plan      wire.SwarmPlan
	changedAt time.Time
}

func selectNetwork(m *Membership) uint32 {
	network, _ := wire.SelectNetwork(m.Announce.Network, m.Locality)
	return network
}

// findPartition returns 0 for a member of a swarm that is not split.
func (c *Client) findPartition(m *Membership, peer protocol.PeerID) uint8 {
	split := c.splits[wire.BuildSwarmKey(&m.Announce)]
	if split == nil {
		return 0
	}
	address := uint64(m.Locality.Labels.Address)
	if address == 0 {
		address = uint64(peer)
	}
	return split.plan.FindPartition(selectNetwork(m), address)
}

// selectPartitionTracker is selectAmong for one partition of the swarms of a title. The tracker of partition 0 is
// the title's in every release.
func (c *Client) selectPartitionTracker(links []*Link, title string, partition uint8) *Link {
	c.scratch = append(c.scratch[:0], title...)
	if partition != 0 {
		// No title contains a zero byte.
		c.scratch = append(c.scratch, 0, partition)
	}
	return selectAmong(links, c.scratch)
}

// HandleNotice takes a message of link for which IsNotice holds.
func (c *Client) HandleNotice(link *Link, message protocol.RawMessage) error {
	var backlog wire.Backlog
	var plan wire.SwarmPlan
	if message.Type() == wire.TypeBacklog {
		if refusal := message.Decode(&backlog); refusal != nil {
			return refusal
		}
		link.isBacklogged = backlog.IsBacklogged
		return nil
	}
	if refusal := message.Decode(&plan); refusal != nil {
		return refusal
	}
	// A tracker that has lost the title keeps its plan for some seconds.
	if link == c.SelectTitleTracker(plan.Swarm.Title) {
		c.applyPlan(&plan)
	}
	return nil
}

// IsNotice reports whether a tracker's message is for the Client, and not for a viewer.
func IsNotice(message protocol.RawMessage) bool {
	return message.Type() == wire.TypeBacklog || message.Type() == wire.TypeSwarmPlan
}

func (c *Client) applyPlan(plan *wire.SwarmPlan) {
	switch current := c.splits[plan.Swarm]; {
	case current == nil && plan.PartitionCount == 0, current != nil && current.plan.Equal(plan):
		return
	case plan.PartitionCount == 0:
		delete(c.splits, plan.Swarm)
	case current == nil:
		added := &split{plan: *plan, changedAt: time.Now()}
		c.splits[plan.Swarm] = added
		c.repeatSamples(added)
	default:
		current.plan, current.changedAt = *plan, time.Now()
	}
	c.startResync()
}

// repeatSamples sends a sample now and after each SampleInterval, while the swarm has a plan.
func (c *Client) repeatSamples(s *split) {
	if c.splits[s.plan.Swarm] == s {
		c.sendSample(s)
		c.audience.Schedule(SampleInterval, func() { c.repeatSamples(s) })
	}
}

// handOverPlans follows a change of the trackers. The new tracker of a title must learn its plans before it gets
// members, or it would take partition 0 for the whole swarm.
func (c *Client) handOverPlans() {
	for key, s := range c.splits {
		switch tracker := c.SelectTitleTracker(key.Title); {
		case tracker == nil || !tracker.AcceptsExtensions():
			// Nothing would ever merge the swarm. A tracker that returns sends its plans.
			delete(c.splits, key)
		case tracker != c.selectPartitionTracker(c.previousPreferred, key.Title, 0):
			c.sendSample(s)
		}
	}
}

func (c *Client) sendSample(s *split) {
	tracker := c.SelectTitleTracker(s.plan.Swarm.Title)
	c.scratch = protocol.AppendMessage(wire.BeginItem(c.scratch[:0], 0), 0, c.drawSample(&s.plan))
	tracker.Send(c.scratch, false)
}

// drawSample reads the same slots each time. With new ones, the noise would sooner or later spread each network that
// is near its limit, and the viewers that move lose their standing.
func (c *Client) drawSample(plan *wire.SwarmPlan) *wire.SwarmSample {
	sample := &wire.SwarmSample{Plan: *plan, Stride: max(plan.SampleStride, 1)}
	for {
		for _, m := range c.audience.ListMemberships(int(c.instance%uint64(sample.Stride)), int(sample.Stride)) {
			if wire.BuildSwarmKey(&m.Announce) == plan.Swarm {
				sample.Networks = append(sample.Networks, selectNetwork(m))
			}
		}
		if len(sample.Networks) <= wire.MaxSampleLength {
			return sample
		}
		sample.Stride, sample.Networks = 2*sample.Stride, nil
	}
}
