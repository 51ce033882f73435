package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/storage/archive"
)

// minRetention prevents the deletion of entries that a reader is still replaying.
const minRetention = time.Hour

func init() { registerCommand(newBackupCommand) }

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
	stored, err := archive.Open(getArchiveDirectory(command), settings.ID)
	if err != nil {
		return nil, err
	}
	return stored, stored.CheckShardCount(settings.ShardCount)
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
		Use:     "backup [--from-disk DIRECTORY...]",
		GroupID: groupCluster,
		Short:   "Copy the ledger's feed into an archive, once or continuously",
		Long: "Copy the ledger's feed into an archive, and continue an existing archive where it ends.\n" +
			"The archive serves restore, statement, events, rings and audit --offline.\n" +
			"With --from-disk, read the disks of stopped brokers instead, and leave them unchanged. Pass all surviving disks at once.\n" +
			"It holds no keys: back up the cluster directory's configuration and keys separately.",
		Example: "  chunkpay backup --archive /backup/chunkpay\n  chunkpay backup --archive /backup/chunkpay --follow\n" +
			"  chunkpay backup --archive /backup/chunkpay --from-disk disks/broker-1 disks/broker-3",
	}
	addArchiveFlag(command)
	follow := command.Flags().Bool("follow", false, "keep the archive about one second behind the cluster, until stopped")
	metricsAddress := command.Flags().String("metrics", "", "with --follow, serve /metrics, /healthz and /readyz over plain HTTP at this `host:port`")
	retention := command.Flags().Duration("retain", archive.DefaultRetention,
		"delete the entries and snapshots that are older, or 0 to keep them; the archive stores the value for later runs; statements keep all days")
	addRemovedFlag(command, "accept-data-loss", "To keep rolled-back disks, stop the brokers, import the disks into a new archive with --from-disk, and restore that")
	configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
		if *retention != 0 && *retention < minRetention {
			return fmt.Errorf("--retain is %v, expected at least %v", *retention, minRetention)
		}
		if *metricsAddress != "" && !*follow {
			return errors.New("--metrics requires --follow")
		}
		ctx, source := command.Context(), client.NewFeedClient()
		return updateArchive(command, func(writer *archive.Writer) error {
			if command.Flags().Changed("retain") {
				if err := writer.SetRetention(*retention); err != nil {
					return err
				}
			} else if !writer.HasRetention() {
				slog.Warn("an earlier release kept this archive for longer than the default, so nothing is deleted from it until you pass --retain")
			}
			if err := writer.Fetch(ctx, source); *follow && archive.IsClusterFailure(err) && ctx.Err() == nil {
				slog.Error("archive is falling behind", "error", err)
			} else if err != nil {
				return err
			}
			if *follow {
				slog.Info("following the feed", "archive", getArchiveDirectory(command))
				if err := followFeed(ctx, writer, source, *metricsAddress); err != nil {
					return err
				}
			} else if err := writer.Summarize(ctx, source); err != nil {
				return err
			}
			return printBackup(command, writer.ListReports())
		})
	})
	return addFromDiskFlag(command)
}

// printBackup returns an error if a report has damage. The log has the details of each gap.
func printBackup(command *cobra.Command, reports []archive.ShardReport) error {
	var entryGapCount, historyGapCount int
	for _, report := range reports {
		entryGapCount, historyGapCount = entryGapCount+report.EntryGapCount, historyGapCount+len(report.HistoryGaps)
	}
	err := printResult(command, reports, func(output io.Writer) {
		fmt.Fprintf(output, "Archived %d shards in %s.\n", len(reports), getArchiveDirectory(command))
		if entryGapCount > 0 {
			fmt.Fprintf(output, "The entries have %d gaps, in which `events` and `rings` lack single chunk payments.\n", entryGapCount)
		}
		if historyGapCount > 0 {
			fmt.Fprintf(output, "The history has %d gaps, which statements show as unitemized.\n", historyGapCount)
		}
	})
	return cmp.Or(err, describeDamage(reports))
}

// describeDamage returns nil unless a report has damage.
func describeDamage(reports []archive.ShardReport) error {
	var damage []string
	for _, report := range reports {
		damage = append(damage, report.Damage...)
	}
	if len(damage) == 0 {
		return nil
	}
	return fmt.Errorf("the new entries are archived, but %w:\n%s", archive.ErrDamaged, strings.Join(damage, "\n"))
}

// followFeed keeps the archive current until ctx ends, and serves its monitoring
// routes unless metricsAddress is empty.
func followFeed(ctx context.Context, writer *archive.Writer, source archive.Source, metricsAddress string) error {
	group, ctx := errgroup.WithContext(ctx)
	if metricsAddress != "" {
		listener, err := net.Listen("tcp", metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		slog.Info("serving metrics", "address", listener.Addr())
		group.Go(func() error { return httpserver.Serve(ctx, listener, writer.NewMonitoringHandler()) })
	}
	group.Go(func() error { return writer.Follow(ctx, source) })
	return group.Wait()
}
