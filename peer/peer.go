// Package peer plays one title from other viewers and the origin, and uploads
// its cache for credit.
//
// A player calls [Peer.ReadChunk]. Urgent chunks come from the origin and later
// ones from paid peers, so playback never waits for a gateway, a broker, funds
// or a peer. Every chunk is verified against the manifest before it is cached,
// played or paid for. Package client holds the rules for paying and earning.
//
// A pair is one connection in one direction. Seen from this Peer, a source is a
// pair in which it downloads, and a sink is one in which it uploads. Tokens thus
// travel against the flow of chunks and never queue behind them.
package peer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
)

// tickInterval is the resolution of the Peer's timeouts and deadlines.
const tickInterval = 250 * time.Millisecond

// Peer is one viewer of one title. It is safe for concurrent use.
type Peer struct {
	environment
	// connection is nil without a gateway.
	connection     *Connection
	ownsConnection bool

	// Each part points only to those above it. The Peer's methods, the sources and the
	// sinks pass events to them.
	cache      *chunkCache
	origin     *originFetcher
	uploader   *uploader
	downloader *downloader
	announcer  *announcer
	election   *seederElection
	scheduler  *scheduler
	seenOffers replayFilter
	liveness   livenessMonitor
}

// New returns a Peer. It does not wait for the gateway, and joins the swarm at
// the first ReadChunk. The caller must call Close or Abort.
func New(config Config) (*Peer, error) {
	policy, err := config.Policy.resolve()
	if err = errors.Join(err, config.Settings.validate()); err != nil {
		return nil, err
	}
	if config.Title == nil {
		return nil, errors.New("peer.Config.Title is nil")
	}
	p := &Peer{seenOffers: make(replayFilter), environment: environment{
		title: config.Title, transports: config.Transports, policy: policy, observer: config.Observer,
		logger:   cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		settings: config.Settings, peersEnabled: true, exclusions: make(exclusionList),
		reporter: reporter{pending: client.Report{Platform: config.Platform}},
	}}
	p.createParts(&config)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	if err := p.joinConnection(&config); err != nil {
		p.cancel()
		return nil, err
	}
	p.goroutines.Go(p.runTicker)
	return p, nil
}

func (p *Peer) createParts(config *Config) {
	env := &p.environment
	p.cache = newChunkCache(env, config.Store)
	p.origin = &originFetcher{
		env: env, cache: p.cache, storeChunk: p.storeChunk,
		fetches: make(map[manifest.ChunkID]context.CancelFunc), isExternal: config.ExternalOrigin,
	}
	p.uploader = &uploader{env: env, cache: p.cache, uploadQueue: uploadQueue{link: config.getUplink()}}
	p.downloader = &downloader{env: env, cache: p.cache, origin: p.origin}
	p.announcer = &announcer{
		env: env, cache: p.cache, origin: p.origin, uploader: p.uploader, downloader: p.downloader, broadcastStatusLocked: p.broadcastStatusLocked,
		swarm: cmp.Or(config.Swarm, config.Title.Name()), network: config.Network,
	}
	p.election = &seederElection{env: env, cache: p.cache, uploader: p.uploader, downloader: p.downloader}
	p.scheduler = &scheduler{env: env, cache: p.cache, origin: p.origin, downloader: p.downloader, election: p.election}
	p.origin.scheduleLocked = p.scheduler.scheduleLocked
}

// Client returns the gateway client, for balances and spending, or nil if the Peer has none.
func (p *Peer) Client() *client.Client { return p.client }

// Settings returns the current settings.
func (p *Peer) Settings() Settings {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.settings
}

// UpdateSettings applies settings. Chunks in transit are completed and paid for.
func (p *Peer) UpdateSettings(settings Settings) error {
	if err := settings.validate(); err != nil {
		return err
	}
	p.mutex.Lock()
	p.settings = settings
	evicted := p.cache.evictLocked()
	p.maintainLocked(time.Now())
	p.mutex.Unlock()
	p.cache.store.delete(evicted...)
	if p.connection != nil {
		p.connection.limitEarlierPeers()
	}
	return nil
}

// SetEntitlement sets the proof with which the Peer exchanges premium tracks.
func (p *Peer) SetEntitlement(entitlement payword.Entitlement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.credentials.entitlement = &entitlement
	p.announcer.announcedAt = time.Time{}
}

// Close ends every pair in order, so that all delivered chunks are paid for,
// and then redeems the earnings. If ctx ends first, the
// remaining tokens stay in the wallet.
func (p *Peer) Close(ctx context.Context) error {
	if !p.markClosed() {
		return ErrClosed
	}
	p.mutex.Lock()
	p.maintainLocked(time.Now())
	p.mutex.Unlock()
	defer p.uploader.link.Counter.saveChanges()
	hasConnection := p.connection != nil && !p.isHandedOver()
	if hasConnection {
		p.connection.stopEarlierPeers()
	}
	defer context.AfterFunc(ctx, p.cancel)()
	p.pairGoroutines.Wait()
	p.cancel()
	p.goroutines.Wait()
	if !hasConnection {
		return nil
	}
	p.mutex.Lock()
	p.sendReportLocked()
	p.mutex.Unlock()
	return p.leaveConnection(ctx)
}

// Abort stops the Peer and its connection as a crash would: it sends nothing and saves nothing.
func (p *Peer) Abort() {
	// The mutex keeps a tick from ending the pairs in order meanwhile.
	p.mutex.Lock()
	if p.client != nil {
		p.client.Abort()
	}
	p.cancel()
	p.mutex.Unlock()
	if p.markClosed() && p.connection != nil {
		p.connection.abortEarlierPeers()
		p.connection.detachPeer(p)
	}
	p.pairGoroutines.Wait()
	p.goroutines.Wait()
}

// markClosed fails all reads and reports whether the Peer was open.
func (p *Peer) markClosed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wasOpen := !p.closed
	p.closed = true
	p.failReadsLocked()
	return wasOpen
}

func (p *Peer) failReadsLocked() {
	for id := range p.cache.waiters {
		p.cache.wakeWaitersLocked(id, ErrClosed)
	}
}

func (p *Peer) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
			p.mutex.Lock()
			now := time.Now()
			p.detectSleepLocked(now)
			p.maintainLivenessLocked(now)
			p.maintainLocked(now)
			p.mutex.Unlock()
		}
	}
}

// maintainLocked applies all timeouts and settings.
func (p *Peer) maintainLocked(now time.Time) {
	p.uploader.maintainSinksLocked(now)
	p.downloader.maintainSourcesLocked(now)
	p.announcer.announceLocked(now)
	p.downloader.updatePairsLocked(now)
	p.election.electAfterHandOverLocked(now)
	p.scheduler.scheduleLocked(now)
}
