package ledger

import (
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Deposit is op.Deposit.
type Deposit = op.Deposit

// HashReference is op.HashReference.
func HashReference(text string) Reference { return op.HashReference(text) }

// Each method here appends the operation of the same name.

func (b *Batch) StartSession(account payword.AccountID) { b.Append(&op.StartSession{Account: account}) }

func (b *Batch) Spend(account payword.AccountID, request *protocol.Spend) {
	b.Append(NewSpend(account, request))
}

func (b *Batch) ClaimReference(reference Reference, account payword.AccountID) {
	b.Append(&op.ClaimReference{Account: account, Reference: reference})
}

func (b *Batch) Deposit(deposit *Deposit) { b.Append(deposit) }

func (b *Batch) ChargeBack(account payword.AccountID, reference Reference) {
	b.Append(&op.ChargeBack{Account: account, Reference: reference})
}

func (b *Batch) SetBillAmount(account payword.AccountID, name []byte, period uint32, amount int64) {
	b.Append(&op.SetBillAmount{Account: account, Name: name, Period: period, Amount: amount})
}

func (b *Batch) SetFrozen(account payword.AccountID, frozen bool) {
	b.Append(&op.SetFrozen{Account: account, Frozen: frozen})
}

func (b *Batch) ClosePeriod(period uint32) { b.Append(&op.ClosePeriod{Period: period}) }

func (b *Batch) Tick(elapsed time.Duration) { b.Append(&op.Tick{Elapsed: elapsed}) }

func (b *Batch) Deliver(message []byte) { b.Append(&op.Deliver{Message: message}) }

func (b *Batch) Acknowledge(destination uint16, cursor Cursor) {
	b.Append(&op.Acknowledge{Destination: destination, Generation: cursor.Generation, Offset: cursor.Offset})
}

func (b *Batch) SetMetadata(expectedVersion uint64, record []byte) {
	b.Append(&op.SetMetadata{ExpectedVersion: expectedVersion, Record: record})
}

func (b *Batch) StartGeneration(generation uint16) {
	b.Append(&op.StartGeneration{Generation: generation})
}

func (b *Batch) StartConsistentGeneration(generation uint16) {
	b.Append(&op.StartGeneration{Generation: generation, IsConsistent: true})
}
