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
	return z.DrawRankBelow(random, len(z.cumulativeWeights))
}

// DrawRankBelow returns a random rank below limit, which is 1 to the rank count.
func (z *Zipf) DrawRankBelow(random *rand.Rand, limit int) int {
	rank, _ := slices.BinarySearch(z.cumulativeWeights[:limit], random.Float64()*z.cumulativeWeights[limit-1])
	return rank
}
