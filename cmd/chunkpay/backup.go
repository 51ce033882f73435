package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/archive"
	"github.com/novellastream/chunkpay/internal/broker"
)

// minRetention keeps a deletion away from the entries that a reader is replaying.
const minRetention = time.Hour

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

// addArchiveFlag adds the flag --archive, which getArchiveDirectory reads.
func addArchiveFlag(command *cobra.Command) {
	command.Flags().String("archive", "", "archive `directory` (default: archive in the cluster directory)")
}

func getArchiveDirectory(command *cobra.Command) string {
	return cmp.Or(command.Flag("archive").Value.String(), filepath.Join(getDirectory(command), "archive"))
}

// openArchive opens the archive for reading.
func openArchive(command *cobra.Command) (*archive.Archive, error) {
	settings, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	return archive.Open(getArchiveDirectory(command), settings.ID)
}

// updateArchive calls update with the archive locked for writing.
func updateArchive(command *cobra.Command, update func(*archive.Writer) error) error {
	settings, err := loadCluster(command)
	if err != nil {
		return err
	}
	writer, err := archive.OpenWriter(getArchiveDirectory(command), settings.ID, settings.ShardCount)
	if err != nil {
		return err
	}
	return errors.Join(update(writer), writer.Close())
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup",
		GroupID: groupCluster,
		Short:   "Copy the ledger's feed into an archive, once or continuously",
		Long: "Copy the ledger's feed into an archive, and continue an existing archive where it ends.\n" +
			"The archive serves restore, statement, events, rings and audit --offline.\n" +
			"It holds no keys: back up the cluster directory's configuration and keys separately.",
		Example: "  chunkpay backup --archive /backup/chunkpay\n  chunkpay backup --archive /backup/chunkpay --follow --retain 48h",
		Args:    cobra.NoArgs,
	}
	addArchiveFlag(command)
	follow := command.Flags().Bool("follow", false, "keep the archive about one second behind the cluster, until stopped")
	retention := command.Flags().Duration("retain", 0, "delete the entries and snapshots that are older, such as 48h; statements keep all days (default: delete nothing)")
	return configureAdminCommand(command, func(client *admin.Client, _ []string) error {
		if *retention != 0 && *retention < minRetention {
			return fmt.Errorf("--retain is %v, expected at least %v", *retention, minRetention)
		}
		ctx, source := command.Context(), client.NewFeedClient()
		return updateArchive(command, func(writer *archive.Writer) error {
			writer.Retention = *retention
			if err := writer.Fetch(ctx, source); err != nil {
				return err
			}
			if *follow {
				slog.Info("archive is current; following the feed", "archive", getArchiveDirectory(command))
				if err := writer.Follow(ctx, source, slog.Default()); err != nil {
					return err
				}
			} else if err := writer.Summarize(ctx, source); err != nil {
				return err
			}
			ends := writer.ListEnds()
			return printResult(command, ends, func(output io.Writer) {
				fmt.Fprintf(output, "Archived %d shards in %s.\n", len(ends), getArchiveDirectory(command))
			})
		})
	})
}

func newRestoreCommand() *cobra.Command {
	var options archive.RestoreOptions
	command := &cobra.Command{
		Use:     "restore",
		GroupID: groupCluster,
		Short:   "Create the brokers' data directories from an archive",
		Long: "Create the data directories of the brokers in chunkpay.toml from an archive, under data/ in the cluster directory.\n" +
			"Stop every broker and move its old data directory away first; never start one on that again.\n" +
			"Afterwards, copy chunkpay.toml and its data directory to each broker's host.",
		Example: "  chunkpay restore --archive /backup/chunkpay",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			if _, err := openArchive(command); err != nil {
				return err
			}
			if err := broker.CheckRestoreTargets(settings); err != nil {
				return err
			}
			return updateArchive(command, func(writer *archive.Writer) error {
				restored, err := writer.Restore(command.Context(), options)
				if err == nil {
					err = broker.FormatRestored(settings, restored.Shards)
				}
				if err != nil {
					return err
				}
				return printResult(command, restored, func(output io.Writer) { printRestored(output, restored, options.StopAtCut) })
			})
		},
	}
	addArchiveFlag(command)
	addJSONFlag(command)
	command.Flags().BoolVar(&options.StopAtCut, "stop-at-cut", false,
		"drop the acknowledged entries after the last consistent cut, so that nothing is taken from the fees")
	command.Flags().Uint16Var(&options.MinGeneration, "generation", 0,
		"lowest generation to start; needed if the cluster had generations that this archive never saw")
	return command
}

func printRestored(output io.Writer, restored *archive.Restored, stopAtCut bool) {
	fmt.Fprintf(output, "Restored %d accounts and %d open chains as of %s, in generation %d.\n",
		restored.Audit.AccountCount, restored.Audit.OpenChainCount, restored.Time.Format(time.RFC3339), restored.Generation)
	switch {
	case restored.UnmatchedEntryCount > 0 && stopAtCut:
		fmt.Fprintf(output, "Dropped %d acknowledged entries after the last consistent cut.\n", restored.UnmatchedEntryCount)
	case restored.UnmatchedEntryCount > 0:
		fmt.Fprintf(output, "Applied %d entries after the last consistent cut, and reconciled the shards:\n"+
			"  %d micro-credits were earned from chains whose open is not archived, and are taken from the fees.\n"+
			"  %d micro-credits were paid for redemptions that are not archived, and are refunded.\n",
			restored.UnmatchedEntryCount, restored.UnfundedCredit, restored.RefundedCredit)
	}
	if !restored.Consistent {
		fmt.Fprintln(output, "The backup stopped just after it downloaded a snapshot, so `chunkpay audit` reports differences between shards as a loss.")
	}
}
