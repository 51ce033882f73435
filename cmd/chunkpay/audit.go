package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
)

func init() { registerCommand(newAuditCommand) }

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		GroupID: groupMoney,
		Short:   "Check that credit is conserved and that replicas agree",
		Example: "  chunkpay audit\n  chunkpay audit --json",
		Args:    cobra.NoArgs,
	}
	return configureAdminCommand(command, func(client *admin.Client, _ []string) error {
		audit, err := client.RunAudit(command.Context())
		if err != nil {
			return err
		}
		err = printResult(command, audit, func(output io.Writer) {
			for _, violation := range audit.Violations {
				fmt.Fprintln(output, "Violation:", violation)
			}
			if audit.Balanced {
				fmt.Fprintf(output, "Balanced: %d accounts; %d replicas agree.\n", audit.AccountCount, audit.ComparedReplicaCount)
			}
		})
		if err == nil && !audit.Balanced {
			err = fmt.Errorf("the audit found %d violations", len(audit.Violations))
		}
		return err
	})
}
