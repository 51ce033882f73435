//go:build !amd64 || purego

package multisha

// Accelerated reports whether the processor hashes LaneCount inputs at once.
var Accelerated = false

func compressLanes(*laneStates, *state, *byte, int, int) { panic("multisha: Accelerated is false") }

func advanceChains(*ChainLanes, *state, int) { panic("multisha: Accelerated is false") }

var hasSHAExtensions = false

func advanceChain(*singleChain, *[3][4]uint32, int) { panic("multisha: hasSHAExtensions is false") }

func advanceChainPair(*[2]singleChain, *[3][4]uint32, int) {
	panic("multisha: hasSHAExtensions is false")
}

func compressPair(*[2]Digest, *state, *byte, int, int) { panic("multisha: hasSHAExtensions is false") }
