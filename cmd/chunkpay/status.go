package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/health"
	"github.com/novellastream/chunkpay/internal/admin/statuspage"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/base/sleep"
)

// waitInterval is the pause between the checks of --wait.
const waitInterval = time.Second

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		GroupID: groupCluster,
		Short:   "Check every role, and say what is wrong and what to do",
		Long: "Check the brokers, shards, gateways, origin, backup and audit, and say what is wrong and what to do.\n" +
			"The exit status is 1 if a problem is critical, such as a shard that does not serve, and 0 after mere warnings.",
		Example: "  chunkpay status\n  chunkpay status --json\n  chunkpay status --page localhost:7000",
		Args:    cobra.NoArgs,
	}
	pageAddress := command.Flags().String("page", "", "serve a live status page, without login, at this `address`")
	waitTimeout := command.Flags().Duration("wait", 0, "wait this long for the problems that should stop a rolling restart to end, and fail if any remains")
	acceptsLostHistory := command.Flags().Bool("accept-lost-history", false, "let --wait succeed although files of history exist on no broker")
	return configureAdminCommand(command, func(*adminclient.Client, []string) error {
		monitor := &health.Monitor{Directory: getDirectory(command), Token: command.Flag("admin-token").Value.String(), AcceptsLostHistory: *acceptsLostHistory}
		if *pageAddress != "" {
			return serveStatusPage(command, monitor, *pageAddress)
		}
		deadline := time.Now().Add(*waitTimeout)
		report, err := monitor.Check(command.Context())
		for err == nil && !report.IsSettled() && time.Now().Before(deadline) {
			if err = sleep.For(command.Context(), waitInterval); err == nil {
				report, err = monitor.Check(command.Context())
			}
		}
		if err == nil {
			err = printResult(command, report, func(output io.Writer) { printReport(output, report) })
		}
		if err == nil && (report.Level == health.Critical || !report.IsSettled() && *waitTimeout > 0) {
			return errors.New(report.Summary())
		}
		return err
	})
}

func printReport(output io.Writer, report *health.Report) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tLEADER\tREPLICAS\tACCOUNTS\tOPEN CHAINS\tSTATE")
	for _, shard := range report.Shards {
		var replicas []string
		for _, replica := range shard.Replicas {
			replicas = append(replicas, fmt.Sprintf("%d:%s", replica.Broker, replica.Role))
		}
		if shard.Serving {
			fmt.Fprintf(table, "%d\t%d\t%s\t%d\t%d\tserving\n", shard.Shard, shard.Leader, strings.Join(replicas, " "), shard.AccountCount, shard.OpenChainCount)
		} else {
			fmt.Fprintf(table, "%d\t-\t%s\t-\t-\twaiting: %s\n", shard.Shard, strings.Join(replicas, " "), shard.WaitReason)
		}
	}
	fmt.Fprintln(table, "\nCOMPONENT\tADDRESS\tSTATE")
	for _, component := range report.Components {
		fmt.Fprintf(table, "%s\t%s\t%s\n", component.Name, component.Address, component.State)
	}
	fmt.Fprintln(table)
	for _, indicator := range report.Rates.ListIndicators() {
		if indicator.Value != nil {
			fmt.Fprintf(table, "%s\t%s\n", indicator.Label, indicator.Text)
		}
	}
	table.Flush()
	// The problems come last, where a terminal leaves them in view.
	for _, problem := range report.Problems {
		fmt.Fprintf(output, "\n%s: %s\n  %s\n", strings.ToUpper(string(problem.Level)), problem.Summary, problem.Advice)
		if problem.Detail != "" {
			fmt.Fprintf(output, "  (%s)\n", problem.Detail)
		}
	}
	if len(report.Problems) == 0 {
		fmt.Fprintf(output, "\n%s\n", report.Summary())
	}
}

// serveStatusPage serves the status page at address until Ctrl-C.
func serveStatusPage(command *cobra.Command, monitor *health.Monitor, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	page := statuspage.New(monitor)
	ctx, cancel := context.WithCancel(command.Context())
	var observer sync.WaitGroup
	defer observer.Wait()
	defer cancel()
	observer.Go(func() { page.Run(ctx) })
	fmt.Fprintf(command.OutOrStdout(), "The status page is at http://%s/\n", listener.Addr())
	return httpserver.Serve(ctx, listener, page)
}
