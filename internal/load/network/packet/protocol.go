package packet

import (
	"math"
	"time"
)

// Protocol holds the parameters of a reliable transport with a loss-based congestion window.
// Its fields that end in Window are in packets.
type Protocol struct {
	// A packet has up to payloadSize bytes of messages, and headerSize more on a link.
	payloadSize, headerSize  int
	initialWindow, minWindow int
	// increaseSize is the growth of the window in one round trip of congestion avoidance, in bytes.
	increaseSize int
	// If restartSize is positive, the window returns to that many bytes at the end of slow start
	// and whenever the flow has been idle. Congestion avoidance then ends at maxSize.
	restartSize, maxSize int
	// cutFactor is the part of the window that remains after a loss.
	cutFactor float64
	// The receiver acknowledges every second packet, or a single one after ackDelay. It does
	// so at once after a gap, and while the window is below immediateAckWindow.
	ackDelay           time.Duration
	immediateAckWindow int
	// The retransmission timeout is the round trip plus timeoutMargin, and at least minTimeout.
	timeoutMargin, minTimeout time.Duration
	// A complete message waits for its reader for an exponential time with the mean readDelay.
	readDelay time.Duration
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
// Its readDelay is fitted to the round trips between two pages on an idle path.
var DataChannel = Protocol{
	payloadSize: 1160, headerSize: 93, initialWindow: 10, minWindow: 4, increaseSize: 1160, cutFactor: 0.5,
	ackDelay: 200 * time.Millisecond, immediateAckWindow: 10,
	timeoutMargin: 220 * time.Millisecond, minTimeout: 400 * time.Millisecond, readDelay: time.Millisecond,
}

// NewOriginProtocol returns a CDN's TCP connection over path. Random loss does not slow it. Its
// queue follows measurements of Linux's BBR: the first response overflows it, and each later one
// builds it up gradually. Jitter makes BBR overestimate the rate, so the queue then grows faster and further.
func NewOriginProtocol(path Path) Protocol {
	const (
		segmentSize, headerSize, initialSegmentCount = 1448, 52, 10
		// To save events, one packet stands for the segments of packetTime.
		packetTime = 2 * time.Millisecond
	)
	uplink, downlink := &path.Receiver.Uplink, &path.Receiver.Downlink
	jitter := (uplink.Jitter + downlink.Jitter) / 2
	roundTrip := uplink.Delay + downlink.Delay + 2*path.CoreDelay + jitter
	// The queue starts at firstQueueTime, and grows by queueStep in each round trip up to maxQueueTime.
	firstQueueTime, maxQueueTime := 6*time.Millisecond, 35*time.Millisecond+2*jitter
	queueStep := 800*time.Microsecond + jitter*2/5
	computePayloadSize := func(duration time.Duration) int {
		return max(int(downlink.BitsPerSecond/8*duration.Seconds()*segmentSize/(segmentSize+headerSize)), 1)
	}
	segmentsPerPacket := max(computePayloadSize(packetTime)/segmentSize, 1)
	return Protocol{
		payloadSize: segmentsPerPacket * segmentSize, headerSize: segmentsPerPacket * headerSize,
		initialWindow: max(initialSegmentCount/segmentsPerPacket, 2), minWindow: 2, cutFactor: 0.9,
		increaseSize: computePayloadSize(queueStep),
		restartSize:  computePayloadSize(roundTrip + firstQueueTime), maxSize: computePayloadSize(roundTrip + maxQueueTime),
		timeoutMargin: 200 * time.Millisecond, ignoresRandomLoss: true,
	}
}

// EstimateRate returns the rate in bit/s of a saturated flow whose window halves after a loss, by the
// formula of Mathis and others. It is infinite if roundTrip or lossFraction is 0.
func (p *Protocol) EstimateRate(roundTrip time.Duration, lossFraction float64) float64 {
	return float64(8*p.payloadSize) / roundTrip.Seconds() * math.Sqrt(1.5/lossFraction)
}

// congestionWindow is the slow start and congestion avoidance of RFC 9260, section 7.2, in bytes.
type congestionWindow struct {
	size, slowStartThreshold int
	// ackedSize counts the acknowledged bytes towards the next increase in congestion avoidance.
	ackedSize int
}

// recordAck grows the window if canGrow is set. As in dcSCTP, the acknowledged bytes count towards
// a later increase even if it is not.
func (w *congestionWindow) recordAck(ackedSize int, canGrow bool, protocol *Protocol) {
	if w.size <= w.slowStartThreshold {
		if canGrow {
			w.size += min(ackedSize, protocol.payloadSize)
		}
		return
	}
	w.ackedSize += ackedSize
	if canGrow && w.ackedSize >= w.size {
		w.ackedSize -= w.size
		w.size += protocol.increaseSize
	}
	if protocol.restartSize > 0 {
		w.size = min(w.size, protocol.maxSize)
	}
}

func (w *congestionWindow) recordLoss(protocol *Protocol) {
	size := max(int(float64(w.size)*protocol.cutFactor), protocol.minWindow*protocol.payloadSize)
	wasInSlowStart := w.size < w.slowStartThreshold
	w.size, w.slowStartThreshold, w.ackedSize = size, size, 0
	if wasInSlowStart {
		w.restart(protocol)
	}
}

// restart applies Protocol.restartSize.
func (w *congestionWindow) restart(protocol *Protocol) {
	if protocol.restartSize > 0 && w.size > protocol.restartSize {
		w.size, w.slowStartThreshold, w.ackedSize = protocol.restartSize, protocol.restartSize, 0
	}
}

func (w *congestionWindow) recordTimeout(protocol *Protocol) {
	w.recordLoss(protocol)
	w.size = protocol.payloadSize
}
