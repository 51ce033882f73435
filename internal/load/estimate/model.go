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
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// Rates within a swarm are in streams of its rendition, and times and positions in seconds.
const (
	// startTime is the play time that comes from the origin after a start, a seek or a switch.
	startTime = 5
	// segmentBufferTime is what the player of a workload with segments wastes at a seek or an exit.
	segmentBufferTime = 32
	// efficiency is the part of an ideal flow that pairs carry. It is assumed, and checked against sim;
	// see journal/decisions/offload-model.md.
	efficiency = 0.95
	// These follow package seed and the tracker. A swarm is seeded while its unmet
	// demand exceeds minShortage per second of the title, by uploaders with
	// minSpareFraction of their link idle. seedReturn is assumed for a long run.
	minShortage      = 1.5 / 64
	minSpareFraction = 0.35
	seedReturn       = 10
	// On a network, a seeder has to discover its capacity, and only a fast link seeds while it is in use.
	// networkSeedEfficiency is the part of the idle capacity that then seeds. It is fitted to sim.
	networkSeedEfficiency = 0.5

	// A snapshot has at most maxSwarmSize viewers; larger swarms have the same share.
	maxSwarmSize = 2000
	// sampleSize is the number of viewers that the snapshots of one group of titles hold.
	sampleSize = 6000
	// groupGrowth is the ratio between the last and the first rank of a group of titles.
	groupGrowth = 1.3
)

// Options describes what a workload file does not.
type Options struct {
	// Pairs.ConnectDelay has too little effect to be modelled. A workload's network replaces Pairs.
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
	// pathRandom is separate, so that a change of the round trips leaves the snapshots the same.
	pathRandom *rand.Rand
	// audience is that of the swarms being sampled.
	audience audience
	// exitRate is per viewer and second, and meanRun the mean play time between seeks and switches.
	exitRate, meanRun float64
}

// computeShares returns the fractions of played bytes that the origin does not send,
// and that peers do.
func computeShares(source *workload.Workload, options Options) (offload, peerShare float64) {
	m := &model{Options: options, workload: source, random: rand.New(rand.NewPCG(uint64(source.Seed), 0))}
	m.pathRandom = rand.New(rand.NewPCG(uint64(source.Seed), 1))
	m.exitRate = float64(1/source.Viewers.MeanSession + 1/source.Catalog.TitleDuration)
	m.meanRun = 1 / (m.exitRate + (source.Viewers.SeeksPerHour+source.Viewers.SwitchesPerHour)/3600)

	var total flow
	for _, m.audience = range listAudiences(source) {
		total.addScaled(m.sampleTitles(), m.audience.fraction*m.audience.mbps/source.ComputeMeanMbps())
	}
	seeded := min(total.idle, total.shortage)
	if source.Network != nil {
		seeded *= networkSeedEfficiency
	}
	if options.NoSeeding {
		seeded = 0
	}
	peerShare = efficiency * (total.served + seeded)
	offload = peerShare - efficiency*seeded/seedReturn
	if source.HasSegments() {
		wastedFraction := segmentBufferTime * (m.exitRate + source.Viewers.SeeksPerHour/3600)
		return offload - wastedFraction*(1-peerShare), peerShare * (1 + wastedFraction)
	}
	return offload, peerShare
}

// sampleTitles returns the mean flow of the current audience over all titles.
func (m *model) sampleTitles() (total flow) {
	catalog := m.workload.Catalog
	viewerCount := m.audience.fraction * float64(m.workload.Viewers.InitialCount)
	weights := make([]float64, catalog.TitleCount+1) // Cumulative, from rank 1.
	for rank := 1; rank < len(weights); rank++ {
		weights[rank] = weights[rank-1] + math.Pow(float64(rank), -catalog.ZipfExponent)
	}
	for start := 0; start < catalog.TitleCount; {
		end := min(max(int(float64(start)*groupGrowth), start+1), catalog.TitleCount)
		share := (weights[end] - weights[start]) / weights[len(weights)-1]
		total.addScaled(m.sampleSwarms(share*viewerCount/float64(end-start)), share)
		start = end
	}
	return total
}

// uploader holds the positions from start to end.
type uploader struct {
	start, end, capacity, spare float64
	profile                     *internet.Profile
}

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
			heldTime := min(class.CacheMiB*(8<<20)/1e6/m.audience.mbps, m.random.ExpFloat64()*m.meanRun)
			profile := m.drawProfile()
			capacity := m.computeCapacity(class, profile)
			uploaders = append(uploaders, uploader{position - heldTime, position, capacity, capacity, profile})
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
		total.served += m.serveViewer(position, demand, remaining)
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

// serveViewer takes up to demand from uploaders, in their order, and returns what it took.
func (m *model) serveViewer(position, demand float64, uploaders []uploader) (served float64) {
	profile, needed, pairCount := m.drawProfile(), demand, 0
	for index := 0; index < len(uploaders) && needed > 0; index++ {
		u := &uploaders[index]
		if u.start > position || u.spare == 0 {
			continue
		}
		rate := min(needed, u.spare, m.drawPairRate(profile, u.profile))
		needed, u.spare = needed-rate, u.spare-rate
		if rate > 0 {
			pairCount++
		}
		// Without a network, a few uploaders always suffice, so their number is no limit.
		if m.workload.Network != nil && pairCount == maxUploaderCount {
			break
		}
	}
	return demand - needed
}
