package client

import (
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Observer receives the outcome of every ledger request that the client makes
// by itself or through GetBalance and Spend. Each field may be nil.
type Observer struct {
	// Open is called once for each requested chain.
	Open func(OpenEvent)
	// Redeem is called once for each submitted redemption.
	Redeem func(RedeemEvent)
	// Balance is called for every reply that carries the account's balance, after
	// the other events of that reply.
	Balance func(BalanceEvent)
	// Frame is called just before each frame leaves. Unlike the others, it may run concurrently
	// with other callbacks, and it must neither block nor call the Client.
	Frame func(FrameCause)
}

// Timing describes a request with all its retries.
type Timing struct {
	// DueAt is when the policy or the caller required the request, whether or not
	// a gateway was connected.
	DueAt time.Time
	// SentAt is when the first attempt left.
	SentAt time.Time
	// DoneAt is when the last reply arrived.
	DoneAt       time.Time
	AttemptCount int
}

// Latency returns the time from DueAt to DoneAt.
func (t Timing) Latency() time.Duration { return t.DoneAt.Sub(t.DueAt) }

// OpenEvent is the outcome of the request for one chain.
type OpenEvent struct {
	Timing
	Payee payword.Handle
	// First marks the first commitment that the client received.
	First bool
	Code  Code
	// Terms is valid if Code is CodeOK.
	Terms payword.Terms
	// Balance is the most recent balance that the client has seen.
	Balance Balance
}

// RedeemSource tells how a client came to hold a token.
type RedeemSource uint8

// The sources of a redemption.
const (
	// SourceEarned is a token that this process accepted as the payee.
	SourceEarned RedeemSource = iota
	// SourceWallet is a token that an earlier process accepted as the payee.
	SourceWallet
	// SourcePayer is a token that the payer submits for a payee that vanished.
	SourcePayer
)

// RedeemEvent is the outcome of one redemption. If it is neither Acknowledged
// nor Dropped, the client keeps the token and submits it again.
type RedeemEvent struct {
	Timing
	Terms  payword.Terms
	Index  uint16
	Final  bool
	Source RedeemSource
	Code   Code
	// Acknowledged means that the payee is credited with all tokens up to Index.
	Acknowledged bool
	// Dropped means that the ledger refused the token permanently.
	Dropped bool
	// CreditedCount is the number of tokens that the last attempt credited. It
	// excludes those that an attempt with a lost reply had already credited.
	CreditedCount uint16
	// CreditedIndex is the number of the chain's tokens that are credited, if the reply states it.
	CreditedIndex protocol.OptionalIndex
	// TokenCount is the number of tokens above the previous acknowledgement. For
	// SourceEarned, they arrived from OldestTokenAt to NewestTokenAt.
	TokenCount                   uint16
	OldestTokenAt, NewestTokenAt time.Time
}

// BalanceEvent is a balance that was current at some time from SentAt to DoneAt.
type BalanceEvent struct {
	Timing
	Balance Balance
	// Read distinguishes the reply to GetBalance from the reply to a write.
	Read bool
}

// Stats holds the counters and gauges of a Client.
type Stats struct {
	Connections                  int64
	FramesSent, FramesReceived   int64
	SignalsSent, SignalsReceived int64
	// TokensPaid were revealed, at a cost of CreditPaid micro-credits. Both are upper bounds of the charge. They
	// fall when the reply to the last token of an abandoned pair shows that its chain was closed below that token.
	TokensPaid, CreditPaid int64
	// TokensEarned were accepted, or were submitted by their payer on an accepted chain. CreditEarned
	// is their value after fees, without those that are lost or unknown.
	TokensEarned, CreditEarned int64
	// TokensLost, worth CreditLost after fees, were accepted by this process or found
	// in its wallet, and then refused permanently.
	TokensLost, CreditLost int64
	// TokensUnknown, worth CreditUnknown, were given up too, but may have been credited. See ErrEarningsUnknown.
	TokensUnknown, CreditUnknown int64
	// UnredeemedTokens counts earned tokens that are not acknowledged.
	UnredeemedTokens int
	// PendingRedemptions counts chains with a redemption that is not acknowledged.
	PendingRedemptions int
}
