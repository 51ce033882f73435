// Package demo runs a small real swarm on a temporary cluster and explains the result.
package demo

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"log"
	"log/slog"
	"strings"
	"text/tabwriter"

	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/report"
	"github.com/novellastream/chunkpay/internal/load/sim"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

const (
	progressIntervalSeconds = 3
	progressBarWidth        = 20
)

//go:embed workload.json
var workloadText string

var cheaterDescriptions = map[workload.Behavior]string{
	workload.PhantomUpload: "redeems tokens that it never received",
	workload.Replay:        "sends old tokens again",
	workload.DoubleSpend:   "spends one chain or balance twice",
	workload.Ring:          "fake accounts pay each other",
	workload.CorruptChunk:  "serves altered chunks",
	workload.Nonpayer:      "takes chunks and does not pay",
}

// Run runs the demo and prints its progress and summary. It fails if the run
// broke a promise.
func Run(ctx context.Context, output io.Writer) error {
	scenario, err := workload.Parse(strings.NewReader(workloadText))
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%d viewers share one title for %v s, over real sockets, and pay each other for every chunk.\n"+
		"Some of them cheat, and a broker is killed on the way.\n\n", scenario.Viewers.InitialCount, scenario.Duration)
	// A Logger serializes the callbacks, which run on several goroutines.
	progress := log.New(output, "", 0)
	var paymentCount int64
	result, err := harness.Run(ctx, harness.Options{
		Driver:   sim.NewDefinition(new(sim.Options)),
		Workload: scenario,
		LogLevel: slog.LevelWarn,
		OnEvent:  func(message string) { progress.Print(message) },
		OnSecond: func(second report.Second) {
			if paymentCount += second.Payments; (second.Second+1)%progressIntervalSeconds == 0 {
				progress.Print(formatProgress(second, paymentCount))
			}
		},
	})
	if err != nil {
		return err
	}
	if count := result.CountViolations(); count > 0 {
		result.WriteSummary(output)
		return fmt.Errorf("the demo has %d violations", count)
	}
	writeSummary(output, result, scenario)
	return nil
}

// getOrZero dereferences a figure of the report.
func getOrZero[Number int64 | float64](value *Number) Number {
	if value == nil {
		return 0
	}
	return *value
}

func formatProgress(second report.Second, paymentCount int64) string {
	share := getOrZero(second.PeerShare)
	filled := int(share*progressBarWidth + 0.5)
	return fmt.Sprintf("%4d s  %d viewers  %5d payments  [%s%s] %3.0f%% from peers", second.Second+1, getOrZero(second.Viewers),
		paymentCount, strings.Repeat("#", filled), strings.Repeat(".", progressBarWidth-filled), 100*share)
}

func writeSummary(output io.Writer, result *report.Report, scenario *workload.Workload) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "\nPeer share\t%.1f%% of played bytes from second 30 on, with %.2f%% rebuffering\n",
		100*getOrZero(result.Playback.PeerShare), 100*getOrZero(result.Playback.RebufferFraction))
	fmt.Fprintf(table, "Payments\t%d tokens, cleared in %d redemptions; honest uploaders were paid for %.1f%% of their chunks\n",
		getOrZero(result.Counts[measure.Payments]), getOrZero(result.Counts[measure.RedemptionsAcknowledged]),
		100*getOrZero(result.Economy.HonestPaidFraction))
	fmt.Fprintf(table, "Audit\tbalanced: %d accounts match the viewers' own records, and no bad chunk was played\n",
		getOrZero(result.Accounts.Checked))
	fmt.Fprintln(table, "\nCheater\tWhat it does\tAttempts\tGain (a chunk costs 100)")
	for _, quota := range scenario.Cheaters.ListQuotas() {
		cheater := result.Economy.Cheaters[quota.Behavior]
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\n", quota.Behavior, cheaterDescriptions[quota.Behavior], cheater.AttemptCount, cheater.Gain)
	}
}
