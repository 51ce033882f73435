package verify

import (
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/sys/prefetch"
	"github.com/novellastream/chunkpay/payword"
)

// initialTokenCapacity is about the number of tokens that a chain gains between two redemptions.
const initialTokenCapacity = 16

// FindChain returns the record of a chain, with which a driver saves a look-up for each payment.
func (b *Book) FindChain(id payword.ChainID) *Chain {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.findChainLocked(id)
}

// ID returns the chain's ID.
func (c *Chain) ID() payword.ChainID { return c.id }

// RecordPaymentSent is RecordTokenSent for the chain with id.
func (b *Book) RecordPaymentSent(id payword.ChainID, index uint16) {
	b.RecordTokenSent(b.FindChain(id), index)
}

// RecordPaymentAccepted is RecordTokenAccepted for the chain with id.
func (b *Book) RecordPaymentAccepted(id payword.ChainID, index uint16) {
	b.RecordTokenAccepted(b.FindChain(id), index)
}

// RecordTokenSent records that a payer revealed the token at index. It must
// precede any redemption of that token.
func (b *Book) RecordTokenSent(paid *Chain, index uint16) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	paid.sentIndex = max(paid.sentIndex, index)
}

// RecordTokenAccepted records that a payee's client accepted the token at
// index, and counts the new tokens as payments.
func (b *Book) RecordTokenAccepted(paid *Chain, index uint16) {
	offset := time.Since(b.epoch)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index <= paid.acceptedIndex {
		return
	}
	b.recorder.AddCountAt(b.epoch.Add(offset), measure.Payments, int64(index-paid.acceptedIndex))
	for range int(index) - int(max(paid.acceptedIndex, paid.acknowledgedIndex)) {
		if paid.acceptedAt == nil {
			paid.acceptedAt = make([]uint32, 0, initialTokenCapacity)
		}
		paid.acceptedAt = append(paid.acceptedAt, uint32(offset.Milliseconds()))
	}
	paid.acceptedIndex = index
}

// PrefetchPayments requests the memory, outside chains, that their next payments will write.
func (b *Book) PrefetchPayments(chains []*Chain) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, paid := range chains {
		prefetch.Slice(paid.acceptedAt[len(paid.acceptedAt):min(len(paid.acceptedAt)+1, cap(paid.acceptedAt))])
	}
}
