package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/broker/diskimport"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/bucket"
	"github.com/novellastream/chunkpay/internal/storage/feed"
)

// addFromDiskFlag adds --from-disk to the backup command. An import reaches no broker, and so needs no admin token.
func addFromDiskFlag(command *cobra.Command) *cobra.Command {
	isFromDisk := command.Flags().Bool("from-disk", false, "read the data directories of stopped brokers, which are the arguments, in place of a running cluster")
	command.MarkFlagsMutuallyExclusive("from-disk", "follow")
	command.MarkFlagsMutuallyExclusive("from-disk", "metrics")
	command.MarkFlagsMutuallyExclusive("from-disk", "retain")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if !*isFromDisk {
			return cobra.NoArgs(command, arguments)
		} else if len(arguments) == 0 {
			return errors.New("--from-disk requires the data directory of at least one broker")
		}
		return nil
	}
	runBackup := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isFromDisk {
			return importDisks(command, arguments)
		}
		return runBackup(command, arguments)
	}
	return command
}

func importDisks(command *cobra.Command, directories []string) error {
	settings, err := loadCluster(command)
	if err != nil {
		return err
	}
	disks, err := diskimport.Open(settings, directories)
	if err != nil {
		return err
	}
	defer disks.Close()
	return updateMirroredArchive(command, func(writer *archive.Writer, mirror *bucket.Mirror) error {
		results, err := disks.Import(command.Context(), writer)
		if err != nil {
			return err
		}
		if err := printResult(command, results, func(output io.Writer) { printImport(output, results) }); err != nil {
			return err
		}
		return errors.Join(describeDamage(writer.ListReports()), uploadArchive(command.Context(), mirror))
	})
}

func printImport(output io.Writer, results []diskimport.ShardResult) {
	for _, result := range results {
		end := result.Time.Format(time.RFC3339Nano)
		switch result.Coverage {
		case diskimport.CoverageComplete:
			fmt.Fprintf(output, "Shard %d has a majority of its disks, and is archived until %s from %s.\n", result.Shard, end, result.Directory)
		case diskimport.CoveragePartial:
			fmt.Fprintf(output, "Shard %d has a minority of its disks, and is archived until %s from %s.\n", result.Shard, end, result.Directory)
		case diskimport.CoverageArchive:
			fmt.Fprintf(output, "Shard %d ends at %s on the disks, and the archive has later entries.\n", result.Shard, end)
		case diskimport.CoverageNone:
			fmt.Fprintf(output, "Shard %d is on none of the disks, so only the archive has it.\n", result.Shard)
		}
		printOmissions(output, "Left out, because they are not known to be committed", result.Omitted)
	}
	if slices.ContainsFunc(results, func(result diskimport.ShardResult) bool { return result.Coverage == diskimport.CoverageComplete }) {
		fmt.Fprintln(output, "A majority has every acknowledged write only if each disk is as its broker last left it. "+
			"The import cannot tell an earlier or partial copy, so check that those times reach the failure.")
	}
	if slices.ContainsFunc(results, func(result diskimport.ShardResult) bool { return result.IsOfOtherRestore }) {
		fmt.Fprintf(output, "The disks are not of the restore that %s names. To restore this archive discards every write since that restore.\n", config.FileName)
	}
	fmt.Fprintln(output, "The disks are unchanged. Continue with `chunkpay restore`.")
}

func printOmissions(output io.Writer, heading string, omitted feed.Omissions) {
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(omitted.OperationCounts)) {
		counts = append(counts, fmt.Sprintf("%d %s", omitted.OperationCounts[name], name))
	}
	if len(counts) > 0 {
		fmt.Fprintf(output, "  %s: %s.\n", heading, strings.Join(counts, ", "))
	}
	for _, write := range omitted.AdminWrites {
		fmt.Fprintf(output, "  %s %s, account %v, reference %q\n", write.Time.Format(time.RFC3339Nano), write.Operation, write.Account, write.Reference)
	}
}
