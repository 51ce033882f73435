package peer

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// droppingTransport makes connections that discard what the downloader writes while dropsWrites is set.
type droppingTransport struct {
	pipeTransport
	dropsWrites *atomic.Bool
}

type droppingConn struct {
	Conn
	dropsWrites *atomic.Bool
}

func (t droppingTransport) Offer(ctx context.Context) ([]byte, func([]byte) (Conn, error), error) {
	offer, connect, err := t.pipeTransport.Offer(ctx)
	return offer, func(answer []byte) (Conn, error) {
		conn, err := connect(answer)
		return droppingConn{conn, t.dropsWrites}, err
	}, err
}

func (c droppingConn) Write(data []byte) (int, error) {
	if c.dropsWrites.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// countSubmittedTokens returns the number of redemptions with a token that the viewer name has sent.
func (s *swarm) countSubmittedTokens(name string) (count int) {
	s.Update(func() {
		for _, frame := range s.Frames {
			if index := slices.Index(frame.ListTypes(), protocol.TypePackedRedeem); index >= 0 && frame.Account == fakeservice.DeriveAccount(name) {
				count += min(int(fakeservice.DecodeMessage[protocol.PackedRedeem](frame.Messages[index]).Redemptions[0].Index), 1)
			}
		}
	})
	return count
}

// The uploader stops within a chunk. The downloader gets that chunk and the Goodbye at once.
func TestDownloaderSubmitsItsLastTokenOnlyWithoutAConfirmation(t *testing.T) {
	for isTokenLost, expectedCount := range map[bool]int{false: 0, true: 1} {
		t.Run(fmt.Sprint("lost=", isTokenLost), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				dropsWrites, uploader := new(atomic.Bool), s.startUploader("uploader", heldCount, Config{})
				uploader.setUploadCap(4_000_000)
				downloader := s.startViewer("downloader", Config{Transports: []Transport{droppingTransport{pipeTransport{swarm: s}, dropsWrites}}})
				downloader.waitForPeerChunks(0, protocol.ProofChunkCount)
				time.Sleep(100 * time.Millisecond)
				dropsWrites.Store(isTokenLost)
				uploader.setUploadCap(0)
				time.Sleep(10 * time.Second)
				testutil.RequireEqual(t, "submitted tokens", s.countSubmittedTokens("downloader"), expectedCount)
				s.requireSettlement(downloader, uploader)
			})
		})
	}
}
