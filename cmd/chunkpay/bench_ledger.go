package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/ledgerbench"
)

func newBenchLedgerCommand() *cobra.Command {
	var options ledgerbench.Options
	brokerSettings := config.NewCluster().Broker
	brokerSettings.AccountRequestRate = math.MaxInt32
	command := &cobra.Command{
		Use:   "ledger",
		Short: "Load the brokers alone with opens and redemptions, and check every account",
		Long: "Load the brokers alone, through their batch interface. An operation is an open, or a final\n" +
			"redemption of 32 tokens, in equal numbers. Payees are Zipf-distributed.\n\n" +
			"Without --dir, it starts 3 brokers with default settings, except that accounts have no rate limit.\n" +
			"With --dir, it drives that running cluster, and does not measure CPU time.",
		Example:     "  chunkpay bench ledger\n  chunkpay bench ledger --rate 500000 --hot-fraction 0.1 --json",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{createsCreditAnnotation: ""},
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return err
			}
			result, err := runLedgerBenchmark(command, options, brokerSettings)
			if err == nil {
				err = printResult(command, result, func(output io.Writer) { printLedgerResult(output, result) })
			}
			if err == nil && len(result.Violations) > 0 {
				err = fmt.Errorf("the run has violations; the first is: %s", result.Violations[0])
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.AccountCount, "accounts", 1_000_000, "number of accounts, each of which pays in turn")
	flags.DurationVar(&options.Duration, "duration", 15*time.Second, "measured time")
	flags.DurationVar(&options.Warmup, "warmup", 10*time.Second, "time under load before the measurement")
	flags.IntVar(&options.Concurrency, "concurrency", 100_000, "most chains in progress")
	flags.IntVar(&options.RouterCount, "routers", 8, "number of clients, each with its own connection to every broker")
	flags.IntVar(&options.Rate, "rate", 0, "operations a second to offer (default: as many as are answered)")
	flags.Float64Var(&options.ZipfExponent, "zipf", 1.001, "Zipf exponent of the payees")
	flags.Float64Var(&options.HotFraction, "hot-fraction", 0, "further share of the redemptions that go to one account")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the payees and tokens")
	flags.DurationVar(&brokerSettings.BatchWindow, "batch-window", brokerSettings.BatchWindow, "broker.batch_window of the cluster that it starts")
	addJSONFlag(command)
	return command
}

func runLedgerBenchmark(command *cobra.Command, options ledgerbench.Options, brokerSettings config.BrokerSettings) (_ *ledgerbench.Result, err error) {
	if command.Flag("dir").Changed {
		settings, err := loadScratchCluster(command)
		if err != nil {
			return nil, err
		}
		return ledgerbench.Run(command.Context(), settings, options)
	}
	running, err := cluster.Start(command.Context(), cluster.Options{
		GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.Broker = brokerSettings },
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, running.Stop()) }()
	for identity, processID := range running.ProcessIDs() {
		if identity.Role == config.RoleBroker {
			options.BrokerProcessIDs = append(options.BrokerProcessIDs, processID)
		}
	}
	return ledgerbench.Run(command.Context(), running.Config, options)
}

func printLedgerResult(output io.Writer, result *ledgerbench.Result) {
	fmt.Fprintf(output, "%.0f operations/s over %.1f s; p50 %.0f ms, p99 %.0f ms\n",
		result.OperationsPerSecond, result.DurationSeconds, result.LatencyP50Millis, result.LatencyP99Millis)
	if result.BrokerCores != nil {
		fmt.Fprintf(output, "%.0f operations per core-second; brokers use %.2f cores and %d MiB\n",
			*result.OperationsPerCoreSecond, *result.BrokerCores, *result.BrokerRSSBytes>>20)
	}
	if len(result.FailureCounts) > 0 {
		fmt.Fprintf(output, "retryable failures: %v\n", result.FailureCounts)
	}
	fmt.Fprintf(output, "funding took %.1f s; %d violations\n", result.FundingSeconds, len(result.Violations))
}
