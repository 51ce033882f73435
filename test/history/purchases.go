package history

import (
	"context"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// purchaseQuality buys from a quote, and at times again from the same one, as a double click does.
func (d *device) purchaseQuality(ctx context.Context) {
	read := d.sendUntilDefinite(ctx, d.random, d.addOwnOperation(Operation{Kind: KindQuote}), abandonPercent)
	for again := read != nil && read.Quote != nil; again; again = drawPercent(d.random, 40) {
		d.sequence++
		spend := &protocol.Spend{Session: d.session, Sequence: d.sequence, Purpose: protocol.PurposeQuality, Amount: 1000 + d.random.Int64N(2000)}
		d.sendWrite(ctx, d.addOwnOperation(Operation{Kind: KindSpend, Spend: spend, Quote: read.Quote}))
	}
}

// expiryReport is the end of an entitlement, as it was at some instant from start to end.
type expiryReport struct {
	operation  *Operation
	start, end time.Duration
	expiresAt  int64
}

// checkEntitlements checks the replies that report the entitlement of account. Each
// spend and grant raises its expiry, which therefore identifies a state.
func (c *checker) checkEntitlements(account int) {
	var reports []expiryReport
	var extensions, purchases []*Operation
	for _, o := range c.Operations {
		definite := o.findDefiniteAttempt()
		if o.Account != account || definite == nil || o.Invalid != "" {
			continue
		}
		if definite.Quote != nil {
			reports = append(reports, expiryReport{o, o.Attempts[0].Call, definite.Return, definite.Quote.ExpiresAt})
			c.checkSignature(o, definite.Quote)
		}
		if (o.Kind == KindSpend || o.Kind == KindGrant) && o.isAcknowledged() {
			extensions = append(extensions, o)
		}
		if o.Quote != nil {
			purchases = append(purchases, o)
		}
	}
	for _, later := range reports {
		isNewer := func(earlier expiryReport) bool {
			return earlier.end < later.start && (earlier.expiresAt > later.expiresAt || earlier.expiresAt == later.expiresAt && later.operation.Kind == KindSpend)
		}
		if index := slices.IndexFunc(reports, isNewer); index >= 0 {
			c.report(RuleEntitlement, "the expiry was %d in %v, and later %d in %v", reports[index].expiresAt, reports[index].operation, later.expiresAt, later.operation)
		}
	}
	for _, o := range purchases {
		c.checkPurchase(o, reports, extensions)
	}
}

func (c *checker) checkSignature(o *Operation, quote *protocol.EntitlementState) {
	entitlement := quote.Entitlement
	if o.Kind == KindQuote && entitlement == (payword.Entitlement{}) {
		return
	}
	if entitlement.Account != c.Accounts[o.Account] || entitlement.ExpiresAt != quote.ExpiresAt ||
		entitlement.Verify(c.Parameters.FindPublicKey(entitlement.KeyID), time.Unix(0, 0)) != nil {
		c.report(RuleEntitlement, "%v returned %+v, expected a signed entitlement of its account until %d", o, entitlement, quote.ExpiresAt)
	}
}

func (c *checker) checkPurchase(o *Operation, reports []expiryReport, extensions []*Operation) {
	outcome, quoted := o.findDefiniteAttempt(), o.Quote.ExpiresAt
	if outcome.Code == protocol.CodeOK {
		// Only the purchase itself may have followed the quoted state.
		isBetween := func(other expiryReport) bool {
			sharesQuote := other.operation.Quote != nil && other.operation.Quote.ExpiresAt == quoted
			return other.operation != o && (sharesQuote || quoted < other.expiresAt && other.expiresAt < outcome.Quote.ExpiresAt)
		}
		if index := slices.IndexFunc(reports, isBetween); index >= 0 {
			c.report(RulePurchase, "%v bought from the expiry %d, which %v had superseded", o, quoted, reports[index].operation)
		}
	}
	if outcome.Code != protocol.CodeAlreadyPurchased {
		return
	}
	var currentAt time.Duration
	for _, report := range reports {
		if report.expiresAt == quoted {
			currentAt = max(currentAt, report.start)
		}
	}
	mayIntervene := func(other *Operation) bool {
		definite := other.findDefiniteAttempt()
		return definite.Return >= currentAt && other.Attempts[0].Call <= outcome.Return && (definite.Quote == nil || definite.Quote.ExpiresAt > quoted)
	}
	if !slices.ContainsFunc(extensions, mayIntervene) {
		c.report(RulePurchase, "%v was refused, but nothing had changed the expiry %d", o, quoted)
	}
}
