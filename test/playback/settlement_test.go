package playback

import (
	"io"
	"testing"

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
