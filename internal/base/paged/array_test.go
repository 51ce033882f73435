package paged

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestArrayMatchesASlice(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	var array Array[int]
	var expected []int
	for step := range 300 {
		count := random.IntN(pageLength)
		switch random.IntN(3) {
		case 0:
			for range count {
				expected = append(expected, random.Int())
				array.Append(expected[len(expected)-1])
			}
		case 1:
			expected = append(expected, make([]int, count)...)
			array.Extend(uint32(len(expected)))
			array.Extend(0)
		case 2:
			for range min(2*count, len(expected)) {
				if actual := array.RemoveLast(); actual != expected[len(expected)-1] {
					t.Fatalf("seed %d, step %d: RemoveLast() = %d, expected %d", seed, step, actual, expected[len(expected)-1])
				}
				expected = expected[:len(expected)-1]
			}
		}
		if int(array.Len()) != len(expected) || !slices.Equal(array.CopyToSlice(), expected) {
			t.Fatalf("seed %d, step %d: the %d elements differ from the expected %d", seed, step, array.Len(), len(expected))
		}
	}
}

func TestGrowthMovesNoElement(t *testing.T) {
	var array Array[int]
	array.Append(1)
	first := array.At(0)
	array.Extend(100 * pageLength)
	if array.At(0) != first {
		t.Errorf("At(0) = %p after Extend, expected %p", array.At(0), first)
	}
}
