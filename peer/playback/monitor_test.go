package playback

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	// modelPlayer advances in steps of stepTime, and reads a segment in readTime while it has less than targetBuffer.
	stepTime, readTime, targetBuffer = 50 * time.Millisecond, 200 * time.Millisecond, 20 * time.Second
	titleDuration                    = 5 * time.Minute
)

// modelPlayer plays segments, and knows what a Monitor can only estimate.
type modelPlayer struct {
	monitor                          *Monitor
	estimated, actual                client.Report
	track                            uint16
	position, bufferEnd, elapsed     time.Duration
	segmentTime, readEndsAt          time.Duration
	segmentTracks                    map[time.Duration]uint16
	finishRead                       func(bool)
	isPaused, isOffline, hasPlayhead bool
	hasStarted, isStalled            bool
	playedKiB                        float64
}

func newModelPlayer(t *testing.T, hasPlayhead bool) *modelPlayer {
	catalog := testutil.Must(synthetic.NewRenditionCatalog(1, 1, titleDuration, []float64{2e6, 8e6}))
	keys := []ed25519.PublicKey{catalog.PublisherKey()}
	title := testutil.Must(manifest.Open(t.Context(), catalog.NewSource(0), synthetic.FormatName(0), keys))
	p := &modelPlayer{hasPlayhead: hasPlayhead, segmentTracks: map[time.Duration]uint16{}}
	p.segmentTime = testutil.Must(title.LoadChunk(t.Context(), manifest.ChunkID{})).Duration
	p.monitor = NewMonitor(title, func(report client.Report) { p.estimated.Add(&report) })
	return p
}

func (p *modelPlayer) runFor(duration time.Duration) {
	for range duration / stepTime {
		p.updateRead()
		time.Sleep(stepTime)
		p.elapsed += stepTime
		p.playStep()
		if p.hasPlayhead && p.elapsed%time.Second == 0 {
			p.monitor.SetPlayhead(p.position)
		}
	}
}

func (p *modelPlayer) updateRead() {
	if p.finishRead != nil && p.elapsed >= p.readEndsAt && !p.isOffline {
		p.finishRead(true)
		p.finishRead, p.bufferEnd, p.hasStarted = nil, p.bufferEnd+p.segmentTime, true
	}
	if p.finishRead == nil && p.bufferEnd-p.position < targetBuffer && p.bufferEnd < titleDuration {
		chunk := &manifest.Chunk{ID: manifest.ChunkID{Track: p.track}, Start: p.bufferEnd, Duration: p.segmentTime}
		p.finishRead, p.readEndsAt = p.monitor.beginRead(chunk), p.elapsed+readTime
		p.segmentTracks[p.bufferEnd] = p.track
	}
}

func (p *modelPlayer) playStep() {
	switch buffer := p.bufferEnd - p.position; {
	case p.isPaused, !p.hasStarted, p.position == titleDuration:
	case buffer == 0:
		p.actual.RebufferMillis += convertToMillis(stepTime)
		if !p.isStalled {
			p.actual.StallCount, p.isStalled = p.actual.StallCount+1, true
		}
	default:
		p.playedKiB += []float64{2e6, 8e6}[p.segmentTracks[p.position.Truncate(p.segmentTime)]] / 8192 * stepTime.Seconds()
		p.actual.PlayedKiB, p.position, p.isStalled = uint32(p.playedKiB), p.position+stepTime, false
		p.actual.PlayMillis += convertToMillis(stepTime)
		if buffer <= lowBuffer && p.bufferEnd < titleDuration {
			p.actual.LowBufferMillis += convertToMillis(stepTime)
		}
	}
}

// runWhileSet sets flag for duration.
func (p *modelPlayer) runWhileSet(flag *bool, duration time.Duration) {
	*flag = true
	p.runFor(duration)
	*flag = false
}

func TestMonitorEstimatesWhatAPlayerDoes(t *testing.T) {
	for name, testCase := range map[string]struct {
		event              func(*modelPlayer)
		expectedStallCount uint32
	}{
		"steady":       {func(*modelPlayer) {}, 0},
		"switch":       {func(p *modelPlayer) { p.track = 1 }, 0},
		"short pause":  {func(p *modelPlayer) { p.runWhileSet(&p.isPaused, 15*time.Second) }, 0},
		"long pause":   {func(p *modelPlayer) { p.runWhileSet(&p.isPaused, 10*time.Minute) }, 0},
		"short outage": {func(p *modelPlayer) { p.runWhileSet(&p.isOffline, 18*time.Second) }, 0},
		"two long outages": {func(p *modelPlayer) {
			p.runWhileSet(&p.isOffline, 30*time.Second)
			p.runFor(30 * time.Second)
			p.runWhileSet(&p.isOffline, 40*time.Second)
		}, 2},
		"seek": {func(p *modelPlayer) { p.position, p.bufferEnd, p.hasStarted = 3*time.Minute, 3*time.Minute, false }, 0},
		"end":  {func(p *modelPlayer) { p.runFor(titleDuration) }, 0},
	} {
		for clock, hasPlayhead := range map[string]bool{"clock": false, "playhead": true} {
			t.Run(name+"/"+clock, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p := newModelPlayer(t, hasPlayhead)
					p.runFor(time.Minute + time.Second)
					testCase.event(p)
					p.runFor(time.Minute)
					p.monitor.Flush()
					testutil.RequireEqual(t, "actual StallCount", p.actual.StallCount, testCase.expectedStallCount)
					testutil.RequireEqual(t, "StallCount", p.estimated.StallCount, testCase.expectedStallCount)
					testutil.RequireEqual(t, "StartupMillis", p.estimated.StartupMillis, convertToMillis(readTime))
					// Each may be wrong by a second of playback.
					actualSums := p.actual.ListSums()
					for index, estimated := range p.estimated.ListSums() {
						if difference := int64(*estimated) - int64(*actualSums[index]); max(difference, -difference) > 1000 {
							t.Fatalf("the estimate is %+v, expected about %+v", p.estimated, p.actual)
						}
					}
				})
			})
		}
	}
}
