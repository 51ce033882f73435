package client

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Report adds a player's statistics to the next frame, which outside a swarm is the answer to the gateway's
// heartbeat. It forces a frame only at Close or Suspend, for a stall or for playback outside a swarm.
func (c *Client) Report(report Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.swarm.report.Add(&report)
}

func (s *swarm) appendReport(frame []byte) []byte {
	if s.report != (Report{Platform: s.report.Platform}) {
		frame = protocol.AppendMessage(frame, 0, (*protocol.PackedReport)(&s.report))
	}
	s.report, s.reportDeadline = Report{}, time.Time{}
	return s.appendOutcomes(frame)
}

// flushLastReport precedes the end of a connection. A swarm's exits come in bursts, so a viewer's last seconds
// there are worth a frame only with a stall. Any other viewer has no frame but the heartbeat's, and would lose far more.
func (c *Client) flushLastReport(now time.Time) {
	s := &c.swarm
	hasPlayedAlone := s.report.PlayMillis > 0 && s.published.Title == ""
	if (s.report.RebufferMillis > 0 || hasPlayedAlone) && c.connection.isLoggedIn() {
		s.reportDeadline = now
	}
}
