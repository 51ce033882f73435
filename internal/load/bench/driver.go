// Package bench is the load driver that measures the service. Every viewer runs
// the shipped client on its own connection, and every pair performs the tracker
// and signalling exchange through its gateway. Commitments and tokens pass in
// memory, and no chunk bytes move.
//
// Lock order: swarm.mutex, then the locks inside a client, the Book or the Recorder.
package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
)

const (
	// The limits on the initial viewers that begin to pair in each second, in one
	// generator and in all of them.
	maxSetUpRate, maxTotalSetUpRate = 1500, 50_000
	// setUpStallTimeout ends the wait for the initial pairs if no more form. The
	// shortfall then shows in the report's load fractions.
	setUpStallTimeout = 5 * time.Second
)

// Definition describes the bench driver to the harness.
var Definition = harness.Definition{Name: "bench", FilesPerViewer: 1, NewDriver: newDriver}

type driver struct {
	*harness.Environment
	uploaderRanks *schedule.Zipf
	isEnded       atomic.Bool
	// unpairedCount is the number of initial viewers' slots that have had no pair yet.
	unpairedCount atomic.Int64

	mutex  sync.Mutex
	swarms map[string]*swarm
	// initialViewers wait for WaitReady, so that their first pairs are drawn from a full swarm.
	initialViewers []*viewer
}

func newDriver(_ context.Context, environment *harness.Environment) (harness.Driver, error) {
	peering := environment.Workload.Peering
	if peering.UploadersPerViewer == 0 {
		return nil, errors.New(`the workload has no "peering" section, which bench requires`)
	}
	return &driver{
		Environment:   environment,
		uploaderRanks: schedule.NewZipf(len(environment.Part.Viewers), peering.UploaderZipfExponent),
		swarms:        map[string]*swarm{},
	}, nil
}

func (d *driver) StartViewer(session *harness.Session) (harness.Viewer, error) {
	started, err := startViewer(d, d.findSwarm(session.Swarm), session)
	if err != nil {
		return nil, err
	}
	if session.Kind == schedule.Resume {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.initialViewers = append(d.initialViewers, started)
	} else {
		started.beginPairing()
	}
	return started, nil
}

func (d *driver) findSwarm(name string) *swarm {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.swarms[name] == nil {
		d.swarms[name] = newSwarm()
	}
	return d.swarms[name]
}

func (d *driver) WaitReady(ctx context.Context) error {
	d.mutex.Lock()
	viewers := d.initialViewers
	d.initialViewers = nil
	d.mutex.Unlock()
	limiter := rate.NewLimiter(min(maxSetUpRate, maxTotalSetUpRate/rate.Limit(d.PartCount)), maxSetUpRate/100)
	for _, initial := range viewers {
		if err := limiter.Wait(ctx); err != nil {
			return err
		}
		initial.beginPairing()
	}
	lowestCount, progressAt := d.unpairedCount.Load(), time.Now()
	// Slots in swarms with too few uploaders stay empty, so 1% may remain.
	for lowestCount > int64(len(viewers)*d.Workload.Peering.UploadersPerViewer/100) && time.Since(progressAt) < setUpStallTimeout {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
		if count := d.unpairedCount.Load(); count < lowestCount {
			lowestCount, progressAt = count, time.Now()
		}
	}
	return nil
}

// BeginRun only marks a counter as measured: viewers pay from their first pair
// on, so that second 0 is already the steady state.
func (d *driver) BeginRun() { d.Recorder.AddCount(measure.SignallingMessages, 0) }

func (d *driver) EndRun() { d.isEnded.Store(true) }

func (d *driver) Close() { d.EndRun() }
