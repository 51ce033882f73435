package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// maxAdoptedClaims leaves room for the client's own earnings.
const maxAdoptedClaims = maxClaims / 2

// AdoptWallet moves the redemptions of another wallet of the account into the client's own, and
// submits them like those. It waits for the first login, and then locks other only for the two saves.
// A pending spend stays in other, since only its owner may resume it. So do the redemptions that do not fit yet.
func (c *Client) AdoptWallet(ctx context.Context, other Store) error {
	if c.Account() == (payword.AccountID{}) {
		if err := c.WaitConnected(ctx); err != nil {
			return err
		}
	}
	return waitForStore(ctx, func() error {
		data, err := other.Open()
		if err != nil {
			return err
		}
		return errors.Join(c.moveClaims(other, data), other.Close())
	})
}

// moveClaims adopts the claims of data, the contents of the open store other. It acquires the lock.
func (c *Client) moveClaims(other Store, data []byte) error {
	if data == nil {
		return nil
	}
	contents, err := decodeWallet(data)
	if err != nil {
		return err
	}
	count, err := c.adoptClaims(contents)
	if count == 0 {
		return err
	}
	// After a crash between the two saves, both wallets hold the claims, which is harmless.
	if err := c.wallet.save(); err != nil {
		return err
	}
	contents.claims = contents.claims[count:]
	return other.Save(contents.encode())
}

// adoptClaims takes over the first count claims of contents. It acquires the lock.
func (c *Client) adoptClaims(contents *walletContents) (count int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isStopped():
		return 0, ErrClosed
	case len(contents.claims) > 0 && contents.account != c.welcome.Account:
		return 0, fmt.Errorf("%w: wallet of %v, login of %v", ErrWalletAccount, contents.account, c.welcome.Account)
	}
	count = min(len(contents.claims), max(0, maxAdoptedClaims-len(c.redeemer.claims)))
	held := make(map[payword.Terms]*payword.Redemption, len(c.redeemer.claims))
	for _, claim := range c.redeemer.claims {
		held[claim.redemption.Terms] = &claim.redemption
	}
	added := slices.DeleteFunc(slices.Clone(contents.claims[:count]), func(stored storedClaim) bool {
		twin := held[stored.redemption.Terms]
		return twin != nil && twin.Index >= stored.redemption.Index && (twin.Final || !stored.redemption.Final)
	})
	now := time.Now()
	c.redeemer.addStoredClaims(added, contents.account, now)
	c.schedule(now)
	return count, nil
}
