package playback

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// decodePiece reports whether data, one Write of an uploader, is a piece.
func decodePiece(data []byte) (piece peerwire.Piece, isPiece bool) {
	message, _, err := protocol.SplitMessage(data)
	return piece, err == nil && message.Decode(&piece) == nil
}

// The cheater serves three correct chunks, and then alters one bit of each.
func testCorruptChunkIsNeverPlayed(t *testing.T, f *fixture) {
	const correctCount = 3
	begunCount := 0
	cheater := f.startUploader(t, "cheater", fastUpload, viewerOptions{interceptWrite: func(conn peer.Conn, data []byte) (int, error) {
		if piece, isPiece := decodePiece(data); isPiece && piece.Offset == 0 {
			if begunCount++; begunCount > correctCount {
				data[len(data)/2] ^= 1
			}
		}
		return conn.Write(data)
	}})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitFor(0, "the cheater is banned", func(s peer.Statistics) bool { return s.BanCount == 1 })
	if peerCount := downloader.play(0, chunkCount); peerCount != correctCount {
		t.Errorf("%d chunks were played from the cheater, expected its %d correct ones", peerCount, correctCount)
	}
	if offerCount := downloader.Statistics().OfferCount; offerCount != 1 {
		t.Errorf("OfferCount = %d, expected no offer after the ban", offerCount)
	}
	downloader.close()
	cheater.close()
	if earned, expected := f.getBalance(t, cheater.subject).Cash, correctCount*int64(f.settings.Price-f.settings.Fee); earned != expected {
		t.Errorf("the cheater earned %d, expected %d", earned, expected)
	}
}

// The uploader stops in the middle of its first chunk, and sends the rest only
// after the player has read that chunk.
func testTricklingPeerIsPaidAtMostOnce(t *testing.T, f *fixture) {
	stalledIndex, resume := make(chan uint32, 1), make(chan struct{})
	release := sync.OnceFunc(func() { close(resume) })
	defer release()
	hasStalled := false
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{interceptWrite: func(conn peer.Conn, data []byte) (int, error) {
		piece, isPiece := decodePiece(data)
		if !isPiece || hasStalled {
			return conn.Write(data)
		}
		hasStalled = true
		if _, err := conn.Write(data[:len(data)/2]); err != nil {
			return 0, err
		}
		stalledIndex <- piece.Index
		<-resume
		return conn.Write(data[len(data)/2:])
	}})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitFor(0, "the uploader stalls", func(peer.Statistics) bool { return len(stalledIndex) > 0 })
	index := <-stalledIndex
	if peerCount, spent := downloader.play(index, index+1), downloader.Statistics().Spent; peerCount != 0 || spent != 0 {
		t.Errorf("%d chunks came from the stalled peer for %d micro-credits, expected none", peerCount, spent)
	}
	release()
	downloader.play(index, chunkCount)
	downloader.close()
	// Only complete chunks count, the late one among them.
	f.expectSettlement(t, downloader, uploader, countChunks(downloader.Statistics().PeerBytes))
}

// The cheater lists every chunk, and answers each request with NotHeld.
func testFalseHaveEarnsNothing(t *testing.T, f *fixture) {
	cheater := f.startUploader(t, "cheater", fastUpload, viewerOptions{interceptWrite: func(conn peer.Conn, data []byte) (int, error) {
		if piece, isPiece := decodePiece(data); isPiece && piece.Offset > 0 {
			return len(data), nil
		} else if isPiece {
			return conn.Write(protocol.AppendMessage(nil, 0, &peerwire.NotHeld{Index: piece.Index}))
		}
		have := peerwire.Have{Bitmap: bytes.Repeat([]byte{0xff}, peerwire.MaxWindowLength/8)}
		return conn.Write(append(protocol.AppendMessage(nil, 0, &have), data...))
	}})
	downloader := f.startViewer(t, "downloader", viewerOptions{policy: peer.Policy{IdleTimeout: 2 * time.Second}})
	downloader.waitFor(0, "the cheater is dropped", func(s peer.Statistics) bool { return s.PairCount > 0 && s.UploaderCount == 0 })
	if peerCount := downloader.play(0, chunkCount); peerCount != 0 {
		t.Errorf("%d chunks came from the cheater, expected 0", peerCount)
	}
	f.expectSettlement(t, downloader, cheater, 0)
}
