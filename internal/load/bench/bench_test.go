package bench_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/load/bench"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/report"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// newOptions returns a short run of 100 initial viewers, with every kind of
// cheater and of exit.
func newOptions(t *testing.T, duration workload.Seconds, events ...workload.Event) harness.Options {
	t.Helper()
	source, err := workload.Load("cheaters")
	if err != nil {
		t.Fatal(err)
	}
	source.Duration, source.Events = duration, events
	source.Catalog.TitleCount, source.Cheaters.RingSize, source.Peering.MeanPairLifetime = 2, 3, 30
	source.Viewers.InitialCount, source.Viewers.MeanSession, source.Viewers.MeanReturn = 100, 60, 1
	source.Viewers.AbruptExitFraction, source.Cheaters.Nonpayer = 0.5, 0.1
	return harness.Options{
		Driver: bench.NewDefinition(new(bench.Options)), Workload: source, OnEvent: func(message string) { t.Log(message) },
		Launch: cluster.Options{Executable: clustertest.BuildExecutable(t)},
	}
}

// checkReport asserts what holds at any speed of the machine.
func checkReport(t *testing.T, result *report.Report) {
	t.Helper()
	var summary strings.Builder
	result.WriteSummary(&summary)
	t.Log("\n" + summary.String())
	if count, pending := result.CountViolations(), *result.Counts[measure.RedemptionsPending]; count > 0 || pending > 0 {
		t.Errorf("%d violations and %d pending redemptions, expected none", count, pending)
	}
	if result.Service.CoresPerMillionViewers == nil {
		t.Error("the key number was not measured")
	}
	if frames, imbalance := result.Service.FramesPerViewerSecond, result.Service.GatewayImbalance; frames == nil || *frames <= 0 || imbalance == nil || *imbalance < 1 {
		t.Error("the gateways' frames and imbalance were not measured")
	}
	if share := result.Load.TopUploaderShare; share == nil || *share < 0.01 || *share > 1 {
		t.Error("the top uploaders' share is not between 1% and 100%")
	}
	if *result.Economy.UnearnedCredit != 0 || *result.Economy.MaxRingGain > 0 {
		t.Errorf("unearned credit is %d and ring gain %d, expected no gain", *result.Economy.UnearnedCredit, *result.Economy.MaxRingGain)
	}
}

func TestRunWithOwnClusterAndFault(t *testing.T) {
	options := newOptions(t, 8,
		workload.Event{At: 1, Type: workload.Join, Count: 20, Over: 2},
		workload.Event{At: 2, Type: workload.Disconnect, Count: 30, For: 1},
		workload.Event{At: 3, Type: workload.Fault, Action: workload.Kill, Target: workload.LedgerLeader, For: 1},
		workload.Event{At: 6, Type: workload.Leave, Count: 30, Over: 1},
	)
	var secondCount atomic.Int64
	options.OnSecond = func(report.Second) { secondCount.Add(1) }
	options.GeneratorCount, options.AccountCount = 2, 3000
	result, err := harness.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	checkReport(t, result)
	for _, counter := range []measure.Counter{measure.Payments, measure.ChainsOpened, measure.SignallingMessages} {
		if *result.Counts[counter] == 0 {
			t.Errorf("counts.%s is 0", counter)
		}
	}
	for _, behavior := range []workload.Behavior{workload.PhantomUpload, workload.Replay, workload.DoubleSpend, workload.Ring, workload.Nonpayer} {
		if result.Economy.Cheaters[behavior].AttemptCount == 0 {
			t.Errorf("no %s cheater made an attempt", behavior)
		}
	}
	for _, distribution := range []measure.Distribution{measure.ReconnectLatency, measure.UndisturbedLatency} {
		if result.LatencyMillis[distribution].Count == 0 {
			t.Errorf("latency_ms.%s has no sample", distribution)
		}
	}
	if *result.Accounts.Count != 3000 || secondCount.Load() == 0 || len(result.Faults) != 1 {
		t.Errorf("%d accounts, %d progress calls and %d faults, expected 3000, some and 1", *result.Accounts.Count, secondCount.Load(), len(result.Faults))
	}
}

func TestViewersSwitchTheirTitleOnTheirConnections(t *testing.T) {
	const switchCount = 60
	options := newOptions(t, 8,
		workload.Event{At: 1, Type: workload.Switch, Count: 100},
		workload.Event{At: 2, Type: workload.Switch, Count: switchCount, Over: 1},
	)
	// Without other exits, every new pair is of a next episode, and no crash loosens the check of an account.
	options.Workload.Viewers.MeanSession, options.Workload.Catalog.TitleDuration = 1e9, 24*3600
	options.Workload.Cheaters = workload.Cheaters{}
	options.GeneratorCount = 2
	result := testutil.Must(harness.Run(t.Context(), options))
	var summary strings.Builder
	result.WriteSummary(&summary)
	t.Log("\n" + summary.String())
	testutil.RequireEqual(t, "violations", result.CountViolations(), 0)
	testutil.RequireEqual(t, "pending redemptions", *result.Counts[measure.RedemptionsPending], 0)
	testutil.RequireEqual(t, "switches", *result.Counts[measure.TitleSwitches], 100+switchCount)
	testutil.RequireEqual(t, "logins during the run", result.Service.FramesByCause["login"], 0)
	later := measure.SumIntervals(result.Measurements.Seconds[2:]...)
	if later.CountFramesByCause()["join"] == 0 || later.Counters[measure.PairsFormed] == 0 || later.Counters[measure.Payments] == 0 {
		t.Error("expected joins, new pairs and payments after the switches")
	}
	if network.CanCountSegments && *result.Service.TotalPacketsPerViewerSecond <= *result.Service.PacketsPerViewerSecond {
		t.Error("the packets of both directions do not exceed those that viewers sent")
	}
}

func TestReportSeparatesTheViewersOfALostGateway(t *testing.T) {
	options := newOptions(t, 8, workload.Event{At: 1, Type: workload.Fault, Action: workload.Kill, Target: workload.Gateway, For: 1})
	result, err := harness.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	for _, distribution := range []measure.Distribution{measure.ReconnectLatency, measure.UndisturbedLatency} {
		if result.LatencyMillis[distribution].Count == 0 {
			t.Errorf("latency_ms.%s has no sample", distribution)
		}
	}
}

func TestReportsOfTwoWorkersMerge(t *testing.T) {
	options := newOptions(t, 3, workload.Event{At: 1, Type: workload.Switch, Count: 50, Over: 1})
	options.Cluster = clustertest.Start(t, cluster.Options{}).Config
	options.WorkerCount, options.StartTime = 2, time.Now().Add(4*time.Second)
	reports := make([]*report.Report, options.WorkerCount)
	var workers errgroup.Group
	for index := range reports {
		options := options
		options.WorkerIndex = index
		workers.Go(func() (err error) {
			reports[index], err = harness.Run(t.Context(), options)
			return err
		})
	}
	service, err := harness.SampleService(t.Context(), options.Cluster, options.StartTime, options.Workload.SecondCount())
	if err := errors.Join(err, workers.Wait()); err != nil {
		t.Fatal(err)
	}
	merged, err := report.Merge(append(reports, service))
	if err != nil {
		t.Fatal(err)
	}
	checkReport(t, merged)
	if len(merged.Run.ServiceNodes) != merged.Run.NodeCount {
		t.Errorf("sampled nodes are %v, expected %d", merged.Run.ServiceNodes, merged.Run.NodeCount)
	}
	if count := *merged.Counts[measure.TitleSwitches]; count != *reports[0].Counts[measure.TitleSwitches]+*reports[1].Counts[measure.TitleSwitches] || count == 0 {
		t.Errorf("the merged report has %d switches, expected the positive sum of the workers'", count)
	}
	if *merged.Accounts.Checked != *merged.Accounts.Count {
		t.Errorf("the workers checked %d accounts, and the ledger has %d", *merged.Accounts.Checked, *merged.Accounts.Count)
	}
}
