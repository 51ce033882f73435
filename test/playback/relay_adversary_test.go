package playback

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// Both uploaders tamper with what they relay. The downloader must bind no chain to a pair
// that did not connect, ban nobody, and still reach the second uploader through the tracker.
func testRelayThatTampersOnlyDelaysAPair(t *testing.T, f *fixture) {
	alter := func(message protocol.RawMessage) []byte { message[len(message)-1] ^= 1; return message }
	drop := func(protocol.RawMessage) []byte { return nil }
	// The second uploader also writes the answer, so a relay must alter another bit than it.
	var answerCount atomic.Int32
	alterAnswer := func(message protocol.RawMessage) []byte {
		message[len(message)-1] ^= 1 << (answerCount.Add(1) % 8)
		return message
	}
	for name, intercept := range map[string]func(peer.Conn, []byte) (int, error){
		"AlteredOffer":  rewriteMessages(peerwire.TypeSealedOffer, alter),
		"DroppedOffer":  rewriteMessages(peerwire.TypeSealedOffer, drop),
		"AlteredAnswer": rewriteMessages(peerwire.TypeSealedAnswer, alterAnswer),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := f.startNeighbourhood(t, viewerOptions{interceptWrite: intercept}, false)
			var payees sync.Map
			var payeeCount atomic.Int32
			downloader := f.startViewer(t, "downloader", viewerOptions{policy: singleSource, observeOpen: func(event client.OpenEvent) {
				if _, isKnown := payees.LoadOrStore(event.Payee.Account, true); !isKnown {
					payeeCount.Add(1)
				}
			}})
			// The third offer shows that the second, a relayed one, has failed.
			downloader.waitFor(0, "relayed offers fail", func(s peer.Statistics) bool { return s.OfferCount >= 3 || s.StandbyCount > 0 })
			statistics := downloader.Statistics()
			if statistics.StandbyCount != 0 || statistics.BanCount != 0 || payeeCount.Load() != 1 {
				t.Fatalf("statistics = %+v and chains to %d payees, expected no standby pair, no ban, and only the first pair's chains", statistics, payeeCount.Load())
			}
			n.findFirstSource().close()
			downloader.waitFor(0, "the tracker supplies the other uploader", func(s peer.Statistics) bool { return s.PairCount == 2 })
		})
	}
}

// The uploaders introduce only accounts of their own, which never answer.
func testViewerEscapesAClosedNeighbourhood(t *testing.T, f *fixture) {
	var accomplices peerwire.Neighbours
	for index := range 8 {
		ticket := f.startRawDownloader(t, fmt.Sprint("accomplice", index)).ticket.Load().Ticket
		accomplices.Statuses = append(accomplices.Statuses, peerwire.Status{
			Ticket: ticket, Position: chunkCount, HeldBehind: 1 << 20, SpareKbps: 50_000, Transports: uint8(peer.TransportTLS),
		})
	}
	f.startUploader(t, "captor", fastUpload, viewerOptions{interceptWrite: rewriteMessages(peerwire.TypeNeighbours, func(protocol.RawMessage) []byte {
		return protocol.AppendMessage(nil, 0, &accomplices)
	})})
	downloader := f.startViewer(t, "downloader", viewerOptions{policy: peer.Policy{MinSources: 2, IdleTimeout: waitTimeout}})
	downloader.waitFor(0, "it offers to an accomplice", func(s peer.Statistics) bool { return s.OfferCount > 1 })
	f.startUploader(t, "honest", fastUpload, viewerOptions{})
	downloader.waitFor(0, "it pairs with the honest uploader", func(s peer.Statistics) bool { return s.UploaderCount == 2 })
	const maxOfferCount = 2 + 2*4 // Two through the gateway, and four for each of the captor's commitments.
	if offerCount := downloader.Statistics().OfferCount; offerCount > maxOfferCount {
		t.Errorf("OfferCount = %d, expected at most %d", offerCount, maxOfferCount)
	}
}

// A neighbour of the uploader repeats one genuine offer, far beyond the rate of one pair.
func testReplayedAndFloodedOffersAreAnsweredOnce(t *testing.T, f *fixture) {
	const floodCount, maxHandledCount = 500, 100
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	link := f.startRawDownloader(t, "relay").connectStandby(uploader)
	victim := f.startRawDownloader(t, "victim")
	offer, sharedKey := victim.sealOffer(link.remote.Key, peerwire.Offer{Ticket: victim.ticket.Load().Ticket})
	testutil.Must(link.conn.Write(bytes.Repeat(protocol.AppendMessage(nil, 0, offer), floodCount)))
	link.send(&peerwire.Interest{Count: 8})
	answeredCount, handledCount := 0, 0
	for {
		message := testutil.Must(link.reader.ReadMessage())
		if message.Type() == peerwire.TypeHave {
			break
		}
		if sealed, isAnswer := message.(*peerwire.SealedAnswer); isAnswer {
			if handledCount++; sharedKey.Open(&sealed.Envelope, new(peerwire.Answer)) == nil {
				answeredCount++
			}
		}
	}
	for answeredCount == 0 { // The transport may take longer over its answer than the flood.
		if sharedKey.Open(&readMessage[*peerwire.SealedAnswer](link).Envelope, new(peerwire.Answer)) == nil {
			answeredCount++
		}
	}
	if answeredCount != 1 || handledCount > maxHandledCount {
		t.Errorf("of %d copies, %d were answered and %d opened, expected 1 and at most %d", floodCount, answeredCount, handledCount, maxHandledCount)
	}
}

func testStandbyPairsTakeNoUploadSlot(t *testing.T, f *fixture) {
	const bitsPerSecond, slotCount = 4_000_000, 5
	uploader := f.startUploader(t, "uploader", bitsPerSecond, viewerOptions{})
	for index := range 2 * slotCount {
		f.startRawDownloader(t, fmt.Sprint("account", index)).connectStandby(uploader)
	}
	extra := f.startRawDownloader(t, "extra")
	if conn, _ := extra.connect(t.Context(), extra.findUploader(uploader), peerwire.Offer{Ticket: extra.ticket.Load().Ticket, Standby: true}); conn != nil {
		t.Errorf("the uploader accepted more than %d standby pairs", 2*slotCount)
	}
	f.startViewer(t, "downloader", viewerOptions{}).waitForPeerChunks(0, 2)
}

// Payees that never finalize already hold over half of the account's funds.
func testStandbyPairsLockAtMostHalfTheBalance(t *testing.T, f *fixture) {
	f.startNeighbourhood(t, viewerOptions{}, false)
	subject := formatSwarm(t) + "-downloader"
	config := f.buildClientConfig(t, subject, initialAllowance)
	config.Policy = client.Policy{ChainLength: 4096, BalanceShareDivisor: 1}
	device := &rawDownloader{t: t, client: startClient(t, config, client.Announce{})}
	for index := range 14 { // Each chain holds 4% of the funds.
		device.openChain(client.Candidate{Handle: payword.Handle{Account: payword.DeriveAccountID(nil, fmt.Sprint("payee", index))}})
	}
	if escrow := f.getBalance(t, subject).Escrow; escrow <= initialAllowance/2 {
		t.Fatalf("Escrow = %d, expected over half of %d", escrow, initialAllowance)
	}
	downloader := f.startViewer(t, "downloader", viewerOptions{policy: singleSource})
	downloader.waitForPeerChunks(0, windowCount-urgentCount-4)
	time.Sleep(2 * time.Second) // A standby pair forms within a few round trips.
	if statistics := downloader.Statistics(); statistics.OfferCount != 1 {
		t.Errorf("statistics = %+v, expected no offer for a standby pair", statistics)
	}
}
