package playback

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// startClient returns a client that has joined the test's swarm with announce.
func startClient(t *testing.T, config *client.Config, announce client.Announce) *client.Client {
	announce.Title, announce.Transports = formatSwarm(t), uint8(peer.TransportTLS)
	c := testutil.Must(client.New(*config))
	t.Cleanup(c.Abort)
	if err := c.Announce(announce); err != nil {
		t.Fatal(err)
	}
	testutil.Must(c.GetBalance(t.Context()))
	return c
}

// rawDownloader is a funded account that speaks the peer protocol directly.
type rawDownloader struct {
	t      *testing.T
	client *client.Client
	// title and index select the chunk that it requests, as in peerwire.Request.
	title      *manifest.Title
	index      uint32
	candidates chan []client.Candidate
	signals    chan client.Signal
	keyPair    *peerwire.KeyPair
	ticket     atomic.Pointer[client.Ticket]
}

func (f *fixture) startRawDownloader(t *testing.T, name string) *rawDownloader {
	d := &rawDownloader{t: t, title: f.openTitle(t), candidates: make(chan []client.Candidate, 1), signals: make(chan client.Signal, 1)}
	config := f.buildClientConfig(t, formatSwarm(t)+"-"+name, initialAllowance)
	config.Handlers.Peers = func(candidates []client.Candidate) { d.candidates <- candidates }
	config.Handlers.Signal = func(signal client.Signal) { d.signals <- signal }
	d.keyPair = testutil.Must(peerwire.GenerateKeyPair())
	config.PeerKey, config.Handlers.Ticket = d.keyPair.Public, d.ticket.Store
	d.client = startClient(t, config, client.Announce{})
	testutil.WaitUntil(t, waitTimeout, "a ticket is issued", func() bool { return d.ticket.Load() != nil })
	return d
}

// findUploader returns the tracker's entry for the process of uploader.
func (d *rawDownloader) findUploader(uploader *viewer) (found client.Candidate) {
	testutil.WaitUntil(d.t, waitTimeout, "the tracker lists the uploader", func() bool {
		d.client.FindPeers(protocol.MaxPeersPerReply)
		for _, candidate := range <-d.candidates {
			if found = candidate; candidate.Handle == uploader.Client().Handle() {
				return true
			}
		}
		return false
	})
	return found
}

func (d *rawDownloader) openChain(candidate client.Candidate) *payword.Commitment {
	payer := d.client.NewPayer(candidate, nil)
	var commitments []*payword.Commitment
	testutil.WaitUntil(d.t, waitTimeout, "a chain is opened", func() bool {
		commitments = payer.TakeCommitments()
		return len(commitments) > 0
	})
	return commitments[0]
}

// completeOffer fills in the title, the time and the transport of offer.
func (d *rawDownloader) completeOffer(ctx context.Context, offer *peerwire.Offer) (connect func([]byte) (peer.Conn, error)) {
	payload, connect, err := startTransport(d.t).Offer(ctx)
	testutil.RequireNoError(d.t, err)
	offer.TitleID, offer.Transport, offer.Payload = d.title.ID(), uint8(peer.TransportTLS), payload
	offer.SentAt += d.ticket.Load().ServiceTime(time.Now()).Unix()
	return connect
}

// connect sends offer through the gateway. It returns a connection that ends with ctx, or
// else the reason for the refusal.
func (d *rawDownloader) connect(ctx context.Context, candidate client.Candidate, offer peerwire.Offer) (peer.Conn, string) {
	connect := d.completeOffer(ctx, &offer)
	testutil.WaitUntil(d.t, waitTimeout, "the client sends the offer", func() bool {
		return d.client.SendSignal(candidate.Peer, client.SignalOffer, codec.Append(nil, &offer)) == nil
	})
	answer := <-d.signals
	if answer.Kind != client.SignalAnswer {
		return nil, string(answer.Payload)
	}
	conn := testutil.Must(connect(answer.Payload))
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return conn, ""
}

// requestUnpaidChunk connects to candidate, shows commitment, requests one chunk
// and disconnects. It reports whether the chunk was served.
func (d *rawDownloader) requestUnpaidChunk(candidate client.Candidate, commitment *payword.Commitment) bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), waitTimeout)
	defer cancel()
	conn, reason := d.connect(ctx, candidate, peerwire.Offer{Ticket: d.ticket.Load().Ticket})
	if conn == nil {
		d.t.Fatalf("the offer was refused with %q, expected an answer", reason)
	}
	messages := protocol.AppendMessage(nil, 0, &peerwire.Commitment{Commitment: *commitment})
	testutil.Must(conn.Write(protocol.AppendMessage(messages, 0, &peerwire.Request{Index: d.index, TimeoutMillis: 60_000})))
	for reader := peerwire.NewReader(conn); ; {
		message, _ := reader.ReadMessage()
		switch message := message.(type) {
		case nil, *peerwire.Busy, *peerwire.NotHeld:
			return false
		case *peerwire.Piece: // A chunk that is abandoned after its first piece counts as unpaid.
			testutil.Must(io.CopyN(io.Discard, conn, int64(message.Size)))
			return true
		}
	}
}

func waitUntilIdle(t *testing.T, uploader *viewer) {
	testutil.WaitUntil(t, waitTimeout, "the uploader has no downloader", func() bool { return uploader.Statistics().DownloaderCount == 0 })
}

// Each account takes the one chunk that a new payer gets on credit.
func testNewAccountsShareOneUnpaidLimit(t *testing.T, f *fixture) {
	const maxNewPayerChunks = 16
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	var candidate client.Candidate
	for index := range maxNewPayerChunks + 1 {
		downloader := f.startRawDownloader(t, fmt.Sprint("account", index))
		if index == 0 {
			candidate = downloader.findUploader(uploader)
		}
		if served, expected := downloader.requestUnpaidChunk(candidate, downloader.openChain(candidate)), index < maxNewPayerChunks; served != expected {
			t.Fatalf("account %d was served = %v, expected %v", index, served, expected)
		}
		waitUntilIdle(t, uploader)
		if index == 0 && downloader.requestUnpaidChunk(candidate, downloader.openChain(candidate)) {
			t.Fatal("an account in default was served a second chunk")
		}
		downloader.client.Abort()
	}
}

// One commitment is shown to two devices of the payee's account, and to the
// payee's next process.
func testCommitmentIsAcceptedByOneProcess(t *testing.T, f *fixture) {
	first := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	second := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	downloader := f.startRawDownloader(t, "downloader")
	commitment := downloader.openChain(downloader.findUploader(first))
	if downloader.requestUnpaidChunk(downloader.findUploader(second), commitment) {
		t.Error("the second device served a chunk on the first device's chain")
	}
	if !downloader.requestUnpaidChunk(downloader.findUploader(first), commitment) {
		t.Error("the first device refused its own chain")
	}
	first.Abort()
	restarted := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	if downloader.requestUnpaidChunk(downloader.findUploader(restarted), commitment) {
		t.Error("the restarted process served a chunk on a chain from before the restart")
	}
}
