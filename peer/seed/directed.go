package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// The Seeder asks for a range when the link's spare rate, averaged over
	// spareTimeConstant, is at least minSpareFraction of its rate. A player that has just
	// started or sought is idle only until its cache has grown, so its average is longer.
	spareTimeConstant, playingSpareTimeConstant = 16 * time.Second, time.Minute
	minSpareFraction                            = 0.35
	// The spare rate of a slow link that is in use is mostly an error of its estimate, and cannot repay a range.
	// So a link needs minSpareRate, in bit/s, unless at least unusedSpareFraction of its rate is spare.
	// A link below minSeedingRate serves a range too slowly, and its own title soon fills it again.
	minSpareRate, unusedSpareFraction, minSeedingRate = 9e6, 0.9, 4e6
	// The interval between requests doubles while the tracker has no range, unless they wait for the periodic frame.
	minRequestInterval, maxRequestInterval = 30 * time.Second, 5 * time.Minute
	requestTimeout                         = 20 * time.Second
	// minRetentionTime is the time that a range has for finding its downloaders. After
	// it, one that uses less than replacedFraction of the link may be replaced.
	minRetentionTime = 90 * time.Second
	replacedFraction = 0.15
	// The expected time online is playingOnlineTime during playback. After it, it is
	// the time since, and at least minOnlineTime. Without playback it is maxOnlineTime.
	minOnlineTime, playingOnlineTime, maxOnlineTime = 2 * time.Minute, 15 * time.Minute, time.Hour
	// earlyAnnounceCount is the number of fetched chunks with which serving begins.
	earlyAnnounceCount = 96
	// While the player has less than lowBufferTime, a fetch waits lowBufferDelay for each chunk.
	lowBufferTime, lowBufferDelay = 2 * time.Second, time.Second
)

var errSeedingStopped = errors.New("the settings do not allow seeding")

// runSeeding fetches one range at a time, until ctx ends.
func (s *Seeder) runSeeding(ctx context.Context) {
	stored := storedTitles{bySlot: slices.Clone(s.config.StoredTitles)}
	premieres := premiereState{draws: map[string]float64{}}
	interval, requestAt := minRequestInterval, time.Time{}
	for ; ctx.Err() == nil; _ = sleep.For(ctx, tickInterval) {
		if s.resumeStoredTitles(ctx, &stored) {
			premieres.nextReadAt = time.Time{} // The list says how long to keep the title.
		}
		s.placePremieres(ctx, &premieres)
		if time.Now().Before(requestAt) {
			continue
		}
		offer, canOffer := s.buildOffer(time.Now())
		if !canOffer {
			continue
		}
		isAssigned, err := s.seedAssignedRange(ctx, offer)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("seeding failed", "error", err)
		}
		if isAssigned && err == nil {
			interval = minRequestInterval
		}
		requestAt = time.Now().Add(interval + rand.N(interval/2))
		if !offer.canWait {
			interval = min(2*interval, maxRequestInterval)
		}
	}
}

// findSlotLocked returns a free slot, or else that of the seeded range which uploads
// least, if that may be replaced. It returns noSlot if there is neither.
func (s *Seeder) findSlotLocked(maxReplacedRate float64, now time.Time) (slot int, replaced *holding) {
	for slot := range s.getMaxTitlesLocked() {
		index := slices.IndexFunc(s.holdings, func(h *holding) bool { return h.slot == slot })
		if index < 0 {
			return slot, nil
		}
		if h := s.holdings[index]; now.After(h.keptUntil) && h.uploadRate < maxReplacedRate {
			replaced, maxReplacedRate = h, h.uploadRate
		}
	}
	if replaced == nil {
		return noSlot, nil
	}
	return replaced.slot, replaced
}

// countFreeBytesLocked returns the cache that the seeded ranges other than replaced leave.
func (s *Seeder) countFreeBytesLocked(replaced *holding) int64 {
	size := s.getCacheLimitLocked()
	for _, h := range s.holdings {
		if h.slot != noSlot && h != replaced {
			size -= h.maxSize
		}
	}
	return size
}

// rangeOffer is a request for a range, with the slot that the range would take.
type rangeOffer struct {
	protocol.FindSeedRange
	slot     int
	replaced *holding
	// canWait is set during playback. Afterwards, the device may be gone before the periodic frame.
	canWait bool
	// client is nil if no Peer is connected.
	client *client.Client
}

// isIdleLocked reports whether the link has had enough of its rate to spare for a range, and still has.
func (s *Seeder) isIdleLocked() bool {
	rate, spareRate := s.config.Uplink.MeasureRate(s.settings.UploadBitsPerSecond)
	return hasRoomForRange(float64(rate), float64(spareRate), s.spareRate)
}

func hasRoomForRange(rate, spareRate, meanSpareRate float64) bool {
	lastingSpareRate, isUnused := min(meanSpareRate, spareRate), spareRate >= unusedSpareFraction*rate && rate >= minSeedingRate
	return lastingSpareRate >= minSpareFraction*rate && (isUnused || lastingSpareRate >= minSpareRate)
}

func (s *Seeder) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isIdleLocked()
}

func (s *Seeder) buildOffer(now time.Time) (offer rangeOffer, canOffer bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rate, spareRate := s.config.Uplink.MeasureRate(s.settings.UploadBitsPerSecond)
	offer.slot, offer.replaced = s.findSlotLocked(replacedFraction*float64(rate), now)
	size := min(s.countFreeBytesLocked(offer.replaced), s.budget.getAvailable(now))
	if !s.settings.canSeed() || !s.isIdleLocked() || offer.slot == noSlot || size < minAnnouncedLength*manifest.ChunkSize {
		return offer, false
	}
	onlineTime := maxOnlineTime
	if s.player != nil {
		onlineTime, offer.canWait = playingOnlineTime, true
	} else if !s.playbackEndedAt.IsZero() {
		onlineTime = min(max(now.Sub(s.playbackEndedAt), minOnlineTime), maxOnlineTime)
	}
	offer.FindSeedRange = protocol.FindSeedRange{
		SpareKbps:     uint32(min(spareRate/1000, math.MaxUint32)),
		OnlineSeconds: uint16(onlineTime.Seconds()), MaxChunkCount: uint16(size / manifest.ChunkSize),
		Reachability: s.findReachabilityLocked(),
	}
	offer.client = s.findConnectedClientLocked()
	return offer, offer.client != nil || s.config.Client != nil
}

// findReachabilityLocked returns that of any running Peer, since they share the device, or else the zero value.
func (s *Seeder) findReachabilityLocked() protocol.Reachability {
	if s.player != nil {
		return s.player.Reachability()
	}
	if len(s.holdings) > 0 {
		return s.holdings[0].peer.Reachability()
	}
	return protocol.Reachability{}
}

func (s *Seeder) findConnectedClientLocked() *client.Client {
	var clients []*client.Client
	if s.player != nil {
		clients = append(clients, s.player.Client())
	}
	for _, h := range s.holdings {
		clients = append(clients, h.peer.Client())
	}
	if index := slices.IndexFunc(clients, func(c *client.Client) bool { return c != nil && c.Connected() }); index >= 0 {
		return clients[index]
	}
	return nil
}

func (s *Seeder) requestRange(ctx context.Context, offer rangeOffer) (assigned protocol.SeedRange, err error) {
	ctx, cancel := context.WithTimeout(ctx, client.ExchangeInterval+requestTimeout)
	defer cancel()
	if offer.client == nil {
		if offer.client, err = client.New(*s.config.Client); err != nil {
			return assigned, err
		}
		defer offer.client.Abort()
	}
	if assigned, err = offer.client.FindSeedRange(ctx, offer.FindSeedRange, offer.canWait); err != nil {
		return assigned, fmt.Errorf("ask the tracker for a range: %w", err)
	}
	return assigned, nil
}

func (s *Seeder) seedAssignedRange(ctx context.Context, offer rangeOffer) (isAssigned bool, err error) {
	assigned, err := s.requestRange(ctx, offer)
	// The answer may have waited for the periodic frame, and downloaders may have filled the link meanwhile.
	if err != nil || assigned.Title == "" || !s.isIdle() {
		return false, err
	}
	count := uint32(min(assigned.ChunkCount, offer.MaxChunkCount))
	h, err := s.replaceHolding(ctx, offer.slot, offer.replaced, assigned.Title, int64(count)*manifest.ChunkSize)
	if err != nil {
		return true, err
	}
	first := manifest.ChunkID{Track: assigned.Rendition, Index: assigned.FirstChunk}
	return true, s.fetchRange(ctx, h, peer.Range{First: first, Count: count}, time.Time{})
}

// replaceHolding is startHolding, after replaced has closed unless it is nil.
func (s *Seeder) replaceHolding(ctx context.Context, slot int, replaced *holding, title string, size int64) (*holding, error) {
	if replaced != nil {
		s.mutex.Lock()
		s.closeHoldingLocked(replaced)
		s.mutex.Unlock()
		select {
		case <-replaced.closed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.startHolding(ctx, slot, title, size)
}

// startHolding starts the Peer of a slot, which may cache size bytes, or what its
// Store holds if size is 0.
func (s *Seeder) startHolding(ctx context.Context, slot int, title string, size int64) (*holding, error) {
	s.mutex.Lock()
	settings := s.settings
	s.mutex.Unlock()
	if !settings.canSeed() {
		return nil, errSeedingStopped
	}
	if err := manifest.ValidateName(title); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	p, err := s.config.StartPeer(ctx, slot, title, peer.Config{
		Swarm: title, Uplink: s.config.Uplink, Logger: s.logger,
		Settings: peer.Settings{UploadBitsPerSecond: settings.UploadBitsPerSecond, CacheSize: cmp.Or(size, settings.CacheSize)},
	})
	if err != nil {
		return nil, fmt.Errorf("start a peer for title %q: %w", title, err)
	}
	h := newHolding(p, slot, time.Now())
	h.maxSize, h.keptUntil = cmp.Or(size, h.maxSize), time.Now().Add(minRetentionTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holdings = append(s.holdings, h)
	s.applySettingsLocked()
	return h, nil
}

// fetchRange fetches and announces a range, charges the budget, and protects the range
// from replacement until keptUntil or for minRetentionTime. On failure it closes h.
func (s *Seeder) fetchRange(ctx context.Context, h *holding, chunks peer.Range, keptUntil time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	s.cancelFetch = cancel
	s.mutex.Unlock()
	earlierSize := h.peer.Statistics().OriginBytes
	err := s.fetchChunks(ctx, h.peer, chunks)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := h.peer.Statistics()
	s.budget.recordFetch(statistics.OriginBytes - earlierSize)
	h.maxSize, h.keptUntil = statistics.CacheBytes, slices.MaxFunc([]time.Time{keptUntil, time.Now().Add(minRetentionTime)}, time.Time.Compare)
	if err != nil && ctx.Err() == nil {
		s.closeHoldingLocked(h)
		return fmt.Errorf("fetch %d chunks of title %q: %w", chunks.Count, h.peer.Title().Name(), err)
	}
	return nil
}

func (s *Seeder) fetchChunks(ctx context.Context, p *peer.Peer, chunks peer.Range) error {
	// The rendition comes from viewers' announcements, so it is checked against the manifest.
	tracks, track := p.Title().Tracks(), chunks.First.Track
	if int(track) >= len(tracks) || tracks[track].Premium {
		return fmt.Errorf("track %d does not exist or is premium", track)
	}
	// The tracker does not know where the title ends.
	chunks.Count = min(chunks.Count, tracks[track].ChunkCount)
	chunks.First.Index = min(chunks.First.Index, tracks[track].ChunkCount-chunks.Count)
	for id := chunks.First; id.Index-chunks.First.Index < chunks.Count; id.Index++ {
		if s.isPlayerBufferLow() {
			if err := sleep.For(ctx, lowBufferDelay); err != nil {
				return err
			}
		}
		if err := p.Prefetch(ctx, id); err != nil {
			return err
		}
		if id.Index-chunks.First.Index == earlyAnnounceCount {
			p.ServeFrom(chunks.First)
		}
	}
	p.ServeFrom(chunks.First)
	return nil
}

func (s *Seeder) isPlayerBufferLow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.player != nil && s.player.HasBufferBelow(lowBufferTime)
}
