package schedule

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Zipf draws ranks from 0 with weight (rank+1)^-exponent. Unlike rand.Zipf, it
// accepts exponents of 1 and below.
type Zipf struct{ cumulativeWeights []float64 }

// NewZipf returns a distribution over rankCount ranks.
func NewZipf(rankCount int, exponent float64) *Zipf {
	weights := make([]float64, rankCount)
	var sum float64
	for rank := range weights {
		sum += math.Pow(float64(rank+1), -exponent)
		weights[rank] = sum
	}
	return &Zipf{cumulativeWeights: weights}
}

// DrawRank returns a random rank.
func (z *Zipf) DrawRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulativeWeights, random.Float64()*z.cumulativeWeights[len(z.cumulativeWeights)-1])
	return rank
}
