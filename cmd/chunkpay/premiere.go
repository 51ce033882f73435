package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/media/premiere"
)

func init() { registerCommand(newPremiereCommand) }

func newPremiereCommand() *cobra.Command {
	var request premiere.Request
	var isCancelled bool
	command := &cobra.Command{
		Use:   "premiere NAME --release-at TIME",
		Short: "Have seeders fetch the opening of an encrypted title before its release",
		Long: "List a published title in the origin's premieres.json. Seeders read that file every 10 minutes, and fetch\n" +
			"the opening from 24 hours before the release. The title must be encrypted, and you withhold its keys until then.",
		Example: "  chunkpay premiere finale --release-at 2027-03-01T20:00:00Z --opening 2m --share 0.2",
		GroupID: groupVideo,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := loadCluster(command)
			if err != nil {
				return err
			}
			if request.Title = arguments[0]; isCancelled {
				return premiere.Remove(command.Context(), cluster.OriginDirectory(), request.Title)
			}
			publisherKey, err := cluster.LoadPublisherPublicKey()
			if err != nil {
				return err
			}
			placement, err := premiere.Add(command.Context(), cluster.OriginDirectory(), publisherKey, request)
			if err != nil {
				return err
			}
			return printResult(command, placement, func(output io.Writer) {
				fmt.Fprintf(output, "%.4g%% of seeders will fetch the first %d chunks of %s.\n", 100*placement.Share, placement.ChunkCount, placement.Rendition)
				fmt.Fprintf(output, "Your key or licence server must refuse the title until %s.\n", placement.ReleaseAt.Format(time.RFC3339))
				for _, key := range placement.Keys {
					fmt.Fprintln(output, " ", key)
				}
			})
		},
	}
	flags := command.Flags()
	flags.Var((*startTimeValue)(&request.ReleaseAt), "release-at", "time of the release, in Unix seconds or RFC 3339")
	flags.DurationVar(&request.Opening, "opening", 2*time.Minute, "play time to place; a device takes what fits its cache, and at most 1,024 chunks")
	flags.StringVar(&request.Rendition, "rendition", "", "path of the media playlist to place (default: the largest that is not premium)")
	flags.Float64Var(&request.Share, "share", 1, "fraction of seeders that fetch it; each costs the origin one copy")
	flags.BoolVar(&isCancelled, "cancel", false, "take the title off the list")
	command.MarkFlagsOneRequired("release-at", "cancel")
	command.MarkFlagsMutuallyExclusive("release-at", "cancel")
	addJSONFlag(command)
	return command
}
