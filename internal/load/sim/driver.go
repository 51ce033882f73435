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

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/httpserver"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/origin"
	"github.com/novellastream/chunkpay/internal/origin/synthetic"
	"github.com/novellastream/chunkpay/internal/sleep"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/payword"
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
)

// Options varies the peers and their network. The zero value is the default
// peer on a network in which every pair connects.
type Options struct {
	Policy    peer.Policy
	ReadAhead time.Duration
	// Pairs.ConnectDelay applies if it exceeds that of the TCP and TLS handshakes.
	network.Pairs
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
	// begun is closed at second 0, and finished after the last second.
	begun, finished chan struct{}
	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup

	mutex   sync.Mutex
	viewers map[*viewer]struct{}
	ended   bool
	// cheaters holds the client of every cheater's session so far.
	cheaters []*client.Client
}

func newDriver(ctx context.Context, environment *harness.Environment, options Options) (*driver, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	environment.RoundTrip = roundTrip
	titleCount := 1
	for _, viewer := range environment.Part.Viewers {
		titleCount = max(titleCount, int(viewer.Title)+1)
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
		environment.Book.AllowRemoteParties()
	} else {
		environment.Recorder.AddCount(measure.HonestBanned, 0)
	}
	transport, err := tlstcp.New(tlstcp.Config{ListenAddress: peerAddress})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	d := &driver{
		environment: environment, options: options, catalog: catalog, transport: transport,
		originURL:  "http://" + listener.Addr().String(),
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleOriginSockets}},
		begun:      make(chan struct{}), finished: make(chan struct{}), viewers: make(map[*viewer]struct{}),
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

// StartViewer implements harness.Driver.
func (d *driver) StartViewer(session *harness.Session) (harness.Viewer, error) {
	if d.options.PeerIP != nil {
		session.Swarm = synthetic.FormatName(int(session.Title))
	}
	v, err := d.newViewer(session)
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	d.viewers[v] = struct{}{}
	if session.Behavior != workload.Honest {
		d.cheaters = append(d.cheaters, v.Client())
	}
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

// isHonest reports whether account belongs to no cheater. A cheater may have exited
// by the time that its last chunk is verified.
func (d *driver) isHonest(account payword.AccountID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !slices.ContainsFunc(d.cheaters, func(cheater *client.Client) bool { return cheater.Account() == account })
}

// samplePairs records the new pairs and the current ones, and returns the
// fraction of viewers that have an uploader. Calls must not be concurrent.
func (d *driver) samplePairs() (pairedFraction float64) {
	viewers := d.listViewers()
	var pairedCount, pairCount, newPairCount, lingeringCount, lingeringKbps int64
	for _, v := range viewers {
		if v.isLingering.Load() {
			lingeringCount++
			lingeringKbps += int64(v.session.Upload.UploadMbps * 1000)
		}
		statistics := v.peer.Statistics()
		pairedCount += int64(min(statistics.UploaderCount, 1))
		pairCount += int64(statistics.UploaderCount)
		newPairCount += statistics.PairCount - v.sampledPairCount
		v.sampledPairCount = statistics.PairCount
	}
	d.environment.Recorder.AddCount(measure.UploaderSeconds, pairCount)
	d.environment.Recorder.AddCount(measure.PairsFormed, newPairCount)
	d.environment.Recorder.AddCount(measure.UploadCapacityKbps, lingeringKbps)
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
	return nil
}

// BeginRun implements harness.Driver.
func (d *driver) BeginRun() {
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
	close(d.finished)
}

// Close implements harness.Driver.
func (d *driver) Close() {
	for _, v := range d.listViewers() {
		v.Abort()
	}
	d.cancel()
	d.goroutines.Wait()
	d.httpClient.CloseIdleConnections()
	if err := d.transport.Close(); err != nil {
		d.environment.Logger.Warn("closing the peer listener failed", "error", err)
	}
}
