package history

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// chainFacts is what holds for one chain in every valid order of a history.
type chainFacts struct {
	terms payword.Terms
	open  *Operation
	// expiryTime is the earliest time at which the chain may expire.
	expiryTime time.Duration
	// closeTime is the earliest time at which it may be finalized or expire.
	closeTime time.Duration
	// The chain closes with a high-water mark from minMark to maxMark. The two
	// differ only if a redemption was unknown and its retry found the chain closed.
	minMark, maxMark uint16
	// replies lists what the replies to its redemptions proved.
	replies []chainReply
}

// chainReply is a lower bound on the state of a chain from returnTime on.
type chainReply struct {
	returnTime time.Duration
	mark       uint16
	closed     bool
}

// mayChange reports whether redemption, sent at callTime, can change the chain.
func (c *chainFacts) mayChange(redemption *payword.Redemption, callTime time.Duration) bool {
	return !slices.ContainsFunc(c.replies, func(reply chainReply) bool {
		return reply.returnTime < callTime && (reply.closed || (reply.mark >= redemption.Index && !redemption.Final))
	})
}

func (c *checker) collectChains() {
	c.chains = map[payword.ChainID]*chainFacts{}
	for _, o := range c.Operations {
		for _, commitment := range o.listCommitments() {
			id := commitment.Terms.Chain
			if other := c.chains[id]; other != nil {
				c.report(RuleUniqueness, "%v and %v both received the chain %v", other.open, o, id)
			}
			expiryTime := c.findExpiryTime(o)
			c.chains[id] = &chainFacts{terms: commitment.Terms, open: o, expiryTime: expiryTime, closeTime: expiryTime}
		}
	}
	c.visitRedemptions(func(_ *Operation, attempt *Attempt, redemption *payword.Redemption, code protocol.Code) {
		chain := c.chains[redemption.Terms.Chain]
		if code == protocol.CodeAlreadyFinal || code == protocol.CodeExpired {
			chain.replies = append(chain.replies, chainReply{returnTime: attempt.Return, closed: true})
		}
		if code == protocol.CodeOK {
			chain.replies = append(chain.replies, chainReply{attempt.Return, redemption.Index, redemption.Final})
			chain.minMark = max(chain.minMark, redemption.Index)
		}
	})
	c.visitRedemptions(func(_ *Operation, attempt *Attempt, redemption *payword.Redemption, code protocol.Code) {
		chain := c.chains[redemption.Terms.Chain]
		mayHaveEffect := code == protocol.CodeOK || code == protocol.CodeUnknown || code == protocol.CodeAlreadyFinal && attempt.IsRepeated
		if !mayHaveEffect || !chain.mayChange(redemption, attempt.Call) {
			return
		}
		chain.maxMark = max(chain.maxMark, redemption.Index)
		if redemption.Final {
			chain.closeTime = min(chain.closeTime, attempt.Call)
		}
	})
}

// visitRedemptions calls visit for each attempt of each valid redemption.
func (c *checker) visitRedemptions(visit func(*Operation, *Attempt, *payword.Redemption, protocol.Code)) {
	for _, o := range c.Operations {
		if o.Kind != KindRedeem || o.Invalid != "" {
			continue
		}
		for attemptIndex := range o.Attempts {
			attempt := &o.Attempts[attemptIndex]
			for index := range o.Redeem.Redemptions {
				code := attempt.Code
				if code == protocol.CodeOK {
					code = attempt.Redeemed[index].Code
				}
				visit(o, attempt, &o.Redeem.Redemptions[index], code)
			}
		}
	}
}

// findExpiryTime returns when the windows under which open was granted have elapsed
// since its first attempt. Outages do not count.
func (h *History) findExpiryTime(open *Operation) time.Duration {
	openTime := open.Attempts[0].Call
	expiryTime, span := openTime+h.ExpiryWindow, Attempt{Call: openTime, Return: open.findDefiniteAttempt().Return}
	if slices.ContainsFunc(h.LongWindows, span.isWithin) {
		expiryTime += windowExtension
	}
	for _, outage := range h.Outages {
		if start := max(outage.Start, openTime); start < min(outage.End, expiryTime) {
			expiryTime += outage.End - start
		}
	}
	return expiryTime
}

func (c *checker) checkExpiry() {
	c.visitRedemptions(func(o *Operation, attempt *Attempt, redemption *payword.Redemption, code protocol.Code) {
		if chain := c.chains[redemption.Terms.Chain]; code == protocol.CodeExpired && attempt.Return < chain.expiryTime {
			c.report(RuleExpiry, "%v found chain %v expired %v before the end of its window", o, chain.terms.Chain, chain.expiryTime-attempt.Return)
		}
	})
}

// chainState is the sequential specification of a chain.
type chainState struct {
	mark           uint16
	final, expired bool
}

// redeem returns the state after redemption, and the tokens that it credits.
func (s chainState) redeem(redemption *payword.Redemption) (next chainState, creditedCount uint16) {
	if s.final || s.expired {
		return s, 0
	}
	next = chainState{mark: max(s.mark, redemption.Index), final: redemption.Final}
	return next, next.mark - s.mark
}

// observe is redeem for a redemption that returned result, or whose result is
// unknown if result is nil. It reports a result that is impossible in state s.
func (s chainState) observe(redemption *payword.Redemption, result *protocol.RedeemResult) (chainState, uint16, *Violation) {
	next, creditedCount := s.redeem(redemption)
	if result == nil {
		return next, creditedCount, nil
	}
	var possible bool
	if result.Code == protocol.CodeOK {
		possible = !s.final && !s.expired
	} else {
		next, creditedCount = s, 0
		next.expired = s.expired || result.Code == protocol.CodeExpired
		possible = s.final || result.Code != protocol.CodeAlreadyFinal
	}
	hasWrongIndex := result.CreditedIndex.IsKnown && result.CreditedIndex.Value != next.mark
	if !possible || result.CreditedCount != creditedCount || hasWrongIndex {
		return s, 0, newViolation(RuleChain, "index %d of chain %v returned %v with %d tokens credited and the index %+v, in the state %+v",
			redemption.Index, redemption.Terms.Chain, result.Code, result.CreditedCount, result.CreditedIndex, s)
	}
	return next, creditedCount, nil
}
