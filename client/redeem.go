package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Errors for accepted tokens that the client has given up. After a refusal by the ledger, the
// error that wraps one also wraps the *Error of the last such refusal.
var (
	// ErrEarningsLost reports tokens that are not credited and never will be.
	ErrEarningsLost = errors.New("client: earnings are lost")
	// ErrEarningsUnknown reports tokens that can no longer be redeemed, but that their payer or an
	// earlier attempt may have submitted in time. The ledger no longer has the index of their chain.
	ErrEarningsUnknown = errors.New("client: it is unknown whether earnings were credited")
)

const (
	// maxClaims limits the chains that are open or await a redemption.
	maxClaims = 4096
	// amountTriggerDivisor gives the part of MaxUnredeemedTokens at which one
	// chain forces a redemption, so that a fast payer is not suspended.
	amountTriggerDivisor = 4
	// maxStoredLoad limits the redemptions from wallets that are in flight. The ledger may have
	// seen them all, and limits the rate of such repeats. One for another payee needs
	// a request of its own, and counts as storedPayerLoad.
	maxStoredLoad   = 2 * protocol.MaxRedemptionsPerRedeem
	storedPayerLoad = maxStoredLoad / 8
)

// redeemer holds the claims of a Client, and submits each until the ledger
// acknowledges it or refuses it permanently.
type redeemer struct {
	env    *environment
	wallet *wallet
	claims []*claim
	// maxTokenAge is Policy.MaxTokenAge with this client's jitter.
	maxTokenAge time.Duration
	// flushedAt makes everything due that was held at that time.
	flushedAt time.Time

	// These are the fields of Stats with the same names.
	unredeemedTokens           int
	tokensEarned, creditEarned int64

	lost, unknown droppedEarnings
	// storedNotBefore pauses the claims from wallets after one was refused as rate_limited.
	storedNotBefore time.Time
	// shortNotBefore is the earliest time of a protocol.ShortRedeem.
	shortNotBefore time.Time
}

// droppedEarnings sums the tokens that were given up with one outcome.
type droppedEarnings struct {
	tokenCount, credit int64
	// reportedCredit is the part of credit that takeError has returned.
	reportedCredit int64
	// cause is the reason for the last drop, or nil once takeError has returned it.
	cause error
}

func (d *droppedEarnings) takeError(outcome error) error {
	if d.cause == nil {
		return nil
	}
	err := fmt.Errorf("%w: %d micro-credits: %w", outcome, d.credit-d.reportedCredit, d.cause)
	d.reportedCredit, d.cause = d.credit, nil
	return err
}

// Flush redeems every token that the client holds at the time of the call, and
// waits until each is acknowledged or permanently refused. It returns
// ErrEarningsLost or ErrEarningsUnknown if any earned token was refused since the last Flush.
func (c *Client) Flush(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.redeemer.flush(now)
	c.applyEvent(timing.RetriesRestarted{}, now)
	err := c.connection.waitUrgently(ctx, func() bool { return !c.hasCallbacks() && c.redeemer.isFlushed(now) })
	return errors.Join(err, c.redeemer.takeLoss())
}

func newRedeemer(env *environment, wallet *wallet) redeemer {
	// Clients that start together would otherwise redeem together in every period.
	age := env.config.Policy.MaxTokenAge
	return redeemer{env: env, wallet: wallet, maxTokenAge: age - rand.N(age/16+1)}
}

func (r *redeemer) isFull() bool { return len(r.claims) >= maxClaims }

// addEarnedClaim makes added, a zero value, the claim on a chain that pays this process.
func (r *redeemer) addEarnedClaim(added *claim, commitment *payword.Commitment) {
	added.redemption = payword.Redemption{Terms: commitment.Terms, Anchor: commitment.Anchor, Token: commitment.Anchor.Token}
	r.claims = append(r.claims, added)
}

// addPayerClaim arranges to submit redemption on behalf of its payee.
func (r *redeemer) addPayerClaim(redemption payword.Redemption, now time.Time) {
	if !r.isFull() {
		r.claims = append(r.claims, &claim{redemption: redemption, source: SourcePayer, unsentSince: now})
		r.wallet.markChanged(now)
	}
}

// addStoredClaims takes over the claims of a wallet of account.
func (r *redeemer) addStoredClaims(stored []storedClaim, account payword.AccountID, now time.Time) {
	for _, entry := range stored {
		added := &claim{
			redemption: entry.redemption, source: SourcePayer, isStored: true, sentEarlier: entry.sent,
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
	unredeemedCount := claim.countUnredeemed()
	if newTokenCount, err = claim.acceptPayment(payment, now); newTokenCount > 0 {
		// The tokens that the ledger has already stated as credited were counted then.
		uncountedCount := claim.countUnredeemed() - unredeemedCount
		r.unredeemedTokens += uncountedCount
		r.addEarnings(claim, uncountedCount)
		r.wallet.markChanged(now)
	}
	return newTokenCount, err
}

func (r *redeemer) addEarnings(claim *claim, tokenCount int) {
	r.tokensEarned += int64(tokenCount)
	r.creditEarned += claim.computeEarning(tokenCount)
}

// finalizeClaim irrevocably stops the acceptance of tokens, and marks the next redemption final.
func (r *redeemer) finalizeClaim(claim *claim, now time.Time) {
	if !claim.redemption.Final {
		claim.redemption.Final, claim.unsentSince = true, findEarliest(claim.unsentSince, now)
		r.wallet.markChanged(now)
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
	if r.unredeemedTokens < r.env.config.Policy.MaxUnredeemedTokens {
		return false
	}
	tokenCount := 0
	for _, claim := range r.claims {
		if claim.source != SourcePayer && claim.redemption.Terms.Payer == payer {
			tokenCount += claim.countUnredeemed()
		}
	}
	return tokenCount >= r.env.config.Policy.MaxUnredeemedTokens
}

func (r *redeemer) fillStats(stats *Stats) {
	stats.UnredeemedTokens, stats.TokensEarned, stats.CreditEarned = r.unredeemedTokens, r.tokensEarned, r.creditEarned
	stats.TokensLost, stats.CreditLost = r.lost.tokenCount, r.lost.credit
	stats.TokensUnknown, stats.CreditUnknown = r.unknown.tokenCount, r.unknown.credit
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

// takeLoss returns an error for the earnings that were given up since its last call, or nil.
func (r *redeemer) takeLoss() error {
	return errors.Join(r.lost.takeError(ErrEarningsLost), r.unknown.takeError(ErrEarningsUnknown))
}

// dropEarnings adds tokenCount unredeemed tokens of claim to outcome, and returns their value.
func (r *redeemer) dropEarnings(claim *claim, tokenCount int, outcome *droppedEarnings, cause error) (credit int64) {
	credit = claim.computeEarning(tokenCount)
	outcome.tokenCount, outcome.credit, outcome.cause = outcome.tokenCount+int64(tokenCount), outcome.credit+credit, cause
	if claim.source == SourceEarned {
		r.creditEarned -= credit
	}
	return credit
}

// dropUnsavedClaims gives up the earned tokens of a stopped client whose wallet could not be saved.
// An earlier save may hold some of them.
func (r *redeemer) dropUnsavedClaims(cause error) {
	for _, claim := range r.claims {
		if claim.source == SourceEarned && claim.countUnredeemed() > 0 {
			r.dropEarnings(claim, claim.countUnredeemed(), &r.unknown, cause)
			r.unredeemedTokens -= claim.countUnredeemed()
			claim.acknowledgedIndex = claim.redemption.Index
		}
	}
}

// cancelRequests makes every claim submittable now, without waiting for a reply or
// a retry time. A repeat is safe, since the ledger credits each token once.
func (r *redeemer) cancelRequests() {
	for _, claim := range r.claims {
		if claim.request != nil {
			r.env.requests.removeRequest(claim.request)
		}
		claim.unsentSince, claim.inFlightSince, claim.request, claim.retryAt = claim.findOldest(), time.Time{}, nil, time.Time{}
	}
}

// findClaimDeadline returns when a submittable claim forces a frame.
func (r *redeemer) findClaimDeadline(claim *claim) time.Time {
	switch {
	case claim.isStored && r.storedNotBefore.After(findLatest(claim.retryAt, claim.unsentSince)):
		return r.storedNotBefore
	case !claim.retryAt.IsZero():
		return r.env.findRetryTime(claim.retryAt)
	case claim.source == SourceWallet:
		return claim.unsentSince
	}
	deadline := r.env.times.AlignToPoll(claim.unsentSince.Add(r.maxTokenAge))
	if claim.isCancellation() {
		deadline = claim.unsentSince.Add(maxCancellationAge)
	} else if claim.source == SourcePayer && !claim.isStored {
		// The payee of a broken pair waits for this token for only lastTokenTimeout.
		deadline = findEarliest(deadline, r.env.times.FindPairTime(claim.unsentSince))
	}
	if claim.countUnredeemed()*amountTriggerDivisor >= r.env.config.Policy.MaxUnredeemedTokens {
		deadline = findEarliest(deadline, claim.newestTokenAt)
	}
	if !claim.unsentSince.After(r.flushedAt) {
		deadline = findEarliest(deadline, r.flushedAt)
	} else if r.env.closing {
		deadline = claim.unsentSince
	}
	return deadline
}

// findDeadline returns when a redemption forces a frame, or zero.
func (r *redeemer) findDeadline() (deadline time.Time) {
	var storedDeadline time.Time
	storedLoad := 0
	for _, claim := range r.claims {
		switch {
		case !claim.isSubmittable():
			storedLoad += claim.measureLoadInFlight()
		case claim.isStored:
			storedDeadline = findEarliest(storedDeadline, r.findClaimDeadline(claim))
		default:
			deadline = findEarliest(deadline, r.findClaimDeadline(claim))
		}
	}
	if storedLoad >= maxStoredLoad {
		return deadline
	}
	return findEarliest(deadline, storedDeadline)
}
