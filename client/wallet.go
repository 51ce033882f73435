package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

type walletState struct {
	// pendingSpend is a request whose outcome is unknown, or nil.
	pendingSpend *protocol.Spend
	// spending is set during Spend and ResumeSpend.
	spending bool
	// saveDueAt is when the next background save starts, or zero if nothing changed.
	saveDueAt, savedAt time.Time
	saving             bool
	// walletClosed is guarded by saveMutex.
	walletClosed bool
}

// loadWallet locks the store and takes over its redemptions. The process that
// accepted them may still run, from another copy, so they are never finalized.
func (c *Client) loadWallet(now time.Time) error {
	data, err := c.config.Wallet.Open()
	if err != nil || data == nil {
		return err
	}
	contents, err := decodeWallet(data)
	if err != nil {
		return errors.Join(err, c.config.Wallet.Close())
	}
	c.welcome.Account, c.pendingSpend = contents.account, contents.pendingSpend
	for _, redemption := range contents.redemptions {
		loaded := &claim{redemption: redemption, source: SourceWallet, acknowledgedIndex: redemption.Anchor.Index, unsentSince: now}
		if redemption.Terms.Payee.Account != contents.account {
			loaded.source = SourcePayer
		} else {
			c.stats.UnredeemedTokens += loaded.countUnredeemed()
		}
		c.claims = append(c.claims, loaded)
	}
	return nil
}

// markWalletChanged arranges a save. The first change after a quiet interval is
// saved at once, without the timer, which browsers throttle in hidden tabs.
func (c *Client) markWalletChanged(now time.Time) {
	if c.saveDueAt.IsZero() {
		c.saveDueAt = now.Add(c.config.Policy.SaveInterval - min(now.Sub(c.savedAt), c.config.Policy.SaveInterval))
	}
	c.startDueSave(now)
}

func (c *Client) findSaveDeadline() time.Time {
	if c.saving {
		return time.Time{}
	}
	return c.saveDueAt
}

func (c *Client) startDueSave(now time.Time) {
	if !isDue(c.findSaveDeadline(), now) || c.isStopped() {
		return
	}
	c.saving = true
	go func() {
		err := c.saveWallet()
		if err != nil && !errors.Is(err, ErrClosed) {
			c.config.Logger.Warn("saving the wallet failed", "error", err)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.saving = false
		c.schedule(time.Now())
	}()
}

// saveWallet writes the current state, and arranges another save if that fails.
// It acquires saveMutex and mutex.
func (c *Client) saveWallet() error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if c.walletClosed {
		return ErrClosed
	}
	c.mutex.Lock()
	contents := walletContents{account: c.welcome.Account, pendingSpend: c.pendingSpend}
	for _, claim := range c.claims {
		if claim.countUnredeemed() > 0 {
			contents.redemptions = append(contents.redemptions, claim.redemption)
		}
	}
	c.saveDueAt, c.savedAt = time.Time{}, time.Now()
	c.mutex.Unlock()
	err := c.config.Wallet.Save(contents.encode())
	if err == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.saveDueAt = now.Add(c.config.Policy.SaveInterval)
	c.schedule(now)
	return fmt.Errorf("client: save wallet: %w", err)
}

// closeWallet unlocks the store. It acquires saveMutex.
func (c *Client) closeWallet() error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if c.walletClosed {
		return nil
	}
	c.walletClosed = true
	return c.config.Wallet.Close()
}
