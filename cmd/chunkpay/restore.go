package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/broker"
	brokersettings "github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/storage/archive"
)

func init() { registerCommand(newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	var options archive.RestoreOptions
	command := &cobra.Command{
		Use:     "restore",
		GroupID: groupCluster,
		Short:   "Create the brokers' data directories from an archive",
		Long: "Create the data directories of the brokers in chunkpay.toml from an archive, under data/ in the cluster directory.\n" +
			"Stop every broker and move its old data directory away first; never start one on that again.\n" +
			"The command records the restore in chunkpay.toml. Afterwards, copy that file to every host, and its data directory to each broker's.\n" +
			"With --archive s3://BUCKET/PREFIX, it first downloads the working copy, and the configuration and keys if the cluster directory has none.",
		Example: "  chunkpay restore --archive /backup/chunkpay\n  chunkpay restore --archive s3://backups/prod --recovery-key recovery.key\n" +
			"  chunkpay restore --until 2027-03-01T14:05:00Z",
		Args: cobra.NoArgs,
	}
	addArchiveOrBucketFlags(command)
	addRecoveryKeyFlag(command)
	addJSONFlag(command)
	addRemovedFlag(command, "stop-at-cut", "A restore keeps every archived entry, and reports the difference between shards as restore_write_off")
	command.Flags().BoolVar(&options.AcceptDataLoss, "accept-data-loss", false, "restore what is readable of a damaged archive")
	command.Flags().Uint16Var(&options.MinGeneration, "generation", 0, "lowest generation to start")
	until := command.Flags().String("until", "", "restore the state at this `time`, such as 2027-03-01T14:05:00Z, and discard the later writes")
	isConfirmed := command.Flags().Bool("discard-later-writes", false, "with --until, do not ask for confirmation")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if command.Flags().Changed("until") {
			if options.Until, err = parseUntil(*until); err != nil {
				return err
			}
		} else if *isConfirmed {
			return errors.New("--discard-later-writes requires --until")
		}
		options.ConfirmDiscard = func(discarded *archive.Discarded) error { return confirmDiscard(command, discarded, *isConfirmed) }
		if hasBucket(command) {
			return restoreFromBucket(command, options)
		}
		settings, err := loadCluster(command)
		if err := errors.Join(err, checkBucketFlags(command, "working-copy", "recovery-key")); err != nil {
			return err
		}
		if err := archive.CheckExists(getArchiveDirectory(command), options.AcceptDataLoss); err != nil {
			return err
		}
		if err := broker.CheckRestoreTargets(settings); err != nil {
			return finishInterruptedRestore(command, settings, err)
		}
		return restoreArchive(command, settings, getArchiveDirectory(command), options, nil)
	}
	return command
}

// restoreFromBucket leaves a working copy only after a restore, so that a refused command can be repeated as it is.
func restoreFromBucket(command *cobra.Command, options archive.RestoreOptions) error {
	reader, err := openBucketReader(command)
	if err != nil {
		return err
	}
	settings, err := loadCluster(command)
	if errors.Is(err, fs.ErrNotExist) {
		if err = reader.downloadKeys(); err == nil {
			settings, err = loadCluster(command)
		}
	}
	if err != nil {
		return err
	}
	if refusal := broker.CheckRestoreTargets(settings); refusal != nil {
		if err := finishInterruptedRestore(command, settings, refusal); err != nil {
			return err
		}
		return publishDownload(command)
	}
	damage, err := reader.downloadArchive(options.AcceptDataLoss)
	if err == nil {
		err = restoreArchive(command, settings, getStagingDirectory(command), options, damage)
	}
	if err != nil {
		// No erasure would reach this copy.
		return errors.Join(err, os.RemoveAll(getStagingDirectory(command)))
	}
	return publishDownload(command)
}

// restoreArchive creates the disks from the archive in directory, whose download has met bucketDamage.
func restoreArchive(command *cobra.Command, settings *config.Cluster, directory string, options archive.RestoreOptions, bucketDamage []string) error {
	previous := settings.Restore
	options.MinGeneration = max(options.MinGeneration, settings.GetLastGeneration()+1)
	options.EditMetadata = func(record []byte) ([]byte, error) { return brokersettings.AdaptToRestore(record, settings) }
	if settings.IsDrill {
		options.ConfirmDiscard = nil
	}
	return updateArchive(command, directory, func(writer *archive.Writer) error {
		restored, err := writer.Restore(command.Context(), options)
		if err != nil {
			return err
		}
		identity := config.Restore{Generation: restored.Generation, ID: restored.ID}
		if err := broker.FormatRestored(settings, identity, restored.Shards, restored.Stores, restored.Spills); err != nil {
			return err
		}
		restored.Damage = append(restored.Damage, bucketDamage...)
		return printResult(command, restored, func(output io.Writer) {
			printRestored(output, restored)
			fmt.Fprintf(output, "%s now names restore %v, in place of %v. Send it to every host.\n"+
				"The shards serve once every listed broker has started on its restored disk. If a listed host is down, start its broker on another host\n"+
				"under the same name, or delete its entry from %[1]s and the new data directories, and restore again.\n", config.FileName, settings.Restore, previous)
		})
	})
}

// finishInterruptedRestore returns refusal, unless an earlier run was interrupted while it released its disks.
func finishInterruptedRestore(command *cobra.Command, settings *config.Cluster, refusal error) error {
	if hasFinished, err := broker.FinishRestore(settings); !hasFinished || err != nil {
		return cmp.Or(err, refusal)
	}
	return printResult(command, map[string]any{"generation": settings.Restore.Generation, "id": settings.Restore.ID}, func(output io.Writer) {
		fmt.Fprintf(output, "Finished the interrupted restore %v. Once the cluster serves, `chunkpay audit` prints the time after which writes may be lost.\n", settings.Restore)
	})
}

func printRestored(output io.Writer, restored *archive.Restored) {
	fmt.Fprintf(output, "Restored %d accounts and %d open chains as of %s, in generation %d.\n",
		restored.Audit.AccountCount, restored.Audit.OpenChainCount, restored.Time.Format(time.RFC3339), restored.Generation)
	if restored.Discarded != nil {
		fmt.Fprintf(output, "The %d archived entries after %s are discarded.\n", restored.Discarded.EntryCount, restored.Discarded.After.Format(time.RFC3339Nano))
	}
	fmt.Fprintf(output, "Writes that were acknowledged after %s may be lost: deposits, spends and earnings. Their amount is unknown.\n",
		restored.LostAfter.Format(time.RFC3339Nano))
	if restored.LostAfter.Before(restored.Time) {
		fmt.Fprintf(output, "Those until %s are restored, and may lack only the text of their reference and reason.\n", restored.Time.Format(time.RFC3339Nano))
	}
	if restored.HasOutdatedNames {
		fmt.Fprintln(output, "The latest account names may be missing, so exports show those accounts by ID until their bill amounts are set again.")
	}
	for _, damage := range restored.Damage {
		fmt.Fprintln(output, "Damage:", damage)
	}
	if restored.WriteOff != 0 {
		fmt.Fprintln(output, "The shards' archives end at different times.", describeWriteOff(restored.WriteOff))
	}
}

// describeWriteOff explains the sign of a restore_write_off.
func describeWriteOff(amount int64) string {
	cause := "payees keep as much as payers are charged"
	if amount > 0 {
		cause = "payees keep that much more than payers are charged"
	} else if amount < 0 {
		cause = "payers are charged that much more than payees keep"
	}
	return fmt.Sprintf("restore_write_off is %d micro-credits: %s.", amount, cause)
}
