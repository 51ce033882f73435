package packet

import (
	"math"
	"time"
)

// Handler receives the events of a Flow. Its methods must not call the Flow.
type Handler interface {
	// HandleSent reports that size bytes have left the send buffer.
	HandleSent(size int)
	// HandleDelivery reports that the next message has reached the receiver at deliveredAt.
	HandleDelivery(deliveredAt time.Duration)
}

// DatagramHandler is a Handler whose Flow also carries datagrams.
type DatagramHandler interface {
	Handler
	// HandleDatagram reports that the datagram with tag has reached the receiver.
	HandleDatagram(tag int64)
}

// Flow is one direction of a connection. It delivers messages reliably and in order, so a
// lost packet delays all later messages until it has been sent again.
type Flow struct {
	network  *Network
	path     Path
	protocol Protocol
	handler  Handler
	sender   sender
	receiver receiver
}

// NewFlow returns an idle flow, which needs no release. It uses neither network nor path yet, so
// any goroutine may call it.
func NewFlow(network *Network, path Path, protocol Protocol, handler Handler) *Flow {
	f := &Flow{network: network, path: path, protocol: protocol, handler: handler}
	f.sender.window = congestionWindow{size: protocol.initialWindow * protocol.payloadSize, slowStartThreshold: math.MaxInt}
	return f
}

// Write adds a message of size bytes, which must be positive, at the Network's time.
func (f *Flow) Write(size int) {
	if f.receiver.getContiguousOffset() == f.sender.writtenOffset && f.sender.writtenOffset > 0 {
		f.sender.window.restart(&f.protocol)
	}
	f.sender.writtenOffset += int64(size)
	f.sender.unsentMessageEnds.push(f.sender.writtenOffset)
	f.receiver.messageEnds.push(f.sender.writtenOffset)
	f.sendPackets(f.network.now)
}

// SendDatagram sends a message of at most one packet that is neither ordered nor retransmitted, as on a second
// channel of the same SCTP association. It shares the congestion window, and precedes the messages that have not
// begun. The Flow's handler must be a DatagramHandler, and tag must be positive.
func (f *Flow) SendDatagram(size int, tag int64) {
	f.sender.datagrams.push(span{size: size, datagramTag: tag})
	f.sendPackets(f.network.now)
}

// Abort stops sending. Packets in transit still use their links.
func (f *Flow) Abort() { f.sender.isAborted = true }

func (f *Flow) handleEvent(current event) {
	switch current.kind {
	case eventArrival:
		f.receivePacket(current.number, current.at)
	case eventDelivery:
		f.handler.HandleDelivery(current.at)
	case eventDatagram:
		f.handler.(DatagramHandler).HandleDatagram(current.number)
	case eventAck:
		f.handleAck(current)
	case eventAckTimer:
		f.handleAckTimer(current.at)
	case eventRetransmissionTimer:
		f.handleRetransmissionTimer(current.at)
	}
}
