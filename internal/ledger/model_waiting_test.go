package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// modelReclaim is a negative adjustment or an expiring deposit. The model derives what it awaits
// from its request and the events, by the rules of docs/finance.md, and never reads the ledger's lots.
type modelReclaim struct {
	reference Reference
	class     payword.Class
	remaining int64
	// expiresAt is 0 for an adjustment.
	expiresAt int64
}

// addReclaim keeps the reclaims of account in the order of their expiry.
func (s *simulation) addReclaim(account payword.AccountID, added modelReclaim) {
	reclaims := append(s.finance.openReclaims[account], &added)
	slices.SortStableFunc(reclaims, func(a, b *modelReclaim) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	s.finance.openReclaims[account] = reclaims
}

// lowerReclaim subtracts amount from the reclaim with the reference of event.
func (s *simulation) lowerReclaim(event *Event, amount int64) {
	for _, reclaim := range s.finance.openReclaims[event.Account] {
		if reclaim.reference == event.Reference {
			reclaim.remaining = max(0, reclaim.remaining-amount)
		}
	}
}

// useExpiringDeposits subtracts amount from the deposits of account that expire after the Unix time start, earliest first.
func (s *simulation) useExpiringDeposits(account payword.AccountID, amount, start int64) {
	for _, reclaim := range s.finance.openReclaims[account] {
		if reclaim.expiresAt > start {
			part := min(amount, reclaim.remaining)
			reclaim.remaining, amount = reclaim.remaining-part, amount-part
		}
	}
}

func (s *simulation) hasWaitingReclaim(account payword.AccountID, class payword.Class) bool {
	return slices.ContainsFunc(s.finance.openReclaims[account], func(reclaim *modelReclaim) bool {
		return reclaim.class == class && reclaim.remaining > 0 && reclaim.expiresAt <= s.now.Unix()
	})
}

// resetLaterPromoChains makes the open chains of account use every reclaim, if one of them precedes the reclaim that is due at dueAt.
func (s *simulation) resetLaterPromoChains(account payword.AccountID, dueAt int64) {
	for _, opened := range s.finance.laterPromoChains {
		if opened.Account == account && opened.TimeMillis/1000 < dueAt {
			maps.DeleteFunc(s.finance.laterPromoChains, func(_ payword.ChainID, other Event) bool { return other.Account == account })
		}
	}
}

// computeReservedDeposits returns the most of the deposits of class that a later chain must leave to
// waiting reclaims: what those await, or the escrow of the other open chains, whose tokens come first.
func (s *simulation) computeReservedDeposits(account payword.AccountID, class payword.Class) int64 {
	var awaited, escrow int64
	for _, reclaim := range s.finance.openReclaims[account] {
		if reclaim.class == class && reclaim.expiresAt <= s.now.Unix() {
			awaited += reclaim.remaining
		}
	}
	for _, opened := range s.finance.openChains {
		if awaited > 0 && opened.Account == account && opened.Class == class {
			escrow += opened.Amount
		}
	}
	return max(awaited, escrow)
}

// computePromoShortfall returns what the adjustments of promo await beyond the refund of settled and the escrow of the other earlier chains.
func (s *simulation) computePromoShortfall(settled *Event) int64 {
	shortfall := -settled.Refund
	for _, reclaim := range s.finance.openReclaims[settled.Account] {
		if reclaim.class == payword.Promo && reclaim.expiresAt == 0 {
			shortfall += reclaim.remaining
		}
	}
	for id, opened := range s.finance.openChains {
		if _, isLater := s.finance.laterPromoChains[id]; !isLater && opened.Account == settled.Account && opened.Class == payword.Promo {
			shortfall -= opened.Amount
		}
	}
	return max(0, shortfall)
}
