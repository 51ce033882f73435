package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ErrEarningsLost reports accepted tokens that the ledger refused permanently. The
// error that wraps it also wraps the *Error of the last such refusal.
var ErrEarningsLost = errors.New("client: earnings are lost")

const (
	// maxClaims limits the chains that are open or await a redemption.
	maxClaims = 4096
	// amountTriggerDivisor gives the part of MaxUnredeemedTokens at which one
	// chain forces a redemption, so that a fast payer is not suspended.
	amountTriggerDivisor = 4
)

// redeemerHost is what a redeemer needs from its Client.
type redeemerHost interface {
	requester
	isClosing() bool
	markWalletChanged(now time.Time)
	// reportRedemption receives every outcome, and loss unless nothing was lost.
	reportRedemption(event RedeemEvent, loss *Error)
}

// redeemer holds the claims of a Client, and submits each until the ledger
// acknowledges it or refuses it permanently. Its methods require the lock.
type redeemer struct {
	host   redeemerHost
	policy *Policy
	claims []*claim
	// maxTokenAge is Policy.MaxTokenAge with this client's jitter.
	maxTokenAge time.Duration
	// flushedAt makes everything due that was held at that time.
	flushedAt time.Time

	// These are the fields of Stats with the same names.
	unredeemedTokens           int
	tokensEarned, creditEarned int64
	tokensLost, creditLost     int64
	// reportedCreditLost is the part of creditLost that takeLoss has returned.
	reportedCreditLost int64
	// lossCode is the reason for the last loss, or CodeOK once takeLoss has returned it.
	lossCode Code
}

// submission is a claim as it was when its request was built.
type submission struct {
	claim                *claim
	redemption           payword.Redemption
	dueAt, newestTokenAt time.Time
}

func newRedeemer(host redeemerHost, policy *Policy) redeemer {
	// Clients that start together would otherwise redeem together in every period.
	return redeemer{host: host, policy: policy, maxTokenAge: policy.MaxTokenAge - rand.N(policy.MaxTokenAge/16+1)}
}

func (r *redeemer) isFull() bool { return len(r.claims) >= maxClaims }

// addEarnedClaim starts a claim on a chain that pays this process.
func (r *redeemer) addEarnedClaim(commitment *payword.Commitment) *claim {
	added := &claim{redemption: payword.Redemption{Terms: commitment.Terms, Anchor: commitment.Anchor, Token: commitment.Anchor.Token}}
	r.claims = append(r.claims, added)
	return added
}

// addPayerClaim arranges to submit redemption on behalf of its payee.
func (r *redeemer) addPayerClaim(redemption payword.Redemption, now time.Time) {
	if !r.isFull() {
		r.claims = append(r.claims, &claim{redemption: redemption, source: SourcePayer, unsentSince: now})
		r.host.markWalletChanged(now)
	}
}

// addStoredClaims takes over the claims of a wallet of account.
func (r *redeemer) addStoredClaims(stored []storedClaim, account payword.AccountID, now time.Time) {
	for _, entry := range stored {
		added := &claim{
			redemption: entry.redemption, source: SourcePayer, sentEarlier: entry.sent,
			acknowledgedIndex: entry.redemption.Anchor.Index, unsentSince: now,
		}
		if entry.redemption.Terms.Payee.Account == account {
			added.source = SourceWallet
			r.unredeemedTokens += added.countUnredeemed()
		}
		r.claims = append(r.claims, added)
	}
}

// listStoredClaims returns what a later process would have to submit.
func (r *redeemer) listStoredClaims() (stored []storedClaim) {
	for _, claim := range r.claims {
		if claim.countUnredeemed() > 0 || claim.redemption.Final {
			stored = append(stored, storedClaim{claim.redemption, claim.sentEarlier || claim.isAwaitingReply()})
		}
	}
	return stored
}

// acceptPayment verifies payment, and returns the number of tokens that it adds to claim.
func (r *redeemer) acceptPayment(claim *claim, payment *Payment, now time.Time) (newTokenCount int, err error) {
	if newTokenCount, err = claim.acceptPayment(payment, now); newTokenCount > 0 {
		r.unredeemedTokens += newTokenCount
		r.tokensEarned += int64(newTokenCount)
		r.creditEarned += claim.computeEarning(newTokenCount)
		r.host.markWalletChanged(now)
	}
	return newTokenCount, err
}

// finalizeClaim irrevocably stops the acceptance of tokens, and marks the next redemption final.
func (r *redeemer) finalizeClaim(claim *claim, now time.Time) {
	if !claim.redemption.Final {
		claim.redemption.Final, claim.unsentSince = true, findEarliest(claim.unsentSince, now)
		r.host.markWalletChanged(now)
	}
}

// finalizeHandle finalizes the chains that this process accepted under nonce.
func (r *redeemer) finalizeHandle(nonce payword.Nonce, now time.Time) {
	for _, claim := range r.claims {
		if claim.source == SourceEarned && claim.redemption.Terms.Payee.Nonce == nonce {
			r.finalizeClaim(claim, now)
		}
	}
}

// hasPayerReachedLimit reports whether payer has Policy.MaxUnredeemedTokens unacknowledged tokens.
func (r *redeemer) hasPayerReachedLimit(payer payword.AccountID) bool {
	if r.unredeemedTokens < r.policy.MaxUnredeemedTokens {
		return false
	}
	tokenCount := 0
	for _, claim := range r.claims {
		if claim.source != SourcePayer && claim.redemption.Terms.Payer == payer {
			tokenCount += claim.countUnredeemed()
		}
	}
	return tokenCount >= r.policy.MaxUnredeemedTokens
}

func (r *redeemer) fillStats(stats *Stats) {
	stats.UnredeemedTokens, stats.TokensEarned, stats.CreditEarned = r.unredeemedTokens, r.tokensEarned, r.creditEarned
	stats.TokensLost, stats.CreditLost = r.tokensLost, r.creditLost
	for _, claim := range r.claims {
		if !claim.findOldest().IsZero() {
			stats.PendingRedemptions++
		}
	}
}

// flush makes every change up to now due.
func (r *redeemer) flush(now time.Time) { r.flushedAt = now }

// isFlushed reports whether every change up to limit is acknowledged or refused permanently.
func (r *redeemer) isFlushed(limit time.Time) bool {
	return !slices.ContainsFunc(r.claims, func(claim *claim) bool { return isDue(claim.findOldest(), limit) })
}

func (r *redeemer) isEmpty() bool { return len(r.claims) == 0 }

// takeLoss returns an error for the earnings that were lost since its last call, or nil.
func (r *redeemer) takeLoss() error {
	if r.lossCode == CodeOK {
		return nil
	}
	err := fmt.Errorf("%w: %d micro-credits: %w", ErrEarningsLost, r.creditLost-r.reportedCreditLost, protocol.NewError(r.lossCode))
	r.reportedCreditLost, r.lossCode = r.creditLost, CodeOK
	return err
}

// cancelRequests makes every claim submittable now, without waiting for a reply or
// a retry time. A repeat is safe, since the ledger credits each token once.
func (r *redeemer) cancelRequests() {
	for _, claim := range r.claims {
		if claim.request != nil {
			r.host.removeRequest(claim.request)
		}
		claim.unsentSince, claim.inFlightSince, claim.request, claim.retryAt = claim.findOldest(), time.Time{}, nil, time.Time{}
	}
}

// findClaimDeadline returns when a submittable claim forces a frame.
func (r *redeemer) findClaimDeadline(claim *claim) time.Time {
	switch {
	case !claim.retryAt.IsZero():
		return claim.retryAt
	case claim.source == SourceWallet:
		return claim.unsentSince
	}
	deadline := claim.unsentSince.Add(r.maxTokenAge)
	if claim.isCancellation() {
		deadline = claim.unsentSince.Add(maxCancellationAge)
	}
	if claim.countUnredeemed()*amountTriggerDivisor >= r.policy.MaxUnredeemedTokens {
		deadline = findEarliest(deadline, claim.newestTokenAt)
	}
	if !claim.unsentSince.After(r.flushedAt) {
		deadline = findEarliest(deadline, r.flushedAt)
	} else if r.host.isClosing() {
		deadline = claim.unsentSince
	}
	return deadline
}

// findDeadline returns when a redemption forces a frame, or zero.
func (r *redeemer) findDeadline() (deadline time.Time) {
	for _, claim := range r.claims {
		if claim.isSubmittable() {
			deadline = findEarliest(deadline, r.findClaimDeadline(claim))
		}
	}
	return deadline
}

// startRedemptions adds redemptions to a frame that is being sent. Once one earned
// chain is due by horizon, all go in one request, so that their deadlines stay together.
func (r *redeemer) startRedemptions(now, horizon time.Time) {
	var earned []*claim
	earnedDue := false
	for _, candidate := range r.claims {
		switch {
		case !candidate.isSubmittable() || candidate.retryAt.After(now):
		case candidate.isCancellation() && now.Sub(candidate.unsentSince) < minCancellationAge && !isDue(r.findClaimDeadline(candidate), now):
		case candidate.source == SourcePayer:
			r.submitClaims([]*claim{candidate}, now)
		default:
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

// submitClaims queues one request for claims, which all have the same payee.
func (r *redeemer) submitClaims(claims []*claim, now time.Time) {
	redeem := &protocol.Redeem{Shard: claims[0].redemption.Terms.Chain.PayeeShard, Redemptions: make([]payword.Redemption, len(claims))}
	submissions := make([]submission, len(claims))
	for index, claim := range claims {
		redeem.Redemptions[index] = claim.redemption
		submissions[index] = submission{claim, claim.redemption, findEarliest(r.findClaimDeadline(claim), now), claim.newestTokenAt}
	}
	reply := new(protocol.Redeemed)
	pending := r.host.startRequest(now, redeem, reply, func(timing Timing, refusal *Error) {
		if refusal == nil && len(reply.Results) != len(submissions) {
			refusal = protocol.Errorf(CodeUnknown, "the reply has %d results for %d redemptions", len(reply.Results), len(submissions))
		}
		for index := range submissions {
			if refusal != nil {
				r.completeSubmission(&submissions[index], protocol.RedeemResult{Code: refusal.Reason}, timing)
			} else {
				r.completeSubmission(&submissions[index], reply.Results[index], timing)
			}
		}
		if refusal == nil && reply.HasBalance {
			r.host.recordBalance(BalanceEvent{Timing: timing, Balance: reply.Balance})
		}
	})
	for _, claim := range claims {
		claim.request, claim.inFlightSince, claim.unsentSince, claim.retryAt = pending, claim.unsentSince, time.Time{}, time.Time{}
	}
}

// isTokenRefusal reports whether code proves that a token can never be credited.
// Any other refusal, even an unknown one, leaves an earned token in the wallet.
func isTokenRefusal(code Code) bool {
	return slices.Contains([]Code{protocol.CodeAlreadyFinal, protocol.CodeExpired, protocol.CodeChainLost, protocol.CodeBadTag, protocol.CodeBadToken}, code)
}

func (r *redeemer) completeSubmission(sent *submission, result protocol.RedeemResult, timing Timing) {
	claim, now := sent.claim, timing.DoneAt
	timing.DueAt = sent.dueAt
	event := RedeemEvent{
		Timing: timing, Terms: sent.redemption.Terms, Index: sent.redemption.Index, Final: sent.redemption.Final,
		Source: claim.source, Code: result.Code, CreditedCount: result.CreditedCount,
		TokenCount:    sent.redemption.Index - claim.acknowledgedIndex,
		OldestTokenAt: claim.inFlightSince, NewestTokenAt: sent.newestTokenAt,
		// A chain has one final index, which the process that accepted its tokens chose.
		Acknowledged: result.Code == CodeOK || result.Code == CodeAlreadyFinal && sent.redemption.Final,
	}
	event.Dropped = !event.Acknowledged && (isTokenRefusal(result.Code) || claim.source == SourcePayer && !result.Code.Retryable())
	claim.request, claim.inFlightSince = nil, time.Time{}
	if !event.Acknowledged && !event.Dropped {
		claim.refusalCount++
		claim.unsentSince, claim.retryAt = event.OldestTokenAt, now.Add(drawRefusalDelay(result.Code, claim.refusalCount))
		r.host.reportRedemption(event, nil)
		return
	}
	finishedIndex := event.Index
	var loss *Error
	if event.Dropped {
		finishedIndex, loss = claim.redemption.Index, r.recordLoss(claim, result.Code)
	}
	r.host.reportRedemption(event, loss)
	if claim.source != SourcePayer {
		r.unredeemedTokens -= int(finishedIndex - claim.acknowledgedIndex)
	}
	claim.acknowledgedIndex, claim.refusalCount = finishedIndex, 0
	if result.ReceiptTag != (payword.Tag{}) {
		claim.redemption.Anchor = payword.Anchor{Index: event.Index, Token: sent.redemption.Token, Tag: result.ReceiptTag}
	}
	if event.Dropped || event.Final || claim.source != SourceEarned {
		// Final keeps the pair from accepting tokens that nothing would redeem.
		claim.redemption.Final = true
		r.claims = removeElement(r.claims, claim)
	}
	r.host.markWalletChanged(now)
}

// recordLoss accounts for the unredeemed tokens of a claim that the ledger refused
// with code. It returns nil unless this account lost earnings.
func (r *redeemer) recordLoss(claim *claim, code Code) *Error {
	tokenCount := claim.countUnredeemed()
	// The process that wrote a wallet finalizes no chain below a token that it stored.
	// A page that closed after its last frame saw no reply, and the ledger no longer
	// tells a sealed chain from one that this frame closed.
	wasCredited := claim.source == SourceWallet && (code == CodeAlreadyFinal || code == CodeExpired && claim.sentEarlier)
	if tokenCount == 0 || claim.source == SourcePayer || wasCredited {
		return nil
	}
	credit := claim.computeEarning(tokenCount)
	r.tokensLost, r.creditLost, r.lossCode = r.tokensLost+int64(tokenCount), r.creditLost+credit, code
	if claim.source == SourceEarned {
		r.creditEarned -= credit
	}
	return protocol.Errorf(code, "%d earned tokens worth %d micro-credits are lost: %s", tokenCount, credit, code.Description())
}
