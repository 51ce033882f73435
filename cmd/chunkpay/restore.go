package main

import (
	"cmp"
	"fmt"
	"io"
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
			"The command records the restore in chunkpay.toml. Afterwards, copy that file to every host, and its data directory to each broker's.",
		Example: "  chunkpay restore --archive /backup/chunkpay",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			if err := archive.CheckExists(getArchiveDirectory(command), options.AcceptDataLoss); err != nil {
				return err
			}
			if err := broker.CheckRestoreTargets(settings); err != nil {
				return finishInterruptedRestore(command, settings, err)
			}
			previous := settings.Restore
			options.MinGeneration = max(options.MinGeneration, settings.GetLastGeneration()+1)
			options.EditMetadata = func(record []byte) ([]byte, error) { return brokersettings.AdaptToRestore(record, settings) }
			return updateArchive(command, func(writer *archive.Writer) error {
				restored, err := writer.Restore(command.Context(), options)
				if err == nil {
					err = broker.FormatRestored(settings, config.Restore{Generation: restored.Generation, ID: restored.ID}, restored.Shards, restored.Stores, restored.Spills)
				}
				if err != nil {
					return err
				}
				return printResult(command, restored, func(output io.Writer) {
					printRestored(output, restored)
					fmt.Fprintf(output, "%s now names restore %v, in place of %v. Send it to every host.\n"+
						"The shards serve once every listed broker has started on its restored disk. If a listed host is down, start its broker on another host\n"+
						"under the same name, or delete its entry from %[1]s and the new data directories, and restore again.\n", config.FileName, settings.Restore, previous)
				})
			})
		},
	}
	addArchiveFlag(command)
	addJSONFlag(command)
	addRemovedFlag(command, "stop-at-cut", "A restore keeps every archived entry, and reports the difference between shards as restore_write_off")
	command.Flags().BoolVar(&options.AcceptDataLoss, "accept-data-loss", false, "restore what is readable of a damaged archive")
	command.Flags().Uint16Var(&options.MinGeneration, "generation", 0, "lowest generation to start")
	return command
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
