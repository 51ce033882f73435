package client

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxClaims limits the chains that are open or await a redemption.
	maxClaims = 4096
	// amountTriggerDivisor gives the part of MaxUnredeemedTokens at which one
	// chain forces a redemption, so that a fast payer is not suspended.
	amountTriggerDivisor = 4
)

type redeemState struct {
	claims []*claim
	// maxTokenAge is Policy.MaxTokenAge with this client's jitter.
	maxTokenAge time.Duration
	// flushedAt makes everything due that was held at that time.
	flushedAt time.Time
}

// claim is a chain whose highest known token the client must redeem.
type claim struct {
	// redemption is the next to submit. Its anchor is the last receipt.
	// Invariant: once Final is set, Index never changes.
	redemption payword.Redemption
	source     RedeemSource
	// handle is nil unless source is SourceEarned.
	handle *handleState
	// Invariant: acknowledgedIndex <= redemption.Index.
	acknowledgedIndex uint16
	// unsentSince is the time of the oldest change that no request carries, and
	// inFlightSince that of the oldest change in flight. Each is zero if there is
	// none. Invariant: a claim has at most one redemption in flight.
	unsentSince, inFlightSince time.Time
	newestTokenAt              time.Time
	// retryAt is the time of the next request after refusalCount refusals, or zero.
	retryAt      time.Time
	refusalCount int
}

// submission is a claim as it was when its request was built.
type submission struct {
	claim                *claim
	redemption           payword.Redemption
	dueAt, newestTokenAt time.Time
}

func (c *claim) countUnredeemed() int { return int(c.redemption.Index - c.acknowledgedIndex) }

// findOldest returns the time of the oldest unacknowledged change, or zero.
func (c *claim) findOldest() time.Time { return findEarliest(c.inFlightSince, c.unsentSince) }

func (c *claim) isSubmittable() bool { return !c.unsentSince.IsZero() && c.inFlightSince.IsZero() }

func (c *claim) acceptPayment(payment *Payment, now time.Time) (newTokenCount int, err error) {
	held := &c.redemption
	switch {
	case payment.Index <= held.Index:
		return 0, nil
	case payment.Index > held.Terms.Length:
		return 0, fmt.Errorf("%w: %w", payword.ErrBadToken, payword.IndexError{Index: payment.Index, Length: held.Terms.Length})
	case held.Final:
		return 0, fmt.Errorf("%w: %v is finalized", ErrUnknownChain, payment.Chain)
	case payword.HashToken(held.Terms.Salt, payment.Token, payment.Index, held.Index) != held.Token:
		return 0, fmt.Errorf("client: index %d of chain %v: %w", payment.Index, payment.Chain, payword.ErrBadToken)
	}
	newTokenCount = int(payment.Index - held.Index)
	held.Index, held.Token, held.Final = payment.Index, payment.Token, payment.Index == held.Terms.Length
	c.unsentSince, c.newestTokenAt = findEarliest(c.unsentSince, now), now
	return newTokenCount, nil
}

// finalize stops the acceptance of tokens, and marks the next redemption final.
func (c *claim) finalize(now time.Time) {
	if !c.redemption.Final {
		c.redemption.Final, c.unsentSince = true, findEarliest(c.unsentSince, now)
	}
}

// addPayerClaim arranges to submit redemption on behalf of its payee.
func (c *Client) addPayerClaim(redemption payword.Redemption, now time.Time) {
	if len(c.claims) < maxClaims {
		c.claims = append(c.claims, &claim{redemption: redemption, source: SourcePayer, unsentSince: now})
		c.markWalletChanged(now)
	}
}

func (c *Client) countUnredeemedTokens(payer payword.AccountID) (tokenCount int) {
	for _, claim := range c.claims {
		if claim.source != SourcePayer && claim.redemption.Terms.Payer == payer {
			tokenCount += claim.countUnredeemed()
		}
	}
	return tokenCount
}

// findClaimDeadline returns when a submittable claim forces a frame.
func (c *Client) findClaimDeadline(claim *claim) time.Time {
	switch {
	case !claim.retryAt.IsZero():
		return claim.retryAt
	case claim.source == SourceWallet:
		return claim.unsentSince
	}
	deadline := claim.unsentSince.Add(c.maxTokenAge)
	if claim.countUnredeemed()*amountTriggerDivisor >= c.config.Policy.MaxUnredeemedTokens {
		deadline = findEarliest(deadline, claim.newestTokenAt)
	}
	if !claim.unsentSince.After(c.flushedAt) {
		deadline = findEarliest(deadline, c.flushedAt)
	} else if c.closing {
		deadline = claim.unsentSince
	}
	return deadline
}

func (c *Client) findRedeemDeadline() (deadline time.Time) {
	for _, claim := range c.claims {
		if claim.isSubmittable() {
			deadline = findEarliest(deadline, c.findClaimDeadline(claim))
		}
	}
	return deadline
}

// startRedemptions adds redemptions to a frame that is being sent. Once one earned
// chain is near its deadline, all go in one request, so that their deadlines stay
// together. A frame with an Open takes them earlier, since its reply is free too.
// journal/frame-coalescing.md has the measurements behind the two thresholds.
func (c *Client) startRedemptions(now time.Time, withOpen bool) {
	horizon := now.Add(c.maxTokenAge / 8)
	if withOpen {
		horizon = now.Add(c.maxTokenAge / 2)
	}
	var earned []*claim
	earnedDue := false
	for _, candidate := range c.claims {
		switch {
		case !candidate.isSubmittable() || candidate.retryAt.After(now):
		case candidate.source == SourcePayer:
			c.submitClaims([]*claim{candidate}, now)
		default:
			earned = append(earned, candidate)
			earnedDue = earnedDue || isDue(c.findClaimDeadline(candidate), horizon)
		}
	}
	for earnedDue && len(earned) > 0 {
		count := min(len(earned), protocol.MaxRedemptionsPerRedeem)
		c.submitClaims(earned[:count], now)
		earned = earned[count:]
	}
}

// submitClaims queues one request for claims, which all have the same payee.
func (c *Client) submitClaims(claims []*claim, now time.Time) {
	redeem := &protocol.Redeem{Shard: claims[0].redemption.Terms.Chain.PayeeShard, Redemptions: make([]payword.Redemption, len(claims))}
	submissions := make([]submission, len(claims))
	for index, claim := range claims {
		redeem.Redemptions[index] = claim.redemption
		submissions[index] = submission{claim, claim.redemption, findEarliest(c.findClaimDeadline(claim), now), claim.newestTokenAt}
		claim.inFlightSince, claim.unsentSince, claim.retryAt = claim.unsentSince, time.Time{}, time.Time{}
	}
	reply := new(protocol.Redeemed)
	c.startRequest(now, redeem, reply, func(timing Timing, refusal *Error) {
		if refusal == nil && len(reply.Results) != len(submissions) {
			refusal = protocol.Errorf(CodeUnknown, "the reply has %d results for %d redemptions", len(reply.Results), len(submissions))
		}
		for index := range submissions {
			if refusal != nil {
				c.completeSubmission(&submissions[index], protocol.RedeemResult{Code: refusal.Reason}, timing)
			} else {
				c.completeSubmission(&submissions[index], reply.Results[index], timing)
			}
		}
		if refusal == nil && reply.HasBalance {
			c.recordBalance(BalanceEvent{Timing: timing, Balance: reply.Balance})
		}
	})
}

// isTokenRefusal reports whether code proves that a token can never be credited.
// Any other refusal, even an unknown one, leaves an earned token in the wallet.
func isTokenRefusal(code Code) bool {
	switch code {
	case protocol.CodeAlreadyFinal, protocol.CodeExpired, protocol.CodeChainLost, protocol.CodeBadTag, protocol.CodeBadToken:
		return true
	default:
		return false
	}
}

func (c *Client) completeSubmission(sent *submission, result protocol.RedeemResult, timing Timing) {
	claim, now := sent.claim, timing.DoneAt
	timing.DueAt = sent.dueAt
	event := RedeemEvent{
		Timing: timing, Terms: sent.redemption.Terms, Index: sent.redemption.Index, Final: sent.redemption.Final,
		Source: claim.source, Code: result.Code, CreditedCount: result.CreditedCount,
		TokenCount:    sent.redemption.Index - claim.acknowledgedIndex,
		OldestTokenAt: claim.inFlightSince, NewestTokenAt: sent.newestTokenAt,
		// Only this process finalizes the chain, and always at this index.
		Acknowledged: result.Code == CodeOK || result.Code == CodeAlreadyFinal && sent.redemption.Final,
	}
	event.Dropped = !event.Acknowledged && (isTokenRefusal(result.Code) || claim.source == SourcePayer && !result.Code.Retryable())
	queueCallback(c, c.config.Observer.Redeem, event)

	claim.inFlightSince = time.Time{}
	if !event.Acknowledged && !event.Dropped {
		claim.refusalCount++
		claim.unsentSince, claim.retryAt = event.OldestTokenAt, now.Add(drawRefusalDelay(result.Code, claim.refusalCount))
		return
	}
	finishedIndex := event.Index
	if event.Dropped {
		finishedIndex = claim.redemption.Index
	}
	if claim.source != SourcePayer {
		c.stats.UnredeemedTokens -= int(finishedIndex - claim.acknowledgedIndex)
	}
	claim.acknowledgedIndex, claim.refusalCount = finishedIndex, 0
	if result.ReceiptTag != (payword.Tag{}) {
		claim.redemption.Anchor = payword.Anchor{Index: event.Index, Token: sent.redemption.Token, Tag: result.ReceiptTag}
	}
	if event.Dropped || event.Final || claim.source != SourceEarned {
		// Final keeps the pair from accepting tokens that nothing would redeem.
		claim.redemption.Final = true
		c.claims = removeElement(c.claims, claim)
	}
	if event.TokenCount > 0 {
		c.markWalletChanged(now)
	}
}
