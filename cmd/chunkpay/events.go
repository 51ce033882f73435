package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

func init() { registerCommand(newEventsCommand) }

func newEventsCommand() *cobra.Command {
	var shard uint16
	var after archive.EventCursor
	command := &cobra.Command{
		Use:     "events",
		GroupID: groupMoney,
		Short:   "Print the archived movements of credit as JSON lines",
		Long: "Print the archived movements of credit as JSON lines, shard by shard and in order.\n" +
			"The events of one log entry share a cursor. To resume, pass the last cursor whose events are all stored.",
		Example: "  chunkpay backup && chunkpay events\n  chunkpay events --shard 3 --after 0-18250-5f0c3e9a17b2d846",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			oneShard := command.Flags().Changed("shard")
			if command.Flags().Changed("after") && !oneShard {
				return errors.New("--after needs --shard, because each shard has its own cursors")
			}
			stored, err := openArchive(command)
			if err != nil {
				return err
			}
			if oneShard {
				return printEvents(command, stored, shard, after)
			}
			for _, report := range stored.ListReports() {
				// Damage in one shard does not withhold the others.
				err = errors.Join(err, printEvents(command, stored, report.Shard, after))
			}
			return err
		},
	}
	addArchiveFlag(command)
	command.Flags().Uint16Var(&shard, "shard", 0, "print only this shard")
	command.Flags().TextVar(&after, "after", archive.EventCursor{}, "print only the events after this `cursor`")
	return command
}

func printEvents(command *cobra.Command, stored *archive.Archive, shard uint16, after archive.EventCursor) error {
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	output := bufio.NewWriter(command.OutOrStdout())
	encoder := json.NewEncoder(output)
	err := stored.ReplayShard(ctx, shard, after, func(event *archive.Event) {
		if err := encoder.Encode(event); err != nil {
			cancel(err)
		}
	})
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return errors.Join(err, output.Flush())
}
