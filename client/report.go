package client

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Report adds a player's statistics to the next frame, which outside a swarm is the answer to the gateway's
// heartbeat. It forces a frame only at Close or Suspend, and only for a stall or for the client's first report.
func (c *Client) Report(report Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.swarm.report.Add(&report)
}

func (s *swarm) appendReport(frame []byte) []byte {
	if s.report != (Report{Platform: s.report.Platform}) {
		frame = protocol.AppendMessage(frame, 0, (*protocol.PackedReport)(&s.report))
		s.hasSentReport = true
	}
	s.report, s.reportDeadline = Report{}, time.Time{}
	return s.appendOutcomes(frame)
}

// flushLastReport precedes the end of a connection. Most viewers send no last frame, so their last minute goes unreported.
// That must hide neither a stall that has made the viewer leave, nor a short session without peers.
func (c *Client) flushLastReport(now time.Time) {
	s := &c.swarm
	isFirst := s.report.PlayMillis > 0 && !s.hasSentReport
	if (s.report.RebufferMillis > 0 || isFirst) && c.connection.isLoggedIn() {
		s.reportDeadline = now
	}
}
