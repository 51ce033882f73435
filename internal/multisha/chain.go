package multisha

import "encoding/binary"

// ChainLanes iterates LaneCount hash chains at once. One step of a lane is
//
//	value = SHA-256(salt, counter as 4 big-endian bytes, value); counter--
//
// It may be used only if Accelerated is true. The assembly depends on the order
// of the fields, which is that of the words in the hashed block.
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
	if stepCount > 0 {
		advanceChains(c, &initialState, stepCount)
	}
}

// ReadLane copies the current value of lane.
func (c *ChainLanes) ReadLane(lane int, value *Digest) { c.values.readDigest(lane, value) }
