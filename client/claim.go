package client

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// claim is a chain whose highest known token the client must redeem.
type claim struct {
	// redemption is the next to submit. Its anchor is the last receipt.
	// Invariant: once Final is set, Index never changes.
	redemption payword.Redemption
	source     RedeemSource
	// acknowledgedIndex is above redemption.Index if the payer has submitted tokens that have not arrived.
	acknowledgedIndex uint16
	// sentEarlier marks a token that an earlier process sent without seeing the reply.
	sentEarlier bool
	// isStored marks a claim that came from a wallet.
	isStored bool
	// unsentSince is the time of the oldest change that no request carries, and
	// inFlightSince that of the oldest change that request carries. Each is zero if
	// there is none.
	unsentSince, inFlightSince time.Time
	// request is nil unless a redemption is in flight. A claim has at most one.
	request       *request
	newestTokenAt time.Time
	// retryAt is the time of the next request after refusalCount refusals, or zero.
	retryAt      time.Time
	refusalCount int
}

func (c *claim) countUnredeemed() int {
	return max(int(c.redemption.Index)-int(c.acknowledgedIndex), 0)
}

// computeEarning returns the value of tokenCount tokens after fees, in micro-credits.
func (c *claim) computeEarning(tokenCount int) int64 {
	return int64(tokenCount) * int64(c.redemption.Terms.Price-c.redemption.Terms.Fee)
}

// findOldest returns the time of the oldest unacknowledged change, or zero.
func (c *claim) findOldest() time.Time { return findEarliest(c.inFlightSince, c.unsentSince) }

// measureLoad returns the claim's part of maxStoredLoad.
func (c *claim) measureLoad() int {
	switch {
	case !c.isStored:
		return 0
	case c.source == SourcePayer:
		return storedPayerLoad
	}
	return 1
}

func (c *claim) measureLoadInFlight() int {
	if c.request == nil {
		return 0
	}
	return c.measureLoad()
}

func (c *claim) isSubmittable() bool { return !c.unsentSince.IsZero() && c.request == nil }

// isAwaitingReply reports whether the highest token has left on the current connection.
func (c *claim) isAwaitingReply() bool {
	return c.request != nil && c.request.isInFlight() && c.unsentSince.IsZero()
}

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
