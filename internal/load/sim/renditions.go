package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

const (
	// A viewer starts startStepCount renditions below its own, and rises by one after each startStepTime.
	startStepCount = 2
	startStepTime  = 4 * time.Second
	// meanDropTime is the mean time for which a viewer stays one rendition below its own.
	meanDropTime = time.Minute
	// switchStream separates the draws of switches from the other uses of the workload's seed.
	switchStream = 0x73776974 << 32
)

// renditionPlan chooses the rendition of each segment of one session. It stands for the player's
// adaptation, whose outcome the workload fixes. Its times are the play time loaded so far.
type renditionPlan struct {
	// tracks holds the viewer's own rendition, and then the next lower ones.
	tracks [startStepCount + 1]uint16
	random *rand.Rand
	// meanSteadyTime is the mean time from a return to the next drop, or 0 without switches.
	meanSteadyTime time.Duration

	loadedTime time.Duration
	isDropped  bool
	switchAt   time.Duration
}

// newRenditionPlan returns the plan of a viewer that starts, or of one that is already playing.
func newRenditionPlan(source *workload.Workload, profile internet.Profile, isPlaying bool) *renditionPlan {
	p := &renditionPlan{
		random:   rand.New(rand.NewPCG(uint64(source.Seed)^switchStream, uint64(profile.ViewerIndex))),
		switchAt: math.MaxInt64,
	}
	rendition := profile.Rendition
	for step := range p.tracks {
		p.tracks[step] = uint16(rendition)
		rendition = findLowerRendition(source.ListRenditions(), rendition)
	}
	const startTime = startStepCount * startStepTime
	if isPlaying {
		p.loadedTime = startTime
	}
	if rate := source.Viewers.SwitchesPerHour; rate > 0 {
		// A drop and its return are two switches. The cap keeps a tiny rate from overflowing.
		p.meanSteadyTime = time.Duration(min(2/rate, 1e4)*float64(time.Hour)) - meanDropTime
		p.switchAt = startTime + p.drawStayTime()
	}
	return p
}

// findLowerRendition returns the index of the next rendition below that at index, or index for the lowest.
func findLowerRendition(renditions []workload.Rendition, index int) int {
	lower := index
	for candidate, rendition := range renditions {
		if rendition.Mbps < renditions[index].Mbps && (lower == index || rendition.Mbps > renditions[lower].Mbps) {
			lower = candidate
		}
	}
	return lower
}

func (p *renditionPlan) drawStayTime() time.Duration {
	mean := p.meanSteadyTime
	if p.isDropped {
		mean = meanDropTime
	}
	return time.Duration(p.random.ExpFloat64() * float64(mean))
}

// getTrack returns the rendition of the next segment.
func (p *renditionPlan) getTrack() uint16 {
	if p.isDropped {
		return p.tracks[1]
	}
	return p.tracks[max(startStepCount-p.loadedTime/startStepTime, 0)]
}

// recordSegment reports that a segment of duration has been loaded.
func (p *renditionPlan) recordSegment(duration time.Duration) {
	p.loadedTime += duration
	if p.loadedTime >= p.switchAt {
		p.isDropped = !p.isDropped
		p.switchAt += p.drawStayTime()
	}
}
