package packet

import (
	"slices"
	"time"
)

// receiver is the receiving side of a Flow. A downlink is first-in, first-out, so the time at
// which a packet leaves it is known when the packet enters. The receiver handles the packet
// then, with that later time, which saves an event for each packet.
type receiver struct {
	// messageEnds holds the end offset of each message that has not been delivered.
	messageEnds    queue[int64]
	lastDeliveryAt time.Duration
	// highestOffset is the end of the highest bytes received.
	highestOffset int64
	// gaps holds the offsets of the dropped spans that have not arrived since, in order.
	gaps []int64
	// lastNumber names the last packet received, and hasUnackedPacket is set while its
	// acknowledgement waits for ackDueAt.
	lastNumber       int64
	hasUnackedPacket bool
	ackDueAt         time.Duration
	hasTimer         bool
	// lastAckAt is when the last acknowledgement reaches the sender.
	lastAckAt time.Duration
}

func (r *receiver) addGap(offset int64) {
	if index, isListed := slices.BinarySearch(r.gaps, offset); !isListed {
		r.gaps = slices.Insert(r.gaps, index, offset)
	}
}

// getContiguousOffset returns the end of the bytes that have arrived without a gap.
func (r *receiver) getContiguousOffset() int64 {
	if len(r.gaps) > 0 {
		return min(r.gaps[0], r.highestOffset)
	}
	return r.highestOffset
}

func (f *Flow) receivePacket(number int64, now time.Duration) {
	r, sent := &f.receiver, f.sender.findTransmission(number)
	receivedAt, hasPassed := f.passLink(f.path.Receiver, &f.path.Receiver.Downlink, sent, now)
	if !hasPassed {
		return
	}
	var hadGap bool
	if sent.datagramTag > 0 {
		hadGap = len(r.gaps) > 0
		f.network.scheduleEvent(event{at: receivedAt + f.drawReadDelay(), flow: f, number: sent.datagramTag, kind: eventDatagram})
	} else {
		hadGap = f.receiveSpan(sent.span, receivedAt)
	}
	r.lastNumber = number
	isWindowSmall := f.sender.window.size < f.protocol.immediateAckWindow*f.protocol.payloadSize
	if hadGap || r.hasUnackedPacket || isWindowSmall || f.protocol.ackDelay == 0 {
		f.sendAck(receivedAt, now)
		return
	}
	r.hasUnackedPacket, r.ackDueAt = true, receivedAt+f.protocol.ackDelay
	f.armAckTimer()
}

// receiveSpan delivers the messages that received completes, and reports whether earlier bytes were missing.
func (f *Flow) receiveSpan(received span, receivedAt time.Duration) (hadGap bool) {
	r := &f.receiver
	r.highestOffset = max(r.highestOffset, received.offset+int64(received.size))
	hadGap = r.getContiguousOffset() < r.highestOffset
	if index, fillsGap := slices.BinarySearch(r.gaps, received.offset); fillsGap {
		r.gaps = slices.Delete(r.gaps, index, index+1)
	}
	for len(r.messageEnds.list()) > 0 && r.messageEnds.list()[0] <= r.getContiguousOffset() {
		r.messageEnds.pop()
		r.lastDeliveryAt = max(r.lastDeliveryAt, receivedAt+f.drawReadDelay())
		f.network.scheduleEvent(event{at: r.lastDeliveryAt, flow: f, kind: eventDelivery})
	}
	return hadGap
}

func (f *Flow) drawReadDelay() time.Duration {
	return time.Duration(f.network.random.ExpFloat64() * float64(f.protocol.readDelay))
}

// sendAck sends an acknowledgement at sentAt, which is not before now.
func (f *Flow) sendAck(sentAt, now time.Duration) {
	r := &f.receiver
	r.hasUnackedPacket = false
	r.lastAckAt = max(r.lastAckAt, sentAt+f.path.measureAckDelay(now, f.network.random))
	f.network.scheduleEvent(event{at: r.lastAckAt, flow: f, number: r.lastNumber, offset: r.getContiguousOffset(), kind: eventAck})
}

func (f *Flow) armAckTimer() {
	if r := &f.receiver; !r.hasTimer {
		r.hasTimer = true
		f.network.scheduleEvent(event{at: r.ackDueAt, flow: f, kind: eventAckTimer})
	}
}

func (f *Flow) handleAckTimer(now time.Duration) {
	r := &f.receiver
	r.hasTimer = false
	switch {
	case !r.hasUnackedPacket:
	case now < r.ackDueAt:
		f.armAckTimer()
	default:
		f.sendAck(now, now)
	}
}
