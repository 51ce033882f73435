package harness

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/verify"
)

const (
	// returnConcurrency bounds the logins of one generator after a disconnect event. It keeps
	// the gateways saturated, while thousands of handshakes at once would stall the generator.
	returnConcurrency = 256
	// connectConcurrency and drainConcurrency bound the viewers of one generator
	// that log in before the run, and that leave after it, at the same time.
	connectConcurrency = 128
	drainConcurrency   = 512
	connectTimeout     = 2 * time.Minute
	drainTimeout       = 90 * time.Second
)

// generator runs one part of the schedule in this process.
type generator struct {
	// firstEpisodes maps a title to the first episode that follows it.
	firstEpisodes map[int32]int32
	Environment
	job          *job
	driver       Driver
	admin        *adminclient.Client
	issuer       *auth.Issuer
	viewerTLS    *tls.Config
	gatewayKey   []byte
	segments     network.SegmentCounter
	clientLogger *slog.Logger
	// hostsByName maps a host name to its IP addresses, a []string.
	hostsByName sync.Map

	// accounts and sessions are indexed like Part.Viewers. A session is nil while
	// its viewer is not watching.
	accounts []*account
	sessions []atomic.Pointer[session]
	// reconnectAt is the end of the last disconnect event, or nil.
	reconnectAt atomic.Pointer[time.Time]
	// startTime is second 0, or nil during set-up.
	startTime atomic.Pointer[time.Time]
	// returnPermits has one element for each viewer that is logging in after a disconnect event.
	returnPermits chan struct{}
	// exits counts the sessions that are redeeming their last tokens, or those of an earlier title.
	exits sync.WaitGroup
}

// newGenerator prepares a generator, and returns the size of the whole audience.
func newGenerator(work *job, logger *slog.Logger) (g *generator, viewerCount int, err error) {
	g = &generator{job: work, returnPermits: make(chan struct{}, returnConcurrency), clientLogger: slog.New(slog.DiscardHandler)}
	if logger.Enabled(context.Background(), slog.LevelDebug) {
		g.clientLogger = logger
	}
	if g.Cluster, err = config.Load(work.Directory); err != nil {
		return nil, 0, err
	}
	if g.admin, err = newAdminClient(g.Cluster); err != nil {
		return nil, 0, err
	}
	if g.issuer, err = g.Cluster.LoadLoginIssuer(); err != nil {
		return nil, 0, err
	}
	if g.viewerTLS, err = g.Cluster.LoadViewerTLS(); err != nil {
		return nil, 0, err
	}
	if g.gatewayKey, err = g.Cluster.LoadGatewayPublicKey(); err != nil {
		return nil, 0, err
	}
	audience := schedule.Build(work.Workload)
	g.Workload, g.Part, g.PartCount = work.Workload, audience.ExtractPart(work.PartIndex, work.PartCount), work.PartCount
	g.Recorder, g.Logger = measure.NewRecorder(g.Workload.SecondCount()), logger
	g.Book = verify.NewBook(g.Recorder, g.Cluster.Payments.SpendWindow)
	g.FormatSwarm = g.getSwarmName
	g.sessions = make([]atomic.Pointer[session], len(g.Part.Viewers))
	return g, len(audience.Viewers), nil
}

func newAdminClient(settings *config.Cluster) (*adminclient.Client, error) {
	adminClient, err := adminclient.New(settings, "")
	if err == nil {
		adminClient.RetryTimeout = adminRetryTimeout
	}
	return adminClient, err
}

// connectInitialViewers starts the initial actions and waits for their logins.
func (g *generator) connectInitialViewers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(cmp.Or(g.MaxPendingLogins, connectConcurrency), connectConcurrency))
	for _, action := range g.Part.Actions {
		if !action.Kind.IsInitial() || ctx.Err() != nil {
			continue
		}
		group.Go(func() error {
			started, err := g.startSession(action, time.Now())
			if err != nil {
				return err
			}
			loginContext, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			if err := started.viewer.Client().WaitConnected(loginContext); err != nil {
				return fmt.Errorf("connect initial viewer %d: %w", started.account.Index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// run plays the schedule from start, and then drains every viewer. It passes
// the figures of each finished second to reportSecond.
func (g *generator) run(ctx context.Context, start time.Time, reportSecond func(int, measure.Interval)) error {
	g.Recorder.SetStart(start)
	g.startTime.Store(&start)
	g.markMeasured(start)
	if err := sleep.Until(ctx, start); err != nil {
		return err
	}
	end := start.Add(time.Duration(g.Workload.SecondCount()) * time.Second)
	runContext, cancelRun := context.WithDeadline(ctx, end)
	defer cancelRun()
	drainContext, cancelDrain := context.WithDeadline(ctx, end.Add(drainTimeout))
	defer cancelDrain()

	g.driver.BeginRun()
	var tasks sync.WaitGroup
	tasks.Go(func() { g.sampleViewers(ctx, start, reportSecond) })
	tasks.Go(func() { g.sampleSegments(ctx, start) })
	tasks.Go(func() { g.recordUploaderPayments(runContext) })
	tasks.Go(func() { g.runCheaters(runContext, start) })
	if err := g.playActions(drainContext, runContext, start); err != nil {
		return err
	}
	<-runContext.Done()
	g.driver.EndRun()
	tasks.Wait()

	var drain errgroup.Group
	drain.SetLimit(drainConcurrency)
	for index := range g.sessions {
		if current := g.sessions[index].Swap(nil); current != nil {
			drain.Go(func() error { current.leave(drainContext); return ctx.Err() })
		}
	}
	g.exits.Wait()
	return drain.Wait()
}

// markMeasured makes the counters that may stay at 0 differ from unmeasured ones.
func (g *generator) markMeasured(start time.Time) {
	for _, counter := range []measure.Counter{
		measure.ChainsOpened, measure.OpensRefused, measure.Payments, measure.UnearnedCredit, measure.HonestTokensCredited,
		measure.RedemptionsAcknowledged, measure.RedemptionsRefused, measure.RedemptionsPending, measure.TitleSwitches,
	} {
		g.Recorder.AddCountAt(start, counter, 0)
	}
	for _, violation := range measure.Violations {
		if violation != measure.BadChunksPlayed { // Only a driver that plays chunks measures this.
			g.Recorder.AddCountAt(start, violation, 0)
		}
	}
}

// playActions plays the schedule. runContext ends with the workload, and ctx after the drain.
func (g *generator) playActions(ctx, runContext context.Context, start time.Time) error {
	for _, action := range g.Part.Actions {
		if action.Kind.IsInitial() {
			continue
		}
		dueAt := start.Add(action.At)
		if err := sleep.Until(ctx, dueAt); err != nil {
			return fmt.Errorf("play the schedule at %v, %v late: %w", action.At, time.Since(dueAt), err)
		}
		g.Recorder.AddSample(dueAt, measure.GeneratorLag, time.Since(dueAt))
		slot := &g.sessions[action.Viewer]
		switch action.Kind {
		case schedule.Seek:
			slot.Load().viewer.Seek(action.Position)
		case schedule.Switch:
			slot.Load().switchTitle(action.Title, dueAt)
		case schedule.Disconnect:
			slot.Load().disconnect(ctx, dueAt.Add(action.For))
		case schedule.Prepare:
			if preparer, canPrepare := g.driver.(Preparer); canPrepare {
				_, description := g.newSession(action, dueAt)
				if err := preparer.PrepareViewer(description); err != nil {
					return fmt.Errorf("prepare viewer %d: %w", description.Index, err)
				}
			}
		case schedule.Abort:
			slot.Swap(nil).abort()
		case schedule.Leave:
			leaving := slot.Swap(nil)
			leaving.account.wallet = nil
			g.exits.Go(func() {
				// Half of the orderly exits close at once, as a closed tab does.
				if leaving.account.Index%2 == 0 {
					leaving.viewer.Linger(runContext)
				}
				leaving.leave(ctx)
			})
		default:
			if _, err := g.startSession(action, dueAt); err != nil {
				return fmt.Errorf("start viewer %d: %w", g.accounts[action.Viewer].Index, err)
			}
		}
	}
	return nil
}

// sampleViewers counts the viewers in the middle of each second.
func (g *generator) sampleViewers(ctx context.Context, start time.Time, reportSecond func(int, measure.Interval)) {
	for second := range g.Workload.SecondCount() {
		at := start.Add(time.Duration(second)*time.Second + time.Second/2)
		if sleep.Until(ctx, at) != nil {
			return
		}
		var watchingCount, connectedCount, uploadKbps int64
		for index := range g.sessions {
			if current := g.sessions[index].Load(); current != nil {
				watchingCount++
				uploadKbps += int64(g.Workload.UploadClasses[current.account.Class].UploadMbps * 1000)
				if current.viewer.Client().Connected() {
					connectedCount++
				}
			}
		}
		g.Recorder.AddCountAt(at, measure.WatchingViewers, watchingCount)
		g.Recorder.AddCountAt(at, measure.ConnectedViewers, connectedCount)
		g.Recorder.AddCountAt(at, measure.UploadCapacityKbps, uploadKbps)
		if second > 0 {
			reportSecond(second-1, g.Recorder.CopySecond(second-1))
		}
	}
}

// recordUploaderPayments records how many payments each account that can upload
// accepts from now until ctx ends.
func (g *generator) recordUploaderPayments(ctx context.Context) {
	initialCounts := map[*account]int64{}
	for _, a := range g.accounts {
		if g.Workload.UploadClasses[a.Class].UploadMbps > 0 {
			initialCounts[a] = a.record.CountAcceptedPayments()
		}
	}
	<-ctx.Done()
	uploaderCounts := map[int64]int64{}
	for a, initialCount := range initialCounts {
		uploaderCounts[a.record.CountAcceptedPayments()-initialCount]++
	}
	g.Recorder.Merge(&measure.Measurements{UploaderCounts: uploaderCounts})
}
