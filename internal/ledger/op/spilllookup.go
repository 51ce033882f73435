package op

import "github.com/novellastream/chunkpay/internal/base/codec"

// maxSpilledRowSize is the limit on SpillLookup.Row, in bytes.
const maxSpilledRowSize = 64

// ReferenceTable is one of the tables that are keyed by a Reference.
type ReferenceTable uint8

// The tables. Their numbers are part of the log format.
const (
	TableDeposits ReferenceTable = 1
	TableClaims   ReferenceTable = 2
	// TableBatchRows exists from Version5. It is only read in full.
	TableBatchRows ReferenceTable = 3
)

// ReferenceKey identifies a row of a ReferenceTable.
type ReferenceKey struct {
	Table     ReferenceTable
	Reference Reference
}

// FindReferenceKey returns the row that operation reads, if any.
func FindReferenceKey(operation Operation) (key ReferenceKey, found bool) {
	switch operation := operation.(type) {
	case *ClaimReference:
		return ReferenceKey{TableClaims, operation.Reference}, true
	case *ChargeBack:
		return ReferenceKey{TableDeposits, operation.Reference}, true
	case *RaiseChargeback:
		return ReferenceKey{TableDeposits, operation.Reference}, true
	case *ReverseDeposit:
		return ReferenceKey{TableDeposits, operation.Reference}, true
	case *CheckUnusedReference:
		return ReferenceKey{TableDeposits, operation.Reference}, true
	case Referenced:
		return ReferenceKey{TableDeposits, operation.GetReference()}, true
	}
	return key, false
}

// SpillLookup tells the next operation with Key what the shard's first SpillCount spills
// hold for it, so that applying an entry never reads a disk.
type SpillLookup struct {
	unrouted
	Key        ReferenceKey
	SpillCount uint32
	// Checksum is that of the last of those spills.
	Checksum uint64
	// Row is the latest value of Key in them, or empty.
	Row []byte
}

var spillLookupDefinition = define[SpillLookup](Definition{Kind: 41, Name: "recall", Sender: SenderLeader, MinVersion: Version2})

// Definition implements Operation.
func (*SpillLookup) Definition() *Definition { return spillLookupDefinition }

// Transcode implements Operation.
func (o *SpillLookup) Transcode(c *codec.Codec) {
	c.Fields(29).Uint8((*uint8)(&o.Key.Table)).Array16((*[16]byte)(&o.Key.Reference)).Uint32(&o.SpillCount).Uint64(&o.Checksum).End()
	c.Bytes("row", &o.Row, maxSpilledRowSize)
}
