package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/seed"
)

const (
	// initialReadAhead keeps an initial viewer from buying chunks before second 0. It is also the interval of its reads.
	initialReadAhead = 3 * time.Second
	// corruptUploadMbps is the least upload rate of a corrupt_chunk cheater.
	corruptUploadMbps = 20
)

// viewer is one title of a session: a peer and the player that reads from it.
type viewer struct {
	*device
	driver   *driver
	session  *harness.Session
	peer     *peer.Peer
	settings peer.Settings
	player   player
	// connection is nil unless the session switches its title. Otherwise the peer owns its connection.
	connection *peer.Connection
	// nonpayer is nil unless the viewer is one. Its peer then has no client.
	nonpayer *nonpayer

	// These are the PairCount and RelayedPairCount of the peer at the driver's last sample.
	sampledPairCount, sampledRelayedCount int64
	// isLingering is set once playback has ended and the device only uploads.
	isLingering atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// stopPlayer returns after the current run of play has.
	stopPlayer func()
	// unplayedSize is the result of the last run of play. It is valid after stopPlayer.
	unplayedSize int64
	// discardedSize is the sum of unplayedSize over the runs that a seek ended.
	discardedSize int64
	// finished is set once the playback figures are recorded.
	finished bool
}

// newViewer takes over the device and the connection of previous, unless that is nil.
func (d *driver) newViewer(session *harness.Session, previous *viewer) (*viewer, error) {
	v := &viewer{driver: d, session: session}
	var err error
	if previous != nil {
		v.device, v.connection, v.nonpayer = previous.device, previous.connection, previous.nonpayer
	} else if v.device, err = d.takeDevice(session); err != nil {
		return nil, err
	}
	v.settings = peer.Settings{UploadBitsPerSecond: v.uploadLimit, CacheSize: getCacheSize(session), ReadAhead: d.options.ReadAhead}
	title, origin, err := d.openTitle(int(session.Title), v.link, measure.OriginBytes)
	if err != nil {
		return nil, err
	}
	clientConfig := session.Client
	d.observeFirstChains(session, &clientConfig.Observer)
	var transport peer.ReachabilityReporter = countingTransport{v.link, d.environment.Recorder}
	config := peer.Config{
		Title: title, Swarm: session.Swarm, Client: &clientConfig, Policy: d.options.Policy,
		Uplink: &v.uplink, Observer: d.buildObserver(session), Logger: d.environment.Logger,
	}
	v.player = chunkPlayer{v}
	if d.environment.Workload.HasSegments() {
		v.player = &segmentPlayer{v, origin, newRenditionPlan(d.environment.Workload, v.profile, session.Kind.IsInitial())}
		config.ExternalOrigin = true
	}
	switch session.Behavior { //nolint:exhaustive // The harness runs the other cheaters.
	case workload.CorruptChunk:
		v.settings.UploadBitsPerSecond = max(v.settings.UploadBitsPerSecond, corruptUploadMbps*1e6)
		transport = corruptingTransport{transport, d.environment.Recorder}
	case workload.Nonpayer:
		config.Client = nil
		if v.nonpayer == nil {
			if v.nonpayer, err = d.newNonpayer(clientConfig, v.getTrackIndex(), transport); err != nil {
				return nil, err
			}
		}
		v.nonpayer.start(d, title, session.Swarm)
	}
	config.Transports, config.Settings = []peer.Transport{transport}, v.settings
	if session.Kind == schedule.Resume {
		config.Settings.ReadAhead = initialReadAhead
	}
	config.Store = &regeneratingStore{catalog: d.catalog, title: int(session.Title), initial: v.findInitialRange()}
	if v.seeder != nil {
		config.Store = v.seeder.OverlayStore(title, config.Store)
	}
	if err = v.startPeer(config); err != nil {
		return nil, fmt.Errorf("viewer %d: %w", session.Index, err)
	}
	if v.seeder != nil {
		v.seeder.SetPlayer(v.peer)
	}
	switch session.Kind {
	case schedule.Resume:
		v.startPlayer(v.resume)
	case schedule.Linger:
		v.stopPlayer = func() {}
		v.beginLinger()
	default:
		v.startPlayer(func(ctx context.Context) {
			if sleep.For(ctx, roundTrip) == nil { // The fetch of the manifest's root.
				v.play(ctx, session.Position, session.DueAt)
			}
		})
	}
	return v, nil
}

// getTrackIndex returns the viewer's own rendition.
func (v *viewer) getTrackIndex() uint16 { return uint16(v.profile.Rendition) }

func (v *viewer) getTrack() *synthetic.Track { return v.driver.catalog.GetTrack(v.getTrackIndex()) }

// findInitialRange returns the chunks that an initial viewer has cached when the run begins.
func (v *viewer) findInitialRange() peer.Range {
	if !v.session.Kind.IsInitial() {
		return peer.Range{}
	}
	track, readEnd := v.getTrack(), convertPosition(v.session.Position)+v.player.getInitialBuffer()
	var start, end uint32
	if v.session.Kind == schedule.Linger {
		start, end = track.FindChunk(max(convertPosition(v.session.Position)-v.session.Played, 0)), track.FindChunk(readEnd)
	} else {
		floorEnd := convertPosition(v.session.Position) + cmp.Or(v.driver.options.Policy.UrgentWindow, peer.DefaultUrgentWindow)
		end = track.FindChunk(max(floorEnd, readEnd+2*track.SegmentDuration))
	}
	count := uint32(min(int64(end-start), v.settings.CacheSize/int64(track.ChunkSize)))
	return peer.Range{First: manifest.ChunkID{Track: v.getTrackIndex(), Index: end - count}, Count: count}
}

func (d *driver) buildObserver(session *harness.Session) peer.Observer {
	environment := d.environment
	return peer.Observer{
		CommitmentAccepted: environment.Book.RecordOpened,
		TokenSent:          func(payment client.Payment) { environment.Book.RecordPaymentSent(payment.Chain, payment.Index) },
		TokenAccepted:      func(payment client.Payment) { environment.Book.RecordPaymentAccepted(payment.Chain, payment.Index) },
		Banned: func(account payword.AccountID, cause error) {
			if session.Behavior == workload.Honest && d.options.PeerIP == nil && environment.Book.IsHonest(account) {
				environment.Recorder.AddCount(measure.HonestBanned, 1)
				environment.Logger.Error("an honest peer was banned", "account", account, "cause", cause)
			}
		},
	}
}

func (v *viewer) startPlayer(run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var player sync.WaitGroup
	player.Go(func() { run(ctx) })
	v.stopPlayer = func() {
		cancel()
		player.Wait()
	}
}

// resume keeps an initial viewer at its position, where it pairs, until second 0.
func (v *viewer) resume(ctx context.Context) {
	track := v.getTrack()
	next := track.FindChunk(convertPosition(v.session.Position) + v.player.getInitialBuffer())
	for begun := false; !begun; {
		if v.player.getInitialBuffer() > 0 {
			v.peer.SetPlayhead(convertPosition(v.session.Position))
		}
		id := manifest.ChunkID{Track: v.getTrackIndex(), Index: min(next, track.ChunkCount-1)}
		if _, err := v.readChunk(ctx, id); ctx.Err() != nil || errors.Is(err, peer.ErrClosed) {
			return
		}
		select {
		case <-v.driver.begun:
			begun = true
		case <-ctx.Done():
		case <-time.After(initialReadAhead):
		}
	}
	// The offset keeps the clocks of the initial viewers out of phase.
	if sleep.For(ctx, rand.N(synthetic.ChunkDuration)) == nil && v.peer.UpdateSettings(v.settings) == nil {
		v.play(ctx, v.session.Position, time.Time{})
	}
}

func (v *viewer) play(ctx context.Context, position uint32, requestedAt time.Time) {
	v.unplayedSize = v.player.play(ctx, convertPosition(position), requestedAt)
}

func (v *viewer) getClient() *client.Client {
	if v.nonpayer != nil {
		return v.nonpayer.client
	}
	return v.peer.Client()
}

func (v *viewer) seek(position uint32) {
	requestedAt := time.Now()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.finished {
		v.stopPlayer()
		v.discardedSize, v.unplayedSize = v.discardedSize+v.unplayedSize, 0
		v.startPlayer(func(ctx context.Context) { v.play(ctx, position, requestedAt) })
	}
}

// stopPlayback stops the player, and the requests of a nonpayer.
func (v *viewer) stopPlayback() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.stopPlayer()
	if v.nonpayer != nil {
		v.nonpayer.stop()
	}
}

// recordPlayback records the fetched and the wasted bytes, once. The buffer of a
// viewer that is still watching at the end of the run is not waste.
func (v *viewer) recordPlayback(stillWatching bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.finished {
		return
	}
	v.finished = true
	statistics, recorder := v.peer.Statistics(), v.driver.environment.Recorder
	fetched := statistics.OriginBytes + statistics.PeerBytes
	wasted := fetched - statistics.ReadBytes + v.discardedSize
	if stillWatching {
		wasted -= statistics.BufferedBytes
	} else {
		wasted += v.unplayedSize
	}
	recorder.AddCount(measure.FetchedBytes, fetched)
	recorder.AddCount(measure.WastedBytes, min(wasted, fetched))
}

// countBilledBytes returns the uploaded bytes, with those of each pair rounded up to whole tokens.
func countBilledBytes(statistics peer.Statistics) int64 {
	return statistics.TokensOwed * payword.ChunkSize
}

// recordExit records the figures of a session whose peer and seeder have stopped.
func (v *viewer) recordExit() {
	v.recordTitle()
	v.driver.recordSeeding(v.device, v.session)
}

// recordTitle records the figures of a peer that has stopped.
func (v *viewer) recordTitle() {
	v.recordPlayback(false)
	statistics, recorder := v.peer.Statistics(), v.driver.environment.Recorder
	switch v.session.Behavior { //nolint:exhaustive // The other cheaters upload like honest viewers.
	case workload.Honest:
		recorder.AddCount(measure.HonestBytesServed, countBilledBytes(statistics))
	case workload.CorruptChunk:
		recorder.AddCheaterResult(workload.CorruptChunk, measure.CheaterResult{Gain: int64(statistics.Earned)})
	}
	v.driver.removeViewer(v)
}

func (v *viewer) beginLinger() {
	if v.isLingering.Swap(true) {
		return
	}
	v.recordPlayback(false)
	if v.seeder == nil || !v.seeder.KeepServing(v.peer, nil) {
		v.peer.StopPlayback()
	}
}

func (v *viewer) leave(ctx context.Context) error {
	v.stopPlayback()
	if v.session.Linger > 0 && v.nonpayer == nil {
		v.beginLinger()
		select {
		case <-time.After(v.session.Linger):
		case <-v.driver.finished:
		case <-ctx.Done():
		}
	}
	defer v.recordExit()
	if v.nonpayer != nil {
		return errors.Join(v.peer.Close(ctx), v.nonpayer.client.Close(ctx))
	}
	var errs []error
	if v.seeder != nil {
		errs = append(errs, v.seeder.Close(ctx))
	}
	if err := v.peer.Close(ctx); !errors.Is(err, peer.ErrClosed) { // The seeder closes a peer that it has kept.
		errs = append(errs, err)
	}
	if v.connection != nil {
		errs = append(errs, v.connection.Close(ctx))
	}
	return errors.Join(errs...)
}

func (v *viewer) abort() {
	v.getClient().Abort()
	v.stopPlayback()
	v.peer.Abort()
	if v.seeder != nil {
		v.seeder.Abort()
	}
	v.recordExit()
}

// endRun stops the viewer's playback and payments at the end of the run.
func (v *viewer) endRun() {
	v.stopPlayback()
	v.recordPlayback(true)
	// The updates cannot fail: the settings are valid.
	if v.seeder != nil {
		_ = v.seeder.UpdateSettings(seed.Settings{})
	}
	_ = v.peer.UpdateSettings(peer.Settings{OriginOnly: true, ReadAhead: initialReadAhead})
}
