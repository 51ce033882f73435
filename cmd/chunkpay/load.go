package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/report"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// progressInterval is the number of seconds between two lines of progress.
const progressInterval = 10

// newLoadCommand returns the command of a load driver. Flags that the caller
// adds are also passed to the generator processes.
func newLoadCommand(driver harness.Definition, short, example string) *cobra.Command {
	options := harness.Options{Driver: driver}
	var seed int64
	var isGenerator, isVerbose bool
	command := &cobra.Command{
		Use:   driver.Name + " WORKLOAD.json",
		Short: short,
		Long: short + ".\n\nWithout --dir, the command starts its own cluster of real processes. With --dir, it drives\n" +
			"that running cluster. It exits non-zero on any violation.\n\nBuilt-in workloads: " + strings.Join(workload.ListReferenceNames(), ", "),
		Example:     example,
		GroupID:     groupLoad,
		Annotations: map[string]string{createsCreditAnnotation: ""},
		Args:        cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	flags.Float64Var(&options.Scale, "scale", 1, "factor on every viewer count and on the title count")
	flags.Int64Var(&seed, "seed", 0, "seed to use instead of the workload's")
	flags.IntVar(&options.AccountCount, "accounts", 0, "add idle funded accounts up to this total")
	flags.IntVar(&options.Launch.BrokerCount, "brokers", 3, "brokers of the command's own cluster")
	flags.IntVar(&options.Launch.GatewayCount, "gateways", 0, "gateways of the command's own cluster (0: as the audience needs)")
	flags.IntVar(&options.Launch.ProcessesPerGateway, "gateway-processes", 0, "processes of each of those gateways (0: as the audience needs)")
	flags.StringVar(&options.Launch.Directory, "keep-dir", "", "`directory` in which to keep the command's own cluster and its logs")
	flags.IntVar(&options.GeneratorCount, "generators", 0, "generator processes of each worker (0: as the open-file limit needs)")
	flags.IntVar(&options.WorkerIndex, "worker-index", 0, "index of this worker, from 0")
	flags.IntVar(&options.WorkerCount, "worker-count", 1, "workers that share the run; above 1, --dir and --start-at are required")
	flags.StringVar(&options.ProfilePath, "cpu-profile", "", "write a CPU profile of the first generator to this `file`")
	flags.BoolVar(&isVerbose, "verbose", false, "print every second, and the generators' debug logs")
	addStartTimeFlag(flags, &options.StartTime)
	addReportFlags(command)
	flags.BoolVar(&isGenerator, harness.GeneratorFlag, false, "run as a generator process")
	flags.Lookup(harness.GeneratorFlag).Hidden = true

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if isGenerator {
			return harness.ServeGenerator(command.Context(), driver, os.Stdin, os.Stdout)
		}
		if len(arguments) == 0 {
			return fmt.Errorf("name a workload file, or one of %s", strings.Join(workload.ListReferenceNames(), ", "))
		}
		if options.Workload, err = workload.Load(arguments[0]); err != nil {
			return err
		}
		if options.Scale == 0 {
			return errors.New("scale is 0, expected a number above 0")
		}
		if flags.Changed("seed") {
			options.Workload.Seed = seed
		}
		if flags.Changed("dir") {
			if options.Cluster, err = loadScratchCluster(command); err != nil {
				return err
			}
		}
		if isVerbose {
			options.LogLevel = slog.LevelDebug
		}
		flags.Visit(func(flag *pflag.Flag) {
			options.GeneratorArguments = append(options.GeneratorArguments, "--"+flag.Name+"="+flag.Value.String())
		})
		options.OnEvent = func(message string) { command.PrintErrln(message) }
		options.OnSecond = func(second report.Second) {
			if isVerbose || (second.Second+1)%progressInterval == 0 {
				command.PrintErrln(second)
			}
		}
		if err := checkReportPath(command); err != nil {
			return err
		}
		result, err := harness.Run(command.Context(), options)
		if result == nil {
			return err
		}
		return errors.Join(err, writeReport(command, result))
	}
	return command
}

// loadScratchCluster is loadCluster for a command that funds invented accounts.
func loadScratchCluster(command *cobra.Command) (*config.Cluster, error) {
	cluster, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	if err := cluster.CheckOwnLoginIssuer(); err != nil {
		return nil, fmt.Errorf("%s creates permanent credit, so it runs only on a cluster that keeps the login key of `chunkpay init`; "+
			"nothing was funded: %w", command.CommandPath(), err)
	}
	return cluster, nil
}

// addReportFlags adds the flags that writeReport reads.
func addReportFlags(command *cobra.Command) {
	command.Flags().String("report", "", "write the report, as JSON, to this `file`")
	addJSONFlag(command)
}

// checkReportPath fails before a long run if its report could not be written.
func checkReportPath(command *cobra.Command) error {
	path := command.Flag("report").Value.String()
	if path == "" {
		return nil
	}
	if err := durable.CheckOutput(path); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

// writeReport prints result and writes it to --report. It fails if result has violations.
func writeReport(command *cobra.Command, result *report.Report) error {
	err := printResult(command, result, func(output io.Writer) { result.WriteSummary(output) })
	if path := command.Flag("report").Value.String(); path != "" {
		err = errors.Join(err, result.WriteFile(path))
	}
	if count := result.CountViolations(); count > 0 {
		err = errors.Join(err, fmt.Errorf("the run has %d violations", count))
	}
	return err
}

// startTimeValue is a flag that accepts Unix seconds or an RFC 3339 time.
type startTimeValue time.Time

func addStartTimeFlag(flags *pflag.FlagSet, start *time.Time) {
	flags.Var((*startTimeValue)(start), "start-at", "time of second 0, in Unix seconds or RFC 3339")
}

func (v *startTimeValue) Type() string { return "time" }

func (v *startTimeValue) String() string {
	if time.Time(*v).IsZero() {
		return ""
	}
	return time.Time(*v).Format(time.RFC3339Nano)
}

func (v *startTimeValue) Set(text string) error {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		*v = startTimeValue(time.Unix(seconds, 0))
		return nil
	}
	return (*time.Time)(v).UnmarshalText([]byte(text))
}
