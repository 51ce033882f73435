package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Rule is a property of a history. Its text starts with the promises it serves.
type Rule string

// The rules that Check applies.
const (
	RuleChain        Rule = "P1, P2: each chain is a linearizable high-water mark"
	RuleBalance      Rule = "P1, P6: each balance is linearizable"
	RuleCorrection   Rule = "P1: billing takes only what the operation allows"
	RuleIdempotence  Rule = "P2: a repeated request gets the same result"
	RuleDuplicate    Rule = "P2: a billing write is a duplicate exactly if an earlier call had the effect"
	RuleLateCopy     Rule = "P2: a late copy of an admin write gets the same code and changes nothing"
	RuleUniqueness   Rule = "P2: chain and session IDs are unique"
	RulePurchase     Rule = "P2: a quote buys once, and is refused only after another purchase"
	RuleEntitlement  Rule = "P1, P6: an entitlement is signed and current"
	RuleStatement    Rule = "P1, P6: a statement is current and complete"
	RuleOverdraft    Rule = "P3: no balance is negative"
	RuleSettlement   Rule = "P3, P8: escrow pays only for the credited tokens of closed chains, and the rest is refunded once"
	RuleOutcome      Rule = "P5: every request gets an explicit outcome"
	RuleRestart      Rule = "P5: a rolling restart fails no HTTP or admin request"
	RuleInvalid      Rule = "P7: invalid requests are refused"
	RuleConservation Rule = "P7: credit is conserved"
	RuleCommitment   Rule = "P8: a commitment is signed and matches its request"
	RuleRefusal      Rule = "P8: valid requests are refused only for a documented cause"
	RuleExpiry       Rule = "P8: a chain stays redeemable for the whole window"
)

// Violation is evidence that a history breaks a rule.
type Violation struct {
	Rule   Rule
	Detail string
}

func newViolation(rule Rule, format string, arguments ...any) *Violation {
	return &Violation{rule, fmt.Sprintf(format, arguments...)}
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Rule, v.Detail) }

type checker struct {
	*History
	chains     map[payword.ChainID]*chainFacts
	violations []Violation
}

// Check returns the violations in history.
func Check(history *History) []Violation {
	c := &checker{History: history}
	for _, operation := range c.Operations {
		c.checkOutcome(operation)
		c.checkRepeats(operation)
		c.checkDuplicates(operation)
		c.checkCommitments(operation)
	}
	c.checkSessions()
	c.collectChains()
	c.checkExpiry()
	c.checkLinearizability()
	c.checkConservation()
	c.checkGrants()
	c.checkLateCopies()
	for account := range c.Accounts {
		c.checkEntitlements(account)
		c.checkStatements(account)
	}
	return c.violations
}

func (c *checker) report(rule Rule, format string, arguments ...any) {
	c.violations = append(c.violations, *newViolation(rule, format, arguments...))
}

// permittedRefusals lists the final codes that a valid request may receive. The
// models check that the state justified those of a redemption or a spend.
var permittedRefusals = map[Kind][]protocol.Code{
	KindDeposit: {protocol.CodeDisputeLimit},
	KindOpen:    {protocol.CodeInsufficientFunds, protocol.CodeEscrowLimit, protocol.CodeInDebt},
	KindSpend:   {protocol.CodeInsufficientFunds, protocol.CodeInDebt},
	KindRedeem:  {protocol.CodeAlreadyFinal},
}

// maxSessionCount is the number of live sessions at which an account can name no further one.
const maxSessionCount = 256

func (c *checker) permitsRefusal(o *Operation, attempt *Attempt, code protocol.Code) bool {
	switch code {
	case protocol.CodeAlreadyPurchased:
		return o.Quote != nil // checkPurchase checks the cause.
	case protocol.CodeNotFound:
		return o.JoinPayee != nil // A tracker that failed has lost the uploader.
	case protocol.CodeExpired:
		// checkExpiry checks the time of a redemption.
		return o.Kind == KindRedeem || o.Kind == KindDeposit && !o.Deposit.ExpiresAt.IsZero() && !c.StartTime.Add(attempt.Return).Before(o.Deposit.ExpiresAt)
	case protocol.CodeUnknownSession:
		return o.startsNamedSession() && c.countPossibleSessions(o.Account, o.findDefiniteAttempt().Return) >= maxSessionCount
	default:
		return slices.Contains(permittedRefusals[o.Kind], code)
	}
}

// countPossibleSessions returns the most sessions that account can have started by now.
func (c *checker) countPossibleSessions(account int, now time.Duration) (sessionCount int) {
	for _, o := range c.Operations {
		for index := 0; o.Account == account && index < len(o.Attempts) && o.Attempts[index].Call <= now; index++ {
			if o.Kind == KindSession || index == 0 && o.startsNamedSession() && o.isAcknowledged() {
				sessionCount++
			}
		}
	}
	return sessionCount
}

// listCodes returns the code of each item of the reply, or else its only code.
func (a *Attempt) listCodes() (codes []protocol.Code) {
	for _, result := range a.Opened {
		codes = append(codes, result.Code)
	}
	for _, result := range a.Redeemed {
		codes = append(codes, result.Code)
	}
	if len(codes) == 0 {
		codes = append(codes, a.Code)
	}
	return codes
}

func (c *checker) checkOutcome(o *Operation) {
	if o.changesBalance() && o.findUnknownAttempt() != nil && o.findDefiniteAttempt() == nil {
		c.report(RuleOutcome, "%v is still unknown after all faults ended", o)
	}
	for _, attempt := range o.Attempts {
		if attempt.Unanswered {
			c.report(RuleOutcome, "%v received no reply from %s within %v", o, attempt.Endpoint, replyTimeout)
		}
		if attempt.Delivered && !attempt.isDefinite() && slices.ContainsFunc(c.RollingRestarts, attempt.isWithin) {
			c.report(RuleRestart, "%v failed at %s with %v: %s", o, attempt.Endpoint, attempt.Code, attempt.Message)
		}
		if b := attempt.Balance; b != nil && min(b.Cash, b.Allowance, b.Promo, b.Escrow, b.Debt, b.Earned) < 0 {
			c.report(RuleOverdraft, "%v returned %+v", o, *b)
		}
		for _, code := range attempt.listCodes() {
			switch {
			case o.Invalid != "" && code == protocol.CodeOK:
				c.report(RuleInvalid, "%v was acknowledged, but %s", o, o.Invalid)
			case o.Invalid == "" && code != protocol.CodeOK && !code.Retryable() && !c.permitsRefusal(o, &attempt, code):
				c.report(RuleRefusal, "%v was refused with %v: %s", o, code, attempt.Message)
			}
		}
	}
}

// checkRepeats compares the definite replies to one request. A repeated
// redemption may get another reply, which the chain model checks.
func (c *checker) checkRepeats(o *Operation) {
	first := o.findDefiniteAttempt()
	for _, attempt := range o.Attempts {
		if o.Kind == KindRedeem || !attempt.isDefinite() {
			continue
		}
		sameTerms := slices.EqualFunc(first.Opened, attempt.Opened, func(a, b protocol.OpenResult) bool {
			return a.Code == b.Code && a.Commitment.Terms == b.Commitment.Terms
		})
		if attempt.Code != first.Code || attempt.Amount != first.Amount || !sameTerms {
			c.report(RuleIdempotence, "%v returned %v and then %v, or different terms or amounts", o, first.listCodes(), attempt.listCodes())
		}
	}
}

func (c *checker) checkCommitments(o *Operation) {
	for _, attempt := range o.Attempts {
		for index, result := range attempt.Opened {
			if result.Code != protocol.CodeOK {
				continue
			}
			request, terms := o.Open.Chains[index], result.Commitment.Terms
			expected := terms
			expected.Payer, expected.Payee = c.Accounts[o.Account], request.Payee
			expected.Salt = payword.DeriveSalt(o.Open.Session, o.Open.Sequence, uint8(index))
			expected.Length = max(1, min(terms.Length, request.Length))
			expected.Price, expected.Fee = c.Parameters.Price, c.Parameters.Fee
			anchor := result.Commitment.Anchor
			if terms != expected || anchor.Index != 0 || anchor.Token != request.Root || (terms.Class == payword.Cash && !o.Open.UseCash) {
				c.report(RuleCommitment, "%v: chain %d has the terms %+v for the request %+v", o, index, terms, *o.Open)
			}
			if key := c.Parameters.FindPublicKey(terms.KeyID); key == nil || result.Commitment.Verify(key) != nil {
				c.report(RuleCommitment, "%v: chain %d has no valid signature by key %d", o, index, terms.KeyID)
			}
		}
	}
}

func (c *checker) checkSessions() {
	owners := map[payword.SessionID]*Operation{}
	for _, o := range c.Operations {
		if o.Kind != KindSession || !o.isAcknowledged() {
			continue
		}
		session := o.findDefiniteAttempt().Session
		if other := owners[session]; other != nil {
			c.report(RuleUniqueness, "%v and %v both received the session %+v", other, o, session)
		}
		owners[session] = o
	}
}

// checkConservation compares the final balances and the cluster's own audit
// with what the clients paid in and spent.
func (c *checker) checkConservation() {
	if c.Audit == nil {
		return // The run did not settle, which Run reports as an error.
	}
	var paidIn, spent, held, earned int64
	for _, o := range c.Operations {
		switch {
		case !o.isAcknowledged():
		case o.Deposit != nil:
			paidIn += o.computeChange()
		case o.Kind == KindSpend:
			spent += o.Spend.Amount
		}
	}
	for account, balance := range c.FinalBalances {
		if balance.Escrow != 0 {
			c.report(RuleSettlement, "account %d still has an escrow of %d", account, balance.Escrow)
		}
		held += measureFunds(balance).sum()
		earned += balance.Earned
	}
	price, fee := int64(c.Parameters.Price), int64(c.Parameters.Fee)
	fees := earned / (price - fee) * fee
	if paidIn != held+spent+fees {
		c.report(RuleConservation, "%d was paid in, but the accounts hold %d, spent %d and paid %d in fees", paidIn, held, spent, fees)
	}
	totals := c.Audit.Totals
	if !c.Audit.Balanced || len(c.Audit.Violations) > 0 || totals.Fees != fees || totals.SpentQuality != spent {
		c.report(RuleConservation, "the audit reports %+v, expected a balanced audit with %d in fees and %d spent", *c.Audit, fees, spent)
	}
}
