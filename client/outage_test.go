package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// One series of retries takes about 130 frames in an hour. A new series after each ticket would take about 260.
func TestTicketRenewalDoesNotRestartTheRetriesOfAnOutage(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const minTicketCount, maxFrameCount = 6, 180
		holder := f.startTicketHolder()
		f.Update(func() {
			f.Intercept = func(message protocol.RawMessage) (*Error, bool) {
				if message.Type() == protocol.TypeFindPeers || message.Type() >= protocol.TypeStartSession {
					return protocol.NewError(protocol.CodeUnavailable), false
				}
				return nil, false
			}
		})
		holder.FindPeers(1)
		advanceTime(time.Hour)
		ticketCount, frameCount := len(holder.listTickets()), holder.Stats().FramesSent
		t.Logf("the viewer received %d tickets and sent %d frames", ticketCount, frameCount)
		if ticketCount < minTicketCount || frameCount > maxFrameCount {
			t.Errorf("expected at least %d tickets and at most %d frames", minTicketCount, maxFrameCount)
		}
	})
}
