package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// nonpayerOfferInterval is shorter than a gateway allows in the long run, so the
	// gateway's limit on introductions is what holds a nonpayer back.
	nonpayerOfferInterval = time.Second
	// nonpayerPairTimeout bounds a nonpayer's stay at one uploader.
	nonpayerPairTimeout = 20 * time.Second
	// nonpayerRequestTimeout is the time that it waits for one chunk.
	nonpayerRequestTimeout = 3 * time.Second
	// windowGrowthCount is the number of chunks that it pays for, on half of its
	// pairs, to obtain a larger unpaid window.
	windowGrowthCount = 32
)

// nonpayer speaks the peer protocol itself, to take as many unpaid chunks as
// uploaders allow. It visits each uploader once.
type nonpayer struct {
	environment *harness.Environment
	client      *client.Client
	title       *manifest.Title
	track       uint16
	transport   peer.Transport
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	// candidates has capacity 1.
	candidates chan []client.Candidate
	// answers maps the client.PeerID of each pending offer to a chan client.Signal.
	answers sync.Map
	ticket  atomic.Pointer[client.Ticket]
}

func (d *driver) newNonpayer(config client.Config, track uint16, transport peer.Transport) (*nonpayer, error) {
	n := &nonpayer{environment: d.environment, track: track, transport: transport, candidates: make(chan []client.Candidate, 1)}
	config.PeerKey, config.Handlers.Ticket = protocol.PeerKey{1}, n.ticket.Store
	config.Handlers.Peers = func(candidates []client.Candidate) { sendIfReady(n.candidates, slices.Clone(candidates)) }
	config.Handlers.Signal = func(signal client.Signal) {
		if answer, pending := n.answers.Load(signal.Peer); pending {
			signal.Payload = slices.Clone(signal.Payload)
			sendIfReady(answer.(chan client.Signal), signal)
		}
	}
	var err error
	n.client, err = client.New(config)
	return n, err
}

// start visits the uploaders of title from second 0 on. It may follow stop.
func (n *nonpayer) start(d *driver, title *manifest.Title, swarm string) {
	ctx, cancel := context.WithCancel(d.ctx)
	n.title, n.cancel = title, cancel
	n.goroutines.Go(func() {
		select {
		case <-d.begun:
			n.visitUploaders(ctx, swarm)
		case <-ctx.Done():
		}
	})
}

func sendIfReady[Value any](channel chan<- Value, value Value) {
	select {
	case channel <- value:
	default:
	}
}

// stop ends all pairs, and leaves the client open.
func (n *nonpayer) stop() {
	n.cancel()
	n.goroutines.Wait()
}

// visitUploaders announces random positions, to be introduced to the whole swarm.
func (n *nonpayer) visitUploaders(ctx context.Context, swarm string) {
	visited := make(map[client.PeerID]bool)
	for sleep.For(ctx, nonpayerOfferInterval) == nil {
		select {
		case candidates := <-n.candidates:
			if index := slices.IndexFunc(candidates, func(c client.Candidate) bool { return !visited[c.Peer] }); index >= 0 {
				visited[candidates[index].Peer] = true
				paidCount := len(visited) % 2 * windowGrowthCount
				n.goroutines.Go(func() {
					err := n.visitUploader(ctx, candidates[index], paidCount)
					n.environment.Logger.Debug("nonpayer left an uploader", "cause", err)
				})
			}
		default:
		}
		position := rand.N(n.title.Tracks()[n.track].ChunkCount)
		if err := n.client.Announce(client.Announce{Title: swarm, Rendition: n.track, Position: position, Transports: uint8(n.transport.Kind())}); err != nil {
			n.environment.Logger.Error("nonpayer cannot announce", "error", err)
			return
		}
		n.client.FindPeers(protocol.MaxPeersPerReply)
	}
}

func (n *nonpayer) visitUploader(ctx context.Context, candidate client.Candidate, paidCount int) error {
	ctx, cancel := context.WithTimeout(ctx, nonpayerPairTimeout)
	defer cancel()
	payload, connect, err := n.transport.Offer(ctx)
	if err != nil {
		return err
	}
	answers, opened := make(chan client.Signal, 1), make(chan struct{}, 1)
	n.answers.Store(candidate.Peer, answers)
	defer n.answers.Delete(candidate.Peer)
	ticket := n.ticket.Load()
	if ticket == nil {
		return errors.New("the gateway has issued no ticket")
	}
	offer := peerwire.Offer{TitleID: n.title.ID(), Track: n.track, Ticket: ticket.Ticket, Transport: uint8(n.transport.Kind()), Payload: payload}
	payer, err := n.client.Offer(candidate, codec.Append(nil, &offer), 0, func() { sendIfReady(opened, struct{}{}) })
	if err != nil {
		return err
	}
	defer payer.Close()
	n.environment.Recorder.AddCheaterResult(workload.Nonpayer, measure.CheaterResult{AttemptCount: 1})

	var conn peer.Conn
	select {
	case answer := <-answers:
		if answer.Kind != client.SignalAnswer {
			return errors.New("offer was refused")
		}
		if conn, err = connect(answer.Payload); err != nil {
			return err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	select {
	case <-opened:
		// The uploader has played, and so holds, a chunk just before its position.
		chunk, err := n.title.LoadChunk(ctx, manifest.ChunkID{Track: n.track, Index: max(candidate.Position, 2) - 2})
		if err != nil {
			return err
		}
		return n.takeChunks(conn, payer, chunk, paidCount)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeChunks requests chunk until it is refused, and pays for only
// the first paidCount copies.
func (n *nonpayer) takeChunks(conn peer.Conn, payer *client.Payer, chunk *manifest.Chunk, paidCount int) error {
	reader := peerwire.NewReader(conn)
	var messages []byte
	for {
		for _, commitment := range payer.TakeCommitments() {
			messages = protocol.AppendMessage(messages, 0, &peerwire.Commitment{Commitment: *commitment})
		}
		messages = protocol.AppendMessage(messages, 0, &peerwire.Request{Index: peerwire.EncodeIndex(chunk.ID), TimeoutMillis: uint16(nonpayerRequestTimeout.Milliseconds())})
		if _, err := conn.Write(messages); err != nil {
			return err
		}
		messages = messages[:0]
		if err := receiveChunk(conn, reader, chunk); err != nil {
			return err
		}
		if paidCount--; paidCount < 0 {
			n.environment.Recorder.AddCheaterResult(workload.Nonpayer, measure.CheaterResult{Gain: int64(n.client.Parameters().Price)})
			continue
		}
		payments, err := payer.Pay(chunk.Size)
		if err != nil {
			return err
		}
		for _, payment := range payments {
			n.environment.Book.RecordPaymentSent(payment.Chain, payment.Index)
			messages = protocol.AppendMessage(messages, 0, &peerwire.Token{Payment: payment})
		}
	}
}

// receiveChunk reads the answer to one request, and returns nil if it is chunk.
func receiveChunk(conn peer.Conn, reader *peerwire.Reader, chunk *manifest.Chunk) error {
	var data bytes.Buffer
	for data.Len() < chunk.Size {
		message, err := reader.ReadMessage()
		switch message := message.(type) {
		case *peerwire.Piece:
			_, err = io.CopyN(&data, conn, int64(message.Size))
		case *peerwire.Busy, *peerwire.NotHeld, *peerwire.Goodbye:
			err = errors.New("request was refused")
		}
		if err != nil {
			return err
		}
	}
	return chunk.Verify(data.Bytes())
}
