//go:build !purego

package multisha

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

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

// hasSHAExtensions reports whether advanceChain, advanceChainPair and compressPair may be called.
var hasSHAExtensions = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

// advanceChain performs stepCount steps, at least 1.
//
//go:noescape
func advanceChain(chain *singleChain, constants *[3][4]uint32, stepCount int)

// advanceChainPair is advanceChain for two chains.
//
//go:noescape
func advanceChainPair(chains *[2]singleChain, constants *[3][4]uint32, stepCount int)

// compressPair is compressLanes for two lanes, and yields their states as digests.
//
//go:noescape
func compressPair(digests *[2]Digest, initial *state, blocks *byte, stride, blockCount int)
