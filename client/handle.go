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

// Handle returns the handle under which payers should open chains. Its account
// may be zero before the first login.
func (c *Client) Handle() payword.Handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotateHandles(time.Now())
	return payword.Handle{Account: c.welcome.Account, Nonce: c.findCurrentHandle().nonce}
}

func (c *Client) findCurrentHandle() *handleState { return c.handles[len(c.handles)-1] }

// findHandle returns the state of a live handle of this process, or nil.
func (c *Client) findHandle(handle payword.Handle) *handleState {
	for _, state := range c.handles {
		if state.nonce == handle.Nonce && handle.Account == c.welcome.Account {
			return state
		}
	}
	return nil
}

func (c *Client) findSpendWindow() time.Duration {
	if seconds := c.welcome.Parameters.SpendWindowSeconds; seconds > 0 {
		return time.Duration(seconds) * time.Second
	}
	return defaultSpendWindow
}

// findHandleDeadline returns the next rotation or expiry by the monotonic clock.
func (c *Client) findHandleDeadline() time.Time {
	window := c.findSpendWindow()
	return findEarliest(c.handles[0].createdAt.Add(window), c.findCurrentHandle().createdAt.Add(window/rotationsPerWindow))
}

// rotateHandles creates the next handle and expires old ones when their time has
// come. No timer follows the wall clock, so every use of a handle calls it first.
func (c *Client) rotateHandles(now time.Time) {
	window, changed := c.findSpendWindow(), false
	if c.findCurrentHandle().measureAge(now) >= window/rotationsPerWindow {
		c.handles, changed = append(c.handles, newHandleState(now)), true
		c.announceAgain(now.Add(window / rotationsPerWindow / 4))
		queueCallback(c, c.config.Handlers.HandleChanged, payword.Handle{Account: c.welcome.Account, Nonce: c.findCurrentHandle().nonce})
	}
	for c.handles[0].measureAge(now) >= window {
		for _, claim := range c.claims {
			if claim.handle == c.handles[0] {
				claim.finalize(now)
			}
		}
		c.handles, changed = slices.Delete(c.handles, 0, 1), true
	}
	if changed {
		c.schedule(now)
	}
}
