package client

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// ticketHolder is a client that has announced "title", with the tickets that it received.
type ticketHolder struct {
	*Client
	mutex   sync.Mutex
	tickets []*Ticket
}

func (h *ticketHolder) listTickets() []*Ticket {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.tickets
}

func (f *fixture) startTicketHolder() *ticketHolder {
	holder := new(ticketHolder)
	holder.Client = f.startClient("alice", func(config *Config) {
		config.PeerKey = protocol.PeerKey{1}
		config.Handlers.Ticket = func(ticket *Ticket) {
			holder.mutex.Lock()
			defer holder.mutex.Unlock()
			holder.tickets = append(holder.tickets, ticket)
		}
	})
	f.takeFrames("alice")
	holder.announce(f, Announce{Title: "title"})
	return holder
}

func (h *ticketHolder) announce(f *fixture, announce Announce) {
	testutil.RequireNoError(f.t, h.Announce(announce))
	h.FlushAnnounce()
	completeExchange()
}

func (h *ticketHolder) isCovered(title string, isPremium bool) bool {
	tickets := h.listTickets()
	return len(tickets) > 0 && tickets[len(tickets)-1].Covers(protocol.DigestTitle(title), isPremium, time.Now())
}

func TestTicketFollowsTheAnnouncementInItsFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder, withTicket := f.startTicketHolder(), []protocol.Type{protocol.TypeAnnounce, protocol.TypeIssueTicket}
		testutil.RequireEqual(t, "the ticket covers premium", holder.isCovered("title", true), false)
		holder.announce(f, Announce{Title: "title", Rendition: 1})
		holder.announce(f, Announce{Title: "title", Premium: true})
		testutil.RequireEqual(t, "the ticket covers premium", holder.isCovered("title", true), true)
		holder.announce(f, Announce{Title: "other"})
		testutil.RequireEqual(t, "the ticket covers the new title", holder.isCovered("other", false), true)
		f.requireFrames("alice", withTicket, withTicket[:1], withTicket, withTicket)

		holder.announce(f, Announce{})
		advanceTime(time.Hour)
		testutil.RequireEqual(t, "tickets after leaving the swarm", len(holder.listTickets()), 3)
	})
}

func TestTicketRenewalJoinsThePeriodicFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.startTicketHolder()
		f.takeFrames("alice")
		for range 3600 {
			holder.FindPeersLater(1)
			advanceTime(time.Second)
			testutil.RequireEqual(t, "a ticket is valid", holder.isCovered("title", false), true)
		}
		for _, frame := range f.takeFrames("alice") {
			if types := frame.ListTypes(); slices.Contains(types, protocol.TypeIssueTicket) && !slices.Contains(types, protocol.TypeFindPeers) {
				t.Errorf("a renewal took a frame of its own, with the types %v", types)
			}
		}
		// Each ticket is used for 8 to 9 of its 10 minutes, and the first for any part of that.
		if count := len(holder.listTickets()); count < 7 || count > 9 {
			t.Errorf("%d tickets were issued in an hour, expected 7 to 9", count)
		}
	})
}

func TestIdleViewerKeepsAValidTicket(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.startTicketHolder()
		for range 3600 {
			advanceTime(time.Second)
			testutil.RequireEqual(t, "a ticket is valid", holder.isCovered("title", false), true)
		}
	})
}

func TestTicketNamesTheCurrentConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.startTicketHolder()
		holder.Disconnect(time.Second)
		advanceTime(2 * time.Second)
		testutil.RequireEqual(t, "ticket count", len(holder.listTickets()), 2)
		testutil.RequireEqual(t, "peer", holder.listTickets()[1].Peer, f.findConn(holder.Client).ID)
	})
}

func TestRefusedTicketIsRequestedAgainWithBackoff(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(3, protocol.TypeIssueTicket, protocol.NewError(CodeDisabled), false)
		holder := f.startTicketHolder()
		f.takeFrames("alice")
		advanceTime(2 * time.Second)
		f.requireFrames("alice")
		advanceTime(5 * time.Minute)
		testutil.RequireEqual(t, "a ticket is valid", holder.isCovered("title", false), true)
	})
}

func TestRenewTicketWaitsUntilTheTicketIsAMinuteOld(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.startTicketHolder()
		// The first ticket is renewed at a random time.
		for len(holder.listTickets()) < 2 {
			advanceTime(time.Second)
		}
		for _, step := range []struct {
			duration      time.Duration
			expectedCount int
		}{{58 * time.Second, 2}, {3 * time.Second, 3}} {
			holder.RenewTicket()
			advanceTime(step.duration)
			testutil.RequireEqual(t, "ticket count", len(holder.listTickets()), step.expectedCount)
		}
	})
}

func TestTicketExpiresByTheServiceClock(t *testing.T) {
	// The device's clock is decades ahead of the service's.
	now, title := time.Now(), protocol.DigestTitle("title")
	ticket := &Ticket{TicketIssued: protocol.TicketIssued{IssuedAt: 1000, Ticket: protocol.Ticket{Title: title, ExpiresAt: 1600}}, receivedAt: now}
	testutil.RequireEqual(t, "valid after 599 s", ticket.Covers(title, false, now.Add(599*time.Second)), true)
	testutil.RequireEqual(t, "valid after 600 s", ticket.Covers(title, false, now.Add(600*time.Second)), false)
}
