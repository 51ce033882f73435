package hub

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (v *fakeViewer) requestTitleTicket(title string, isPremium bool) (issued protocol.TitleTicketIssued) {
	v.send(&protocol.IssueTitleTicket{Title: title, Premium: isPremium})
	v.expect(&issued)
	return issued
}

func TestTitleTicketNamesAnUnannouncedTitleAndItsGenerator(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		issued := alice.requestTitleTicket("sequel", false)
		testutil.RequireNoError(t, issued.Ticket.Verify(issued.Keys, time.Now()))
		testutil.RequireEqual(t, "title", issued.Ticket.Title, protocol.DigestTitle("sequel"))
		bob.expectCandidateCount(1) // Alice is still in her swarm.

		f.tickets.generators = nil // Another gateway derives the same generator.
		testutil.RequireEqual(t, "generator of the same title", bob.requestTitleTicket("sequel", false).Generator, issued.Generator)
		testutil.RequireEqual(t, "another title has the same generator", bob.requestTitleTicket("pilot", false).Generator == issued.Generator, false)
	})
}

func TestTitleTicketNeedsTheRightsOfAnAnnouncement(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		restricted, alice := f.joinSwarm("bob:finale"), f.joinSwarm("alice")
		for title, code := range map[string]protocol.Code{
			"sequel": protocol.CodeForbidden, "": protocol.CodeInvalidArgument, "\x00": protocol.CodeInvalidArgument,
		} {
			restricted.send(&protocol.IssueTitleTicket{Title: title})
			restricted.expectRefusal(code)
		}

		premiumRequest := &protocol.IssueTitleTicket{Title: "sequel", Premium: true}
		alice.send(premiumRequest)
		alice.expectRefusal(protocol.CodeNotEntitled)
		alice.send(newPremiumAnnounce("alice", time.Minute), gatewaytest.NewAnnounce("finale"))
		ticket := alice.requestTitleTicket("sequel", true).Ticket
		testutil.RequireEqual(t, "Premium", ticket.Premium, true)
		testutil.RequireEqual(t, "ExpiresAt", ticket.ExpiresAt, time.Now().Add(time.Minute).Unix())
		time.Sleep(time.Minute)
		alice.send(premiumRequest)
		alice.expectRefusal(protocol.CodeNotEntitled)

		account := deriveTestAccount("alice")
		f.ApplyFrozenList(account.Shard(f.ShardCount), []payword.AccountID{account})
		alice.expectPeersEnabled(false)
		alice.send(&protocol.IssueTitleTicket{Title: "sequel"})
		alice.expectRefusal(protocol.CodeDisabled)
	})
}
