package peer

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

// startProber joins the first episode. It returns its ticket, and a function that sends an offer to the
// uploader and returns the reason of the decline.
func (e *series) startProber() (protocol.Ticket, func(peerwire.Offer) string) {
	signals := make(chan client.Signal, 1)
	prober := testutil.Must(client.New(client.Config{
		Address: "gateway:1", Login: client.StaticLogin("prober"), Dialer: e.swarm,
		Handlers: client.Handlers{Signal: func(signal client.Signal) { signals <- signal }},
	}))
	e.t.Cleanup(prober.Abort)
	testutil.RequireNoError(e.t, prober.Announce(client.Announce{Title: e.first.Name()}))
	var issued protocol.TicketIssued
	request := &protocol.IssueTicket{Key: testutil.Must(peerwire.GenerateKeyPair()).Public}
	testutil.RequireNoError(e.t, prober.Call(e.t.Context(), request, &issued))
	return issued.Ticket, func(offer peerwire.Offer) string {
		const uploaderID = 1
		testutil.RequireNoError(e.t, prober.SendSignal(uploaderID, client.SignalOffer, codec.Append(nil, &offer)))
		select {
		case signal := <-signals:
			testutil.RequireEqual(e.t, "kind of the reply", signal.Kind, client.SignalDecline)
			return string(signal.Payload)
		case <-time.After(5 * time.Second):
			return "no reply"
		}
	}
}

func TestDeclineDoesNotRevealTheNextTitle(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		ticket, sendOffer := e.startProber()
		e.uploader.handOver()
		expected := sendOffer(peerwire.Offer{Ticket: ticket})
		testutil.RequireEqual(t, "an offer between two titles has a reply", expected != "no reply", true)
		e.uploader.startTitle(e.second, uploaderLead)
		time.Sleep(time.Second)

		for _, guess := range []*manifest.Title{buildLadderTitle(t, "other", episodeLength), e.second} {
			for name, change := range map[string]func(*peerwire.Offer){
				"the earlier ticket":   func(*peerwire.Offer) {},
				"an unknown transport": func(o *peerwire.Offer) { o.Transport = 0 },
				"a premium track":      func(o *peerwire.Offer) { o.Track = premiumTrack },
				"an unknown track":     func(o *peerwire.Offer) { o.Track = 1000 },
				"another account":      func(o *peerwire.Offer) { o.Ticket.Account[0] ^= 1 },
				"a forged ticket":      func(o *peerwire.Offer) { o.Ticket.Title = protocol.DigestTitle(guess.Name()) },
				"an expired ticket": func(o *peerwire.Offer) {
					o.Ticket.Title, o.Ticket.ExpiresAt = protocol.DigestTitle(guess.Name()), 0
				},
			} {
				offer := peerwire.Offer{TitleID: guess.ID(), Track: lowTrack, Ticket: ticket, Transport: uint8(TransportTLS)}
				change(&offer)
				if reason := sendOffer(offer); reason != expected {
					t.Errorf("reason for title %q with %s = %q, expected %q", guess.Name(), name, reason, expected)
				}
			}
		}
	})
}

func TestEarlierPeerServesOnlyItsExistingDownloaders(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		e.uploader.config.Settings.SpendingLimit = 1 // Its search would tell the tracker of the new title.
		e.uploader.changeTitle(e.second, 0)
		joiner := s.startApp("joiner", e.first, 0, Config{})
		boughtSize := e.downloader.Statistics().PeerBytes
		time.Sleep(10 * time.Second)
		testutil.RequireEqual(t, "the joiner has sent an offer", joiner.Statistics().OfferCount > 0, true)
		testutil.RequireEqual(t, "PeerBytes of the joiner", joiner.Statistics().PeerBytes, 0)
		testutil.RequireEqual(t, "the downloader is still served", e.downloader.Statistics().PeerBytes > boughtSize, true)
	})
}

func TestEarlierPeerIsNeitherIntroducedNorAcceptsARelayedOffer(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		e.uploader.changeTitle(e.second, 0)
		time.Sleep(time.Second)

		e.downloader.mutex.Lock()
		uploader := &e.downloader.downloader.sources[0].pair
		asker := new(sink)
		asker.ticket = new(protocol.Ticket)
		need := peerwire.FindNeighbours{Track: lowTrack, Position: uploader.status.Position - 1, NextChunk: uploader.status.Position - 1}
		_, isIntroduced := asker.buildIntroductionLocked(uploader, need, time.Now())
		e.downloader.mutex.Unlock()
		testutil.RequireEqual(t, "the earlier Peer is introduced", isIntroduced, false)

		ticket, _ := e.startProber()
		offer := &peerwire.Offer{TitleID: e.first.ID(), Track: lowTrack, Ticket: ticket, Transport: uint8(TransportTLS)}
		earlier := e.uploader.earlier
		earlier.mutex.Lock()
		err := earlier.acceptOfferLocked(offer, ticket.Account, func(bool, []byte) error { return nil }, time.Now())
		earlier.mutex.Unlock()
		testutil.RequireEqual(t, "the offer is declined", err != nil, true)
	})
}

func TestEarlierPeerStopsWhenATicketHasAnotherPolicy(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(false, Config{}, Config{})
		s.setNetwork("uploader", 1, protocol.PolicyDownloadOnly)
		e.uploader.changeTitle(e.second, 0)
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "policy", e.uploader.getTicket().Locality.Policy, protocol.PolicyDownloadOnly)
		testutil.RequireEqual(t, "the earlier Peer has closed", e.uploader.hasEarlierPeerClosed(), true)
	})
}

func TestEarlierPeerStopsWhenItsTicketExpires(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		e.uploader.changeTitle(e.second, 0)
		const remainingLifetime = 20 * time.Second
		earlier := e.uploader.earlier
		earlier.mutex.Lock()
		ticket := *earlier.credentials.ticket
		ticket.Ticket.ExpiresAt = ticket.ServiceTime(time.Now()).Add(remainingLifetime).Unix()
		earlier.credentials.ticket = &ticket
		earlier.mutex.Unlock()

		time.Sleep(remainingLifetime - 2*time.Second)
		testutil.RequireEqual(t, "the earlier Peer has closed before the expiry", e.uploader.hasEarlierPeerClosed(), false)
		time.Sleep(4 * time.Second)
		testutil.RequireEqual(t, "the earlier Peer has closed after the expiry", e.uploader.hasEarlierPeerClosed(), true)
	})
}
