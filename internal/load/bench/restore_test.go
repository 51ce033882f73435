package bench_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/report"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

func TestRunOnARestoredCluster(t *testing.T) {
	t.Parallel()
	running := clustertest.StartRestored(t, cluster.Options{})
	options := newOptions(t, 12, workload.Event{At: 1, Type: workload.Join, Count: 200, Over: 3})
	options.Cluster = running.Config
	// Without a majority, broker 3 accepts opens whose outcome it cannot report, so viewers retry them.
	var secondCount atomic.Int64
	options.OnSecond = func(report.Second) {
		var err error
		switch secondCount.Add(1) {
		case 1:
			err = errors.Join(running.Pause(cluster.Broker(1)), running.Pause(cluster.Broker(2)))
		case 4:
			err = errors.Join(running.Resume(cluster.Broker(1)), running.Resume(cluster.Broker(2)))
		}
		if err != nil {
			t.Error(err)
		}
	}
	result, err := harness.Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	if result.CountViolations() > 0 || *result.Counts[measure.RedemptionsAcknowledged] == 0 {
		result.WriteSummary(t.Output())
		t.Errorf("the run has %d violations, expected none and some acknowledged redemptions", result.CountViolations())
	}
}
