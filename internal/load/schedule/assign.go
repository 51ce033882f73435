package schedule

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

// With fewer than fewPartCount parts, a cell may fill a part, since a split thins
// a swarm. With more, it shrinks to 1/maxCellsPerPart of one, which spreads a
// flash crowd on one title over the generators.
const fewPartCount, maxCellsPerPart = 8, 4

// assignParts returns the part of each viewer. A title is split into as few
// cells as the bound on their size allows, and each cell, largest title first,
// goes to the part with the fewest viewers.
func (s *Schedule) assignParts(partCount int) []int32 {
	audiences := countAudiences(s.Viewers)
	titles := slices.SortedFunc(maps.Keys(audiences), func(a, b int32) int {
		return cmp.Or(cmp.Compare(audiences[b], audiences[a]), cmp.Compare(a, b))
	})
	maxCellSize := len(s.Viewers)/partCount/min(1+partCount/fewPartCount, maxCellsPerPart) + 1
	loads := make([]int, partCount)
	cellParts := make(map[int32][]int32, len(titles))
	for _, title := range titles {
		cellCount := min((audiences[title]+maxCellSize-1)/maxCellSize, partCount)
		for range cellCount {
			part := slices.Index(loads, slices.Min(loads))
			loads[part] += audiences[title] / cellCount
			cellParts[title] = append(cellParts[title], int32(part))
		}
	}
	partOf := make([]int32, len(s.Viewers))
	for index, viewer := range s.Viewers {
		parts := cellParts[viewer.Title]
		audiences[viewer.Title]--
		partOf[index] = parts[audiences[viewer.Title]%len(parts)]
	}
	return partOf
}

// assignRoles returns the viewers with classes and behaviors. Each quota is
// exact among the initial viewers, and again among all viewers.
func (s *Schedule) assignRoles(partOf []int32, partCount int) []Viewer {
	viewers := slices.Clone(s.Viewers)
	random := newRandom(s.workload.Seed, roleStream)
	assignedCounts := map[workload.Behavior]int{}
	start := 0
	for _, end := range []int{s.workload.Viewers.InitialCount, len(viewers)} {
		shuffleGroup := func() []*Viewer {
			group := make([]*Viewer, 0, end-start)
			for _, offset := range random.Perm(end - start) {
				group = append(group, &viewers[start+offset])
			}
			return group
		}
		s.assignClasses(shuffleGroup())
		honest := shuffleGroup()
		for _, quota := range s.workload.Cheaters.ListQuotas() {
			count := roundUp(quota.Fraction*float64(end)) - assignedCounts[quota.Behavior]
			previousLength := len(honest)
			if quota.Behavior == workload.Ring {
				honest = s.assignRings(honest, assignedCounts[quota.Behavior], count, partOf, partCount)
			} else {
				honest = s.assignBehavior(honest, quota.Behavior, count)
			}
			assignedCounts[quota.Behavior] += previousLength - len(honest)
		}
		lowBalanceCount := int(math.Round(s.workload.Viewers.LowBalanceFraction * float64(end-start)))
		for _, viewer := range honest[max(len(honest)-lowBalanceCount, 0):] {
			viewer.LowBalance = true
		}
		start = end
	}
	return viewers
}

// roundUp ignores the floating-point error of a product such as 0.001 * 3000.
func roundUp(value float64) int { return int(math.Ceil(value * (1 - 1e-12))) }

func (s *Schedule) assignClasses(group []*Viewer) {
	var total, cumulative float64
	for _, class := range s.workload.UploadClasses {
		total += class.Fraction
	}
	start := 0
	for index, class := range s.workload.UploadClasses {
		cumulative += class.Fraction
		end := int(math.Round(cumulative / total * float64(len(group))))
		for _, viewer := range group[start:end] {
			viewer.Class = uint8(index)
		}
		start = end
	}
}

// assignBehavior gives behavior to count viewers and returns the others. Only
// a viewer that uploads can serve corrupt chunks.
func (s *Schedule) assignBehavior(honest []*Viewer, behavior workload.Behavior, count int) []*Viewer {
	for _, viewer := range honest {
		if count <= 0 {
			break
		}
		if behavior != workload.CorruptChunk || s.workload.UploadClasses[viewer.Class].UploadMbps > 0 {
			viewer.Behavior = behavior
			count--
		}
	}
	return slices.DeleteFunc(honest, isCheater)
}

// assignRings forms whole rings, each inside one part, until they have count
// more members than previousCount, and returns the other viewers.
func (s *Schedule) assignRings(honest []*Viewer, previousCount, count int, partOf []int32, partCount int) []*Viewer {
	size := s.workload.Cheaters.RingSize
	incomplete := make([][]*Viewer, partCount)
	memberCount := 0
	for _, viewer := range honest {
		if memberCount >= count {
			break
		}
		members := &incomplete[partOf[viewer.Index]]
		if *members = append(*members, viewer); len(*members) == size {
			for _, member := range *members {
				member.Behavior, member.Ring = workload.Ring, int32((previousCount+memberCount)/size)
			}
			memberCount += size
			*members = nil
		}
	}
	return slices.DeleteFunc(honest, isCheater)
}

func isCheater(viewer *Viewer) bool { return viewer.Behavior != workload.Honest }
