package peer

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

const (
	// heldCount is the number of chunks that an uploader has played.
	heldCount   = 96
	fastUpload  = 200_000_000
	waitTimeout = time.Minute
)

// swarm runs real Peers, clients and the tracker on a simulated clock.
type swarm struct {
	*fakeservice.Service
	t            *testing.T
	origin       *testOrigin
	clientPolicy client.Policy
	// pipes maps the payload of an offer to the channel that delivers the uploader's Conn.
	pipes sync.Map
}

func runSwarm(t *testing.T, test func(*testing.T, *swarm)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &swarm{Service: fakeservice.New(), t: t, origin: newTestOrigin(t)}
		s.Tracker, s.ReplyDelay = tracker.New(1), 20*time.Millisecond
		testutil.Must(s.Connect(t.Context(), "")) // No viewer gets peer ID 0.
		test(t, s)
	})
}

func (s *swarm) Dial(ctx context.Context, address string) (client.Conn, error) {
	return s.Connect(context.WithoutCancel(ctx), address)
}

func (s *swarm) readBalance(name string) (balance client.Balance) {
	s.Update(func() { balance = *s.FindBalance(fakeservice.DeriveAccount(name)) })
	return balance
}

// pipeTransport connects the Peers of a swarm.
type pipeTransport struct {
	*swarm
	// rewrite, if set, replaces each message that the Peer writes, except for pieces.
	rewrite func(protocol.RawMessage) []byte
}

func (pipeTransport) Kind() TransportKind { return TransportTLS }

func (t pipeTransport) Offer(context.Context) ([]byte, func([]byte) (Conn, error), error) {
	offer, accepted := rand.Text(), make(chan Conn, 1)
	t.pipes.Store(offer, accepted)
	return []byte(offer), func([]byte) (Conn, error) {
		local, remote := net.Pipe()
		accepted <- remote
		return pipeConn{local, t.rewrite}, nil
	}, nil
}

func (t pipeTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (Conn, error), error) {
	accepted, isKnown := t.pipes.Load(string(offer))
	if !isKnown {
		return nil, nil, errors.New("the offer is not of this transport")
	}
	return offer, func() (Conn, error) {
		select {
		case conn := <-accepted.(chan Conn):
			return pipeConn{conn, t.rewrite}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}, nil
}

type pipeConn struct {
	Conn
	rewrite func(protocol.RawMessage) []byte
}

func (c pipeConn) Write(data []byte) (int, error) {
	if first, _, _ := protocol.SplitMessage(data); c.rewrite == nil || first.Type() == peerwire.TypePiece {
		return c.Conn.Write(data)
	}
	var output []byte
	for rest := data; len(rest) > 0; {
		var message protocol.RawMessage
		message, rest, _ = protocol.SplitMessage(rest)
		output = append(output, c.rewrite(message)...)
	}
	_, err := c.Conn.Write(output)
	return len(data), err
}

// rewriteMessages returns a Config whose Peer replaces each message of messageType that it writes.
func (s *swarm) rewriteMessages(messageType protocol.Type, rewrite func(protocol.RawMessage) []byte) Config {
	return Config{Transports: []Transport{pipeTransport{s, func(message protocol.RawMessage) []byte {
		if message.Type() == messageType {
			return rewrite(message)
		}
		return message
	}}}}
}

type viewer struct {
	*Peer
	swarm *swarm
	name  string
}

func (s *swarm) startViewer(name string, config Config) *viewer {
	config.Client = &client.Config{Directory: client.StaticGateways("gateway:1"), Login: client.StaticLogin(name), Dialer: s, Policy: s.clientPolicy}
	if config.Transports == nil {
		config.Transports = []Transport{pipeTransport{swarm: s}}
	}
	return &viewer{s.origin.startPeer(s.t, config), s, name}
}

// startUploader starts a viewer that has played playedCount chunks from the origin.
func (s *swarm) startUploader(name string, playedCount uint32, config Config) *viewer {
	config.Settings.OriginOnly = true
	v := s.startViewer(name, config)
	v.playChunks(0, playedCount)
	v.setUploadCap(fastUpload)
	time.Sleep(tickInterval)
	return v
}

func (v *viewer) setUploadCap(bitsPerSecond int64) {
	testutil.RequireNoError(v.swarm.t, v.UpdateSettings(Settings{UploadBitsPerSecond: bitsPerSecond, ReadAhead: testReadAhead}))
}

// playChunks reads the chunks in [start, end), checks their bytes, and returns the number from peers.
func (v *viewer) playChunks(start, end uint32) (peerCount int) {
	buffer := acquireChunkBuffer()
	defer buffer.release()
	for index := start; index < end; index++ {
		data, source, err := v.ReadChunk(v.swarm.t.Context(), manifest.ChunkID{Index: index}, buffer[:])
		if err != nil || !v.swarm.origin.catalog.IsChunk(data, 0, index) {
			v.swarm.t.Fatalf("%s: ReadChunk(%d) = (%d bytes, %v), expected the published chunk", v.name, index, len(data), err)
		}
		if source == SourcePeer {
			peerCount++
		}
	}
	return peerCount
}

// waitUntil keeps the viewer playing at the chunk position until condition holds.
func (v *viewer) waitUntil(position uint32, description string, condition func(Statistics) bool) {
	v.swarm.t.Helper()
	const pollInterval = 50 * time.Millisecond
	for elapsed := time.Duration(0); elapsed < waitTimeout; elapsed += pollInterval {
		if elapsed%(pauseTimeout/3) == 0 {
			v.playChunks(position, position+1)
		}
		if synctest.Wait(); condition(v.Statistics()) {
			return
		}
		time.Sleep(pollInterval)
	}
	v.swarm.t.Fatalf("%s: timed out after %v waiting until %s; statistics = %+v", v.name, waitTimeout, description, v.Statistics())
}

func (v *viewer) waitForPeerChunks(position uint32, count int64) {
	v.swarm.t.Helper()
	v.waitUntil(position, "chunks arrive from peers", func(s Statistics) bool { return s.PeerBytes >= count*manifest.ChunkSize })
}

func (v *viewer) countPeerChunks() int64 { return v.Statistics().PeerBytes / manifest.ChunkSize }

func (v *viewer) closePeer() {
	if !v.isClosed() {
		testutil.RequireNoError(v.swarm.t, v.Close(v.swarm.t.Context()))
	}
}

// requireSettlement closes the viewers, and checks that the ledger has moved the price of
// exactly the chunks that each received from peers.
func (s *swarm) requireSettlement(viewers ...*viewer) {
	s.t.Helper()
	for _, v := range viewers {
		v.closePeer()
	}
	for _, v := range viewers {
		statistics, balance := v.Statistics(), s.readBalance(v.name)
		price := v.countPeerChunks() * fakeservice.Price
		testutil.RequireEqual(s.t, "earnings of "+v.name, balance.Cash, statistics.UploadedBytes/manifest.ChunkSize*(fakeservice.Price-fakeservice.Fee))
		testutil.RequireEqual(s.t, "spending of "+v.name, fakeservice.InitialAllowance-balance.Allowance-balance.Escrow, price)
		testutil.RequireEqual(s.t, "Statistics.Spent of "+v.name, int64(statistics.Spent), price)
		testutil.RequireEqual(s.t, "Statistics.Earned of "+v.name, int64(statistics.Earned), balance.Cash)
	}
}
