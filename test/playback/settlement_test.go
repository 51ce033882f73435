package playback

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

func containsMessage(data []byte, messageType protocol.Type) bool {
	for len(data) > 0 {
		message, rest, err := protocol.SplitMessage(data)
		if err != nil {
			return false
		}
		if message.Type() == messageType {
			return true
		}
		data = rest
	}
	return false
}

func TestLinkThatDropsBeforeItsFirstChunkFreesTheEscrow(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{interceptWrite: func(conn peer.Conn, data []byte) (int, error) {
		if containsMessage(data, peerwire.TypeCommitment) {
			return 0, io.ErrClosedPipe
		}
		return conn.Write(data)
	}})
	downloader.waitFor(0, "the link drops", func(s peer.Statistics) bool { return s.PairCount > 0 && s.UploaderCount == 0 })
	downloader.close()
	testutil.WaitUntil(t, waitTimeout, "the escrow is refunded", func() bool {
		testutil.RequireNoError(t, uploader.Client().Flush(t.Context()))
		return f.getBalance(t, downloader.subject).Allowance == initialAllowance
	})
}

func TestChainOfAPayeeThatLeftUnawareIsRefunded(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, leave := range map[string]func(*testing.T, *client.Client){
		"Close": func(t *testing.T, payee *client.Client) { testutil.RequireNoError(t, payee.Close(t.Context())) },
		"Suspend": func(t *testing.T, payee *client.Client) {
			payee.Suspend()
			testutil.Must(payee.GetBalance(t.Context())) // The retirement precedes it.
		},
	} {
		t.Run(name, func(t *testing.T) {
			payee := testutil.Must(client.New(*f.buildClientConfig(t, name+"-payee", 0)))
			payer := testutil.Must(client.New(*f.buildClientConfig(t, name+"-payer", initialAllowance)))
			defer payee.Abort()
			testutil.RequireNoError(t, errors.Join(payee.WaitConnected(t.Context()), payer.WaitConnected(t.Context())))
			testutil.RequireNoError(t, payee.Announce(client.Announce{Title: name, SpareKbps: 1000}))
			testutil.Must(payee.GetBalance(t.Context())) // The announcement precedes it.
			opened := make(chan struct{}, 1)
			payer.NewPayer(client.Candidate{Handle: payee.Handle()}, func() { opened <- struct{}{} })
			<-opened
			testutil.RequireEqual(t, "escrow is held", f.getBalance(t, name+"-payer").Escrow > 0, true)
			leave(t, payee)
			testutil.RequireNoError(t, payer.Close(t.Context()))
			testutil.WaitUntil(t, waitTimeout, "the escrow is refunded", func() bool {
				return f.getBalance(t, name+"-payer").Allowance == initialAllowance
			})
		})
	}
}

// deafDialer returns connections that deliver no frame after isDeaf is set.
type deafDialer struct {
	client.Dialer
	client.Conn
	isDeaf *atomic.Bool
}

func (d deafDialer) Dial(ctx context.Context, address string) (_ client.Conn, err error) {
	d.Conn, err = d.Dialer.Dial(ctx, address)
	return d, err
}

func (d deafDialer) ReadFrame() ([]byte, error) {
	frame, err := d.Conn.ReadFrame()
	if d.isDeaf.Load() {
		return nil, err
	}
	return frame, err
}

func TestPayerThatLeavesFirstIsRefunded(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, testCase := range map[string]struct{ seesOpened, payeeLeaves bool }{
		"OpenInFlight":               {false, false},
		"OpenInFlightAndPayeeLeaves": {false, true},
		"ReleaseMissesThePayee":      {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tickets, payeeConfig := make(chan *client.Ticket, 8), f.buildClientConfig(t, name+"-payee", 0)
			payeeConfig.PeerKey, payeeConfig.Handlers.Ticket = protocol.PeerKey{1}, func(ticket *client.Ticket) { tickets <- ticket }
			payee := testutil.Must(client.New(*payeeConfig))
			defer payee.Abort()
			testutil.RequireNoError(t, payee.Announce(client.Announce{Title: name, SpareKbps: 1000}))
			candidate := client.Candidate{Peer: (<-tickets).Peer}
			if candidate.Handle = payee.Handle(); testCase.payeeLeaves {
				candidate.Peer = 0 // The payee is already closing, and reads no signal.
			}

			isDeaf, payerConfig := new(atomic.Bool), f.buildClientConfig(t, name+"-payer", initialAllowance)
			payerConfig.Dialer = deafDialer{Dialer: payerConfig.Dialer, isDeaf: isDeaf}
			payer := testutil.Must(client.New(*payerConfig))
			testutil.RequireNoError(t, payer.WaitConnected(t.Context()))
			isDeaf.Store(!testCase.seesOpened)
			payer.NewPayer(candidate, nil)
			testutil.WaitUntil(t, waitTimeout, "the chain is open", func() bool {
				return f.getBalance(t, name+"-payer").Escrow > 0 && (!testCase.seesOpened || payer.LastFunds().IsKnown)
			})
			payer.Suspend()
			defer payer.Abort()
			if testCase.seesOpened {
				testutil.RequireNoError(t, payer.Flush(t.Context())) // Its own cancellation is too early.
			}
			if testCase.payeeLeaves {
				testutil.RequireNoError(t, payee.Close(t.Context()))
			}
			testutil.WaitUntil(t, waitTimeout, "the escrow is refunded", func() bool {
				if !testCase.payeeLeaves {
					testutil.RequireNoError(t, payee.Flush(t.Context()))
				}
				return f.getBalance(t, name+"-payer").Allowance == initialAllowance
			})
		})
	}
}

// The downloader stalls before it sends a token, until the uploader has ended the pair as unpaid.
func TestTokenOfAStalledDownloaderReachesTheUploader(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	var isStalled atomic.Bool
	resume := make(chan struct{})
	downloader := f.startViewer(t, "downloader", viewerOptions{interceptWrite: func(conn peer.Conn, data []byte) (int, error) {
		if containsMessage(data, peerwire.TypeToken) {
			isStalled.Store(true)
			select {
			case <-resume:
			case <-t.Context().Done():
			}
			return 0, io.ErrClosedPipe
		}
		return conn.Write(data)
	}})
	downloader.waitFor(0, "the uploader ends the pair", func(peer.Statistics) bool {
		return isStalled.Load() && uploader.Statistics().DownloaderCount == 0
	})
	testutil.RequireNoError(t, uploader.Client().Flush(t.Context()))
	close(resume)
	testutil.WaitUntil(t, waitTimeout, "the token arrives", func() bool { return uploader.Statistics().TokensReceived > 0 })
	f.expectSettlement(t, downloader, uploader, 1)
}
