package playback

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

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
	const bitsPerSecond, slotCount = 2_000_000, 3 // The slots follow the rate, up to the cap.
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
