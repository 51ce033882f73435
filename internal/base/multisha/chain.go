package multisha

import (
	"crypto/sha256"
	"encoding/binary"
)

// Chain is the state of a hash chain, whose step is that of a ChainLanes.
type Chain struct {
	Salt  [16]byte
	Value Digest
}

// AdvanceChains performs stepCount steps from counter in one or two chains, on any
// processor. With the SHA extensions, two take little longer than one.
func AdvanceChains(chains []Chain, counter uint32, stepCount int) {
	if !hasSHAExtensions || stepCount <= 0 {
		for index := range chains {
			chains[index].advancePortably(counter, stepCount)
		}
		return
	}
	var pair [2]singleChain
	for index := range chains {
		loaded := &pair[index]
		loaded.counter[3] = counter
		for word := range loaded.salt {
			loaded.salt[word] = binary.BigEndian.Uint32(chains[index].Salt[4*word:])
		}
		for word := range loaded.value {
			loaded.value[word] = binary.BigEndian.Uint32(chains[index].Value[4*word:])
		}
	}
	if len(chains) == 1 {
		advanceChain(&pair[0], &pairConstants, stepCount)
	} else {
		advanceChainPair(&pair, &pairConstants, stepCount)
	}
	for index := range chains {
		for word, value := range &pair[index].value {
			binary.BigEndian.PutUint32(chains[index].Value[4*word:], value)
		}
	}
}

func (c *Chain) advancePortably(counter uint32, stepCount int) {
	const counterOffset, valueOffset = len(c.Salt), len(c.Salt) + 4
	var block [valueOffset + len(c.Value)]byte
	copy(block[:], c.Salt[:])
	for step := range stepCount {
		binary.BigEndian.PutUint32(block[counterOffset:], counter-uint32(step))
		copy(block[valueOffset:], c.Value[:])
		c.Value = sha256.Sum256(block[:])
	}
}

// CountChainLanes returns the number of lanes of a ChainLanes that this processor
// advances: LaneCount with AVX-512, 2 with the SHA extensions, and otherwise 0.
func CountChainLanes() int {
	switch {
	case Accelerated:
		return LaneCount
	case hasSHAExtensions:
		return 2
	}
	return 0
}

// ChainLanes iterates several hash chains at once. One step of a lane is
//
//	value = SHA-256(salt, counter as 4 big-endian bytes, value); counter--
//
// It may be used only if CountChainLanes is positive. The assembly depends on
// the order of the fields, which is that of the words in the hashed block.
type ChainLanes struct {
	salts    [4][LaneCount]uint32
	counters [LaneCount]uint32
	values   laneStates
}

// SetLane starts a chain in lane.
func (c *ChainLanes) SetLane(lane int, salt *[16]byte, counter uint32, value *Digest) {
	for word := range c.salts {
		c.salts[word][lane] = binary.BigEndian.Uint32(salt[4*word:])
	}
	c.counters[lane] = counter
	for word := range c.values {
		c.values[word][lane] = binary.BigEndian.Uint32(value[4*word:])
	}
}

// Advance performs stepCount steps in every lane.
func (c *ChainLanes) Advance(stepCount int) {
	if stepCount > 0 && Accelerated {
		advanceChains(c, &initialState, stepCount)
	} else if stepCount > 0 {
		c.advancePair(stepCount)
	}
}

// singleChain is one lane, laid out for 128-bit loads. Only the last counter is hashed.
type singleChain struct {
	salt, counter [4]uint32
	value         state
}

// pairConstants holds the initial state in the order of the SHA extensions, and
// the padding after the 52 bytes of a step.
var pairConstants = [3][4]uint32{
	{initialState[5], initialState[4], initialState[1], initialState[0]},
	{initialState[7], initialState[6], initialState[3], initialState[2]},
	{0x80000000, 0, 52 * 8},
}

func (c *ChainLanes) advancePair(stepCount int) {
	var pair [2]singleChain
	for lane := range pair {
		chain := &pair[lane]
		chain.counter[3] = c.counters[lane]
		for word := range chain.salt {
			chain.salt[word] = c.salts[word][lane]
		}
		for word := range chain.value {
			chain.value[word] = c.values[word][lane]
		}
	}
	advanceChainPair(&pair, &pairConstants, stepCount)
	for lane := range pair {
		c.counters[lane] = pair[lane].counter[3]
		for word, value := range pair[lane].value {
			c.values[word][lane] = value
		}
	}
}

// ReadLane copies the current value of lane.
func (c *ChainLanes) ReadLane(lane int, value *Digest) { c.values.readDigest(lane, value) }
