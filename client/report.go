package client

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Report adds a player's statistics to the next frame, and forces none. Outside a swarm, that
// is the answer to the gateway's heartbeat, or a last frame that Close or Suspend sends.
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

// flushLastReport precedes the end of a connection. A viewer outside a swarm has no other reason for a last
// frame, so its short sessions would be missing from the comparison with the viewers that use peers.
func (c *Client) flushLastReport(now time.Time) {
	if s := &c.swarm; s.published.Title == "" && s.report.PlayMillis+s.report.RebufferMillis > 0 && c.connection.isLoggedIn() {
		s.reportDeadline = now
	}
}
