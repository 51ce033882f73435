package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// WriteID identifies one item of one call of the admin API, in all attempts of that call.
// The zero value is no ID.
type WriteID struct {
	// Group is shared by up to WritesPerGroup consecutive items, and Index selects one.
	Group [16]byte
	Index uint8
}

// WritesPerGroup is the number of values of WriteID.Index.
const WritesPerGroup = 256

// Transcode implements the binary encoding.
func (id *WriteID) Transcode(c *codec.Codec) { c.Fields(17).Array16(&id.Group).Uint8(&id.Index).End() }

// SetWriteID identifies the entry's later operations. A repeat of an operation
// that took effect under the same ID does not set Duplicate.
type SetWriteID struct {
	unrouted
	WriteID
}

var setWriteIDDefinition = define[SetWriteID](Definition{Kind: 42, Name: "set_write_id", Sender: SenderLeader, MinVersion: Version3})

// Definition implements Operation.
func (*SetWriteID) Definition() *Definition { return setWriteIDDefinition }

// WriteScope relates the attempts of a call that has no ID, each of which has its own WriteID.Group.
// A write receives the stored refusal of any equal one.
type WriteScope struct {
	// Group replaces WriteID.Group as the key of stored outcomes. It depends only on the operations.
	Group [16]byte
	// Brokers send 0 for both counts, which only the replay of a stored log needs. An outcome that was stored up to
	// EarlierEntryCount is ignored, and one up to EntryCount yields protocol.CodeUnavailable.
	EntryCount, EarlierEntryCount uint64
}

// Transcode implements the binary encoding.
func (s *WriteScope) Transcode(c *codec.Codec) {
	c.Fields(32).Array16(&s.Group).Uint64(&s.EntryCount).Uint64(&s.EarlierEntryCount).End()
}

// SetWriteScope applies to the entry's later operations, up to the next SetWriteID.
type SetWriteScope struct {
	unrouted
	WriteScope
}

var setWriteScopeDefinition = define[SetWriteScope](Definition{Kind: 43, Name: "set_write_scope", Sender: SenderLeader, MinVersion: Version4})

// Definition implements Operation.
func (*SetWriteScope) Definition() *Definition { return setWriteScopeDefinition }

// GetEntryCount reads the number of entries that the shard has applied. Its outcome has it as Number,
// and the number of accounts that the shard had before Version4 as Amount.
type GetEntryCount struct {
	unrouted
}

var getEntryCountDefinition = define[GetEntryCount](Definition{Kind: 44, Name: "get_entry_count", Sender: SenderBroker, MinVersion: Version4, IsRead: true})

// Definition implements Operation.
func (*GetEntryCount) Definition() *Definition { return getEntryCountDefinition }

// Transcode implements Operation.
func (*GetEntryCount) Transcode(*codec.Codec) {}

// DecideWrite stores the result of a check that a broker has made outside the ledger, so that all
// copies of a write get the same. It yields the first Code that was stored under its WriteID.
type DecideWrite struct {
	unrouted
	// Code is protocol.CodeOK or a final refusal.
	Code protocol.Code
}

var decideWriteDefinition = define[DecideWrite](Definition{
	Kind: 45, Name: "decide_write", Sender: SenderBroker, MinVersion: Version4, Outcomes: StoreAllOutcomes,
})

// Definition implements Operation.
func (*DecideWrite) Definition() *Definition { return decideWriteDefinition }

// Transcode implements Operation.
func (o *DecideWrite) Transcode(c *codec.Codec) { c.Uint8((*uint8)(&o.Code)) }

// GetWriteOutcome reads what a DecideWrite with ID has stored. It yields a stored refusal,
// and its outcome has Duplicate if protocol.CodeOK is stored.
type GetWriteOutcome struct {
	unrouted
	ID WriteID
}

var getWriteOutcomeDefinition = define[GetWriteOutcome](Definition{Kind: 46, Name: "get_write_outcome", Sender: SenderBroker, MinVersion: Version4, IsRead: true})

// Definition implements Operation.
func (*GetWriteOutcome) Definition() *Definition { return getWriteOutcomeDefinition }

// Transcode implements Operation.
func (o *GetWriteOutcome) Transcode(c *codec.Codec) { o.ID.Transcode(c) }
