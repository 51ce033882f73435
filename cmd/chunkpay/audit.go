package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
)

func init() { registerCommand(newAuditCommand) }

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		GroupID: groupMoney,
		Short:   "Check that credit is conserved and that replicas agree",
		Long: "Check that credit is conserved and that replicas agree, on the running cluster.\n" +
			"With --offline, recompute every balance from the events in an archive instead.",
		Example: "  chunkpay audit\n  chunkpay backup && chunkpay audit --offline",
		Args:    cobra.NoArgs,
	}
	addArchiveFlag(command)
	offline := command.Flags().Bool("offline", false, "audit the archive, without contacting the cluster")
	configureAdminCommand(command, func(client *admin.Client, _ []string) error {
		audit, err := client.RunAudit(command.Context())
		if err != nil {
			return err
		}
		return printAudit(command, audit, &audit.AuditResult, fmt.Sprintf("%d replicas agree", audit.ComparedReplicaCount))
	})
	auditOnline := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *offline {
			return auditOffline(command)
		}
		return auditOnline(command, arguments)
	}
	return command
}

func auditOffline(command *cobra.Command) error {
	stored, err := openArchive(command)
	if err != nil {
		return err
	}
	audit, err := stored.Audit(command.Context())
	if err != nil {
		return err
	}
	return printAudit(command, audit, &audit.AuditResult, fmt.Sprintf("recomputed from %d events, across %d gaps", audit.EventCount, audit.GapCount))
}

// printAudit prints audit, which embeds result, and returns an error unless it is balanced.
func printAudit(command *cobra.Command, audit any, result *ledger.AuditResult, evidence string) error {
	err := printResult(command, audit, func(output io.Writer) {
		for _, violation := range result.Violations {
			fmt.Fprintln(output, "Violation:", violation)
		}
		if result.Balanced {
			fmt.Fprintf(output, "Balanced: %d accounts; %s.\n", result.AccountCount, evidence)
		}
		if result.UnfundedCredit > 0 || result.LostCredit > 0 {
			fmt.Fprintf(output, "After lost entries, %d micro-credits were credited without escrow, and %d were paid but not credited.\n",
				result.UnfundedCredit, result.LostCredit)
		}
	})
	if err == nil && !result.Balanced {
		err = fmt.Errorf("the audit found %d violations", len(result.Violations))
	}
	return err
}
