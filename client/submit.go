package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// storedClaimPause is the longest pause of the claims from wallets after one was refused as rate_limited.
	storedClaimPause = 4 * time.Second
	// shortRedeemPause limits the frames that a service which refuses every protocol.ShortRedeem adds.
	shortRedeemPause = 10 * time.Minute
)

// submission is a claim as it was when its request was built.
type submission struct {
	claim                *claim
	redemption           *payword.Redemption
	dueAt, newestTokenAt time.Time
}

// startRedemptions adds redemptions to a frame that is being sent. Once one earned
// chain is due by horizon, all go in one request, so that their deadlines stay together.
func (r *redeemer) startRedemptions(now, horizon time.Time) {
	earned := make([]*claim, 0, protocol.MaxRedemptionsPerRedeem)
	earnedDue, storedLoad := false, 0
	for _, claim := range r.claims {
		storedLoad += claim.measureLoadInFlight()
	}
	for _, candidate := range r.claims {
		switch {
		case !candidate.isSubmittable() || candidate.retryAt.After(now):
		case candidate.isStored && (storedLoad >= maxStoredLoad || r.storedNotBefore.After(now)):
		case candidate.isCancellation() && now.Sub(candidate.unsentSince) < minCancellationAge && !isDue(r.findClaimDeadline(candidate), now):
		case candidate.source == SourcePayer:
			storedLoad += candidate.measureLoad()
			r.submitClaims([]*claim{candidate}, now)
		default:
			storedLoad += candidate.measureLoad()
			earned = append(earned, candidate)
			earnedDue = earnedDue || isDue(r.findClaimDeadline(candidate), horizon)
		}
	}
	if earnedDue {
		for batch := range slices.Chunk(earned, protocol.MaxRedemptionsPerRedeem) {
			r.submitClaims(batch, now)
		}
	}
}

// submitClaims queues one request for claims. Unless there is only one, this account is their payee.
func (r *redeemer) submitClaims(claims []*claim, now time.Time) {
	redemptions := make([]payword.Redemption, len(claims))
	submissions := make([]submission, len(claims))
	for index, claim := range claims {
		redemptions[index] = claim.redemption
		submissions[index] = submission{claim, &redemptions[index], findEarliest(r.findClaimDeadline(claim), now), claim.newestTokenAt}
		claim.inFlightSince, claim.unsentSince, claim.retryAt = claim.unsentSince, time.Time{}, time.Time{}
	}
	r.startRedeem(submissions, redemptions, now)
}

// avoidShortRedeem makes the requests of the next shortRedeemPause carry their tags.
func (r *redeemer) avoidShortRedeem(now time.Time) { r.shortNotBefore = now.Add(shortRedeemPause) }

// startRedeem queues the request for submissions, which point into redemptions.
func (r *redeemer) startRedeem(submissions []submission, redemptions []payword.Redemption, now time.Time) {
	var redeem Message = &protocol.PackedRedeem{Shard: redemptions[0].Terms.Chain.PayeeShard, Redemptions: redemptions}
	isShort := len(redemptions) > 1 && !now.Before(r.shortNotBefore)
	if isShort {
		redeem = protocol.NewShortRedeem(redemptions)
	}
	reply := new(protocol.Redeemed)
	pending := r.env.requests.startRequest(now, redeem, reply, func(timing Timing, refusal *Error) {
		if refusal != nil && isShort {
			// One redemption is invalid, or a node has release 0.5.0. So the refusal says nothing about any token.
			r.avoidShortRedeem(timing.DoneAt)
			r.startRedeem(submissions, redemptions, timing.DoneAt)
			return
		}
		if refusal == nil && len(reply.Results) != len(submissions) {
			refusal = protocol.Errorf(CodeUnknown, "the reply has %d results for %d redemptions", len(reply.Results), len(submissions))
		}
		for index := range submissions {
			if refusal != nil {
				r.completeSubmission(&submissions[index], &protocol.RedeemResult{Code: refusal.Reason}, timing)
			} else {
				r.completeSubmission(&submissions[index], &reply.Results[index], timing)
			}
		}
		if refusal == nil && reply.HasBalance {
			r.env.recordBalance(BalanceEvent{Timing: timing, Balance: reply.Balance})
		}
	})
	for _, sent := range submissions {
		sent.claim.request = pending
	}
}

// isTokenRefusal reports whether code proves that a token can never be credited.
// Any other refusal, even an unknown one, leaves an earned token in the wallet.
func isTokenRefusal(code Code) bool {
	return slices.Contains([]Code{protocol.CodeAlreadyFinal, protocol.CodeExpired, protocol.CodeChainLost, protocol.CodeBadTag, protocol.CodeBadToken}, code)
}

func (r *redeemer) completeSubmission(sent *submission, result *protocol.RedeemResult, timing Timing) {
	claim, now := sent.claim, timing.DoneAt
	timing.DueAt = sent.dueAt
	if result.Code == CodeAlreadyFinal && claim.redemption.Final {
		// The claim may have become final, and a copy of the wallet have finalized it, since the request left.
		sent.redemption = new(claim.redemption)
	}
	if result.Code == protocol.CodeRateLimited && claim.isStored && !r.storedNotBefore.After(now) {
		r.storedNotBefore = now.Add(drawRetryDelay(storedClaimPause, 0))
	}
	event := RedeemEvent{
		Timing: timing, Terms: sent.redemption.Terms, Index: sent.redemption.Index, Final: sent.redemption.Final,
		Source: claim.source, Code: result.Code, CreditedCount: result.CreditedCount, CreditedIndex: result.CreditedIndex,
		TokenCount:    sent.redemption.Index - min(claim.acknowledgedIndex, sent.redemption.Index),
		OldestTokenAt: claim.inFlightSince, NewestTokenAt: sent.newestTokenAt,
	}
	claim.request, claim.inFlightSince = nil, time.Time{}
	isRefused := isTokenRefusal(result.Code) || claim.source == SourcePayer && result.Code != CodeOK && !result.Code.Retryable()
	if result.Code != CodeOK && !isRefused {
		claim.refusalCount++
		claim.unsentSince, claim.retryAt = event.OldestTokenAt, r.env.planReplacement(result.Code, claim.refusalCount, timing)
		r.reportRedemption(event, nil)
		return
	}
	creditedIndex := claim.findCreditedIndex(event.Index, result)
	r.recordCreditedIndex(claim, creditedIndex.Value)
	event.Acknowledged = (result.Code == CodeOK || result.Code == CodeAlreadyFinal) && creditedIndex.Value >= event.Index
	event.Dropped = !event.Acknowledged
	var loss *Error
	if isRefused {
		loss = r.dropRefusedTokens(claim, result.Code, creditedIndex.IsKnown)
	}
	r.reportRedemption(event, loss)
	claim.refusalCount = 0
	if result.ReceiptTag != (payword.Tag{}) {
		claim.redemption.Anchor = payword.Anchor{Index: event.Index, Token: sent.redemption.Token, Tag: result.ReceiptTag}
	}
	if isRefused || event.Final || claim.source != SourceEarned {
		// Final keeps the pair from accepting tokens that nothing would redeem.
		claim.redemption.Final = true
		r.claims = removeElement(r.claims, claim)
	}
	r.wallet.markChanged(now)
}

// reportRedemption passes on an outcome, and loss unless that is nil.
func (r *redeemer) reportRedemption(event RedeemEvent, loss *Error) {
	// A cancellation carries no token, and is expected to fail while its payee is present.
	if event.Source != SourcePayer || !event.Final || event.Acknowledged {
		queueCallback(r.env, r.env.config.Observer.Redeem, event)
	}
	if loss != nil {
		r.env.config.Logger.Warn("the ledger refused earned tokens", "chain", event.Terms.Chain, "error", loss)
		queueCallback(r.env, r.env.config.Handlers.Refused, loss)
	}
}
