package verify

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/payword"
)

// initialTokenCapacity is about the number of tokens that a chain gains between two redemptions.
const initialTokenCapacity = 16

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
		if paid.timesIndex == noTimes {
			paid.timesIndex = b.allocateTimesLocked()
		}
		b.tokenTimes[paid.timesIndex] = append(b.tokenTimes[paid.timesIndex], uint32(offset.Milliseconds()))
	}
	paid.acceptedIndex = index
}

// allocateTimesLocked returns the index of an empty entry of tokenTimes.
func (b *Book) allocateTimesLocked() (index uint32) {
	if count := len(b.freeTimesIndexes); count > 0 {
		index, b.freeTimesIndexes = b.freeTimesIndexes[count-1], b.freeTimesIndexes[:count-1]
		return index
	}
	b.tokenTimes = append(b.tokenTimes, make([]uint32, 0, initialTokenCapacity))
	return uint32(len(b.tokenTimes) - 1)
}

// PrefetchPayments requests the memory, outside chains, that their next payments will write.
func (b *Book) PrefetchPayments(chains []*Chain) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, paid := range chains {
		prefetch.Value(&b.tokenTimes[paid.timesIndex])
	}
	for _, paid := range chains {
		times := b.tokenTimes[paid.timesIndex]
		prefetch.Slice(times[len(times):min(len(times)+1, cap(times))])
	}
}
