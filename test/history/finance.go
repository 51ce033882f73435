package history

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// correctedAccount is the index of an account without chains. A correction of it
// takes effect at once, so its amount follows from the model. The other accounts
// receive the operations whose effect never waits for escrow.
const correctedAccount = accountCount

// addBilling adds an operation of billing, whose Deposit holds its parameters.
func (d *device) addBilling(kind Kind, class payword.Class, amount int64) *Operation {
	parameters := &admin.Deposit{Account: d.logins[d.account].subject, Amount: amount, Class: class}
	o := d.addOwnOperation(Operation{Kind: kind, Deposit: parameters})
	parameters.Reference = "billing-" + strconv.Itoa(o.ID)
	return o
}

// sendBilling sends an operation that suits an account with chains.
func (d *device) sendBilling(ctx context.Context) {
	kind := drawElement(d.random, []Kind{KindAdjust, KindInvoice, KindInvoice, KindGrant})
	if drawPercent(d.random, 3) {
		kind = KindErase
	}
	d.sendWrite(ctx, d.addBilling(kind, payword.Cash, 1+d.random.Int64N(3000)))
}

// runCorrections is the only writer of correctedAccount until load ends.
func (d *device) runCorrections(ctx, load context.Context) {
	for load.Err() == nil {
		class, amount := drawElement(d.random, []payword.Class{payword.Allowance, payword.Cash}), 1+d.random.Int64N(50_000)
		switch percentile := d.random.IntN(100); {
		case percentile < 45:
			d.sendWrite(ctx, d.addBilling(KindAdjust, class, amount))
		case percentile < 80:
			d.sendWrite(ctx, d.addBilling(KindAdjust, class, -amount))
		case percentile < 95:
			d.sendWrite(ctx, d.addBilling(KindLowering, payword.Allowance, amount))
		default:
			d.depositExpiring(ctx, amount)
		}
	}
}

// depositExpiring deposits promo, and records its expiry as an operation that lasts until a read shows it.
func (d *device) depositExpiring(ctx context.Context, amount int64) {
	deposit := d.addDeposit(d.account, payword.Promo, amount, false)
	deposit.Deposit.ExpiresAt = time.Now().Add(2 * time.Second).Truncate(time.Second)
	start := max(d.readClock(), deposit.Deposit.ExpiresAt.Sub(d.startTime))
	if d.sendWrite(ctx, deposit); !deposit.isAcknowledged() {
		return
	}
	if d.waitForExpiry(ctx, d.random) {
		d.addOwnOperation(Operation{Kind: KindExpiry, Deposit: deposit.Deposit, Attempts: []Attempt{{Call: start, Return: d.readClock(), Amount: amount}}})
	}
}

// waitForExpiry reports whether correctedAccount had no promo left before ctx ended.
func (r *recorder) waitForExpiry(ctx context.Context, random *rand.Rand) bool {
	for sleep.For(ctx, retryInterval) == nil {
		if balance := r.readBalance(ctx, correctedAccount, drawElement(random, r.brokers), replyTimeout).Balance; balance != nil && balance.Promo == 0 {
			return true
		}
	}
	return false
}

func sendBillingWrite(ctx context.Context, client *adminclient.Client, o *Operation) ([]admin.Result, error) {
	p := o.Deposit
	switch o.Kind {
	case KindAdjust:
		return adminclient.SendWrites(ctx, client, []admin.Adjustment{{Account: p.Account, Amount: p.Amount, Class: p.Class, Reference: p.Reference, Reason: "test"}})
	case KindLowering:
		return adminclient.SendWrites(ctx, client, []admin.AllowanceLowering{{Account: p.Account, Level: p.Amount, Reference: p.Reference}})
	case KindInvoice:
		return adminclient.SendWrites(ctx, client, []admin.InvoicePayment{{Account: p.Account, Amount: p.Amount, Reference: p.Reference}})
	case KindGrant:
		return adminclient.SendWrites(ctx, client, []admin.QualityGrant{{Account: p.Account, Seconds: p.Amount, Reference: p.Reference}})
	case KindErase:
		return adminclient.SendWrites(ctx, client, []admin.Erasure{{Account: p.Account}})
	case KindChargeback:
		return client.ChargeBack(ctx, []admin.Chargeback{{Account: p.Account, Reference: p.Reference}})
	default:
		return client.Deposit(ctx, []admin.Deposit{*p})
	}
}

// computeChange returns what an acknowledged operation of billing adds to its class.
func (o *Operation) computeChange() int64 {
	switch o.Kind {
	case KindDeposit:
		return o.Deposit.Amount
	case KindChargeback:
		return -o.Deposit.Amount
	case KindAdjust:
		return o.findDefiniteAttempt().Amount
	case KindLowering, KindInvoice, KindExpiry:
		return -o.findDefiniteAttempt().Amount
	default:
		return 0
	}
}

// checkBilling checks the amount of an operation of billing that is about to take effect.
func (s *accountState) checkBilling(o *Operation) *Violation {
	change, requested, funds := o.computeChange(), o.Deposit.Amount, s.funds[o.Deposit.Class]
	expected := change
	switch o.Kind {
	case KindAdjust:
		expected = max(requested, min(0, -funds))
	case KindLowering:
		expected = min(0, requested-funds)
	case KindInvoice:
		expected = max(change, -requested, s.invoiced-s.earned)
		s.invoiced -= change
	default:
	}
	if change != expected {
		return newViolation(RuleCorrection, "it changed the balance by %d, expected %d", change, expected)
	}
	return nil
}

// checkDuplicates checks the duplicate flag of each acknowledged attempt. Every attempt is a separate call.
func (c *checker) checkDuplicates(o *Operation) {
	if o.Deposit == nil || o.Kind == KindErase {
		return
	}
	var hadEffect, mayHaveHadEffect bool
	for _, attempt := range o.Attempts {
		isAcknowledged := attempt.Code == protocol.CodeOK
		// A broker of the previous release that has lost its disk may omit the write ID.
		isFalseDuplicate := attempt.IsDuplicate && !mayHaveHadEffect && attempt.Call >= c.UpgradeEnd
		if isAcknowledged && (isFalseDuplicate || hadEffect && !attempt.IsDuplicate) {
			c.report(RuleDuplicate, "%v returned duplicate = %t at %.3f s", o, attempt.IsDuplicate, attempt.Return.Seconds())
		}
		hadEffect = hadEffect || isAcknowledged
		mayHaveHadEffect = mayHaveHadEffect || isAcknowledged || attempt.isUnknown()
	}
}

func (c *checker) checkGrants() {
	seconds := c.OtherGrantedSeconds
	for _, o := range c.Operations {
		if o.Kind == KindGrant && o.isAcknowledged() {
			seconds += o.Deposit.Amount
		}
	}
	if c.Audit != nil && c.Audit.Totals.GrantedQualitySeconds != seconds {
		c.report(RuleIdempotence, "the ledger granted %d s of quality, expected %d", c.Audit.Totals.GrantedQualitySeconds, seconds)
	}
}
