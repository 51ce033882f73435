// Package packet is a discrete-event simulation of reliable flows over links with
// drop-tail queues, delay, jitter and loss. It follows every packet and acknowledgement,
// so a flow's rate and the delay of its messages result from its congestion window, as on
// a real path. It moves sizes and no bytes.
//
// The package performs no I/O and reads no clock: a time is an offset from the start of the
// simulation, and equal seeds and calls give equal results. Only a Host is safe for
// concurrent use.
package packet

import (
	"math/rand/v2"
	"time"
)

const (
	// Resolution is the span of time whose events run together. An event runs at most this
	// early, and still computes with its exact time.
	Resolution = time.Millisecond
	// slotCount is the size of the timing wheel. An event that is further ahead waits in its
	// slot for more than one turn.
	slotCount = 1024
)

type eventKind uint8

const (
	// eventArrival is a packet at the entry of the receiver's downlink.
	eventArrival eventKind = iota
	// eventDelivery is a complete message at the receiver.
	eventDelivery
	// eventAck is an acknowledgement at the sender.
	eventAck
	eventAckTimer
	eventRetransmissionTimer
	// eventDatagram is a datagram at the receiver.
	eventDatagram
)

type event struct {
	at   time.Duration
	flow *Flow
	// number names the packet that arrives, or the last one that an acknowledgement covers.
	// In eventDatagram, it is the datagram's tag.
	number int64
	// offset is the end of the bytes that an acknowledgement covers without a gap.
	offset int64
	kind   eventKind
}

// Network holds the clock and the pending events of its flows.
type Network struct {
	random *rand.Rand
	now    time.Duration
	// Invariant: the events of every tick before nextTick have run.
	nextTick int64
	slots    [slotCount][]event
	// spareSlots holds emptied slices, whose memory is likely to be in the processor's cache.
	spareSlots [][]event
}

// NewNetwork returns a Network at time 0, whose losses and jitter derive from seed.
func NewNetwork(seed uint64) *Network {
	return &Network{random: rand.New(rand.NewPCG(seed, 0))}
}

// Advance runs the events up to now. It has no effect if now has already passed.
func (n *Network) Advance(now time.Duration) {
	for ; n.nextTick <= int64(now/Resolution); n.nextTick++ {
		n.runTick()
	}
	n.now = max(n.now, now)
}

func (n *Network) runTick() {
	slot, end := &n.slots[n.nextTick%slotCount], time.Duration(n.nextTick+1)*Resolution
	keptCount := 0
	// An event may append another to the same slot.
	for index := 0; index < len(*slot); index++ {
		if current := (*slot)[index]; current.at < end {
			current.flow.handleEvent(current)
		} else {
			(*slot)[keptCount] = current
			keptCount++
		}
	}
	clear((*slot)[keptCount:])
	*slot = (*slot)[:keptCount]
	if keptCount == 0 && cap(*slot) > 0 {
		n.spareSlots, *slot = append(n.spareSlots, *slot), nil
	}
}

// scheduleEvent adds an event. Events of the same tick run in the order of these calls.
func (n *Network) scheduleEvent(next event) {
	slot := &n.slots[max(int64(next.at/Resolution), n.nextTick)%slotCount]
	if last := len(n.spareSlots) - 1; *slot == nil && last >= 0 {
		*slot, n.spareSlots = n.spareSlots[last], n.spareSlots[:last]
	}
	*slot = append(*slot, next)
}
