package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// abandonPercent is the probability that a client does not retry a refusal,
	// after which any effect of the refused attempt is a violation.
	abandonPercent = 30
	// maxOldChainCount limits the chains that a device keeps for late redemptions.
	maxOldChainCount = 48
)

// heldChain is a chain with the secrets of its payer and the anchor of its payee.
type heldChain struct {
	secrets *payword.Chain
	terms   payword.Terms
	anchor  payword.Anchor
	payee   int
	// isReleased is true if a gateway may try to finalize the chain for its payer.
	isReleased bool
}

func (c *heldChain) buildRedemption(index uint16, final bool) payword.Redemption {
	return payword.Redemption{Terms: c.terms, Anchor: c.anchor, Index: index, Token: c.secrets.Token(index), Final: final}
}

// drawRedemption returns a redemption of any index from the anchor's upwards,
// so it may be below the chain's high-water mark.
func (c *heldChain) drawRedemption(random *rand.Rand, final bool) payword.Redemption {
	return c.buildRedemption(c.anchor.Index+uint16(random.IntN(int(c.terms.Length-c.anchor.Index)+1)), final)
}

// device is one client of an account. It acts as the payer of its chains, and
// with the payee's login also as their payee.
type device struct {
	*recorder
	random   *rand.Rand
	account  int
	session  payword.SessionID
	sequence uint32
	// namedSession is a session that the device has named, and uses only for opens.
	// firstOpen is the request that started it, and namedSequence its last sequence.
	namedSession  payword.SessionID
	namedSequence uint32
	firstOpen     *protocol.Open
	// referenced holds acknowledged operations of billing, for late repeats.
	referenced []*Operation
	// oldChains holds finalized and abandoned chains.
	oldChains []*heldChain
	// disputable holds the deposits that are not yet charged back.
	disputable []*admin.Deposit
}

// hasAllowance separates the accounts with an allowance from those with
// chargebacks; see amounts.
func hasAllowance(account int) bool { return account%2 == 0 }

// run performs random actions until load ends. Retries continue until ctx ends.
func (d *device) run(ctx, load context.Context) {
	started := d.sendUntilDefinite(ctx, d.random, d.addOwnOperation(Operation{Kind: KindSession}), 0)
	if started == nil {
		return
	}
	d.session = started.Session
	for load.Err() == nil {
		switch percentile := d.random.IntN(115); {
		case percentile >= 110:
			d.repeatReference(ctx)
		case percentile >= 100:
			d.purchaseQuality(ctx)
		case percentile < 40:
			d.payChains(ctx, d.retireChains(ctx, d.openChains(ctx)))
		case percentile < 65:
			d.redeemOldChain(ctx)
		case percentile < 75:
			d.spendCash(ctx)
		case percentile < 80:
			d.sendBilling(ctx)
		case percentile < 90:
			d.depositCredit(ctx, drawElement(d.random, []payword.Class{payword.Cash, payword.Cash, payword.Promo}), 1+d.random.Int64N(20_000))
		case percentile < 95:
			d.chargeBackDeposit(ctx)
		default:
			d.sendUntilDefinite(ctx, d.random, d.addOwnOperation(Operation{Kind: KindSession}), abandonPercent)
		}
		_ = sleep.For(load, drawDuration(d.random, 0, 20*time.Millisecond))
	}
}

func (d *device) addOwnOperation(o Operation) *Operation {
	o.Account, o.Sender = d.account, d.account
	return d.addOperation(&o)
}

// sendWrite sends o, and sometimes repeats it after its definite reply.
func (d *device) sendWrite(ctx context.Context, o *Operation) {
	if d.sendUntilDefinite(ctx, d.random, o, abandonPercent) != nil && drawPercent(d.random, 15) {
		d.sendUntilDefinite(ctx, d.random, o, 0)
	}
	if o.Deposit != nil && o.Kind != KindErase && o.isAcknowledged() {
		d.referenced = append(d.referenced, o)
	}
}

func (r *recorder) addDeposit(account int, class payword.Class, amount int64, disputable bool) *Operation {
	deposit := &admin.Deposit{Account: r.logins[account].subject, Amount: amount, Class: class, Disputable: disputable}
	o := r.addOperation(&Operation{Kind: KindDeposit, Account: account, Sender: account, Deposit: deposit})
	deposit.Reference = "deposit-" + strconv.Itoa(o.ID)
	return o
}

func (d *device) depositCredit(ctx context.Context, class payword.Class, amount int64) {
	o := d.addDeposit(d.account, class, amount, class == payword.Cash && !hasAllowance(d.account))
	if d.sendWrite(ctx, o); o.Deposit.Disputable && o.isAcknowledged() {
		d.disputable = append(d.disputable, o.Deposit)
	}
}

// repeatReference repeats an operation of billing of any age, or uses the reference
// of a deposit for another account.
func (d *device) repeatReference(ctx context.Context) {
	if len(d.referenced) == 0 {
		return
	}
	o := drawElement(d.random, d.referenced)
	if o.Kind == KindDeposit && drawPercent(d.random, 30) {
		reference := o.Deposit.Reference
		o = d.addDeposit((d.account+1)%accountCount, o.Deposit.Class, o.Deposit.Amount, false)
		o.Deposit.Reference, o.Invalid = reference, "its reference belongs to another account"
	}
	d.sendUntilDefinite(ctx, d.random, o, 0)
}

func (d *device) chargeBackDeposit(ctx context.Context) {
	if len(d.disputable) > 0 {
		d.sendWrite(ctx, d.addOwnOperation(Operation{Kind: KindChargeback, Deposit: d.disputable[0]}))
		d.disputable = d.disputable[1:]
	}
}

// spendCash draws amounts near the balances, so that spends compete for funds.
func (d *device) spendCash(ctx context.Context) {
	d.sequence++
	spend := protocol.Spend{Session: d.session, Sequence: d.sequence, Purpose: protocol.PurposeQuality, Amount: 1000 + d.random.Int64N(60_000)}
	o := d.addOwnOperation(Operation{Kind: KindSpend, Spend: &spend})
	if d.sendWrite(ctx, o); o.isAcknowledged() && drawPercent(d.random, 20) {
		changed := spend
		changed.Amount++
		d.sendWrite(ctx, d.addOwnOperation(Operation{Kind: KindSpend, Spend: &changed, Invalid: "its sequence was used for another amount"}))
	}
}

// openChains opens up to three chains to one payee, and returns those granted.
func (d *device) openChains(ctx context.Context) (chains []*heldChain) {
	// Lower indexes are drawn more often, so some payees are much busier.
	payee := min(d.random.IntN(accountCount), d.random.IntN(accountCount))
	if payee == d.account {
		payee = (payee + 1) % accountCount
	}
	open, handle := &protocol.Open{UseCash: drawPercent(d.random, 80)}, payword.NewHandle(d.logins[payee].id)
	open.Session, open.Sequence = d.drawSequence()
	var secrets []*payword.Chain
	for index := range 1 + d.random.IntN(3) {
		chain := payword.NewChain(payword.DeriveSalt(open.Session, open.Sequence, uint8(index)), uint16(1+d.random.IntN(40)))
		secrets = append(secrets, chain)
		open.Chains = append(open.Chains, protocol.ChainRequest{Payee: handle, Root: chain.Root(), Length: chain.Length()})
	}
	o := d.sendOpen(ctx, open, payee)
	if !o.isAcknowledged() {
		return nil
	}
	for index, result := range o.findDefiniteAttempt().Opened {
		if result.Code == protocol.CodeOK {
			chains = append(chains, &heldChain{secrets[index], result.Commitment.Terms, result.Commitment.Anchor, payee, o.IsReleased})
		}
	}
	return chains
}

// payChains redeems chains in a few rounds, and finalizes most of them in the last.
func (d *device) payChains(ctx context.Context, chains []*heldChain) {
	if len(chains) == 0 {
		return
	}
	payee := chains[0].payee
	for remainingCount := d.random.IntN(4); remainingCount >= 0; remainingCount-- {
		var redemptions []payword.Redemption
		for _, chain := range chains {
			redemptions = append(redemptions, chain.drawRedemption(d.random, remainingCount == 0 && drawPercent(d.random, 80)))
		}
		var senders sync.WaitGroup
		if drawPercent(d.random, 40) {
			concurrent, random := d.drawConcurrentRedemption(drawElement(d.random, chains)), rand.New(rand.NewPCG(d.random.Uint64(), 0))
			senders.Go(func() { d.sendUntilDefinite(ctx, random, concurrent, abandonPercent) })
		}
		o := d.addRedemption(payee, payee, "", redemptions...)
		if d.sendWrite(ctx, o); o.isAcknowledged() {
			for index, result := range o.findDefiniteAttempt().Redeemed {
				if redemption := redemptions[index]; result.Code == protocol.CodeOK && !redemption.Final && drawPercent(d.random, 50) {
					chains[index].anchor = payword.Anchor{Index: redemption.Index, Token: redemption.Token, Tag: result.ReceiptTag}
				}
			}
		}
		senders.Wait()
	}
	for _, chain := range chains {
		if len(d.oldChains) == maxOldChainCount {
			index := d.random.IntN(maxOldChainCount)
			d.oldChains = slices.Delete(d.oldChains, index, index+1)
		}
		d.oldChains = append(d.oldChains, chain)
	}
}

// drawConcurrentRedemption returns a redemption that races the payee's own: by the
// payer, by a second device of the payee, or an invalid one.
func (d *device) drawConcurrentRedemption(chain *heldChain) *Operation {
	redemption, sender, invalid := chain.drawRedemption(d.random, false), chain.payee, ""
	switch d.random.IntN(8) {
	case 0:
		redemption.Token[0] ^= 1
		invalid = "its token is forged"
	case 1:
		redemption.Terms.Price *= 2
		invalid = "its price is not the committed one"
	case 2:
		redemption.Final, sender, invalid = true, d.account, "the payer marked it final"
	case 3, 4, 5:
		sender = d.account
	case 6:
		redemption.Final = true
	}
	return d.addRedemption(chain.payee, sender, invalid, redemption)
}

// redeemOldChain redeems a chain that may be final, open or sealed by now.
func (d *device) redeemOldChain(ctx context.Context) {
	if len(d.oldChains) > 0 {
		chain := drawElement(d.random, d.oldChains)
		d.sendWrite(ctx, d.addRedemption(chain.payee, chain.payee, "", chain.drawRedemption(d.random, drawPercent(d.random, 20))))
	}
}

func (d *device) addRedemption(payee, sender int, invalid string, redemptions ...payword.Redemption) *Operation {
	redeem := &protocol.Redeem{Shard: redemptions[0].Terms.Chain.PayeeShard, Redemptions: redemptions}
	isPacked := drawPercent(d.random, 70)
	isShort := isPacked && sender == payee && redemptions[0].Token[1]%3 > 0
	return d.addOperation(&Operation{
		Kind: KindRedeem, Account: payee, Sender: sender, Invalid: invalid, Redeem: redeem, IsPacked: isPacked, IsShort: isShort,
	})
}

func (r *recorder) readBalance(ctx context.Context, account int, target endpoint, timeout time.Duration) *Attempt {
	return r.sendOnce(ctx, r.addOperation(&Operation{Kind: KindRead, Account: account, Sender: account}), target, timeout)
}

// readBalances reads random accounts through target until load ends. It never
// retries, so it keeps asking processes that are cut off or have just resumed.
func (r *recorder) readBalances(load context.Context, random *rand.Rand, target endpoint) {
	for load.Err() == nil {
		r.readBalance(load, random.IntN(len(r.logins)), target, drawDuration(random, 100*time.Millisecond, 700*time.Millisecond))
		_ = sleep.For(load, drawDuration(random, 0, 60*time.Millisecond))
	}
}
