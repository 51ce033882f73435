package verify

import (
	"iter"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// chainsPerBlock is the number of records in one allocation.
const chainsPerBlock = 1024

// Chain is the record of one chain. It has indexes in place of pointers, so that the
// collector does not trace the records, which a run never frees.
//
// Invariant in a correct system: creditedCount <= acknowledgedIndex <= sentIndex <= length.
type Chain struct {
	id       payword.ChainID
	salt     payword.Salt
	nonce    payword.Nonce
	openedAt time.Duration
	// payer and payee index Book.accountList, and are noAccount if the account is not in the Book.
	payer, payee uint32
	// timesIndex indexes Book.tokenTimes, and is noTimes if the chain has no entry there.
	timesIndex    uint32
	price, fee    uint32
	creditedCount uint32
	length        uint16
	// sentIndex, acceptedIndex and acknowledgedIndex are the highest token that the
	// payer revealed, that the payee accepted and that the ledger acknowledged.
	sentIndex, acceptedIndex, acknowledgedIndex uint16
	class                                       payword.Class
	// isClosed is set once the ledger has acknowledged a final redemption.
	isClosed bool
	// isLossExpected is set if the payee was refused for good or crashed, so that its
	// unacknowledged tokens are not silently dropped ones.
	isLossExpected bool
}

// The first elements of Book.accountList and Book.tokenTimes are nil.
const noAccount, noTimes = 0, 0

// ID returns the chain's ID.
func (c *Chain) ID() payword.ChainID { return c.id }

// FindChain returns the record of a chain, with which a driver saves a look-up for each payment.
func (b *Book) FindChain(id payword.ChainID) *Chain {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getChainLocked(b.findChainIndexLocked(id))
}

func (b *Book) getChainLocked(index uint32) *Chain {
	return &b.chainBlocks[index/chainsPerBlock][index%chainsPerBlock]
}

// findChainIndexLocked adds the record of an unknown chain, whose length is 0 until
// RecordOpened supplies its terms.
func (b *Book) findChainIndexLocked(id payword.ChainID) uint32 {
	index, isKnown := b.chainIndexes[id]
	if !isKnown {
		if index = uint32(len(b.chainIndexes)); index%chainsPerBlock == 0 {
			b.chainBlocks = append(b.chainBlocks, new([chainsPerBlock]Chain))
		}
		b.chainIndexes[id], *b.getChainLocked(index) = index, Chain{id: id, openedAt: time.Since(b.epoch)}
	}
	return index
}

// iterateChainsLocked yields the record at each of indexes.
func (b *Book) iterateChainsLocked(indexes []uint32) iter.Seq[*Chain] {
	return func(yield func(*Chain) bool) {
		for _, index := range indexes {
			if !yield(b.getChainLocked(index)) {
				return
			}
		}
	}
}
