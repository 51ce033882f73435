package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

func init() { registerCommand(newEventsCommand) }

func newEventsCommand() *cobra.Command {
	var shard uint16
	var afterText string
	var follows bool
	command := &cobra.Command{
		Use:     "events",
		GroupID: groupMoney,
		Short:   "Print the archived movements of credit as JSON lines",
		Long: "Print the archived movements of credit as JSON lines, each shard's in order.\n" +
			"With --after or --follow, lines of the kind checkpoint have one cursor for all shards. To resume, discard the lines\n" +
			"after the last checkpoint, and pass its cursor. With --shard, pass the last cursor of an event whose entry is all stored.",
		Example: "  chunkpay backup && chunkpay events\n  chunkpay events --follow --after start\n" +
			"  chunkpay events --shard 3 --after 0-18250-5f0c3e9a17b2d846",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			hasShard, hasCursor := command.Flags().Changed("shard"), command.Flags().Changed("after")
			if !hasShard && (hasCursor || follows) {
				return streamEvents(command, afterText, follows)
			}
			var after archive.EventCursor
			if hasCursor {
				if err := after.UnmarshalText([]byte(afterText)); err != nil {
					return fmt.Errorf("--after: %w", err)
				}
			}
			stored, err := openArchive(command)
			if err != nil {
				return err
			}
			if hasShard {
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
	command.Flags().Uint16Var(&shard, "shard", 0, "print only this shard, without checkpoints")
	command.Flags().StringVar(&afterText, "after", "start", "print only the events after this `cursor`")
	command.Flags().BoolVar(&follows, "follow", false, "keep printing the events that a running backup adds, until stopped")
	command.MarkFlagsMutuallyExclusive("shard", "follow")
	return command
}

// streamEvents prints the events of all shards with checkpoints.
func streamEvents(command *cobra.Command, afterText string, follows bool) error {
	stream := archive.EventStream{
		OpenArchive: func() (*archive.Archive, error) { return openArchive(command) },
		Output:      command.OutOrStdout(), Follows: follows,
	}
	err := stream.Run(command.Context(), afterText)
	switch {
	case follows && errors.Is(err, context.Canceled):
		return nil
	case errors.Is(err, archive.ErrInvalidCursor):
		return fmt.Errorf("--after: %w. The cursor of an event needs --shard", err)
	}
	return err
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
