package seed

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/peer"
)

const (
	tickInterval = 2 * time.Second
	// closeTimeout bounds the last redemption of a title. Other tokens stay in its wallet.
	closeTimeout = 20 * time.Second
)

// Seeder serves a device's titles other than the one that is playing. It is safe for
// concurrent use.
type Seeder struct {
	config Config
	logger *slog.Logger
	cancel context.CancelFunc
	// goroutines counts the two loops, and closing the holdings that are redeeming.
	goroutines, closing sync.WaitGroup

	mutex sync.Mutex
	// settings are chosenSettings within the limits of the player's own.
	settings, chosenSettings Settings
	isClosed                 bool
	player                   *peer.Peer
	// playbackEndedAt is zero if nothing has been played.
	playbackEndedAt time.Time
	// holdings are in the order in which they began.
	holdings []*holding
	// cancelFetch stops the fetch in progress. It is never nil.
	cancelFetch context.CancelFunc
	// totals covers the holdings that have ended.
	totals Statistics
	budget fetchBudget
	// spareRate is the average of the link's spare rate, in bit/s.
	spareRate float64
}

// New returns a running Seeder. The caller must call Close or Abort.
func New(config Config) (*Seeder, error) {
	if config.Uplink == nil || config.StartPeer == nil {
		return nil, errors.New("seed.Config.Uplink and seed.Config.StartPeer are required")
	}
	if err := config.Settings.Validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Seeder{
		config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), cancel: cancel,
		settings: config.Settings, chosenSettings: config.Settings, cancelFetch: func() {}, budget: newFetchBudget(time.Now()),
	}
	s.applySettingsLocked() // No other goroutine has s yet.
	s.goroutines.Go(func() { s.runSeeding(ctx) })
	s.goroutines.Go(func() {
		for sleep.For(ctx, tickInterval) == nil {
			s.maintain(time.Now())
		}
	})
	return s, nil
}

// UpdateSettings applies settings at once. Chunks in transit are completed and paid for.
func (s *Seeder) UpdateSettings(settings Settings) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chosenSettings = settings
	s.applySettingsLocked()
	return nil
}

// SetPlayer names the Peer that is playing, or nil. The Seeder asks the tracker
// through its connection, shares its cache size, and yields the downlink to it.
func (s *Seeder) SetPlayer(player *peer.Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.player != nil && s.player != player {
		s.player.ReserveCache(0)
		s.playbackEndedAt = time.Now()
	}
	s.player = player
	s.applySettingsLocked()
}

// KeepServing takes a Peer whose playback has ended, and reports whether it did: that
// needs Settings.ServeEarlierTitles, and a Peer that uploads. The Seeder later closes
// the Peer, and then calls release unless that is nil. Otherwise the caller closes it.
func (s *Seeder) KeepServing(p *peer.Peer, release func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.player == p {
		p.ReserveCache(0)
		s.player, s.playbackEndedAt = nil, time.Now()
	}
	if s.isClosed || !s.chosenSettings.canServeEarlierTitles() || p.Client() == nil || getUploadLimit(p) == 0 {
		return false
	}
	p.StopPlayback()
	kept := newHolding(p, noSlot, time.Now())
	kept.release = release
	s.holdings = append(s.holdings, kept)
	s.applySettingsLocked()
	return true
}

func getUploadLimit(p *peer.Peer) int64 {
	if settings := p.Settings(); !settings.OriginOnly {
		return settings.UploadBitsPerSecond
	}
	return 0
}

// ListPeers returns the Peers that the Seeder runs, for their Suspend and Resume.
func (s *Seeder) ListPeers() (peers []*peer.Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, h := range s.holdings {
		peers = append(peers, h.peer)
	}
	return peers
}

// Statistics returns the current statistics. It also works after Close.
func (s *Seeder) Statistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := s.totals
	statistics.Titles = []string{}
	for _, h := range s.holdings {
		current := h.addCounters(&statistics)
		statistics.Titles = append(statistics.Titles, h.peer.Title().Name())
		statistics.CacheBytes += current.CacheBytes
		statistics.DownloaderCount += current.DownloaderCount
	}
	return statistics
}

// Close ends all uploads in order and redeems the earnings. If ctx ends first, the
// remaining tokens stay in the wallets. It does not close the player.
func (s *Seeder) Close(ctx context.Context) error {
	holdings := s.stop()
	defer context.AfterFunc(ctx, func() {
		for _, h := range holdings {
			h.cancelClose()
		}
	})()
	s.closing.Wait()
	var errs []error
	for _, h := range holdings {
		errs = append(errs, h.closeErr)
	}
	return errors.Join(errs...)
}

// Abort stops the Seeder as a crash would: it sends nothing and saves nothing.
func (s *Seeder) Abort() {
	s.cancel()
	s.goroutines.Wait()
	s.mutex.Lock()
	holdings := slices.Clone(s.holdings)
	s.mutex.Unlock()
	for _, h := range holdings {
		h.peer.Abort()
	}
	s.stop()
	s.closing.Wait()
}

// stop ends the loops, begins to close every holding, and returns the holdings.
func (s *Seeder) stop() []*holding {
	s.cancel()
	s.goroutines.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.player != nil {
		s.player.ReserveCache(0)
		s.player = nil
	}
	for _, h := range s.holdings {
		s.closeHoldingLocked(h)
	}
	return slices.Clone(s.holdings)
}

// closeHoldingLocked closes h in the background. It keeps its slot until then.
func (s *Seeder) closeHoldingLocked(h *holding) {
	if h.isClosing() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	h.cancelClose = cancel
	isDropped := !s.isClosed
	s.closing.Go(func() {
		defer cancel()
		if h.closeErr = h.peer.Close(ctx); h.closeErr != nil {
			s.logger.Debug("a served title did not close in order", "title", h.peer.Title().Name(), "error", h.closeErr)
		}
		if h.release != nil {
			h.release()
		}
		if isDropped {
			s.clearSlot(h.slot)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		h.addCounters(&s.totals)
		s.holdings = slices.DeleteFunc(s.holdings, func(other *holding) bool { return other == h })
		close(h.closed)
	})
}

func (s *Seeder) clearSlot(slot int) {
	if slot != noSlot && s.config.ClearSlot != nil {
		s.config.ClearSlot(slot)
	}
}

// getCacheLimitLocked returns the bytes that all holdings together may cache.
func (s *Seeder) getCacheLimitLocked() int64 {
	limit := cmp.Or(s.settings.CacheSize, peer.DefaultCacheSize)
	if s.player != nil {
		return limit / 2
	}
	return limit
}

func (s *Seeder) getMaxTitlesLocked() int { return cmp.Or(s.settings.MaxTitles, DefaultMaxTitles) }

func (s *Seeder) hasReachedMonthlyLimitLocked() bool {
	counter := &s.config.Uplink.Counter
	return counter.CheckLimit(s.chosenSettings.MonthlyUploadLimit, s.logger) ||
		s.player != nil && counter.CheckLimit(s.player.Settings().MonthlyUploadLimit, s.logger)
}

// applySettingsLocked closes the holdings that the settings do not allow, and divides
// the cache: first among the seeded ranges, and then the earlier titles, latest first.
func (s *Seeder) applySettingsLocked() {
	if s.settings = s.chosenSettings; s.player != nil {
		s.settings.UploadBitsPerSecond = min(s.settings.UploadBitsPerSecond, getUploadLimit(s.player))
	}
	if s.hasReachedMonthlyLimitLocked() {
		s.settings.UploadBitsPerSecond = 0
	}
	if !s.settings.canSeed() {
		s.cancelFetch()
	}
	remainingSize, earlierCount := s.getCacheLimitLocked(), 0
	for _, isSeeded := range []bool{true, false} {
		for _, h := range slices.Backward(s.holdings) {
			if h.isClosing() || isSeeded != (h.slot != noSlot) {
				continue
			}
			isAllowed := s.settings.canSeed() && h.slot < s.getMaxTitlesLocked()
			if !isSeeded {
				earlierCount++
				isAllowed = s.settings.canServeEarlierTitles() && earlierCount <= s.getMaxTitlesLocked()
			}
			size := min(h.maxSize, remainingSize)
			if !isAllowed || size == 0 {
				s.closeHoldingLocked(h)
				continue
			}
			remainingSize -= size
			if settings := (peer.Settings{UploadBitsPerSecond: s.settings.UploadBitsPerSecond, CacheSize: size}); settings != h.peer.Settings() {
				_ = h.peer.UpdateSettings(settings) // The settings are valid.
			}
		}
	}
	if s.player != nil {
		s.player.ReserveCache(s.getCacheLimitLocked() - remainingSize)
	}
}

// maintain measures the link and the holdings, and ends those that nobody uses.
func (s *Seeder) maintain(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, spareRate := s.config.Uplink.MeasureRate(s.settings.UploadBitsPerSecond)
	timeConstant := spareTimeConstant
	if s.player != nil {
		timeConstant = playingSpareTimeConstant
	}
	s.spareRate += (float64(spareRate) - s.spareRate) * float64(tickInterval) / float64(timeConstant)
	for _, h := range s.holdings {
		if h.isClosing() {
			continue
		}
		if uploadedSize := h.measureUploads(now); h.slot != noSlot {
			s.budget.recordUpload(uploadedSize)
		}
		if h.isExpired(now) {
			s.closeHoldingLocked(h)
		} else {
			h.rotateRange(now)
		}
	}
	s.applySettingsLocked()
}
