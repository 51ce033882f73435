package seed

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// storedTitles holds what is left of Config.StoredTitles. It belongs to the goroutine of runSeeding.
type storedTitles struct {
	bySlot     []string
	retryAt    time.Time
	retryDelay time.Duration
}

// IsWithdrawn reports whether err shows that a title is deleted or no longer trusted.
// Any other error, such as status 500 or the page of a captive portal, may be temporary.
func IsWithdrawn(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, manifest.ErrSignature)
}

// resumeStoredTitles serves the titles that an earlier process has left, and reports whether it has started one.
// A title whose origin is unavailable stays for a later call, since a device may start before its network.
func (s *Seeder) resumeStoredTitles(ctx context.Context, stored *storedTitles) (hasResumed bool) {
	if time.Now().Before(stored.retryAt) {
		return false
	}
	for slot, title := range stored.bySlot {
		if title == "" {
			continue
		}
		stored.bySlot[slot] = ""
		s.mutex.Lock()
		isReplaced := slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.slot == slot })
		isHeld := s.findHoldingLocked(title) != nil
		s.mutex.Unlock()
		if isReplaced {
			continue
		}
		if isHeld {
			s.clearSlot(slot)
			continue
		}
		switch h, err := s.startHolding(ctx, slot, title, 0); {
		case err == nil:
			h.peer.StopPlayback()
			hasResumed = true
		case !IsWithdrawn(err) || ctx.Err() != nil:
			stored.bySlot[slot] = title
		default:
			s.clearSlot(slot)
			s.logger.Info("a stored title is dropped", "title", title, "error", err)
		}
	}
	stored.retryDelay = min(max(2*stored.retryDelay, tickInterval), minRequestInterval)
	stored.retryAt = time.Now().Add(stored.retryDelay)
	return hasResumed
}
