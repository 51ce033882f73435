package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

func init() { registerCommand(newExportArchiveCommand) }

func newExportArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export-archive",
		GroupID: groupCluster,
		Short:   "Write a consistent copy of an archive as a tar stream, also while the backup runs",
		Example: "  mkdir copy && chunkpay export-archive --archive /backup/chunkpay | tar -x -C copy",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkTarOutput(); err != nil {
				return err
			}
			return archive.Export(command.Context(), getArchiveDirectory(command), command.OutOrStdout())
		},
	}
	addArchiveFlag(command)
	return command
}

// checkTarOutput refuses to write a tar stream to a terminal.
func checkTarOutput() error {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("the output is a tar stream; pipe it to `tar -x`, or redirect it to a file")
	}
	return nil
}
