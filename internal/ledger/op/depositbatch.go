package op

import (
	"fmt"
	"strconv"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// BatchID identifies a group of deposits that can be reversed together. It is a number and not free text, because the
// state keeps it without a time limit, also after an erasure. The zero value is no batch.
type BatchID uint64

const batchIDLength = 16

func (id BatchID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns the ID as 16 hexadecimal digits.
func (id BatchID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses the result of MarshalText, and refuses the zero value.
func (id *BatchID) UnmarshalText(text []byte) error {
	number, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || number == 0 || len(text) != batchIDLength {
		return fmt.Errorf("batch ID %.40q is not %d hexadecimal digits, or is zero", text, batchIDLength)
	}
	*id = BatchID(number)
	return nil
}

// DepositInBatch is a Deposit or, with Expires, a DepositExpiring. If it is the first use of its reference,
// it becomes a row of Batch. It yields protocol.CodeReversed after the CloseBatch.
type DepositInBatch struct {
	Deposit
	Batch BatchID
	// ExpiresAt is in Unix seconds, and is encoded only with Expires.
	Expires   bool  `json:",omitzero"`
	ExpiresAt int64 `json:",omitzero"`
}

var depositInBatchDefinition = define[DepositInBatch](Definition{
	Kind: 71, Name: "deposit_in_batch", Sender: SenderBroker, MinVersion: Version5, IsBulk: true, NeedsClock: true,
	Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*DepositInBatch) Definition() *Definition { return depositInBatchDefinition }

// Transcode implements Operation.
func (o *DepositInBatch) Transcode(c *codec.Codec) {
	o.Deposit.Transcode(c)
	c.Uint64((*uint64)(&o.Batch))
	c.Bool(&o.Expires)
	if o.Expires {
		c.Int64(&o.ExpiresAt)
	}
}

// CloseBatch starts the reversal of Batch in one shard, after which the batch gets no further row there.
type CloseBatch struct {
	unrouted
	Batch BatchID
}

var closeBatchDefinition = define[CloseBatch](Definition{
	Kind: 72, Name: "close_batch", Sender: SenderBroker, MinVersion: Version5, NeedsClock: true,
})

// Definition implements Operation.
func (*CloseBatch) Definition() *Definition { return closeBatchDefinition }

// Transcode implements Operation.
func (o *CloseBatch) Transcode(c *codec.Codec) { c.Uint64((*uint64)(&o.Batch)) }

// ReverseDeposit is a negative Adjust of what the deposit with Reference has credited, and takes effect once. The
// sender must have read Reference from the rows of Batch, which must be closed. Its result has what it took so far as
// Amount, and a Reclaim as Record. A deposit that was charged back or has expired is skipped, and the result then has
// the credited amount as Number.
type ReverseDeposit struct {
	unrouted
	Batch     BatchID
	Reference Reference
}

var reverseDepositDefinition = define[ReverseDeposit](Definition{
	Kind: 73, Name: "reverse_deposit", Sender: SenderBroker, MinVersion: Version5, IsBulk: true, NeedsClock: true,
})

// Definition implements Operation.
func (*ReverseDeposit) Definition() *Definition { return reverseDepositDefinition }

// Transcode implements Operation.
func (o *ReverseDeposit) Transcode(c *codec.Codec) {
	c.Uint64((*uint64)(&o.Batch))
	c.Array(o.Reference[:])
}
