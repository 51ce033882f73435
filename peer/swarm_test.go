package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

func TestViewerPlaysFromSeveralUploadersAndSettlesExactly(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		const urgentCount = 13 // These start within Policy.UrgentWindow, or at its end.
		var uploaders []*viewer
		for index := range 3 {
			uploaders = append(uploaders, s.startUploader(fmt.Sprint("uploader", index), heldCount, Config{}))
		}
		downloader, peerCount := s.startViewer("downloader", Config{}), 0
		downloader.waitForPeerChunks(0, 24)
		for index := range uint32(heldCount) {
			peerCount += downloader.playChunks(index, index+1)
			time.Sleep(synthetic.ChunkDuration)
		}
		if peerCount < heldCount-urgentCount {
			t.Errorf("%d chunks came from peers, expected at least %d", peerCount, heldCount-urgentCount)
		}
		s.requireSettlement(append(uploaders, downloader)...)
	})
}

func TestSpendingLimitEndsThePair(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader := s.startUploader("uploader", heldCount, Config{})
		downloader := s.startViewer("downloader", Config{Settings: Settings{SpendingLimit: 6*fakeservice.Price - 1}})
		downloader.waitUntil(0, "the pair ends", func(s Statistics) bool { return s.Spent > 0 && s.UploaderCount == 0 })
		for index := range uint32(heldCount) {
			downloader.playChunks(index, index+1)
			time.Sleep(synthetic.ChunkDuration)
		}
		s.requireSettlement(downloader, uploader)
		testutil.RequireEqual(t, "chunks from peers", downloader.countPeerChunks(), 5)
	})
}

// The uploader's rate falls within its first chunk, which then takes about 6 s: longer than
// its deadline allows, and longer than drainTimeout.
func TestSlowChunkIsCompletedAndPaid(t *testing.T) {
	for name, isLeaving := range map[string]bool{"staying": false, "leaving": true} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				link := new(Uplink)
				uploader, downloader := s.startUploader("uploader", heldCount, Config{Uplink: link}), s.startViewer("downloader", Config{})
				downloader.waitUntil(0, "a piece is sent", func(Statistics) bool {
					rate, spareRate := link.MeasureRate(fastUpload)
					return spareRate < rate
				})
				slowedAt := time.Now()
				if uploader.setUploadCap(320_000); isLeaving {
					uploader.closePeer()
				}
				downloader.waitForPeerChunks(0, 1)
				if elapsed := time.Since(slowedAt); elapsed < 6*time.Second || elapsed > 7*time.Second {
					t.Errorf("the chunk took %v, expected 6 to 7 s", elapsed)
				}
				s.requireSettlement(downloader, uploader)
			})
		})
	}
}

// A bulk transfer on an honest uploader's link reduces its rate to minRate, at which a chunk takes 8 s.
func TestOnlyUploaderKeepsItsPairThroughAStall(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader, downloader := s.startUploader("uploader", heldCount, Config{}), s.startViewer("downloader", Config{})
		uploader.setUploadCap(initialRate)
		downloader.waitForPeerChunks(0, 2)
		uploader.setUploadCap(minRate)
		time.Sleep(7 * time.Second)
		uploader.setUploadCap(fastUpload)
		downloader.waitForPeerChunks(0, 12)
		testutil.RequireEqual(t, "PairCount", downloader.Statistics().PairCount, 1)
	})
}

func TestUploaderThatViolatesTheProtocolGetsNoFurtherOffer(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		s.startUploader("uploader", heldCount, s.rewriteMessages(peerwire.TypeHave, func(protocol.RawMessage) []byte {
			return protocol.AppendMessage(nil, 0, &peerwire.NotHeld{Index: 1})
		}))
		downloader := s.startViewer("downloader", Config{})
		downloader.waitUntil(0, "the uploader is banned", func(s Statistics) bool { return s.BanCount == 1 })
		for range 3 * faultAvoidDuration / (pauseTimeout / 2) {
			downloader.playChunks(0, 1)
			time.Sleep(pauseTimeout / 2)
		}
		testutil.RequireEqual(t, "OfferCount", downloader.Statistics().OfferCount, 1)
	})
}

func TestSpendingLimitHoldsAfterAPriceCut(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		const limit = 31*fakeservice.Price - fakeservice.Price/2
		s.clientPolicy.ChainLength = 32
		s.startUploader("uploader", heldCount, Config{})
		downloader := s.startViewer("downloader", Config{Settings: Settings{SpendingLimit: limit}})
		downloader.waitUntil(0, "the first chain is open", func(Statistics) bool { return s.readBalance("downloader").Escrow > 0 })
		s.Update(func() { s.ChainPrice = fakeservice.Fee + 1 })
		downloader.waitUntil(0, "the pair ends", func(s Statistics) bool { return s.Spent > 0 && s.UploaderCount == 0 })
		if spent := downloader.Statistics().Spent; spent != limit-fakeservice.Price/2 {
			t.Errorf("%d were spent, expected the last multiple of the first price below %d", spent, limit)
		}
		s.Update(func() {
			testutil.RequireEqual(t, "price of the last chain", s.Chains[len(s.Chains)-1].Terms.Price, s.ChainPrice)
		})
	})
}

func TestBufferingPlayerDoesNotWaitForASlowUploader(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		const bufferTime = 10 * time.Second
		s.startUploader("uploader", heldCount, Config{}).setUploadCap(1_500_000)
		downloader := s.startViewer("downloader", Config{})
		go func() {
			for downloader.SetPlayhead(0); sleep.For(t.Context(), time.Second) == nil; {
				downloader.SetPlayhead(0)
			}
		}()
		synctest.Wait()
		start := time.Now()
		downloader.playChunks(0, uint32(bufferTime/synthetic.ChunkDuration))
		if elapsed := time.Since(start); elapsed > bufferTime || downloader.Statistics().PairCount == 0 {
			t.Errorf("%v of video took %v beside %d pairs, expected no longer, and a pair", bufferTime, elapsed, downloader.Statistics().PairCount)
		}
	})
}

// stallingTransport returns connections that, once isStalled is set, buffer their input until the uploader
// has closed them. Like a socket, they accept writes after that.
type stallingTransport struct {
	pipeTransport
	isStalled *atomic.Bool
}

type stallingConn struct {
	Conn
	isStalled *atomic.Bool
	buffered  io.Reader
}

func (t stallingTransport) Offer(ctx context.Context) ([]byte, func([]byte) (Conn, error), error) {
	offer, connect, err := t.pipeTransport.Offer(ctx)
	return offer, func(answer []byte) (Conn, error) {
		conn, err := connect(answer)
		return &stallingConn{Conn: conn, isStalled: t.isStalled}, err
	}, err
}

func (c *stallingConn) Read(data []byte) (int, error) {
	if !c.isStalled.Load() {
		return c.Conn.Read(data)
	}
	if c.buffered == nil {
		input, _ := io.ReadAll(c.Conn)
		c.buffered = bytes.NewReader(input)
	}
	return c.buffered.Read(data)
}

func (c *stallingConn) Write(data []byte) (int, error) {
	_, _ = c.Conn.Write(data)
	return len(data), nil
}

// The uploader stops within a chunk. The downloader reads that chunk and the Goodbye only after the drain has timed out.
func TestTokenAfterTheUploadersDrainIsCounted(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		isStalled, uploader := new(atomic.Bool), s.startUploader("uploader", heldCount, Config{})
		uploader.setUploadCap(4_000_000)
		downloader := s.startViewer("downloader", Config{Transports: []Transport{stallingTransport{pipeTransport{swarm: s}, isStalled}}})
		downloader.waitForPeerChunks(0, protocol.ProofChunkCount)
		time.Sleep(100 * time.Millisecond)
		paidCount := downloader.countPeerChunks()
		isStalled.Store(true)
		uploader.setUploadCap(0)
		time.Sleep(10 * time.Second)
		testutil.RequireEqual(t, "chunks from peers", downloader.countPeerChunks(), paidCount+1)
		s.requireSettlement(downloader, uploader)
	})
}
