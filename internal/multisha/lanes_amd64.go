//go:build !purego

package multisha

import "golang.org/x/sys/cpu"

// Accelerated reports whether the processor hashes LaneCount inputs at once.
var Accelerated = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// compressLanes starts every lane from initial, and absorbs blockCount blocks,
// at least 1. The blocks of a lane are contiguous, and begin at blocks+lane*stride.
//
//go:noescape
func compressLanes(states *laneStates, initial *state, blocks *byte, stride, blockCount int)

// advanceChains performs stepCount steps, at least 1.
//
//go:noescape
func advanceChains(chains *ChainLanes, initial *state, stepCount int)
