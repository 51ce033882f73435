// Package sim is the load driver that runs the whole system: every viewer is a
// peer.Peer with a player clock, and its chunks cross real sockets and are hashed.
//
// The viewers of one generator process share an origin on loopback, and a TLS
// listener. Each has its own manifest, downlink, round trip and gateway connection.
package sim

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/liar"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/tlstcp"
)

const (
	// filesPerViewer covers a gateway connection, both ends of about four pairs and
	// of a share of the origin's connections.
	filesPerViewer        = 12
	maxIdleOriginSockets  = 512
	loopbackAddress       = "127.0.0.1:0"
	pairingPollInterval   = 250 * time.Millisecond
	pairingTimeout        = 8 * time.Second
	pairedFractionToBegin = 0.95
	// remainingPairsDelay is the time in which viewers that have one uploader fill their other slots.
	remainingPairsDelay = 2 * time.Second
)

// Options varies the peers and their network. The zero value is the default
// peer on a network in which every pair connects.
type Options struct {
	Policy    peer.Policy
	ReadAhead time.Duration
	// Pairs.ConnectDelay applies if it exceeds that of the TCP and TLS handshakes.
	network.Pairs
	// NoSeeding withholds the uploaders' consent to seed.
	NoSeeding bool
	// PlacedTime is the opening of each premiere that seeders fetch in advance.
	PlacedTime time.Duration
	// LiarStrategy names the liar.Strategy of false_supply cheaters, or is empty for the default.
	LiarStrategy string
	// PeerIP, if set, is where this host accepts peers. Swarms then span all
	// generators and hosts, at the cost of weaker checks: see
	// verify.Book.AllowRemoteParties. Bans of honest peers are not measured.
	PeerIP net.IP
}

// NewDefinition returns the sim driver. It reads options when a run starts.
func NewDefinition(options *Options) harness.Definition {
	return harness.Definition{
		Name: "sim", FilesPerViewer: filesPerViewer, SupportsLinger: true,
		NewDriver: func(ctx context.Context, environment *harness.Environment) (harness.Driver, error) {
			return newDriver(ctx, environment, *options)
		},
	}
}

// driver implements harness.Driver.
type driver struct {
	environment *harness.Environment
	options     Options
	catalog     *synthetic.Catalog
	transport   *tlstcp.Transport
	originURL   string
	httpClient  *http.Client
	// liars is nil if the workload has no false_supply cheaters.
	liars *liar.Population
	// begun is closed at second 0, and finished after the last second.
	begun, finished chan struct{}
	// begunAt is set before begun is closed.
	begunAt    time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex   sync.Mutex
	viewers map[*viewer]struct{}
	ended   bool
	// preparedDevices holds the devices that wait for their first session, by Session.Index.
	preparedDevices map[int32]*device
}

func newDriver(ctx context.Context, environment *harness.Environment, options Options) (*driver, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	environment.RoundTrip = roundTrip
	if options.PlacedTime < 0 {
		return nil, fmt.Errorf("the placed time is %v, expected at least 0", options.PlacedTime)
	}
	titleCount := environment.Workload.Catalog.TitleCount
	for _, event := range environment.Workload.Events {
		if event.Title != nil {
			titleCount = max(titleCount, *event.Title+1)
		}
	}
	duration := time.Duration(environment.Workload.Catalog.ChunkCount()) * synthetic.ChunkDuration
	catalog, err := synthetic.NewCatalog(uint64(environment.Workload.Seed), titleCount, duration)
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", loopbackAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for the origin: %w", err)
	}
	peerAddress := loopbackAddress
	if options.PeerIP != nil {
		peerAddress = net.JoinHostPort(options.PeerIP.String(), "0")
	} else {
		environment.Recorder.AddCount(measure.HonestBanned, 0)
	}
	// A seeder serves the swarms of any generator on its host.
	if options.PeerIP != nil || environment.PartCount > 1 && !options.NoSeeding {
		environment.Book.AllowRemoteParties()
	}
	transport, err := tlstcp.New(tlstcp.Config{ListenAddress: peerAddress})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	d := &driver{
		environment: environment, options: options, catalog: catalog, transport: transport,
		originURL:  "http://" + listener.Addr().String(),
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleOriginSockets}},
		begun:      make(chan struct{}), finished: make(chan struct{}), viewers: make(map[*viewer]struct{}), preparedDevices: map[int32]*device{},
	}
	d.ctx, d.cancel = context.WithCancel(context.WithoutCancel(ctx))
	d.goroutines.Go(func() {
		if err := httpserver.Serve(d.ctx, listener, origin.NewHandler(origin.Options{Synthetic: catalog})); err != nil {
			environment.Logger.Error("the origin failed", "error", err)
		}
	})
	for _, counter := range []measure.Counter{measure.BadChunksPlayed, measure.PeerBytes, measure.StallMillis} {
		environment.Recorder.AddCount(counter, 0)
	}
	if err := d.startLiars(ctx); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// openTitle returns a title whose pages and chunks come from the origin, through link.
// The origin's bytes are added to counter.
func (d *driver) openTitle(index int, link *downlink, counter measure.Counter) (*manifest.Title, error) {
	name := synthetic.FormatName(index)
	source, err := httpsource.New(d.httpClient, origin.FormatTitleURL(d.originURL, name), nil)
	if err != nil {
		return nil, err
	}
	recordSent := func(size int) { d.environment.Recorder.AddCount(counter, int64(size)) }
	return manifest.Open(d.ctx, shapedSource{source, link, d.catalog.NewSource(index), recordSent}, name, []ed25519.PublicKey{d.catalog.PublisherKey()})
}

func (d *driver) formatSwarm(title int32) string {
	if d.options.PeerIP != nil {
		return synthetic.FormatName(int(title))
	}
	return d.environment.FormatSwarm(title)
}

// StartViewer implements harness.Driver.
func (d *driver) StartViewer(session *harness.Session) (harness.Viewer, error) {
	session.Swarm = d.formatSwarm(session.Title)
	v, err := d.newViewer(session)
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	d.viewers[v] = struct{}{}
	ended := d.ended
	d.mutex.Unlock()
	if ended {
		v.endRun()
	}
	return v, nil
}

func (d *driver) removeViewer(v *viewer) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.viewers, v)
}

func (d *driver) listViewers() []*viewer {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.viewers))
}

// samplePairs records the new pairs and the current ones, and returns the
// fraction of viewers that have an uploader. Calls must not be concurrent.
func (d *driver) samplePairs() (pairedFraction float64) {
	viewers := d.listViewers()
	var pairedCount, pairCount, newPairCount, relayedCount, lingeringCount, lingeringKbps, seedConnectionCount int64
	for _, v := range viewers {
		seedConnectionCount += v.countSeedConnections()
		if v.isLingering.Load() {
			lingeringCount++
			lingeringKbps += int64(v.session.Upload.UploadMbps * 1000)
		}
		statistics := v.peer.Statistics()
		pairedCount += int64(min(statistics.UploaderCount, 1))
		pairCount += int64(statistics.UploaderCount)
		newPairCount += statistics.PairCount - v.sampledPairCount
		relayedCount += statistics.RelayedPairCount - v.sampledRelayedCount
		v.sampledPairCount, v.sampledRelayedCount = statistics.PairCount, statistics.RelayedPairCount
	}
	d.environment.Recorder.AddCount(measure.UploaderSeconds, pairCount)
	d.environment.Recorder.AddCount(measure.PairsFormed, newPairCount)
	d.environment.Recorder.AddCount(measure.PairsRelayed, relayedCount)
	d.environment.Recorder.AddCount(measure.UploadCapacityKbps, lingeringKbps)
	d.environment.Recorder.AddCount(measure.ServingConnections, lingeringCount+seedConnectionCount)
	return float64(pairedCount) / float64(max(int64(len(viewers))-lingeringCount, 1))
}

// WaitReady implements harness.Driver. Some viewers have no uploader ahead of
// them, so it waits for most, and for pairingTimeout at most.
func (d *driver) WaitReady(ctx context.Context) error {
	for start := time.Now(); d.samplePairs() < pairedFractionToBegin && time.Since(start) < pairingTimeout; {
		if err := sleep.For(ctx, pairingPollInterval); err != nil {
			return err
		}
	}
	return sleep.For(ctx, remainingPairsDelay)
}

// BeginRun implements harness.Driver.
func (d *driver) BeginRun() {
	d.begunAt = time.Now()
	close(d.begun)
	d.goroutines.Go(func() {
		for next := time.Now().Add(time.Second / 2); sleep.Until(d.ctx, next) == nil; next = next.Add(time.Second) {
			d.samplePairs()
		}
	})
}

// EndRun implements harness.Driver.
func (d *driver) EndRun() {
	d.mutex.Lock()
	d.ended = true
	d.mutex.Unlock()
	var viewers sync.WaitGroup
	for _, v := range d.listViewers() {
		viewers.Go(v.endRun)
	}
	viewers.Wait()
	d.stopLiars()
	close(d.finished)
}

// Close implements harness.Driver.
func (d *driver) Close() {
	for _, v := range d.listViewers() {
		v.Abort()
	}
	for _, prepared := range d.preparedDevices {
		if prepared.seeder != nil {
			prepared.seeder.Abort()
		}
	}
	d.cancel()
	d.goroutines.Wait()
	d.httpClient.CloseIdleConnections()
	if err := d.transport.Close(); err != nil {
		d.environment.Logger.Warn("closing the peer listener failed", "error", err)
	}
}
