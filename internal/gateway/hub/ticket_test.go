package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestTicketsShareASignatureWhileTheirViewersAwaitTheLedger(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.HoldTime = 100 * time.Millisecond
		var viewers []*fakeViewer
		for index := range protocol.MaxTicketsPerSignature + 3 {
			viewers = append(viewers, f.joinSwarm(fmt.Sprint("viewer-", index)))
			viewers[index].send(&protocol.IssueTicket{}, new(protocol.GetBalance))
		}
		f.answerSubmissions(new(protocol.Balance))
		signatures := map[payword.Signature]bool{}
		for _, v := range viewers {
			var issued protocol.TicketIssued
			v.expect(&issued)
			v.expect(new(protocol.Balance))
			testutil.RequireNoError(t, issued.Ticket.Verify(issued.Keys, time.Now()))
			testutil.RequireEqual(t, "account", issued.Ticket.Account, v.viewer.account.ID)
			testutil.RequireEqual(t, "frames with that of the login", v.frameCount, 2)
			signatures[issued.Ticket.Signature] = true
		}
		testutil.RequireEqual(t, "signatures", len(signatures), 2)

		viewers[0].send(&protocol.IssueTicket{})
		viewers[0].expect(new(protocol.TicketIssued))
	})
}

func TestTicketHasTheAgreedTime(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const offset = -5 * time.Hour
		f.ReadClock = func() time.Time { return time.Now().Add(offset) }
		alice := f.joinSwarm("alice")
		var issued protocol.TicketIssued
		alice.send(new(protocol.IssueTicket))
		alice.expect(&issued)
		testutil.RequireEqual(t, "time of issue", issued.IssuedAt, time.Now().Add(offset).Unix())
		testutil.RequireEqual(t, "expiry", issued.Ticket.ExpiresAt, time.Now().Add(offset+protocol.MaxTicketLifetime).Unix())
	})
}
