package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestChainTableMatchesAMap(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		table, expected, closed := chainTable[uint16]{tombstone: 1}, map[uint64]uint16{}, map[uint64]bool{}
		for range 3000 << seed {
			// The blocks have gaps between them.
			sequence := random.Uint64N(3)*3*sequencesPerBlock + random.Uint64N(1500)
			value, block := table.editChain(&versions{}, sequence)
			if (value == nil) != closed[sequence] || value != nil && *value != expected[sequence] {
				t.Fatalf("seed %d: sequence %d has value %v, expected %d and closed=%t", seed, sequence, value, expected[sequence], closed[sequence])
			}
			switch {
			case value == nil:
			case random.IntN(2) == 0:
				table.closeChain(value, block)
				closed[sequence] = true
				delete(expected, sequence)
			default:
				*value = uint16(2 + random.IntN(1000))
				expected[sequence] = *value
			}
		}
		for sequence, value := range table.listOpen(0, 1<<20) {
			expectEqual(t, fmt.Sprintf("seed %d: listed value of sequence %d", seed, sequence), value, expected[sequence])
			delete(expected, sequence)
		}
		expectEqual(t, fmt.Sprintf("seed %d: count of unlisted sequences", seed), len(expected), 0)
	}
}
