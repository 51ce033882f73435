//go:build !js

package webrtc_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pion/turn/v5"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
	"github.com/novellastream/chunkpay/protocol"
)

func newTransport(t testing.TB, config webrtc.Config) *webrtc.Transport {
	t.Helper()
	config.Scope = webrtc.ScopeLoopback
	transport := webrtc.New(config)
	testutil.RequireNoError(t, transport.Validate())
	return transport
}

// connectPair returns both ends of a connection, whose attempt's context has ended.
func connectPair(t testing.TB, transport *webrtc.Transport) (downloader, uploader peer.Conn, offer string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	offerBytes, connect, err := transport.Offer(ctx)
	testutil.RequireNoError(t, err)
	answer, accept, err := transport.Answer(ctx, offerBytes)
	testutil.RequireNoError(t, err)
	if size := max(len(offerBytes), len(answer)); size > protocol.MaxSignalSize {
		t.Fatalf("description has %d bytes, maximum %d", size, protocol.MaxSignalSize)
	}
	downloader, err = connect(answer)
	testutil.RequireNoError(t, err)
	uploader, err = accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() {
		downloader.Close()
		uploader.Close()
	})
	return downloader, uploader, testutil.Must(webrtc.ExpandDescription(offerBytes))
}

func checkTransfer(t testing.TB, sender, receiver peer.Conn, size int) {
	t.Helper()
	expected, received := make([]byte, size), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	written := make(chan error, 1)
	go func() {
		_, err := sender.Write(expected)
		written <- err
	}()
	_, err := io.ReadFull(receiver, received)
	testutil.RequireNoError(t, errors.Join(err, <-written))
	if !bytes.Equal(received, expected) {
		t.Fatalf("the %d bytes received differ from those sent", size)
	}
}

func TestStreamCarriesChunksInBothDirections(t *testing.T) {
	downloader, uploader, _ := connectPair(t, newTransport(t, webrtc.Config{}))
	checkTransfer(t, downloader, uploader, 1)
	checkTransfer(t, uploader, downloader, 1<<20+17)
	testutil.RequireEqual(t, "UsesTURN", downloader.(peer.RelayedConn).UsesTURN(), false)
}

func TestBytesWrittenBeforeCloseArrive(t *testing.T) {
	downloader, uploader, _ := connectPair(t, newTransport(t, webrtc.Config{}))
	_, err := io.WriteString(downloader, "last payment")
	testutil.RequireNoError(t, errors.Join(err, downloader.Close(), downloader.Close()))
	if received, _ := io.ReadAll(uploader); string(received) != "last payment" {
		t.Errorf("received %q, expected the last payment", received)
	}
}

func TestWriteBlocksOnUnreadStreamUntilClose(t *testing.T) {
	downloader, uploader, _ := connectPair(t, newTransport(t, webrtc.Config{}))
	const size = 64 << 20
	results := make(chan error, 2)
	go func() {
		_, err := uploader.Write(make([]byte, size))
		results <- err
	}()
	go func() {
		_, err := uploader.Read(make([]byte, 1))
		results <- err
	}()
	_, err := io.ReadFull(downloader, make([]byte, 1<<20))
	testutil.RequireNoError(t, errors.Join(err, uploader.Close()))
	if first, second := <-results, <-results; first == nil || second == nil {
		t.Errorf("Read and a Write of %d bytes returned %v and %v, expected two errors", size, first, second)
	}
}

// delayedSocket sends each packet after a delay.
type delayedSocket struct {
	net.PacketConn
	delay time.Duration
}

func (s delayedSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	packet = bytes.Clone(packet)
	time.AfterFunc(s.delay, func() { _, _ = s.PacketConn.WriteTo(packet, address) })
	return len(packet), nil
}

func startTURNServer(t *testing.T, roundTrip time.Duration) []webrtc.ICEServer {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server, err := turn.NewServer(turn.ServerConfig{
		Realm: "test",
		AuthHandler: func(request *turn.RequestAttributes) (string, []byte, bool) {
			return request.Username, turn.GenerateAuthKey("viewer", "test", "password"), true
		},
		PacketConnConfigs: []turn.PacketConnConfig{{
			PacketConn:            delayedSocket{socket, roundTrip},
			RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"},
		}},
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	return []webrtc.ICEServer{{URLs: []string{"turn:" + socket.LocalAddr().String()}, Username: "viewer", Credential: "password"}}
}

func TestDescriptionsWaitForDistantTURNServer(t *testing.T) {
	t.Parallel()
	servers := startTURNServer(t, 550*time.Millisecond)
	for _, isRelayOnly := range []bool{true, false} {
		transport := newTransport(t, webrtc.Config{RelayOnly: isRelayOnly, ICEServers: servers})
		offer, _, err := transport.Offer(t.Context())
		testutil.RequireNoError(t, err)
		answer, _, err := transport.Answer(t.Context(), offer)
		testutil.RequireNoError(t, err)
		if !webrtc.HasRelayCandidate(offer) || !webrtc.HasRelayCandidate(answer) {
			t.Errorf("RelayOnly %t: the offer or the answer has no relay candidate", isRelayOnly)
		}
	}
}

func TestSilentServerLeavesOtherCandidates(t *testing.T) {
	t.Parallel()
	socket := testutil.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer socket.Close()
	servers := []webrtc.ICEServer{{URLs: []string{"turn:" + socket.LocalAddr().String()}, Username: "viewer", Credential: "password"}}
	downloader, uploader, _ := connectPair(t, newTransport(t, webrtc.Config{ICEServers: servers}))
	checkTransfer(t, uploader, downloader, 1024)
	if _, _, err := newTransport(t, webrtc.Config{ICEServers: servers, RelayOnly: true}).Offer(t.Context()); !errors.Is(err, webrtc.ErrNoCandidate) {
		t.Errorf("an offer without a relay returned %v, expected %v", err, webrtc.ErrNoCandidate)
	}
}

func TestRelayOnlyUsesTURN(t *testing.T) {
	downloader, uploader, offer := connectPair(t, newTransport(t, webrtc.Config{RelayOnly: true, ICEServers: startTURNServer(t, 0)}))
	if strings.Contains(offer, "typ host") || !strings.Contains(offer, "typ relay") {
		t.Errorf("offer has candidates other than relays:\n%s", offer)
	}
	checkTransfer(t, uploader, downloader, 256<<10)
}

func TestBothEndsKnowOfTheRelayOfOne(t *testing.T) {
	relayed := newTransport(t, webrtc.Config{RelayOnly: true, ICEServers: startTURNServer(t, 0)})
	direct := newTransport(t, webrtc.Config{})
	for _, ends := range [][2]*webrtc.Transport{{relayed, direct}, {direct, relayed}} {
		offer, connect, err := ends[0].Offer(t.Context())
		testutil.RequireNoError(t, err)
		answer, accept, err := ends[1].Answer(t.Context(), offer)
		testutil.RequireNoError(t, err)
		time.Sleep(300 * time.Millisecond) // The uploader's checks arrive before its answer, which has the type of its candidates.
		for _, conn := range []peer.Conn{testutil.Must(connect(answer)), testutil.Must(accept())} {
			t.Cleanup(func() { conn.Close() })
			testutil.RequireEqual(t, "UsesTURN", conn.(peer.RelayedConn).UsesTURN(), true)
		}
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	if webrtc.New(webrtc.Config{ICEServers: []webrtc.ICEServer{{URLs: []string{"http://127.0.0.1"}}}}).Validate() == nil {
		t.Error("an HTTP URL was accepted as an ICE server")
	}
	transport := newTransport(t, webrtc.Config{})
	if _, _, err := transport.Answer(t.Context(), []byte("not SDP")); err == nil {
		t.Error("a malformed offer was answered")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	offer, connect, err := transport.Offer(ctx)
	testutil.RequireNoError(t, err)
	answer, _, err := transport.Answer(ctx, offer)
	testutil.RequireNoError(t, err)
	sdp := testutil.Must(webrtc.ExpandDescription(answer))
	answer = testutil.Must(webrtc.CompressDescription(regexp.MustCompile(`sha-256 \S+`).ReplaceAllString(sdp, "sha-256 00"+strings.Repeat(":00", 31))))
	if _, err := connect(answer); err == nil || ctx.Err() != nil {
		t.Errorf("an answer with another fingerprint returned %v, expected a failure before the timeout", err)
	}
}

func TestClosedAndAbandonedAttemptsReleaseGoroutines(t *testing.T) {
	transport := newTransport(t, webrtc.Config{})
	for range 10 {
		downloader, uploader, _ := connectPair(t, transport)
		testutil.RequireNoError(t, errors.Join(downloader.Close(), uploader.Close()))
		ctx, cancel := context.WithCancel(t.Context())
		offer, _, err := transport.Offer(ctx)
		testutil.RequireNoError(t, err)
		_, accept, err := transport.Answer(ctx, offer)
		testutil.RequireNoError(t, err)
		cancel()
		if _, err := accept(); !errors.Is(err, context.Canceled) {
			t.Fatalf("accept returned %v, expected %v", err, context.Canceled)
		}
	}
	buffer := make([]byte, 1<<20)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		stacks := buffer[:runtime.Stack(buffer, true)]
		if !bytes.Contains(stacks, []byte("github.com/pion/")) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("goroutines remain:\n%s", stacks)
		}
	}
}

func BenchmarkChunkTransfer(b *testing.B) {
	downloader, uploader, _ := connectPair(b, newTransport(b, webrtc.Config{}))
	b.SetBytes(256 << 10)
	for b.Loop() {
		checkTransfer(b, uploader, downloader, 256<<10)
	}
}
