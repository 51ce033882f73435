package playback

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// rawLink is a standby pair of a rawDownloader.
type rawLink struct {
	*rawDownloader
	candidate client.Candidate
	conn      peer.Conn
	reader    *peerwire.Reader
	// remote is the uploader's ticket.
	remote protocol.Ticket
}

func (d *rawDownloader) connectStandby(uploader *viewer) *rawLink {
	ctx, cancel := context.WithTimeout(d.t.Context(), waitTimeout)
	d.t.Cleanup(cancel)
	link := &rawLink{rawDownloader: d, candidate: d.findUploader(uploader)}
	var reason string
	if link.conn, reason = d.connect(ctx, link.candidate, peerwire.Offer{Ticket: d.ticket.Load().Ticket, Standby: true}); link.conn == nil {
		d.t.Fatalf("the offer was refused with %q, expected an answer", reason)
	}
	link.conn = &serialConn{Conn: link.conn}
	go link.sendHeartbeats(ctx)
	link.reader = peerwire.NewReader(link.conn)
	link.remote = readMessage[*peerwire.Status](link).Ticket
	return link
}

// serialConn allows concurrent writes.
type serialConn struct {
	peer.Conn
	mutex sync.Mutex
}

func (c *serialConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.Conn.Write(data)
}

// sendHeartbeats keeps the uploader from ending the pair as silent, until ctx or the connection ends.
func (l *rawLink) sendHeartbeats(ctx context.Context) {
	for sleep.For(ctx, time.Second) == nil {
		if _, err := l.conn.Write(protocol.AppendMessage(nil, 0, &peerwire.Heartbeat{})); err != nil {
			return
		}
	}
}

func (l *rawLink) send(message protocol.Message) {
	testutil.Must(l.conn.Write(protocol.AppendMessage(nil, 0, message)))
}

// readMessage returns the next message of a type.
func readMessage[Message protocol.Message](link *rawLink) Message {
	for {
		message, err := link.reader.ReadMessage()
		testutil.RequireNoError(link.t, err)
		if expected, isExpected := message.(Message); isExpected {
			return expected
		}
	}
}

func (l *rawLink) showCommitment() {
	l.send(&peerwire.Commitment{Commitment: *l.openChain(l.candidate)})
}

// findNeighbour returns the ticket of the one neighbour that the uploader introduces.
func (l *rawLink) findNeighbour() (ticket protocol.Ticket) {
	testutil.WaitUntil(l.t, waitTimeout, "a neighbour is introduced", func() bool {
		time.Sleep(pairing.MinIntroductionInterval)
		l.send(&peerwire.FindNeighbours{NextChunk: 1})
		statuses := readMessage[*peerwire.Neighbours](l).Statuses
		if len(statuses) > 0 {
			ticket = statuses[0].Ticket
		}
		return len(statuses) > 0
	})
	return ticket
}

func (d *rawDownloader) sealOffer(receiver protocol.PeerKey, offer peerwire.Offer) (*peerwire.SealedOffer, *peerwire.SharedKey) {
	offer.Standby = true
	d.completeOffer(d.t.Context(), &offer)
	sharedKey := testutil.Must(d.keyPair.DeriveSharedKey(receiver))
	return &peerwire.SealedOffer{Sender: d.keyPair.Public, Receiver: receiver, Envelope: sharedKey.Seal(&offer)}, sharedKey
}

// relayOffer reports whether receiver accepts offer, and so reveals its address.
func (l *rawLink) relayOffer(receiver protocol.PeerKey, offer peerwire.Offer) bool {
	sealed, sharedKey := l.sealOffer(receiver, offer)
	l.send(sealed)
	var answer peerwire.Answer
	return sharedKey.Open(&readMessage[*peerwire.SealedAnswer](l).Envelope, &answer) == nil && answer.Accepted
}

// issueTicket returns a ticket on the downloader's key, from a second connection.
func (f *fixture) issueTicket(d *rawDownloader, name, title string, loginLifetime time.Duration) protocol.Ticket {
	subject := formatSwarm(d.t) + "-" + name
	config := f.buildClientConfig(d.t, subject, 0)
	config.Login = func(context.Context) (string, error) {
		return testutil.Must(f.Config.LoadLoginIssuer()).IssueToken(subject, loginLifetime, auth.Claims{})
	}
	device := testutil.Must(client.New(*config))
	defer device.Abort()
	testutil.RequireNoError(d.t, device.Announce(client.Announce{Title: title}))
	var issued protocol.TicketIssued
	testutil.RequireNoError(d.t, device.Call(d.t.Context(), &protocol.IssueTicket{Key: d.keyPair.Public}, &issued))
	return issued.Ticket
}

func testInvalidTicketsGetNoAddress(t *testing.T, f *fixture) {
	n := f.startNeighbourhood(t, viewerOptions{}, false)
	d := f.startRawDownloader(t, "downloader")
	valid, expired := d.ticket.Load().Ticket, f.issueTicket(d, "downloader", formatSwarm(t), 3*time.Second)
	forged := valid
	forged.Account[0] ^= 1
	link := d.connectStandby(n.buyer)
	link.showCommitment()
	link.showCommitment()
	receiver := link.findNeighbour().Key
	// Service time is known to a second, at each end.
	time.Sleep(time.Until(time.Unix(expired.ExpiresAt+2, 0)))
	for name, offer := range map[string]peerwire.Offer{
		"a forged ticket":           {Ticket: forged},
		"a stolen ticket":           {Ticket: f.startRawDownloader(t, "victim").ticket.Load().Ticket},
		"an expired ticket":         {Ticket: expired},
		"a ticket of another title": {Ticket: f.issueTicket(d, "downloader", "another title", time.Hour)},
		"an old time":               {Ticket: valid, SentAt: -60},
	} {
		if link.relayOffer(receiver, offer) {
			t.Errorf("a relayed offer with %s was accepted", name)
		}
		if offer.SentAt != 0 {
			continue // The gateway delivers an offer at most once, so its time does not matter.
		}
		if conn, _ := d.connect(t.Context(), d.findUploader(n.seller), offer); conn != nil {
			t.Errorf("an offer through the gateway with %s was accepted", name)
		}
	}
	if !link.relayOffer(receiver, peerwire.Offer{Ticket: valid}) {
		t.Error("a relayed offer with a valid ticket was refused")
	}
}

func testPremiumTrackNeedsAPremiumTicket(t *testing.T, f *fixture) {
	title := f.buildTitle(t, videoTrack)
	n := f.startNeighbourhood(t, viewerOptions{title: title}, true)
	d := f.startRawDownloader(t, "downloader")
	standard := d.ticket.Load().Ticket
	d.title = title
	entitlement := f.buyEntitlement(t, d.client, formatSwarm(t)+"-downloader")
	testutil.RequireNoError(t, d.client.Announce(client.Announce{
		Title: formatSwarm(t), Transports: uint8(peer.TransportTLS), Premium: true, Entitlement: entitlement,
	}))
	d.client.FlushAnnounce()
	testutil.WaitUntil(t, waitTimeout, "a premium ticket is issued", func() bool { return d.ticket.Load().Ticket.Premium })
	link := d.connectStandby(n.buyer)
	link.showCommitment()
	receiver := link.findNeighbour().Key
	if link.relayOffer(receiver, peerwire.Offer{Ticket: standard}) {
		t.Error("an offer with a standard ticket was accepted")
	}
	if !link.relayOffer(receiver, peerwire.Offer{Ticket: d.ticket.Load().Ticket}) {
		t.Error("an offer with a premium ticket was refused")
	}
}

func testRelayNeedsACommitmentForEveryFourOffers(t *testing.T, f *fixture) {
	n := f.startNeighbourhood(t, viewerOptions{}, false)
	link := f.startRawDownloader(t, "downloader").connectStandby(n.buyer)
	link.send(&peerwire.FindNeighbours{NextChunk: 1})
	if statuses := readMessage[*peerwire.Neighbours](link).Statuses; len(statuses) != 0 {
		t.Errorf("an unfunded pair was told of %d neighbours", len(statuses))
	}
	link.showCommitment()
	receiver, offer := link.findNeighbour().Key, peerwire.Offer{Ticket: link.ticket.Load().Ticket}
	for index := range pairing.OffersPerCommitment {
		// An account has one pair with each uploader.
		if isAccepted := link.relayOffer(receiver, offer); isAccepted != (index == 0) {
			t.Errorf("offer %d was accepted = %v", index, isAccepted)
		}
	}
	sealed, _ := link.sealOffer(receiver, offer)
	link.send(sealed)
	for message, err := link.reader.ReadMessage(); err == nil; message, err = link.reader.ReadMessage() {
		if message.Type() == peerwire.TypeSealedAnswer {
			t.Fatal("a further offer was relayed")
		}
	}
	testutil.WaitUntil(t, waitTimeout, "the relay bans the account", func() bool { return n.buyer.Statistics().BanCount == 1 })
}

func testLowOrderSenderKeyIsRefused(t *testing.T, f *fixture) {
	n := f.startNeighbourhood(t, viewerOptions{}, false)
	link := f.startRawDownloader(t, "downloader").connectStandby(n.buyer)
	for _, sender := range []protocol.PeerKey{{}, {1}} {
		link.send(&peerwire.SealedOffer{Sender: sender, Receiver: link.remote.Key})
		if answer := readMessage[*peerwire.SealedAnswer](link); len(answer.Box) != 0 {
			t.Errorf("the offer of sender %x got an answer of %d bytes, expected an empty one", sender, len(answer.Box))
		}
	}
}
