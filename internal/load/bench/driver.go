// Package bench is the load driver that measures the service. Every viewer runs
// the shipped client on its own connection, and the shipped pairing policy. What
// viewers send to each other passes in memory, and no chunk bytes move.
//
// The goroutine of one eventLoop owns the state of a swarm, its viewers and their
// pairs. Other goroutines reach that state through eventLoop.post.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/schedule"
)

const (
	// maxSetUpRate limits the initial viewers of one generator that begin to pair in each second.
	maxSetUpRate = 2000
	// DefaultSetUpRate is the default of Options.SetUpRate.
	DefaultSetUpRate = 50_000
	// maxPendingPairs limits the initial pairs that one generator waits for, beyond
	// those that may never form, so that a slow machine is not overloaded.
	maxPendingPairs = 3000
	// minLoopCount keeps each loop far from needing a whole core, even in a burst.
	minLoopCount = 4
	// setUpStallTimeout ends the wait for the initial pairs if no more form. The
	// shortfall then shows in the report's load fractions.
	setUpStallTimeout = 5 * time.Second
	// gcPercent makes a generator need about 4 GiB for each core (journal/decisions/generator-cost.md).
	gcPercent = 100
)

// Options describes the viewers' network. The zero value adds no delay.
type Options struct {
	network.Pairs
	// ViewerRoundTrip is added between viewers and everything else.
	ViewerRoundTrip time.Duration
	// SetUpRate limits the initial viewers of all generators that begin to pair in each second.
	SetUpRate uint
}

// findSetUpRate returns the part of SetUpRate that each of partCount generators has.
func (o Options) findSetUpRate(partCount int) float64 {
	return min(maxSetUpRate, float64(cmp.Or(o.SetUpRate, DefaultSetUpRate))/float64(partCount))
}

// NewDefinition returns the bench driver. It reads options when a run starts.
func NewDefinition(options *Options) harness.Definition {
	return harness.Definition{
		Name: "bench", FilesPerViewer: 1, GCPercent: gcPercent,
		NewDriver: func(_ context.Context, environment *harness.Environment) (harness.Driver, error) {
			// A gateway whose queue exceeds a second serves the newest login first, and
			// the logins that replace the finished ones would starve the oldest.
			environment.MaxPendingLogins = int(math.Ceil(options.findSetUpRate(environment.PartCount)))
			return newDriver(environment, *options)
		},
	}
}

type driver struct {
	*harness.Environment
	options      Options
	loops        []*eventLoop
	loopsByTitle map[int32]*eventLoop
	// rankWeights holds the Zipf weight of each rank of uploader.
	rankWeights []float64
	// unpairedCount is the number of initial viewers' slots that have had no pair yet.
	unpairedCount atomic.Int64
}

func newDriver(environment *harness.Environment, options Options) (harness.Driver, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.ViewerRoundTrip < 0 {
		return nil, fmt.Errorf("the viewers' round trip is %v, expected at least 0", options.ViewerRoundTrip)
	}
	environment.RoundTrip = options.ViewerRoundTrip
	peering := environment.Workload.Peering
	if peering.UploadersPerViewer == 0 {
		return nil, errors.New(`the workload has no "peering" section, which bench requires`)
	}
	d := &driver{Environment: environment, options: options, rankWeights: make([]float64, len(environment.Part.Viewers)+1)}
	for rank := range d.rankWeights {
		d.rankWeights[rank] = math.Pow(float64(rank+1), -peering.UploaderZipfExponent)
	}
	d.startLoops(max(runtime.GOMAXPROCS(0), minLoopCount))
	return d, nil
}

// startLoops starts loopCount loops, and gives each title, most popular first, to
// the loop with the fewest viewers. An episode has the loop of the title that its viewers began with.
func (d *driver) startLoops(loopCount int) {
	for range loopCount {
		d.loops = append(d.loops, startEventLoop(d.Recorder))
	}
	audiences, loads := d.Part.CountAudiences(), make([]int, loopCount)
	d.loopsByTitle = make(map[int32]*eventLoop, len(audiences))
	for _, title := range slices.Sorted(maps.Keys(audiences)) {
		index := slices.Index(loads, slices.Min(loads))
		loads[index] += audiences[title]
		d.loopsByTitle[title] = d.loops[index]
	}
	for _, action := range d.Part.Actions {
		if action.Kind == schedule.Switch {
			d.loopsByTitle[action.Title] = d.loopsByTitle[d.Part.Viewers[action.Viewer].Title]
		}
	}
}

func (d *driver) StartViewer(session *harness.Session) (harness.Viewer, error) {
	return startViewer(d, d.loopsByTitle[session.Title], session)
}

func (d *driver) WaitReady(ctx context.Context) error {
	var viewers []*viewer
	for _, loop := range d.loops {
		loop.call(func(time.Time) { viewers, loop.initialViewers = append(viewers, loop.initialViewers...), nil })
	}
	slices.SortFunc(viewers, func(a, b *viewer) int { return cmp.Compare(a.session.Index, b.session.Index) })
	// Slots in swarms with too few uploaders stay empty.
	toleratedCount := int64(len(viewers) * d.Workload.Peering.UploadersPerViewer / 100)
	limiter := rate.NewLimiter(rate.Limit(d.options.findSetUpRate(d.PartCount)), maxSetUpRate/100)
	phases := startPhaseSpreading(viewers)
	defer phases.stop()
	for _, initial := range viewers {
		if err := limiter.Wait(ctx); err != nil {
			return err
		}
		toleratedCount = max(toleratedCount, waitForDecrease(ctx, &d.unpairedCount, toleratedCount+maxPendingPairs))
		initial.post(initial.beginPairing)
	}
	for _, loop := range d.loops {
		loop.call(func(time.Time) {}) // The last beginPairing precedes this event.
	}
	waitForDecrease(ctx, &d.unpairedCount, toleratedCount)
	phases.alignNextFrames()
	// After one period, redemptions and refills of the reserve are at their steady rate.
	// A short workload waits for at most a third of its duration.
	if err := sleep.For(ctx, min(client.ExchangeInterval-time.Since(phases.start), d.Workload.Duration.Duration()/3)); err != nil {
		return err
	}
	for _, loop := range d.loops {
		waitForDecrease(ctx, &loop.lag, int64(2*stepInterval))
	}
	return ctx.Err()
}

// waitForDecrease waits until gauge is at most limit, and returns 0. If gauge
// stops falling first, it returns its lowest value.
func waitForDecrease(ctx context.Context, gauge *atomic.Int64, limit int64) (stalledValue int64) {
	lowest, progressAt := gauge.Load(), time.Now()
	for lowest > limit && ctx.Err() == nil {
		if time.Since(progressAt) > setUpStallTimeout {
			return lowest
		}
		time.Sleep(2 * stepInterval)
		if value := gauge.Load(); value < lowest {
			lowest, progressAt = value, time.Now()
		}
	}
	return 0
}

// BeginRun only marks a counter as measured: viewers pay from their first pair
// on, so that payments are at their steady rate by second 0.
func (d *driver) BeginRun() { d.Recorder.AddCount(measure.SignallingMessages, 0) }

func (d *driver) EndRun() {
	for _, loop := range d.loops {
		loop.call(func(time.Time) { loop.isEnded = true })
	}
}

func (d *driver) Close() {
	for _, loop := range d.loops {
		loop.stop()
	}
}
