package client

import (
	"crypto/rand"
	"math/bits"

	"github.com/novellastream/chunkpay/internal/base/multisha"
	"github.com/novellastream/chunkpay/payword"
)

// checkpointLevels is the number of tokens that a tokenCursor stores.
const checkpointLevels = 4

// tokenCursor yields the tokens of a hash chain in ascending order. For a chain of 256
// tokens it needs about 5 hashes for each, where a payword.Chain needs 16 and twice the memory.
type tokenCursor struct {
	salt payword.Salt
	// index is the argument of the last call of advanceTo, and starts as 1.
	length, index uint16
	// checkpoints[level] is the token at findCheckpoint(level, index). The last is the seed.
	checkpoints [checkpointLevels]payword.Token
}

// findCheckpoint rounds index up to the interval of level, and at most to the length. The
// intervals are the powers of the smallest power of two with which the last spans the chain.
func (c *tokenCursor) findCheckpoint(level int, index uint16) uint16 {
	bitsPerLevel := (bits.Len16(c.length-1) + checkpointLevels - 1) / checkpointLevels
	mask := 1<<(bitsPerLevel*(level+1)) - 1
	return uint16(min((int(index)+mask)&^mask, int(c.length)))
}

// advanceTo returns the token at index, which is from c.index to c.length.
func (c *tokenCursor) advanceTo(index uint16) payword.Token {
	upperIndex := c.length
	for level := checkpointLevels - 2; level >= 0; level-- {
		checkpointIndex := c.findCheckpoint(level, index)
		if checkpointIndex != c.findCheckpoint(level, c.index) {
			c.checkpoints[level] = payword.HashToken(c.salt, c.checkpoints[level+1], upperIndex, checkpointIndex)
		}
		upperIndex = checkpointIndex
	}
	c.index = index
	return payword.HashToken(c.salt, c.checkpoints[0], upperIndex, index)
}

// generateChains draws the seed and computes the root of each order, whose tokens have
// only a salt and a length. Two chains of equal length are hashed together.
func generateChains(orders []chainOrder) {
	for len(orders) > 0 {
		count := 1
		if len(orders) > 1 && orders[1].tokens.length == orders[0].tokens.length {
			count = 2
		}
		generateEqualChains(orders[:count])
		orders = orders[count:]
	}
}

func generateEqualChains(orders []chainOrder) {
	chains, first := make([]multisha.Chain, len(orders), 2), &orders[0].tokens
	for index := range chains {
		chains[index].Salt = orders[index].tokens.salt
		rand.Read(chains[index].Value[:])
	}
	upperIndex := first.length
	for level := checkpointLevels - 1; level >= 0; level-- {
		checkpointIndex := first.findCheckpoint(level, 1)
		multisha.AdvanceChains(chains, uint32(upperIndex), int(upperIndex-checkpointIndex))
		for index := range chains {
			orders[index].tokens.checkpoints[level] = chains[index].Value
		}
		upperIndex = checkpointIndex
	}
	multisha.AdvanceChains(chains, uint32(upperIndex), int(upperIndex))
	for index := range chains {
		orders[index].root, orders[index].tokens.index = chains[index].Value, 1
	}
}
