package ledger

import (
	"math"
	"time"
)

// NoUnsealedChain is the SealRange.Earliest of a shard whose chains are all sealed.
const NoUnsealedChain = time.Duration(math.MaxInt64)

// SealRange bounds the deadlines, in serving time, of the epochs in which a shard has issued its unsealed chains.
// Once Earliest exceeds an earlier value of Latest, every chain that existed at that time is sealed.
type SealRange struct{ Earliest, Latest time.Duration }

// ReadSealRange returns the shard's present SealRange.
func (s *Shard) ReadSealRange() SealRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The tick that ends the current epoch may pass its end by MaxTick.
	currentEnd := max(s.servingTime, s.epochStart+s.policy.EpochDuration) + MaxTick
	result := SealRange{Earliest: NoUnsealedChain, Latest: currentEnd + s.epochSealDelay}
	if s.hasChainsInEpoch() {
		result.Earliest = s.servingTime + s.epochSealDelay
	}
	for index := range s.counterparts {
		for _, issued := range s.counterparts[index].issued {
			for _, epoch := range issued.epochs {
				result.Earliest = min(result.Earliest, epoch.deadline)
				result.Latest = max(result.Latest, epoch.deadline)
			}
		}
	}
	return result
}
