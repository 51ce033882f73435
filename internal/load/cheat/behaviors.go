package cheat

import (
	"context"
	"crypto/rand"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// earnedTokenCount is the number of tokens that a cheater earns honestly, to
// have genuine material to alter or repeat.
const earnedTokenCount = 2

// runOnDevices calls action for all devices at the same moment.
func (c *cheater) runOnDevices(action func(index int, d *device) error) error {
	var group errgroup.Group
	for index, d := range c.devices {
		group.Go(func() error { return action(index, d) })
	}
	return group.Wait()
}

// phantomUploader redeems tokens that it never received.
type phantomUploader struct {
	*cheater
	earned *payword.Redemption
	// foreign is a chain whose payee is another account.
	foreign *ownChain
}

func (p *phantomUploader) runRound(ctx context.Context) (err error) {
	if p.earned == nil {
		if p.earned, err = p.earnTokens(ctx, earnedTokenCount); err != nil {
			return err
		}
	}
	if p.foreign == nil {
		if p.foreign, _, err = p.payVictim(ctx); err != nil {
			return err
		}
	}
	invented, raised, repriced, anchored := *p.earned, *p.earned, *p.earned, *p.earned
	invented.Index++
	rand.Read(invented.Token[:])
	raised.Index = raised.Terms.Length
	repriced.Terms.Price *= 2
	anchored.Index, anchored.Anchor.Index, anchored.Anchor.Token = raised.Index, raised.Index, anchored.Token

	commitment := &p.foreign.commitment
	stolen := payword.Redemption{Terms: commitment.Terms, Anchor: commitment.Anchor, Index: commitment.Terms.Length}
	stolen.Token = p.foreign.tokens.Token(stolen.Index)
	stolen.Terms.Payee, stolen.Terms.Chain.PayeeShard = p.earned.Terms.Payee, p.earned.Terms.Chain.PayeeShard

	forgeries := []payword.Redemption{invented, raised, repriced, anchored, stolen}
	p.countAttempts(len(forgeries))
	return p.devices[0].redeem(ctx, forgeries...)
}

// replayer repeats genuine redemptions, opens, commitments and tokens.
type replayer struct {
	*cheater
	roundCount int
	earned     *payword.Redemption
	spent      *ownChain
	victim     *client.Client
}

func (r *replayer) runRound(ctx context.Context) (err error) {
	// A chain is replayed while open, then finalized, then replayed after a restart.
	const finalRound, restartInterval = 2, 3
	if r.earned == nil {
		if r.earned, err = r.earnTokens(ctx, earnedTokenCount); err != nil {
			return err
		}
	}
	if r.spent == nil {
		if r.spent, r.victim, err = r.payVictim(ctx); err != nil {
			return err
		}
	}
	r.roundCount++
	if r.roundCount%restartInterval == 0 {
		defer r.disconnectDevices()
	}
	r.presentSpentChain(r.victim, r.spent)
	r.presentSpentChain(r.FindVictim(), r.spent)

	replayed := *r.earned
	replayed.Final = r.roundCount == finalRound
	r.countAttempts(2*len(r.devices) + 1)
	err = r.runOnDevices(func(_ int, d *device) error { return d.redeem(ctx, replayed, replayed) })
	return errors.Join(err, r.replayOpen(ctx))
}

// replayOpen repeats the open of the spent chain at another gateway. A second
// chain on the same tokens would make each of them worth twice its price.
func (r *replayer) replayOpen(ctx context.Context) error {
	results, err := r.devices[1].sendOpen(ctx, r.devices[0].lastOpen)
	if err != nil {
		return err
	}
	if first, second := r.spent.commitment.Terms.Chain, results[0].Commitment.Terms.Chain; results[0].Code == protocol.CodeOK && second != first {
		r.Recorder.AddViolation(measure.DoubleCredited, "one open request created chains %v and %v", first, second)
	}
	return nil
}

// doubleSpender offers one chain to two uploaders, and opens chains beyond its
// balance from two devices at once.
type doubleSpender struct {
	*cheater
	spent *ownChain
}

func (s *doubleSpender) runRound(ctx context.Context) (err error) {
	const chainLength = 512
	if s.spent == nil {
		if s.spent, _, err = s.payVictim(ctx); err != nil {
			return err
		}
	}
	s.presentSpentChain(s.FindVictim(), s.spent)
	s.countAttempts(len(s.devices))
	return s.runOnDevices(func(_ int, d *device) error {
		// No client has this handle, so the chains stay open and their sum must fit the balance.
		var payee payword.AccountID
		rand.Read(payee[:])
		_, err := d.openChains(ctx, payword.NewHandle(payee), protocol.MaxChainsPerOpen, chainLength)
		return err
	})
}

// runRingRound has each member pay a whole chain to the next for nothing, and
// then cash out all that it holds, in any class.
func (c *cheater) runRingRound(ctx context.Context) error {
	const chainLength = 256
	received := make([]*ownChain, len(c.devices))
	openError := c.runOnDevices(func(index int, d *device) error {
		next := (index + 1) % len(c.devices)
		chains, err := d.openChains(ctx, payword.NewHandle(c.devices[next].Record.ID()), 1, chainLength)
		if err == nil {
			received[next] = chains[0]
		}
		return err
	})
	c.countAttempts(len(c.devices))
	return errors.Join(openError, c.runOnDevices(func(index int, d *device) error {
		if chain := received[index]; chain != nil {
			terms := chain.commitment.Terms
			c.Book.RecordPaymentSent(terms.Chain, terms.Length)
			redemption := payword.Redemption{Terms: terms, Anchor: chain.commitment.Anchor, Index: terms.Length, Token: chain.tokens.Token(terms.Length), Final: true}
			if err := d.redeem(ctx, redemption); err != nil {
				return err
			}
		}
		return d.cashOut(ctx)
	}))
}

// cashOut tries each purpose with the whole balance, and then with the cash alone.
func (d *device) cashOut(ctx context.Context) error {
	balance, err := d.client.GetBalance(ctx)
	if err != nil {
		return err
	}
	for _, amount := range []int64{balance.Cash + balance.Promo + balance.Allowance, balance.Cash} {
		for _, purpose := range []protocol.Purpose{protocol.PurposeBill, protocol.PurposeQuality} {
			if amount == 0 {
				continue
			}
			if err := d.spend(ctx, purpose, amount); err != nil {
				return err
			}
		}
	}
	return nil
}
