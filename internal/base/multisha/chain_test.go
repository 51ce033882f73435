package multisha

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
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

func TestAdvanceChainsMatchesStandardLibrary(t *testing.T) {
	runOnEachPath(t, func(t *testing.T) {
		const counter = 270
		random := rand.NewChaCha8([32]byte{3})
		for stepCount := -2; stepCount < 40; stepCount++ {
			for _, chains := range [][]Chain{make([]Chain, 1), make([]Chain, 2)} {
				var expected []Chain
				for index := range chains {
					_, _ = random.Read(chains[index].Salt[:])
					_, _ = random.Read(chains[index].Value[:])
					chain := chains[index]
					for step := range stepCount {
						chain.Value = sha256.Sum256(append(binary.BigEndian.AppendUint32(chain.Salt[:], uint32(counter-step)), chain.Value[:]...))
					}
					expected = append(expected, chain)
				}
				if AdvanceChains(chains, counter, stepCount); !slices.Equal(chains, expected) {
					t.Errorf("%d steps yield %x, expected %x", stepCount, chains, expected)
				}
			}
		}
	})
}
