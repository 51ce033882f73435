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
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// tickInterval is the resolution of the Peer's timeouts and deadlines.
const tickInterval = 250 * time.Millisecond

// Peer is one viewer of one title. It is safe for concurrent use.
type Peer struct {
	title *manifest.Title
	// connection, client and usage are nil without a gateway.
	connection     *Connection
	client         *client.Client
	usage          *clientUsage
	ownsConnection bool
	transports     []Transport
	store          chunkStore
	policy         Policy
	network        uint32
	swarm          string
	swarmDigest    protocol.TitleDigest
	keyPair        *peerwire.KeyPair
	observer       Observer
	logger         *slog.Logger
	// ctx ends when the Peer has stopped, which closes every connection.
	ctx    context.Context
	cancel context.CancelFunc
	// pairGoroutines counts the running sources and sinks, and goroutines the rest.
	pairGoroutines, goroutines sync.WaitGroup

	// mutex guards the fields below and those of every source and sink. Its holder
	// may call the client, but not a Store, a Transport or a Conn's Read or Write.
	mutex             sync.Mutex
	closed, suspended bool
	settings          Settings
	entitlement       *payword.Entitlement
	// peersEnabled is the operator's rollout setting for the account.
	peersEnabled bool
	cache        *cacheIndex
	window       window
	origin       originState
	// waiters holds the channel that wakes each blocked read of a chunk.
	waiters map[manifest.ChunkID][]chan<- error
	// pinCounts counts the reads in progress of each chunk.
	pinCounts map[manifest.ChunkID]int
	sources   []*source
	// sinks hold an upload slot, or have reserved one, and standbySinks do not.
	sinks, standbySinks []*sink
	// planner is nil if client is, and ticket until the gateway has issued one.
	planner *pairing.Planner
	ticket  *client.Ticket
	// seenOffers holds the SentAt of recent sealed offers.
	seenOffers map[peerwire.Nonce]int64
	uplink     uploadQueue
	discovery  discovery
	exclusions exclusionList
	statistics Statistics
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
	var stored []StoredChunk
	if config.Store != nil {
		stored = slices.DeleteFunc(config.Store.List(), func(chunk StoredChunk) bool {
			return !config.Title.Contains(chunk.ID) || chunk.Size < 1 || chunk.Size > manifest.ChunkSize
		})
	}
	p := &Peer{
		title: config.Title, transports: config.Transports, store: chunkStore{backend: config.Store},
		policy: policy, network: config.Network, observer: config.Observer, swarm: cmp.Or(config.Swarm, config.Title.Name()),
		logger:   cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		settings: config.Settings, peersEnabled: true, cache: newCacheIndex(stored),
		origin:     originState{fetches: make(map[manifest.ChunkID]context.CancelFunc), isExternal: config.ExternalOrigin},
		waiters:    make(map[manifest.ChunkID][]chan<- error),
		uplink:     uploadQueue{link: cmp.Or(config.Uplink, new(Uplink))},
		exclusions: make(exclusionList),
		pinCounts:  make(map[manifest.ChunkID]int),
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	if err := p.joinConnection(&config); err != nil {
		p.cancel()
		return nil, err
	}
	p.goroutines.Go(p.runTicker)
	return p, nil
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
	evicted := p.evictLocked()
	p.maintainLocked(time.Now())
	p.mutex.Unlock()
	p.store.delete(evicted...)
	return nil
}

// SetEntitlement sets the proof with which the Peer exchanges premium tracks.
func (p *Peer) SetEntitlement(entitlement payword.Entitlement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entitlement = &entitlement
	p.discovery.announcedAt = time.Time{}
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
	defer context.AfterFunc(ctx, p.cancel)()
	p.pairGoroutines.Wait()
	p.cancel()
	p.goroutines.Wait()
	if p.client == nil {
		return nil
	}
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
		p.connection.detachPeer()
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
	for id := range p.waiters {
		p.wakeWaitersLocked(id, ErrClosed)
	}
	return wasOpen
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
			p.maintainLocked(time.Now())
			p.mutex.Unlock()
		}
	}
}

// maintainLocked applies all timeouts and settings.
func (p *Peer) maintainLocked(now time.Time) {
	p.maintainSinksLocked(now)
	p.maintainSourcesLocked(now)
	p.announceLocked(now)
	p.updatePairsLocked(now)
	p.scheduleLocked(now)
}

// canShareLocked reports whether the Peer may take part in the swarm of the
// track that it plays.
func (p *Peer) canShareLocked() bool {
	return p.client != nil && len(p.transports) > 0 && !p.closed && !p.suspended && p.peersEnabled && !p.settings.OriginOnly &&
		p.window.started && (!p.getTrackLocked().Premium || p.isEntitledLocked(time.Now()))
}

func (p *Peer) getTrackLocked() *manifest.Track { return &p.title.Tracks()[p.window.cursor.Track] }

// findTransport returns the preferred Transport whose kind is in the set kinds, or nil.
func (p *Peer) findTransport(kinds uint8) Transport {
	for _, transport := range p.transports {
		if uint8(transport.Kind())&kinds != 0 {
			return transport
		}
	}
	return nil
}
