package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/broker/diskimport"
)

func init() { registerCommand(newExportDiskCommand) }

func newExportDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export-disk DIRECTORY",
		GroupID: groupCluster,
		Short:   "Write a stopped broker's data directory as a tar stream, for backup --from-disk on another host",
		Example: "  mkdir broker-3 && ssh root@db3 chunkpay export-disk /var/lib/chunkpay/data/broker-3 | tar -x -C broker-3",
		Args:    cobra.ExactArgs(1),
	}
	maxAge := command.Flags().Duration("max-age", 0, "omit the older files of the history and the references, which a current archive has (default: omit none)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *maxAge < 0 {
			return fmt.Errorf("--max-age is %v, expected a positive duration", *maxAge)
		}
		if err := checkTarOutput(); err != nil {
			return err
		}
		var since time.Time
		if *maxAge > 0 {
			since = time.Now().Add(-*maxAge)
		}
		return diskimport.Export(command.Context(), arguments[0], since, command.OutOrStdout())
	}
	return command
}
