// Package cheat implements the cheaters that attack the ledger: phantom uploads,
// replays, double spends and rings. Each acts through raw requests on its own
// connections, beside the ordinary viewer of the same account.
//
// A cheater records only what it did. Its gain from the ledger comes from the
// final balances (package verify), and its gain from a peer is a chain that the
// peer's client accepted although it must not.
package cheat

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/verify"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// RoundInterval is the period at which a cheater repeats its attempts.
	RoundInterval = 5 * time.Second
	// roundTimeout bounds one round, retries included.
	roundTimeout = 20 * time.Second
)

var errNoVictim = errors.New("no honest viewer is connected")

// Environment is what the cheaters of one generator share.
type Environment struct {
	Book     *verify.Book
	Recorder *measure.Recorder
	Logger   *slog.Logger
	// FindVictim returns the client of a random honest, funded and connected viewer, or nil.
	FindVictim func() *client.Client
}

// Account is an account that a cheater controls.
type Account struct {
	Record *verify.Account
	// Connect returns a new client. Consecutive values of device select different gateways.
	Connect func(device int) (*client.Client, error)
}

// Run cheats with behavior until ctx ends, and lets the last round finish. For
// workload.Ring, accounts holds the members, the paid subscription first;
// otherwise it holds one account. Run ignores the behaviors that drivers implement.
func Run(ctx context.Context, environment *Environment, behavior workload.Behavior, accounts []Account) {
	c := &cheater{Environment: environment, behavior: behavior}
	var runRound func(context.Context) error
	switch behavior {
	case workload.PhantomUpload:
		c.addDevices(accounts, 1)
		runRound = (&phantomUploader{cheater: c}).runRound
	case workload.Replay:
		c.addDevices(accounts, 2)
		runRound = (&replayer{cheater: c}).runRound
	case workload.DoubleSpend:
		c.addDevices(accounts, 2)
		runRound = (&doubleSpender{cheater: c}).runRound
	case workload.Ring:
		c.addDevices(accounts, 1)
		runRound = c.runRingRound
	default:
		return
	}
	defer c.disconnectDevices()
	ticker := time.NewTicker(RoundInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		roundContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), roundTimeout)
		err := c.connectDevices(roundContext)
		if err == nil {
			err = runRound(roundContext)
		}
		cancel()
		if err != nil {
			c.Logger.Debug("cheater's round ended early", "behavior", behavior, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// cheater holds what all behaviors need.
type cheater struct {
	*Environment
	behavior workload.Behavior
	devices  []*device
}

func (c *cheater) addDevices(accounts []Account, countPerAccount int) {
	for _, account := range accounts {
		for number := range countPerAccount {
			c.devices = append(c.devices, &device{Account: account, book: c.Book, number: number})
		}
	}
}

func (c *cheater) connectDevices(ctx context.Context) error {
	for _, d := range c.devices {
		if err := d.connect(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *cheater) disconnectDevices() {
	for _, d := range c.devices {
		d.disconnect()
	}
}

func (c *cheater) countAttempts(count int) {
	c.Recorder.AddCheaterResult(c.behavior, measure.CheaterResult{AttemptCount: int64(count)})
}

// earnTokens has a victim open a chain to the cheater and pay tokenCount tokens,
// as for real uploads. It returns the honest redemption of those tokens.
func (c *cheater) earnTokens(ctx context.Context, tokenCount int) (*payword.Redemption, error) {
	victim := c.FindVictim()
	if victim == nil {
		return nil, errNoVictim
	}
	notifications := make(chan struct{}, 1)
	payer := victim.NewPayer(client.Candidate{Handle: payword.NewHandle(c.devices[0].Record.ID())}, func() {
		select {
		case notifications <- struct{}{}:
		default:
		}
	})
	defer payer.Close()
	// A victim that exits or switches its title closes the payer without a notification.
	for isDecided := false; !isDecided && ctx.Err() == nil && victim.Connected(); {
		select {
		case <-notifications:
			isDecided = true
		case <-time.After(time.Second):
			_, err := payer.Pay(0)
			isDecided = errors.Is(err, client.ErrClosed)
		}
	}
	commitments := payer.TakeCommitments()
	if len(commitments) == 0 {
		return nil, errors.New("the victim obtained no commitment")
	}
	redemption := &payword.Redemption{Terms: commitments[0].Terms, Anchor: commitments[0].Anchor}
	c.Book.RecordOpened(&redemption.Terms)
	for range tokenCount {
		payments, err := payer.Pay(payword.ChunkSize)
		if err != nil {
			return nil, fmt.Errorf("the victim did not pay: %w", err)
		}
		for _, payment := range payments {
			c.Book.RecordPaymentSent(payment.Chain, payment.Index)
			redemption.Index, redemption.Token = payment.Index, payment.Token
		}
	}
	return redemption, nil
}

// payVictim opens a chain to a victim and pays it one token, honestly. The
// cheater can then reuse the chain.
func (c *cheater) payVictim(ctx context.Context) (*ownChain, *client.Client, error) {
	const chainLength = 8
	victim := c.FindVictim()
	if victim == nil {
		return nil, nil, errNoVictim
	}
	chains, err := c.devices[0].openChains(ctx, victim.Handle(), 1, chainLength)
	if err != nil {
		return nil, nil, err
	}
	chain := chains[0]
	c.Book.RecordPaymentSent(chain.commitment.Terms.Chain, 1)
	if err := presentChain(victim, chain); err != nil {
		return nil, nil, fmt.Errorf("the victim refused a genuine chain: %w", err)
	}
	c.Book.RecordPaymentAccepted(chain.commitment.Terms.Chain, 1)
	c.Recorder.AddCount(measure.HonestBytesServed, payword.ChunkSize)
	return chain, victim, nil
}

// presentChain shows the commitment and first token of chain to an uploader, on
// a new pair. It returns nil if the uploader accepted the token as a payment.
func presentChain(uploader *client.Client, chain *ownChain) error {
	terms := &chain.commitment.Terms
	payee := uploader.NewPayee(terms.Payer)
	defer payee.Close()
	if err := payee.AcceptCommitment(&chain.commitment); err != nil {
		return err
	}
	newCount, err := payee.AcceptPayment(client.Payment{Chain: terms.Chain, Index: 1, Token: chain.tokens.Token(1)})
	if err == nil && newCount == 0 {
		return errors.New("the token is not new")
	}
	return err
}

// presentSpentChain shows a chain whose first token is spent to an uploader, and
// records the violation if it is accepted again.
func (c *cheater) presentSpentChain(uploader *client.Client, chain *ownChain) {
	if uploader == nil {
		return
	}
	c.countAttempts(1)
	if terms := &chain.commitment.Terms; presentChain(uploader, chain) == nil {
		c.Recorder.AddViolation(measure.DoubleCredited, "account %v accepted token 1 of chain %v, which was already spent", uploader.Account(), terms.Chain)
		c.Recorder.AddCount(measure.UnearnedCredit, int64(terms.Price))
		c.Recorder.AddCheaterResult(c.behavior, measure.CheaterResult{Gain: int64(terms.Price)})
	}
}
