package router

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

const (
	heartbeatInterval = 400 * time.Millisecond
	// maxSilentHeartbeats is the number of intervals without a packet after which a tracker is
	// unavailable. The limit counts intervals, so a pause of this process does not exceed it.
	maxSilentHeartbeats = 3
	// maxTrackerPacketSize is the size of items that is worth a write before the window ends.
	maxTrackerPacketSize = 64 << 10
	// congestedOutputSize is the unwritten output at which a connection counts as congested.
	congestedOutputSize = 512 << 10
)

// Tracker is the tracker in one broker. Its items share the writes of the ledger's batches.
type Tracker interface {
	// BrokerID returns the same value for a broker in every process.
	BrokerID() uint16
	// Rank is lower for a tracker that should be preferred. It is constant between AddTracker and RemoveTracker.
	Rank() uint8
	// AcceptsExtensions reports whether an item may have an extension.
	AcceptsExtensions() bool
	// Send copies complete items, which are lost if the tracker becomes unavailable. They
	// leave with the next batches or, if urgent, at the next Flush. It never blocks.
	Send(items []byte, urgent bool)
	// IsCongested reports whether further items would delay ledger requests.
	IsCongested() bool
}

// TrackerHandler receives the events of trackers. Its methods must not block, and may
// call Tracker and Router. The calls for one tracker are not concurrent.
type TrackerHandler interface {
	// AddTracker reports an available tracker, whose state is unknown.
	AddTracker(tracker Tracker)
	RemoveTracker(tracker Tracker)
	// ReceiveItems must not retain items. An error ends the connection.
	ReceiveItems(tracker Tracker, items []byte) error
}

// trackerChannel is the Tracker of one connection of a link.
type trackerChannel struct {
	link              *link
	brokerID          uint16
	acceptsExtensions bool

	// eventMutex orders the calls of the handler. It is locked before Router.mutex.
	eventMutex sync.Mutex
	// available is the state that the handler knows.
	available bool
	// silentCount is the number of heartbeats since the last received packet.
	silentCount int

	// items is the payload of the next packet. Router.mutex guards it.
	items     []byte
	itemCount int
	// urgent is true if a joiner waits for the reply to one of the items.
	urgent bool
}

// handleTrackerPacket takes and returns the channel of the connection, which starts as nil.
func (l *link) handleTrackerPacket(c *trackerChannel, kind wire.PacketKind, payload []byte) (*trackerChannel, error) {
	handler := l.router.options.Trackers
	switch {
	case kind == wire.PacketTracker && c != nil:
		c.eventMutex.Lock()
		defer c.eventMutex.Unlock()
		c.setAvailable(true)
		return c, handler.ReceiveItems(c, payload)
	case kind == wire.PacketTrackerReady && c == nil && handler != nil && len(payload) >= 2:
		c = &trackerChannel{link: l, brokerID: binary.LittleEndian.Uint16(payload)}
		c.acceptsExtensions = len(payload) > 2 && payload[2]&wire.TrackerAcceptsExtensions != 0
		l.router.mutex.Lock()
		l.tracker = c
		l.router.mutex.Unlock()
		c.recordPacket()
		return c, nil
	}
	return c, fmt.Errorf("broker sent an unexpected tracker packet of kind %d and %d bytes", kind, len(payload))
}

// recordPacket is called for a packet of any kind.
func (c *trackerChannel) recordPacket() {
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	c.silentCount = 0
	c.setAvailable(true)
}

func (c *trackerChannel) setAvailable(available bool) {
	if handler := c.link.router.options.Trackers; available && !c.available {
		handler.AddTracker(c)
	} else if !available && c.available {
		handler.RemoveTracker(c)
	}
	c.available = available
}

// markUnavailable lasts until the next packet.
func (c *trackerChannel) markUnavailable() {
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	c.setAvailable(false)
}

func (c *trackerChannel) close() {
	c.markUnavailable()
	c.link.router.mutex.Lock()
	defer c.link.router.mutex.Unlock()
	c.link.tracker = nil
}

func (c *trackerChannel) BrokerID() uint16 { return c.brokerID }

func (c *trackerChannel) AcceptsExtensions() bool { return c.acceptsExtensions }

func (c *trackerChannel) Send(items []byte, urgent bool) {
	r := c.link.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.link.tracker != c {
		return
	}
	c.items = append(c.items, items...)
	c.itemCount++
	if c.urgent = c.urgent || urgent; len(c.items) >= maxTrackerPacketSize {
		c.dispatchLocked(c.urgent)
	} else {
		r.hasTrackerItems = true
		r.scheduleFlushLocked(urgent)
	}
}

func (c *trackerChannel) IsCongested() bool {
	c.link.router.mutex.Lock()
	defer c.link.router.mutex.Unlock()
	return len(c.link.output) >= congestedOutputSize || c.link.isBacklogged
}

func (c *trackerChannel) dispatchLocked(urgent bool) {
	if len(c.items) == 0 {
		return
	}
	kind := wire.PacketTracker
	if urgent {
		kind = wire.PacketUrgentTracker
	}
	c.link.output = wire.AppendPacket(c.link.output, kind, c.items)
	c.link.router.pacer.RecordRequests(time.Now(), c.itemCount)
	c.items, c.itemCount, c.urgent = c.items[:0], 0, false
	c.link.wakeWriter()
}

// sendHeartbeats lets both ends of an idle connection notice that the other has stopped.
// All gateways must agree on the available trackers, including those with no requests.
func (r *Router) sendHeartbeats() {
	var channels []*trackerChannel
	for sleep.For(r.lifetime, pacing.FindAlignedDelay(time.Now(), heartbeatInterval)) == nil {
		r.mutex.Lock()
		channels = channels[:0]
		for _, l := range r.links {
			if l.tracker != nil {
				channels = append(channels, l.tracker)
			}
		}
		r.mutex.Unlock()
		for _, c := range channels {
			c.checkSilence()
		}
	}
}

// SetWithdrawn decides whether the heartbeats tell the brokers that no new viewer can reach them through this router.
func (r *Router) SetWithdrawn(isWithdrawn bool) { r.isWithdrawn.Store(isWithdrawn) }

func (c *trackerChannel) checkSilence() {
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	if c.silentCount++; c.silentCount > maxSilentHeartbeats {
		c.setAvailable(false)
	}
	l := c.link
	l.router.mutex.Lock()
	defer l.router.mutex.Unlock()
	switch {
	case l.tracker != c:
	case !c.available:
		l.suspectLocked(time.Now())
	case l.router.isWithdrawn.Load():
		l.output = wire.AppendPacket(l.output, wire.PacketPing, []byte(wire.PingWithdrawn))
		l.wakeWriter()
	case c.silentCount > 1 || !l.hasWritten:
		l.output = wire.AppendPacket(l.output, wire.PacketPing, nil)
		l.wakeWriter()
	}
	l.hasWritten = false
}
