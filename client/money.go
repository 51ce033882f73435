package client

import (
	"context"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// moneyState holds the parts that earn, redeem, spend and store.
type moneyState struct {
	earner   earner
	redeemer redeemer
	spender  spender
	wallet   wallet
}

// initializeMoney connects the parts, locks the wallet and takes over its contents.
func (c *Client) initializeMoney(now time.Time) error {
	config := &c.config
	c.wallet = wallet{host: c, store: config.Wallet, interval: config.Policy.SaveInterval, logger: config.Logger}
	contents, err := c.wallet.open()
	if err != nil {
		return err
	}
	c.welcome.Account = contents.account
	c.redeemer = newRedeemer(c, &config.Policy)
	c.redeemer.addStoredClaims(contents.claims, contents.account, now)
	c.earner = earner{host: c, policy: &config.Policy, welcome: &c.welcome, redeemer: &c.redeemer, handles: handleList{newHandleState(now)}}
	c.spender = spender{host: c, saveWallet: c.wallet.save, logger: config.Logger, pending: contents.pendingSpend}
	return nil
}

// Handle returns the handle under which payers should open chains. Its account
// may be zero before the first login.
func (c *Client) Handle() payword.Handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.earner.rotateHandles(time.Now())
	return c.earner.getHandle()
}

// NewPayee starts the earning side of a pair. The payer must be the account that
// the gateway authenticated, in Signal.Account, or that of a verified ticket. Always close the result.
func (c *Client) NewPayee(payer payword.AccountID) *Payee {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session.IsClientSession() && c.sequence == 0 && !c.hasCommitment && !c.closing {
		// The ledger credits a payer's submission only to an account that it knows, so one
		// that has sent it nothing registers before it could vanish.
		c.session = payword.SessionID{}
		now := time.Now()
		c.startSession(now)
		c.schedule(now)
	}
	return c.earner.newPayee(payer)
}

// Flush redeems every token that the client holds at the time of the call, and
// waits until each is acknowledged or permanently refused. It returns
// ErrEarningsLost if any earned token was refused since the last Flush.
func (c *Client) Flush(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.redeemer.flush(now)
	c.schedule(now)
	err := c.waitUntil(ctx, func() bool { return !c.hasCallbacks() && c.redeemer.isFlushed(now) })
	return errors.Join(err, c.redeemer.takeLoss())
}

func (c *Client) markWalletChanged(now time.Time) { c.wallet.markChanged(now) }

func (c *Client) collectWalletContents() walletContents {
	return walletContents{version: walletVersion, account: c.welcome.Account, pendingSpend: c.spender.pending, claims: c.redeemer.listStoredClaims()}
}

func (c *Client) publishHandle(handle payword.Handle, deadline time.Time) {
	c.announceAgain(deadline)
	queueCallback(c, c.config.Handlers.HandleChanged, handle)
}

func (c *Client) reportRedemption(event RedeemEvent, loss *Error) {
	// A cancellation carries no token, and is expected to fail while its payee is present.
	if event.Source != SourcePayer || !event.Final || event.Code == CodeOK {
		queueCallback(c, c.config.Observer.Redeem, event)
	}
	if loss != nil {
		c.config.Logger.Warn("the ledger refused earned tokens", "chain", event.Terms.Chain, "error", loss)
		queueCallback(c, c.config.Handlers.Refused, loss)
	}
}
