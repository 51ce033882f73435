// Package estimate predicts a workload's offload with a flow model, in place of a run
// of sim. It takes snapshots of swarms in their steady state, and gives each viewer
// what the uploaders that hold its position can carry. The workload's events are ignored.
package estimate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

// Rates are in streams, and times and positions in seconds.
const (
	streamMbps         = workload.ChunksPerSecond * payword.ChunkSize * 8 / 1e6
	streamMiBPerSecond = workload.ChunksPerSecond * payword.ChunkSize / (1 << 20)
	// startTime is the play time that comes from the origin after a start or a seek.
	startTime = 5
	// efficiency is the part of an ideal flow that pairs carry. It is assumed, and checked against sim;
	// see journal/decisions/offload-model.md.
	efficiency = 0.95
	// These follow package seed and the tracker. A swarm is seeded while its unmet
	// demand exceeds minShortage per second of the title, by uploaders with
	// minSpareFraction of their link idle. seedReturn is assumed for a long run.
	minShortage      = 1.5 / 64
	minSpareFraction = 0.35
	seedReturn       = 10

	// A snapshot has at most maxSwarmSize viewers; larger swarms have the same share.
	maxSwarmSize = 2000
	// sampleSize is the number of viewers that the snapshots of one group of titles hold.
	sampleSize = 6000
	// groupGrowth is the ratio between the last and the first rank of a group of titles.
	groupGrowth = 1.3
)

// Options describes what a workload file does not.
type Options struct {
	// Pairs.ConnectDelay has too little effect to be modelled.
	network.Pairs
	NoSeeding bool
}

// flow is the state of some swarms, per viewer.
type flow struct {
	served float64
	// idle is the capacity that could seed, and shortage the demand that could be seeded.
	idle, shortage float64
}

func (f *flow) addScaled(other flow, weight float64) {
	f.served, f.idle, f.shortage = f.served+weight*other.served, f.idle+weight*other.idle, f.shortage+weight*other.shortage
}

type model struct {
	Options
	workload *workload.Workload
	random   *rand.Rand
	// exitRate is per viewer and second, and meanRun the mean play time between seeks.
	exitRate, meanRun float64
}

// computeShares returns the fractions of played bytes that the origin does not send,
// and that peers do.
func computeShares(source *workload.Workload, options Options) (offload, peerShare float64) {
	m := &model{Options: options, workload: source, random: rand.New(rand.NewPCG(uint64(source.Seed), 0))}
	m.exitRate = float64(1/source.Viewers.MeanSession + 1/source.Catalog.TitleDuration)
	m.meanRun = 1 / (m.exitRate + source.Viewers.SeeksPerHour/3600)

	weights := make([]float64, source.Catalog.TitleCount+1) // Cumulative, from rank 1.
	for rank := 1; rank < len(weights); rank++ {
		weights[rank] = weights[rank-1] + math.Pow(float64(rank), -source.Catalog.ZipfExponent)
	}
	var total flow
	for start := 0; start < source.Catalog.TitleCount; {
		end := min(max(int(float64(start)*groupGrowth), start+1), source.Catalog.TitleCount)
		share := (weights[end] - weights[start]) / weights[len(weights)-1]
		total.addScaled(m.sampleSwarms(share*float64(source.Viewers.InitialCount)/float64(end-start)), share)
		start = end
	}
	seeded := min(total.idle, total.shortage)
	if options.NoSeeding {
		seeded = 0
	}
	peerShare = efficiency * (total.served + seeded)
	return peerShare - efficiency*seeded/seedReturn, peerShare
}

// uploader holds the positions from start to end.
type uploader struct{ start, end, capacity, spare float64 }

// sampleSwarms returns the mean flow of a title with meanSize viewers.
func (m *model) sampleSwarms(meanSize float64) (mean flow) {
	var sum flow
	viewerCount := 0
	// Every snapshot counts, also one whose only members are lingering devices.
	for trial := 0; viewerCount < sampleSize && trial < sampleSize; trial++ {
		positions, uploaders := m.drawSwarm(min(meanSize, maxSwarmSize))
		sum.addScaled(m.matchSwarm(positions, uploaders), 1)
		viewerCount += len(positions)
	}
	mean.addScaled(sum, 1/float64(max(viewerCount, 1)))
	return mean
}

// drawPositions returns a Poisson number of uniform positions, in order.
func (m *model) drawPositions(meanCount float64) (positions []float64) {
	for sum := m.random.ExpFloat64(); sum < meanCount; sum += m.random.ExpFloat64() {
		positions = append(positions, sum/meanCount*float64(m.workload.Catalog.TitleDuration))
	}
	return positions
}

func (m *model) drawSwarm(meanSize float64) (positions []float64, uploaders []uploader) {
	for _, class := range m.workload.UploadClasses {
		viewers := m.drawPositions(meanSize * class.Fraction)
		positions = append(positions, viewers...)
		if class.UploadMbps == 0 {
			continue
		}
		lingerShare := m.exitRate * (1 - m.workload.Viewers.AbruptExitFraction) * float64(class.MeanLinger)
		for _, position := range slices.Concat(viewers, m.drawPositions(min(meanSize*class.Fraction*lingerShare, 10*maxSwarmSize))) {
			heldTime := min(class.CacheMiB/streamMiBPerSecond, m.random.ExpFloat64()*m.meanRun)
			uploaders = append(uploaders, uploader{position - heldTime, position, class.UploadMbps / streamMbps, class.UploadMbps / streamMbps})
		}
	}
	slices.Sort(positions)
	slices.SortFunc(uploaders, func(a, b uploader) int { return cmp.Compare(a.end, b.end) })
	return positions, uploaders
}

// matchSwarm returns the swarm's total flow. Each viewer, in order of position, takes
// first from the uploaders whose ranges end soonest, which gives the largest flow.
func (m *model) matchSwarm(positions []float64, uploaders []uploader) (total flow) {
	demand, remaining := m.meanRun/(m.meanRun+startTime), uploaders
	for _, position := range positions {
		for len(remaining) > 0 && (remaining[0].end <= position || remaining[0].spare == 0) {
			remaining = remaining[1:]
		}
		needed := demand
		for index := 0; index < len(remaining) && needed > 0; index++ {
			if u := &remaining[index]; u.start <= position && u.spare > 0 && m.random.Float64() >= m.UnreachableFraction {
				rate := min(needed, u.spare)
				needed, u.spare = needed-rate, u.spare-rate
			}
		}
		total.served += demand - needed
	}
	for _, u := range uploaders {
		if u.spare >= minSpareFraction*u.capacity {
			total.idle += u.spare
		}
	}
	unmet := demand*float64(len(positions)) - total.served
	total.shortage = max(unmet-minShortage*float64(m.workload.Catalog.TitleDuration), 0)
	return total
}
