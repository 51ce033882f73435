package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// The payee's shard closes an epoch with shorter windows number by number, and cannot tell a number that
// op.SkipChainNumbers has left from a chain that nobody has redeemed. So from op.Version5, a skip ends the epoch.
// The chains of each epoch are then consecutive, and the payer's shard announces how many there are.
// See journal/bugs/K286-chain-between-two-pauses.md.

// announceChainCount tells payeeShard that the epoch of issued that has just ended has chainCount chains.
func (s *Shard) announceChainCount(payeeShard uint16, issued *issuedChains, chainCount uint64) {
	if s.version >= op.Version5 && chainCount <= math.MaxUint32 {
		item := settlementItem{kind: itemChainCount, generation: issued.generation, sequence: issued.ended, value: uint32(chainCount)}
		s.sendItem(payeeShard, item)
	}
}

// setChainCount sets the chainCount of the epoch that ends at end. A restore can announce an epoch twice.
func (r *receivedChains) setChainCount(end uint64, chainCount uint32) {
	for index := range r.epochs {
		if r.epochs[index].end == end {
			r.epochs[index].chainCount = chainCount
		}
	}
}

func (s *state) transcodeChainCounts(c *codec.Codec) {
	for _, counterpart := range s.counterparts {
		for _, received := range counterpart.received {
			for index := range received.epochs {
				c.Uint32(&received.epochs[index].chainCount)
			}
		}
	}
}
