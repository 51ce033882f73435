package packet

import (
	"slices"
	"time"
)

// span is the bytes of a flow that one packet carries.
type span struct {
	offset int64
	size   int
	// datagramTag is positive in a datagram, which has no offset.
	datagramTag int64
}

// transmission is one sending of a span.
type transmission struct {
	span
	// isDropped is set by the link. The sender acts on it only after an acknowledgement or a timeout.
	isDropped bool
	// hasTimedOut is set once a timeout has queued the span again.
	hasTimedOut bool
}

// missingSpan is a span that reportCount acknowledgements have reported missing.
type missingSpan struct {
	span
	reportCount int
}

// sender is the sending side of a Flow.
type sender struct {
	// Invariant: ackedOffset <= sentOffset <= writtenOffset.
	ackedOffset, sentOffset, writtenOffset int64
	// unacked holds the transmissions from the number firstNumber on.
	unacked     queue[transmission]
	firstNumber int64
	missing     []missingSpan
	// lost holds the spans that wait to be sent again.
	lost queue[span]
	// datagrams wait for the window, and for sentOffset to reach the end of a message.
	datagrams         queue[span]
	unsentMessageEnds queue[int64]
	isWithinMessage   bool
	// flightSize is the bytes of unacked and of missing that count against the window.
	flightSize int
	window     congestionWindow
	// Until recoveryOffset is acknowledged, the window neither grows nor is cut again.
	recoveryOffset int64
	// progressAt is when the retransmission timeout last began, after timeoutCount timeouts in a row.
	progressAt   time.Duration
	timeoutCount int
	hasTimer     bool
	isAborted    bool
}

// sendPackets sends what the window allows, lost spans first.
func (f *Flow) sendPackets(now time.Duration) {
	s := &f.sender
	firstOffset := s.sentOffset
	for count := 0; count < maxBurst && s.flightSize < s.window.size && !s.isAborted; count++ {
		if len(s.lost.list()) > 0 {
			f.transmitSpan(s.lost.pop(), now)
			continue
		}
		if len(s.datagrams.list()) > 0 && !s.isWithinMessage {
			f.transmitSpan(s.datagrams.pop(), now)
			continue
		}
		next := span{offset: s.sentOffset, size: int(min(s.writtenOffset-s.sentOffset, int64(f.protocol.payloadSize)))}
		if next.size == 0 {
			break
		}
		if s.ackedOffset == s.sentOffset {
			s.progressAt = now
		}
		s.sentOffset += int64(next.size)
		s.isWithinMessage = true
		for ends := &s.unsentMessageEnds; len(ends.list()) > 0 && ends.list()[0] <= s.sentOffset; ends.pop() {
			s.isWithinMessage = false
		}
		f.transmitSpan(next, now)
	}
	if s.sentOffset > firstOffset {
		f.handler.HandleSent(int(s.sentOffset - firstOffset))
	}
}

func (f *Flow) transmitSpan(sent span, now time.Duration) {
	s := &f.sender
	number := s.firstNumber + int64(len(s.unacked.list()))
	s.unacked.push(transmission{span: sent})
	s.flightSize += sent.size
	exitAt, hasPassed := f.passLink(f.path.Sender, &f.path.Sender.Uplink, s.findTransmission(number), now)
	if hasPassed {
		f.network.scheduleEvent(event{at: exitAt + f.path.CoreDelay, flow: f, number: number, kind: eventArrival})
	}
}

// findTransmission returns a transmission that has not been acknowledged.
func (s *sender) findTransmission(number int64) *transmission {
	return &s.unacked.list()[number-s.firstNumber]
}

// passLink returns when sent leaves a link of host, or records that it was dropped.
func (f *Flow) passLink(host *Host, link *Link, sent *transmission, now time.Duration) (exitAt time.Duration, hasPassed bool) {
	if f.protocol.ignoresRandomLoss || !link.drawLoss(f.network.random) {
		exitAt, hasPassed = host.enqueuePacket(link, sent.size+f.protocol.headerSize, now, f.network.random)
	}
	if !hasPassed {
		sent.isDropped = true
		if sent.datagramTag == 0 {
			f.receiver.addGap(sent.offset)
			f.armRetransmissionTimer(now)
		}
	}
	return exitAt, hasPassed
}

func (f *Flow) handleAck(ack event) {
	s := &f.sender
	wasWindowFull, ackedSize := s.flightSize+f.protocol.payloadSize >= s.window.size, 0
	for ; s.firstNumber <= ack.number; s.firstNumber++ {
		if sent := s.unacked.pop(); !sent.isDropped {
			ackedSize += sent.size
		} else if !sent.hasTimedOut {
			s.missing = append(s.missing, missingSpan{span: sent.span})
		}
	}
	s.flightSize -= ackedSize
	if ack.offset > s.ackedOffset {
		s.ackedOffset, s.progressAt, s.timeoutCount = ack.offset, ack.at, 0
		s.window.recordAck(ackedSize, wasWindowFull && !s.isRecovering(), &f.protocol)
	}
	if len(s.missing) > 0 {
		f.countLossReports(ack.at)
	}
	f.sendPackets(ack.at)
}

func (s *sender) isRecovering() bool { return s.ackedOffset < s.recoveryOffset }

// countLossReports performs the fast retransmission of RFC 9260, section 7.2.4.
func (f *Flow) countLossReports(now time.Duration) {
	s := &f.sender
	for index := range s.missing {
		s.missing[index].reportCount++
	}
	missingCount := len(s.missing)
	s.missing = slices.DeleteFunc(s.missing, func(missing missingSpan) bool {
		if missing.reportCount < lossReportCount {
			return false
		}
		s.markLost(missing.span)
		return true
	})
	if len(s.missing) < missingCount && !s.isRecovering() && !s.isAborted {
		s.recoveryOffset = s.sentOffset
		s.window.recordLoss(&f.protocol)
		// The first retransmission does not wait for the window.
		if len(s.lost.list()) > 0 {
			f.transmitSpan(s.lost.pop(), now)
		}
	}
}

func (s *sender) markLost(lost span) {
	s.flightSize -= lost.size
	if lost.datagramTag == 0 {
		s.lost.push(lost)
	}
}

// computeTimeout returns the current retransmission timeout.
func (f *Flow) computeTimeout(now time.Duration) time.Duration {
	roundTrip := f.path.measureRoundTrip(now, f.network.random)
	return max(roundTrip+f.protocol.timeoutMargin, f.protocol.minTimeout) << min(f.sender.timeoutCount, maxTimeoutDoublings)
}

// armRetransmissionTimer is called only after a drop, since the timer has no effect without one.
func (f *Flow) armRetransmissionTimer(now time.Duration) {
	if s := &f.sender; !s.hasTimer {
		s.hasTimer = true
		f.network.scheduleEvent(event{at: s.progressAt + f.computeTimeout(now), flow: f, kind: eventRetransmissionTimer})
	}
}

func (f *Flow) handleRetransmissionTimer(now time.Duration) {
	s := &f.sender
	s.hasTimer = false
	if len(f.receiver.gaps) == 0 || s.isAborted {
		return
	}
	if now >= s.progressAt+f.computeTimeout(now) {
		s.markDroppedAsLost()
		s.window.recordTimeout(&f.protocol)
		s.progressAt = now
		s.timeoutCount++
		f.sendPackets(now)
	}
	f.armRetransmissionTimer(now)
}

func (s *sender) markDroppedAsLost() {
	for _, missing := range s.missing {
		s.markLost(missing.span)
	}
	s.missing = s.missing[:0]
	for index := range s.unacked.list() {
		if sent := &s.unacked.list()[index]; sent.isDropped && !sent.hasTimedOut {
			sent.hasTimedOut = true
			s.markLost(sent.span)
		}
	}
}
