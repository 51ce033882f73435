package packet

import "time"

// Protocol holds the parameters of a reliable transport with a loss-based congestion window.
// Windows are in packets.
type Protocol struct {
	// A packet has up to payloadSize bytes of messages, and headerSize more on a link.
	payloadSize, headerSize  int
	initialWindow, minWindow int
	// A window that grows beyond a positive maxWindow returns to drainedWindow, without a loss.
	maxWindow, drainedWindow int
	// cutFactor is the part of the window that remains after a loss.
	cutFactor float64
	// The receiver acknowledges every second packet, or a single one after ackDelay. It does
	// so at once after a gap, and while the window is below immediateAckWindow.
	ackDelay           time.Duration
	immediateAckWindow int
	// The retransmission timeout is the round trip plus timeoutMargin, and at least minTimeout.
	timeoutMargin, minTimeout time.Duration
	// ignoresRandomLoss exempts the packets from Link.LossFraction, but not from a full queue.
	ignoresRandomLoss bool
}

const (
	// maxBurst is the number of packets that one write or one acknowledgement can release.
	maxBurst = 4
	// A packet is sent again once lossReportCount acknowledgements have reported it missing.
	lossReportCount = 3
	// maxTimeoutDoublings limits the backoff of the retransmission timeout.
	maxTimeoutDoublings = 7
)

// DataChannel is a WebRTC data channel, with the default options of dcSCTP, which is
// Chromium's implementation of SCTP. The headers are those of IPv4, UDP, DTLS and SCTP.
var DataChannel = Protocol{
	payloadSize: 1160, headerSize: 93, initialWindow: 10, minWindow: 4, cutFactor: 0.5,
	ackDelay: 200 * time.Millisecond, immediateAckWindow: 10,
	timeoutMargin: 220 * time.Millisecond, minTimeout: 400 * time.Millisecond,
}

// NewOriginProtocol returns a CDN's TCP connection over a path of bitsPerSecond and roundTrip.
// Random loss does not slow it. Like Linux's BBR, it builds a queue and drains it in turn; the
// bounds of that queue are fitted to measurements.
func NewOriginProtocol(bitsPerSecond float64, roundTrip time.Duration) Protocol {
	const (
		segmentSize, headerSize, initialSegmentCount = 1448, 52, 10
		// To save events, one packet stands for the segments of packetTime.
		packetTime = 2 * time.Millisecond
		// The queue grows from minQueueTime to maxQueueTime plus extraSegmentCount.
		minQueueTime, maxQueueTime, extraSegmentCount = 2 * time.Millisecond, 34 * time.Millisecond, 16
	)
	countSegments := func(duration time.Duration) int {
		return int(bitsPerSecond / 8 * duration.Seconds() / (segmentSize + headerSize))
	}
	segmentsPerPacket := max(countSegments(packetTime), 1)
	return Protocol{
		payloadSize: segmentsPerPacket * segmentSize, headerSize: segmentsPerPacket * headerSize,
		initialWindow: max(initialSegmentCount/segmentsPerPacket, 2), minWindow: 2, cutFactor: 0.7,
		maxWindow:     (countSegments(roundTrip+maxQueueTime) + extraSegmentCount) / segmentsPerPacket,
		drainedWindow: countSegments(roundTrip+minQueueTime)/segmentsPerPacket + 1,
		timeoutMargin: 200 * time.Millisecond, ignoresRandomLoss: true,
	}
}

// congestionWindow is the slow start and congestion avoidance of RFC 9260, section 7.2, in bytes.
type congestionWindow struct {
	size, slowStartThreshold int
	// ackedSize counts the acknowledged bytes towards the next increase in congestion avoidance.
	ackedSize int
}

// recordAck grows a window that was in full use when ackedSize bytes were acknowledged.
func (w *congestionWindow) recordAck(ackedSize int, protocol *Protocol) {
	switch {
	case w.size <= w.slowStartThreshold:
		w.size += min(ackedSize, protocol.payloadSize)
	case w.ackedSize+ackedSize < w.size:
		w.ackedSize += ackedSize
	default:
		w.ackedSize += ackedSize - w.size
		w.size += protocol.payloadSize
	}
	if protocol.maxWindow > 0 && w.size > protocol.maxWindow*protocol.payloadSize {
		w.size = protocol.drainedWindow * protocol.payloadSize
		w.slowStartThreshold, w.ackedSize = w.size, 0
	}
}

func (w *congestionWindow) recordLoss(protocol *Protocol) {
	w.slowStartThreshold = max(int(float64(w.size)*protocol.cutFactor), protocol.minWindow*protocol.payloadSize)
	w.size, w.ackedSize = w.slowStartThreshold, 0
}

func (w *congestionWindow) recordTimeout(protocol *Protocol) {
	w.recordLoss(protocol)
	w.size = protocol.payloadSize
}
