// Package uplink tests the upload rate of real Peers on the model of the Internet, in virtual time.
package uplink

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

const titleDuration = 4 * time.Minute

// network has one uploader, which holds the whole title, and any number of downloaders.
type network struct {
	*fakeservice.Service
	t         *testing.T
	internet  *internet.Internet
	catalog   *synthetic.Catalog
	hostCount int32

	home     *internet.Host
	uploader *peer.Peer
}

// setup describes a network.
type setup struct {
	// queue is the length of every link's queue.
	queue      workload.Millis
	streamMbps float64
	home       link
}

// link is an access link. A zero rate is 100 Mbit/s.
type link struct {
	uploadMbps, downloadMbps float64
	workload.Access
}

func runNetwork(t *testing.T, config setup, test func(*testing.T, *network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model := &workload.Network{Queue: config.queue, CoreRoundTrips: workload.CoreRoundTrips{SameRegion: 20}}
		n := &network{
			Service: fakeservice.New(), t: t,
			internet: internet.New(&workload.Workload{Seed: 1, Viewers: workload.Viewers{InitialCount: 1}, Network: model}, func(time.Duration) {}),
			catalog:  testutil.Must(synthetic.NewRenditionCatalog(1, 1, titleDuration, []float64{config.streamMbps * 1e6})),
		}
		n.Tracker, n.ReplyDelay = tracker.New(1), 20*time.Millisecond
		testutil.Must(n.Connect(t.Context(), "")) // No viewer gets peer ID 0.
		go n.internet.Run(t.Context())
		n.startUploader(config.home)
		test(t, n)
	})
}

func (n *network) Dial(ctx context.Context, address string) (client.Conn, error) {
	return n.Connect(context.WithoutCancel(ctx), address)
}

func (n *network) addHost(access link) *internet.Host {
	n.hostCount++
	profile := internet.Profile{ViewerIndex: n.hostCount, NAT: workload.NATOpen, HasIPv6: true, Access: access.Access, UploadMbps: 100, DownloadMbps: 100}
	if access.uploadMbps > 0 {
		profile.UploadMbps = access.uploadMbps
	}
	if access.downloadMbps > 0 {
		profile.DownloadMbps = access.downloadMbps
	}
	return n.internet.NewHost(profile)
}

func (n *network) startPeer(origin manifest.Source, config peer.Config) *peer.Peer {
	keys := []ed25519.PublicKey{n.catalog.PublisherKey()}
	config.Title = testutil.Must(manifest.Open(n.t.Context(), origin, synthetic.FormatName(0), keys))
	login := client.StaticLogin(fmt.Sprint("viewer", n.hostCount))
	config.Client = &client.Config{Directory: client.StaticGateways("gateway:1"), Login: login, Dialer: n}
	started := testutil.Must(peer.New(config))
	n.t.Cleanup(started.Abort)
	return started
}

// generatedStore holds the whole title without its bytes.
type generatedStore struct{ catalog *synthetic.Catalog }

func (generatedStore) Put(manifest.ChunkID, []byte) error { return nil }
func (generatedStore) Delete(manifest.ChunkID)            {}

func (s generatedStore) Get(id manifest.ChunkID, buffer []byte) bool {
	s.catalog.AppendTrackChunk(buffer[:0], 0, id)
	return true
}

func (s generatedStore) List() (chunks []peer.StoredChunk) {
	for index := range s.catalog.ChunkCount() {
		chunks = append(chunks, peer.StoredChunk{ID: manifest.ChunkID{Index: index}, Size: s.catalog.GetTrack(0).ChunkSize})
	}
	return chunks
}

func (n *network) startUploader(access link) {
	n.home = n.addHost(access)
	n.uploader = n.startPeer(n.catalog.NewSource(0), peer.Config{
		Transports: []peer.Transport{n.home}, Store: generatedStore{n.catalog},
		Settings: peer.Settings{UploadBitsPerSecond: 100e6, CacheSize: 1 << 30},
	})
	testutil.RequireNoError(n.t, n.uploader.WaitForTicket(n.t.Context(), manifest.ChunkID{}))
}

// shapedOrigin is the origin behind a host's downlink. It sends one response at a time, as it does to a page.
type shapedOrigin struct {
	manifest.Source
	host *internet.Host
	// semaphore has capacity 1.
	semaphore chan struct{}
}

func (o shapedOrigin) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	size, err := o.Source.ReadRange(ctx, path, offset, buffer)
	if err == nil {
		err = o.host.WaitForRequest(ctx)
	}
	o.semaphore <- struct{}{}
	defer func() { <-o.semaphore }()
	if err == nil {
		err = o.host.WaitForResponse(ctx, time.Now(), size)
	}
	return size, err
}

// startDownloader starts a viewer that plays from the start. wrap, unless nil, replaces each of its connections.
func (n *network) startDownloader(access link, wrap connWrapper) *peer.Peer {
	host := n.addHost(access)
	var transport peer.Transport = host
	if wrap != nil {
		transport = wrappingTransport{host, wrap}
	}
	downloader := n.startPeer(shapedOrigin{n.catalog.NewSource(0), host, make(chan struct{}, 1)}, peer.Config{
		Transports: []peer.Transport{transport}, Settings: peer.Settings{CacheSize: 1},
	})
	go func() {
		track, buffer, start := n.catalog.GetTrack(0), make([]byte, manifest.ChunkSize), time.Now()
		for index := range track.ChunkCount {
			if sleep.For(n.t.Context(), time.Until(start.Add(track.ComputeStart(index)))) != nil {
				return
			}
			_, _, _ = downloader.ReadChunk(n.t.Context(), manifest.ChunkID{Index: index}, buffer) // It fails only as the test ends.
		}
	}()
	return downloader
}

type connWrapper func(peer.DatagramConn) (peer.Conn, error)

type wrappingTransport struct {
	peer.Transport
	wrap connWrapper
}

func (t wrappingTransport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	offer, connect, err := t.Transport.Offer(ctx)
	return offer, func(answer []byte) (peer.Conn, error) {
		conn, err := connect(answer)
		if err != nil {
			return nil, err
		}
		return t.wrap(conn.(peer.DatagramConn))
	}, err
}

// connectHousehold returns a connection from the uploader's home to a server, which is no Peer.
func (n *network) connectHousehold() (home, server peer.DatagramConn) {
	offer, connect, err := n.addHost(link{}).Offer(n.t.Context())
	testutil.RequireNoError(n.t, err)
	answer, accept, err := n.home.Answer(n.t.Context(), offer)
	testutil.RequireNoError(n.t, err)
	accepted := make(chan peer.Conn)
	go func() { accepted <- testutil.Must(accept()) }()
	server = testutil.Must(connect(answer)).(peer.DatagramConn)
	return (<-accepted).(peer.DatagramConn), server
}

// measureUpload returns the uploader's rate in Mbit/s while run runs.
func (n *network) measureUpload(run func()) float64 {
	start, uploadedBytes := time.Now(), n.uploader.Statistics().UploadedBytes
	run()
	return convertToMbps(n.uploader.Statistics().UploadedBytes-uploadedBytes, time.Since(start))
}

func convertToMbps(byteCount int64, duration time.Duration) float64 {
	return 8e-6 * float64(byteCount) / duration.Seconds()
}

// measureHouseholdDelay returns the 95th percentile of the delay that the uplink adds to small packets.
func (n *network) measureHouseholdDelay(duration time.Duration) time.Duration {
	home, server := n.connectHousehold()
	defer home.Close()
	defer server.Close()
	var delays []time.Duration
	for start := time.Now(); time.Since(start) < duration; time.Sleep(30 * time.Millisecond) {
		sentAt := time.Now()
		testutil.Must(home.Write([]byte{0}))
		testutil.Must(server.Read([]byte{0}))
		delays = append(delays, time.Since(sentAt))
	}
	slices.Sort(delays)
	return delays[len(delays)*95/100] - n.home.Profile.RoundTrip.Duration()/2 - 10*time.Millisecond
}

// startHouseholdUpload starts a loss-based transfer that fills the uplink's queue. stop returns its rate in Mbit/s.
func (n *network) startHouseholdUpload() (stop func() float64) {
	home, server := n.connectHousehold()
	var receivedBytes atomic.Int64
	go func() {
		for block := make([]byte, 16<<10); ; {
			if _, err := home.Write(block); err != nil {
				return
			}
		}
	}()
	go func() {
		for {
			size, err := io.CopyN(io.Discard, server, 16<<10)
			if receivedBytes.Add(size); err != nil {
				return
			}
		}
	}()
	start := time.Now()
	return func() float64 {
		server.Close()
		home.Close()
		return convertToMbps(receivedBytes.Load(), time.Since(start))
	}
}
