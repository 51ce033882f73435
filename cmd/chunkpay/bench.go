package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/load/bench"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/report"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

func init() { registerCommand(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	var options bench.Options
	command := newLoadCommand(bench.NewDefinition(&options),
		"Load the gateways and brokers with a workload, and check every account",
		"  chunkpay bench finale.json --scale 0.01 --report finale-report.json\n"+
			"  chunkpay bench finale.json --dir cluster --worker-count 25 --worker-index 0 --start-at 2027-01-08T20:00:00Z --report worker-0.json")
	command.Flags().DurationVar(&options.ViewerRoundTrip, "viewer-rtt", 0, "round trip between viewers and everything else, handshakes included")
	command.Flags().UintVar(&options.SetUpRate, "set-up-rate", bench.DefaultSetUpRate, "initial viewers that begin to pair in each second, on all workers together")
	addPairFlags(command.Flags(), &options.Pairs)
	command.AddCommand(newBenchLedgerCommand(), newBenchSampleCommand(), newBenchMergeCommand())
	return command
}

func newBenchSampleCommand() *cobra.Command {
	var start time.Time
	command := &cobra.Command{
		Use:     "sample WORKLOAD.json",
		Short:   "Measure this host's brokers and gateways while other hosts run a workload",
		Example: "  chunkpay bench sample finale.json --dir cluster --start-at 2027-01-08T20:00:00Z --report service-0.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := workload.Load(arguments[0])
			if err != nil {
				return err
			}
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			if err := checkReportPath(command); err != nil {
				return err
			}
			result, err := harness.SampleService(command.Context(), settings, start, source.SecondCount())
			if err != nil {
				return err
			}
			return writeReport(command, result)
		},
	}
	addStartTimeFlag(command.Flags(), &start)
	cobra.CheckErr(command.MarkFlagRequired("start-at"))
	addReportFlags(command)
	return command
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "merge REPORT.json...",
		Short:   "Merge the reports of the workers and service hosts of one bench or sim run",
		Example: "  chunkpay bench merge worker-*.json service-*.json --report finale-report.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			reports := make([]*report.Report, len(paths))
			for index, path := range paths {
				if reports[index], err = report.ReadFile(path); err != nil {
					return err
				}
			}
			merged, err := report.Merge(reports)
			if err != nil {
				return err
			}
			return writeReport(command, merged)
		},
	}
	addReportFlags(command)
	return command
}
