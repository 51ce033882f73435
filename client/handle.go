package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

const (
	// defaultSpendWindow applies until the first login.
	defaultSpendWindow = time.Hour
	// rotationsPerWindow is the number of handles created in one spend window.
	rotationsPerWindow = 3
	// maxChainsPerHandle limits the replay set of one handle.
	maxChainsPerHandle = 1 << 16
)

// handleState is a handle that this process created less than the spend window ago.
type handleState struct {
	nonce payword.Nonce
	// createdAt has a monotonic reading, and createdAtWall has none.
	createdAt, createdAtWall time.Time
	// retired handles accept no more tokens.
	retired bool
	// seenChains holds every chain that was shown under the handle.
	seenChains map[payword.ChainID]struct{}
}

func newHandleState(now time.Time) *handleState {
	return &handleState{nonce: payword.NewHandle(payword.AccountID{}).Nonce, createdAt: now, createdAtWall: now.Round(0)}
}

// measureAge takes the larger reading of the two clocks: the monotonic clock
// stops while a device sleeps, and the wall clock can be set back.
func (h *handleState) measureAge(now time.Time) time.Duration {
	return max(now.Sub(h.createdAt), now.Sub(h.createdAtWall))
}

// handleList holds the live handles of a process, oldest first. It is never empty.
type handleList []*handleState

func (l handleList) getCurrent() *handleState { return l[len(l)-1] }

// findHandle returns the live handle with nonce, or nil.
func (l handleList) findHandle(nonce payword.Nonce) *handleState {
	if index := slices.IndexFunc(l, func(state *handleState) bool { return state.nonce == nonce }); index >= 0 {
		return l[index]
	}
	return nil
}

// findDeadline returns the next rotation or expiry by the monotonic clock.
func (l handleList) findDeadline(spendWindow time.Duration) time.Time {
	return findEarliest(l[0].createdAt.Add(spendWindow), l.getCurrent().createdAt.Add(spendWindow/rotationsPerWindow))
}

// rotate creates the next handle if it is due, and removes those that have expired.
func (l *handleList) rotate(spendWindow time.Duration, now time.Time) (created bool, expired []payword.Nonce) {
	if created = l.getCurrent().measureAge(now) >= spendWindow/rotationsPerWindow; created {
		*l = append(*l, newHandleState(now))
	}
	for (*l)[0].measureAge(now) >= spendWindow {
		expired = append(expired, (*l)[0].nonce)
		*l = slices.Delete(*l, 0, 1)
	}
	return created, expired
}

// getSpendWindow returns the time for which a handle accepts chains and tokens.
func getSpendWindow(parameters *Parameters) time.Duration {
	if seconds := parameters.SpendWindowSeconds; seconds > 0 {
		return time.Duration(seconds) * time.Second
	}
	return defaultSpendWindow
}
