package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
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
	configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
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
	evidence := fmt.Sprintf("recomputed from %d events, across %d gaps", audit.EventCount, audit.GapCount)
	if !audit.HasComparedShards {
		evidence += ".\nEach shard was checked only by itself, because the backup has not reached one point in time on all shards since its last snapshot"
	}
	return printAudit(command, audit, &audit.AuditResult, evidence)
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
		for _, line := range describeLosses(result.Losses) {
			fmt.Fprintln(output, line)
		}
		if len(result.Losses) > 0 {
			fmt.Fprintln(output, describeWriteOff(result.RestoreWriteOff))
		}
		if len(result.UnalignedShards) > 0 {
			fmt.Fprintf(output, "Shards %v lost entries under an earlier release, so they are not compared with the others until the next restore.\n"+
				"Their difference is not in restore_write_off. Open chains cannot explain %d micro-credits of it.\n",
				result.UnalignedShards, result.UnbookedDifference)
		}
	})
	if err == nil && !result.Balanced {
		err = fmt.Errorf("the audit found %d violations", len(result.Violations))
	}
	return err
}

// describeLosses returns one line for each generation, with the earliest start and the latest end of its shards.
func describeLosses(losses []ledger.Loss) (lines []string) {
	byGeneration := map[uint16][]ledger.Loss{}
	for _, loss := range losses {
		byGeneration[loss.Generation] = append(byGeneration[loss.Generation], loss)
	}
	for _, generation := range slices.Sorted(maps.Keys(byGeneration)) {
		group := byGeneration[generation]
		first, span := slices.MinFunc(group, func(a, b ledger.Loss) int { return a.LostAfter.Compare(b.LostAfter) }), "of an unknown time"
		if !first.LostAfter.IsZero() {
			span = "after " + first.LostAfter.Format(time.RFC3339Nano)
		}
		// ResumedAt is zero until a leader has confirmed its time, and a restore before ledger version 5 could date it too early.
		hasNoEnd := func(loss ledger.Loss) bool { return loss.ResumedAt.IsZero() || loss.ResumedAt.Before(loss.LostAfter) }
		if !first.LostAfter.IsZero() && !slices.ContainsFunc(group, hasNoEnd) {
			last := slices.MaxFunc(group, func(a, b ledger.Loss) int { return a.ResumedAt.Compare(b.ResumedAt) })
			span += " and before " + last.ResumedAt.Format(time.RFC3339Nano)
		}
		lines = append(lines, fmt.Sprintf("A restore or an override started generation %d on %d shards. Writes %s may be lost.", generation, len(group), span))
	}
	return lines
}
