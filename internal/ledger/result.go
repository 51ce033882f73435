package ledger

import (
	"cmp"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Result is the outcome of one operation. Each type of package op names the
// fields that it sets.
type Result struct {
	// Code refuses the operation as a whole unless it is protocol.CodeOK.
	Code protocol.Code
	// Duplicate reports that an earlier operation already had the effect.
	Duplicate bool
	// Generation is that of the chains in Grants.
	Generation uint16
	// Tariff is that of the first attempt of an open or a spend.
	Tariff  Tariff
	Session payword.SessionID
	// Balance is the balance of the account after the operation.
	Balance protocol.Balance
	Grants  []Grant
	Credits []Credit
	// Assignment is that of the first attempt.
	Assignment *Assignment
	// Amount is in micro-credits.
	Amount int64
	// ExpiresAt is the end of the quality entitlement, in Unix seconds.
	ExpiresAt int64
	Number    uint64
	Cursor    Cursor
	// Record is the encoding of a type that the operation names. The caller must not modify it.
	Record []byte
}

// BuildOutcome returns the fields that the sender of an op.Request receives.
func (r *Result) BuildOutcome() op.Outcome {
	return op.Outcome{Duplicate: r.Duplicate, Generation: r.Cursor.Generation, Amount: r.Amount, Number: cmp.Or(r.Number, r.Cursor.Offset), Record: r.Record}
}

// Grant is the outcome of one chain of an open. If Code is protocol.CodeOK, Length
// tokens of Class are in escrow; Length may be less than was requested.
type Grant struct {
	Chain  payword.ChainID
	Length uint16
	Class  payword.Class
	Code   protocol.Code
}

// Credit is the outcome of one redemption.
type Credit struct {
	Code protocol.Code
	// TokenCount is the number of tokens that were not credited before.
	TokenCount uint16
	// Index and WasFinalized are the CreditedIndex and WasFinalized of the protocol.RedeemResult.
	Index        protocol.OptionalIndex
	WasFinalized bool
}

// Cursor is a position in the settlement stream from one shard to another.
type Cursor struct {
	// Generation is the generation of the sending shard.
	Generation uint16
	// Offset is the number of the first item that the receiver has not applied.
	Offset uint64
}

// BuildAcknowledge returns the operation that passes the cursor of destination to the sending shard.
func (m Cursor) BuildAcknowledge(destination uint16) *op.Acknowledge {
	return &op.Acknowledge{Destination: destination, Generation: m.Generation, Offset: m.Offset}
}

// Results receives the outcomes of one entry. The zero value is ready for use.
// [Shard.Apply] overwrites it and reuses its memory.
type Results struct {
	// Operations has one element for each operation of the batch.
	Operations []Result

	grants  []Grant
	credits []Credit
}

func (r *Results) reset() {
	r.Operations = r.Operations[:0]
	r.grants = r.grants[:0]
	r.credits = r.credits[:0]
}
