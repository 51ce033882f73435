// Package history keeps what explains each account's balance: every deposit,
// spend and adjustment, and the daily totals of its chunk payments.
//
// A [Recorder] derives it from the events of a ledger shard. The open segment,
// which covers at most one UTC day, is in memory and in the shard's snapshots, so
// it is as durable as the ledger. A closed segment is a file in a [Store]. All
// replicas close the same segments, so each can fetch a missing file from
// another, and an archive can fetch it long after the entries are gone.
package history

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ChainTotals sums the chunk payments of one account, in micro-credits.
type ChainTotals struct {
	// Paid is what settled chains consumed, and Refunded is the rest of them,
	// which returned from escrow and so does not change the total.
	Paid     int64 `json:"paid"`
	Refunded int64 `json:"refunded"`
	// Earned is net of Fees.
	Earned int64 `json:"earned"`
	Fees   int64 `json:"fees"`
}

func (t *ChainTotals) add(other ChainTotals) {
	t.Paid += other.Paid
	t.Refunded += other.Refunded
	t.Earned += other.Earned
	t.Fees += other.Fees
}

func (t *ChainTotals) transcode(c *codec.Codec) {
	c.Varint(&t.Paid)
	c.Varint(&t.Refunded)
	c.Varint(&t.Earned)
	c.Varint(&t.Fees)
}

// Item is one event that concerns no chain, such as a deposit or a spend.
type Item struct {
	// EntryCount is that of the shard after the item's entry.
	EntryCount uint64
	TimeMillis int64
	Kind       ledger.EventKind
	Class      payword.Class `json:",omitzero"`
	// Amount is that of the event, and Change is its effect on the account's total.
	Amount, Change int64
	// Seconds is the quality that a grant added. From op.Version4, a deposit has its ledger.Event.Level here.
	Seconds   int64
	Reference ledger.Reference
	Operator  string
	// Note is the free text of the operation. It is the only erasable field.
	Note []byte
}

// BuildEvent returns the event from which the item of account was made, without its note.
func (i *Item) BuildEvent(account payword.AccountID) ledger.Event {
	event := ledger.Event{Kind: i.Kind, TimeMillis: i.TimeMillis, Account: account, Class: i.Class, Amount: i.Amount, Seconds: i.Seconds, Reference: i.Reference, Operator: i.Operator}
	if i.Kind == ledger.EventDeposited {
		event.Level, event.Seconds = i.Seconds, 0
	}
	return event
}

func (i *Item) transcode(c *codec.Codec) {
	c.Uint64(&i.EntryCount)
	c.Int64(&i.TimeMillis)
	c.String("kind", (*string)(&i.Kind), math.MaxUint8)
	c.Uint8((*uint8)(&i.Class))
	c.Varint(&i.Amount)
	c.Varint(&i.Change)
	c.Varint(&i.Seconds)
	c.Array(i.Reference[:])
	c.String("operator", &i.Operator, math.MaxInt32)
	c.Bytes("note", &i.Note, math.MaxInt32)
}

// Record is what one account did in one segment.
type Record struct {
	Account payword.AccountID
	// ClosingTotal is the account's total at the end of the segment. With it, a
	// statement can quantify a gap before the account's next record.
	ClosingTotal int64
	Chains       ChainTotals
	// Items is in order of application.
	Items []Item
	// Deliveries is empty except in the record of deliveryAccount.
	Deliveries []op.Delivery
	// Playback is encoded only in the record of playbackAccount.
	Playback []op.Playback
}

// Transcode implements the binary encoding.
func (r *Record) Transcode(c *codec.Codec) {
	c.Array(r.Account[:])
	c.Varint(&r.ClosingTotal)
	r.Chains.transcode(c)
	for index := range codec.List(c, "items", &r.Items, math.MaxInt32) {
		r.Items[index].transcode(c)
	}
	op.TranscodeDeliveries(c, &r.Deliveries)
	if r.Account == playbackAccount {
		op.TranscodePlayback(c, &r.Playback)
	}
}

// SumBalance returns an account's total: all classes plus escrow, less debt.
func SumBalance(balance protocol.Balance) int64 {
	return balance.Cash + balance.Allowance + balance.Promo + balance.Escrow - balance.Debt
}
