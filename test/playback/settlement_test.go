package playback

import (
	"errors"
	"io"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/peerwire"
	"github.com/novellastream/chunkpay/internal/testutil"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

func containsCommitment(data []byte) bool {
	for len(data) > 0 {
		message, rest, err := protocol.SplitMessage(data)
		if err != nil {
			return false
		}
		if message.Type() == new(peerwire.Commitment).Type() {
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
		if containsCommitment(data) {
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
