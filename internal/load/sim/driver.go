// Package sim is the load driver that runs the whole system: every viewer is a
// peer.Peer with a player, its own manifest, link and gateway connection, and every
// chunk is sent and hashed.
//
// In a workload with a network, the links are those of package internet. Otherwise, the
// viewers of one generator process share an origin and a TLS listener on loopback.
package sim

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/liar"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// filesPerViewer covers a gateway connection, both ends of about four pairs and
	// of a share of the origin's connections.
	filesPerViewer        = 12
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
	// FixedRateFraction, if positive, switches the rate controller off in a workload with a network.
	// Each uploader then sends at this fraction of its uplink's capacity, which no real peer knows.
	FixedRateFraction float64
}

// validate returns an error if an option is out of range or does not apply to the run.
func (o Options) validate(source *workload.Workload, generatorCount int) error {
	switch hasNetwork := source.Network != nil; {
	case o.PlacedTime < 0:
		return fmt.Errorf("the placed time is %v, expected at least 0", o.PlacedTime)
	case !(o.FixedRateFraction >= 0 && o.FixedRateFraction <= 1):
		return fmt.Errorf("--fixed-rate is %v, expected 0 to 1", o.FixedRateFraction)
	case !hasNetwork && o.FixedRateFraction > 0:
		return errors.New("--fixed-rate needs a workload with a network: without one, the rate is always fixed")
	case hasNetwork && o.Pairs != network.Pairs{}:
		return errors.New("the workload's network decides which pairs connect and when: omit --unreachable-pairs and --connect-delay")
	case hasNetwork && o.PeerIP != nil:
		return errors.New("the workload's network connects only the viewers of one process: omit --peer-ip")
	case hasNetwork && generatorCount > 1 && !o.NoSeeding:
		return fmt.Errorf("the workload's network connects only the viewers of one process, and a seeder serves those of "+
			"all %d generators: use one worker with one generator, or add --no-seeding", generatorCount)
	}
	return o.Validate()
}

// NewDefinition returns the sim driver. It reads options when a run starts.
func NewDefinition(options *Options) harness.Definition {
	return harness.Definition{
		Name: "sim", FilesPerViewer: filesPerViewer, SupportsLinger: true,
		UsesOneGenerator: func(source *workload.Workload) bool { return source.Network != nil },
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
	// internet is set in a workload with a network, and loopback in any other.
	internet *internet.Internet
	loopback *loopback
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
	source := environment.Workload
	if err := options.validate(source, environment.PartCount); err != nil {
		return nil, err
	}
	environment.RoundTrip = roundTrip
	catalog, err := buildCatalog(source, environment.Part.TitleCount)
	if err != nil {
		return nil, err
	}
	if options.PeerIP == nil {
		environment.Recorder.AddCount(measure.HonestBanned, 0)
	}
	// A seeder serves the swarms of any generator on its host.
	if options.PeerIP != nil || environment.PartCount > 1 && !options.NoSeeding {
		environment.Book.AllowRemoteParties()
	}
	d := &driver{
		environment: environment, options: options, catalog: catalog,
		begun: make(chan struct{}), finished: make(chan struct{}), viewers: make(map[*viewer]struct{}), preparedDevices: map[int32]*device{},
	}
	if source.Network == nil {
		if d.loopback, err = startLoopback(ctx, catalog, options.PeerIP, environment.Logger); err != nil {
			return nil, err
		}
	}
	d.ctx, d.cancel = context.WithCancel(context.WithoutCancel(ctx))
	if source.Network != nil {
		d.startInternet()
	}
	for _, counter := range []measure.Counter{measure.BadChunksPlayed, measure.PeerBytes, measure.StallMillis} {
		environment.Recorder.AddCount(counter, 0)
	}
	if err := d.startLiars(ctx); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func buildCatalog(source *workload.Workload, titleCount int) (*synthetic.Catalog, error) {
	duration := convertPosition(source.Catalog.ChunkCount())
	if !source.HasSegments() {
		return synthetic.NewCatalog(uint64(source.Seed), titleCount, duration)
	}
	var bitsPerSecond []float64
	for _, rendition := range source.ListRenditions() {
		bitsPerSecond = append(bitsPerSecond, rendition.Mbps*1e6)
	}
	return synthetic.NewRenditionCatalog(uint64(source.Seed), titleCount, duration, bitsPerSecond)
}

func (d *driver) startInternet() {
	environment := d.environment
	d.internet = internet.New(environment.Workload, func(lag time.Duration) {
		environment.Recorder.AddSample(time.Now(), measure.NetworkLag, lag)
	})
	environment.FindSourceAddress = func(viewerIndex int32) netip.Addr {
		return internet.DrawProfile(environment.Workload, viewerIndex, 0).ComputeAddress()
	}
	d.goroutines.Go(func() { d.internet.Run(d.ctx) })
}

// openTitle returns a title whose pages and chunks come from the origin, through access.
// The origin's bytes are added to counter.
func (d *driver) openTitle(index int, access link, counter measure.Counter) (title *manifest.Title, source shapedSource, err error) {
	name, memory := synthetic.FormatName(index), d.catalog.NewSource(index)
	source = shapedSource{origin: memory, link: access, memory: memory, recordSent: func(size int) {
		d.environment.Recorder.AddCount(counter, int64(size))
	}}
	if d.loopback != nil {
		if source.origin, err = d.loopback.openSource(name); err != nil {
			return nil, source, err
		}
	}
	title, err = manifest.Open(d.ctx, source, name, []ed25519.PublicKey{d.catalog.PublisherKey()})
	return title, source, err
}

func (d *driver) formatSwarm(title int32) string {
	if d.options.PeerIP != nil {
		return synthetic.FormatName(int(title))
	}
	return d.environment.FormatSwarm(title)
}

// StartViewer implements harness.Driver.
func (d *driver) StartViewer(session *harness.Session) (harness.Viewer, error) {
	first, err := d.startTitle(session, nil)
	if err != nil {
		return nil, err
	}
	return &page{client: first.getClient(), waitForViewer: func() *viewer { return first }}, nil
}

// startTitle starts the viewer of session. previous is that of the session's last title, or nil.
func (d *driver) startTitle(session *harness.Session, previous *viewer) (*viewer, error) {
	session.Swarm = d.formatSwarm(session.Title)
	v, err := d.newViewer(session, previous)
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
	if d.internet != nil {
		now := time.Now()
		pairBytes, sameISPBytes := d.internet.TakePairBytes()
		d.environment.Recorder.AddCountAt(now, measure.PairBytes, pairBytes)
		d.environment.Recorder.AddCountAt(now, measure.SameISPBytes, sameISPBytes)
	}
	return float64(pairedCount) / float64(max(int64(len(viewers))-lingeringCount, 1))
}

// WaitReady implements harness.Driver. Some viewers have no uploader ahead of
// them, so it waits for most, and for pairingTimeout at most.
func (d *driver) WaitReady(ctx context.Context) error {
	if len(d.listViewers()) == 0 {
		return nil
	}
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
		v.abort()
	}
	for _, prepared := range d.preparedDevices {
		if prepared.seeder != nil {
			prepared.seeder.Abort()
		}
	}
	d.cancel()
	d.goroutines.Wait()
	if d.loopback != nil {
		d.loopback.close()
	}
}
