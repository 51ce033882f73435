package multisha

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestChainLanesMatchStandardLibrary(t *testing.T) {
	runOnEachPath(t, func(t *testing.T) {
		if CountChainLanes() == 0 {
			t.Skip("the processor has no SHA extensions")
		}
		random := rand.NewChaCha8([32]byte{2})
		var lanes ChainLanes
		expected := make([]Digest, CountChainLanes())
		for lane := range expected {
			var salt [16]byte
			_, _ = random.Read(salt[:])
			_, _ = random.Read(expected[lane][:])
			counter := uint32(250 + lane*7)
			lanes.SetLane(lane, &salt, counter, &expected[lane])
			for step := range uint32(20) {
				expected[lane] = sha256.Sum256(append(binary.BigEndian.AppendUint32(salt[:], counter-step), expected[lane][:]...))
			}
		}
		for _, stepCount := range []int{1, 0, 19} {
			lanes.Advance(stepCount)
		}
		for lane := range expected {
			var value Digest
			if lanes.ReadLane(lane, &value); value != expected[lane] {
				t.Errorf("lane %d has value %x, expected %x", lane, value, expected[lane])
			}
		}
	})
}
