package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/eventserver"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/bucket"
)

// minRetention prevents the deletion of entries that a reader is still replaying.
const minRetention = time.Hour

func init() { registerCommand(newBackupCommand) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup [--from-disk DIRECTORY...]",
		GroupID: groupCluster,
		Short:   "Copy the ledger's feed into an archive, once or continuously",
		Long: "Copy the ledger's feed into an archive, and continue an existing archive where it ends.\n" +
			"The archive serves restore, statement, events, rings and audit --offline.\n" +
			"With --from-disk, read the disks of stopped brokers instead, and leave them unchanged. Pass all surviving disks at once.\n" +
			"With --archive s3://BUCKET/PREFIX, keep a local working copy, and mirror it into that bucket; see `chunkpay bucket`.\n" +
			"It holds no keys: back up the cluster directory's configuration and keys separately, or with `chunkpay bucket upload-keys`.",
		Example: "  chunkpay backup --archive /backup/chunkpay\n  chunkpay backup --archive /backup/chunkpay --follow\n" +
			"  chunkpay backup --archive s3://backups/prod --follow\n" +
			"  chunkpay backup --archive /backup/chunkpay --from-disk disks/broker-1 disks/broker-3",
	}
	addArchiveOrBucketFlags(command)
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
		return updateMirroredArchive(command, func(writer *archive.Writer, mirror *bucket.Mirror) error {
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
			var err error
			if *follow {
				slog.Info("following the feed", "archive", getArchiveDirectory(command))
				err = followFeed(command, writer, mirror, source, *metricsAddress)
			} else {
				err = writer.Summarize(ctx, source)
			}
			// After a failure, such as the loss of all brokers, the bucket still gets what the working copy has.
			if err := errors.Join(err, uploadArchive(ctx, mirror)); err != nil {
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
		if hasBucket(command) {
			fmt.Fprintf(output, "The bucket %s has the same state.\n", command.Flag("archive").Value)
		}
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

// followFeed keeps the archive current until the command is stopped, and also the bucket of mirror unless that is nil.
// It serves their monitoring routes unless metricsAddress is empty, and the events if the configuration has their address.
func followFeed(command *cobra.Command, writer *archive.Writer, mirror *bucket.Mirror, source archive.Source, metricsAddress string) error {
	group, ctx := errgroup.WithContext(command.Context())
	cluster, err := loadCluster(command)
	if err != nil {
		return err
	}
	if cluster.Events.Address != "" {
		listener, err := eventserver.Listen(cluster)
		if err != nil {
			return err
		}
		slog.Info("serving events", "address", listener.Addr())
		openView := func() (*archive.Archive, error) { return archive.Open(getArchiveDirectory(command), cluster.ID) }
		group.Go(func() error { return eventserver.Serve(ctx, listener, openView) })
	}
	var parts []archive.Monitored
	if mirror != nil {
		parts = append(parts, mirror)
	}
	if metricsAddress != "" {
		listener, err := net.Listen("tcp", metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		slog.Info("serving metrics", "address", listener.Addr())
		group.Go(func() error { return httpserver.Serve(ctx, listener, writer.NewMonitoringHandler(parts...)) })
	}
	if mirror != nil {
		group.Go(func() error {
			mirror.Follow(ctx)
			return nil
		})
	}
	group.Go(func() error { return writer.Follow(ctx, source) })
	return group.Wait()
}
