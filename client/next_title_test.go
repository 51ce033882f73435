package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// prepareTitle waits for the periodic frame that fetches the ticket for "next".
func (h *ticketHolder) prepareTitle(f *fixture) {
	f.takeFrames("alice")
	testutil.RequireNoError(f.t, h.PrepareTitle("next"))
	advanceTime(time.Second)
	f.requireFrames("alice")
	advanceTime(ExchangeInterval)
	f.takeFrames("alice")
}

func TestPreparedTitleCostsNoFrameOfItsOwn(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.startTicketHolder()
		holder.prepareTitle(f)
		testutil.RequireEqual(t, "the handler has the ticket early", holder.isCovered("next", false), false)
		testutil.RequireEqual(t, "tickets with a generator", len(holder.ListGeneratorTickets()), 1)

		holder.Report(Report{OriginKiB: 1})
		testutil.RequireNoError(t, holder.Announce(Announce{Title: "next"}))
		holder.Report(Report{OriginKiB: 2})
		testutil.RequireNoError(t, holder.Announce(Announce{Title: "next", Position: 1}))
		advanceTime(time.Second)
		testutil.RequireEqual(t, "the ticket covers the title", holder.isCovered("next", false), true)
		f.requireFrames("alice")
		advanceTime(ExchangeInterval)
		// No message of that frame has a reply, so the gateway's heartbeat follows it.
		f.requireFrames("alice", []protocol.Type{protocol.TypePackedReport, protocol.TypeAnnounce, protocol.TypePackedReport}, []protocol.Type{protocol.TypePong})
	})
}

func TestTitleWithoutACoveringTicketIsAnnouncedAtOnce(t *testing.T) {
	for name, announce := range map[string]Announce{"another title": {Title: "other"}, "premium": {Title: "next", Premium: true}} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				holder := f.startTicketHolder()
				holder.prepareTitle(f)
				testutil.RequireNoError(t, holder.Announce(announce))
				completeExchange()
				testutil.RequireEqual(t, "the ticket covers the title", holder.isCovered(announce.Title, announce.Premium), true)
			})
		})
	}
}

func TestPreparedTicketStaysValid(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.startTicketHolder()
		holder.prepareTitle(f)
		for range 3 * protocol.MaxTicketLifetime / time.Minute {
			advanceTime(time.Minute)
			testutil.RequireEqual(t, "tickets with a generator", len(holder.ListGeneratorTickets()), 1)
		}
	})
}

func TestForbiddenNextTitleIsRequestedOnce(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.startTicketHolder()
		f.interceptNext(1, protocol.TypeIssueTitleTicket, protocol.NewError(protocol.CodeForbidden), false)
		holder.prepareTitle(f)
		advanceTime(5 * time.Minute)
		testutil.RequireEqual(t, "tickets with a generator", len(holder.ListGeneratorTickets()), 0)
		testutil.RequireEqual(t, "the current ticket covers its title", holder.isCovered("title", false), true)
		holder.RenewLogin()
		advanceTime(2 * ExchangeInterval)
		testutil.RequireEqual(t, "tickets with a generator after a new login", len(holder.ListGeneratorTickets()), 1)
	})
}
