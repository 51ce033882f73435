package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/novellastream/chunkpay/internal/origin"
	"github.com/novellastream/chunkpay/internal/publish"
)

func init() { registerCommand(newPublishCommand) }

type publishFlags struct {
	name, playlist string
	premium        []string
	signOnly       bool
}

type publishResult struct {
	Name string `json:"name"`
	// URL is the top playlist on the cluster's origin.
	URL          string            `json:"url,omitempty"`
	PublisherKey ed25519.PublicKey `json:"publisher_key"`
	Tracks       []publishedTrack  `json:"tracks"`
}

type publishedTrack struct {
	Name       string  `json:"name"`
	Kind       string  `json:"kind"`
	Premium    bool    `json:"premium"`
	ChunkCount uint32  `json:"chunks"`
	ByteCount  int64   `json:"bytes"`
	Seconds    float64 `json:"duration_s"`
}

func newPublishCommand() *cobra.Command {
	var flags publishFlags
	command := &cobra.Command{
		Use:   "publish TITLE_DIR --name NAME",
		Short: "Sign a manifest for an HLS title and put the title on the origin",
		Long: "Sign a manifest for an HLS title and put the title on the cluster's origin.\n\n" +
			"The manifest is written to TITLE_DIR as chunkpay.manifest and chunkpay.pages/. No other file changes.",
		Example: "  chunkpay publish ./sample --name sample --premium 1080p/index.m3u8\n" +
			"  chunkpay publish ./finale --name finale --sign-only   # then upload ./finale to a CDN",
		GroupID: groupVideo,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := runPublish(command, arguments[0], flags)
			if err != nil {
				return err
			}
			return printResult(command, result, result.print)
		},
	}
	command.Flags().StringVar(&flags.name, "name", "", "name of the title in URLs and login tokens (required)")
	command.Flags().StringVar(&flags.playlist, "playlist", "", "top playlist, relative to TITLE_DIR (default: the only candidate)")
	command.Flags().StringArrayVar(&flags.premium, "premium", nil, "media playlist that needs an entitlement, relative to TITLE_DIR (repeatable)")
	command.Flags().BoolVar(&flags.signOnly, "sign-only", false, "do not copy the title to the cluster's origin")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	addJSONFlag(command)
	return command
}

func runPublish(command *cobra.Command, directory string, flags publishFlags) (*publishResult, error) {
	cluster, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	privateKey, err := cluster.LoadPublisherKey()
	if err != nil {
		return nil, err
	}
	layout, err := publish.ScanTitle(directory, flags.playlist, flags.premium)
	if err != nil {
		return nil, err
	}
	byteCount := layout.CountBytes()
	if !flags.signOnly {
		byteCount *= 2
	}
	bar := progressbar.NewOptions64(byteCount,
		progressbar.OptionSetDescription("hashing"), progressbar.OptionShowBytes(true), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	// Errors of the progress bar do not affect the title.
	defer func() { _ = bar.Finish() }()
	reportProgress := func(byteCount int64) { _ = bar.Add64(byteCount) }
	publication, err := layout.Sign(command.Context(), flags.name, privateKey, reportProgress)
	if err != nil {
		return nil, err
	}
	result := &publishResult{Name: flags.name, PublisherKey: privateKey.Public().(ed25519.PublicKey)}
	for _, track := range publication.Tracks {
		result.Tracks = append(result.Tracks, publishedTrack{track.Name, track.Kind.String(), track.Premium, track.ChunkCount, track.ByteCount, track.Duration.Seconds()})
	}
	if flags.signOnly {
		return result, nil
	}
	bar.Describe("copying")
	result.URL = origin.FormatTitleURL(cluster.OriginURL(), flags.name) + publication.Entry
	return result, publication.Install(command.Context(), cluster.OriginDirectory(), reportProgress)
}

func (r *publishResult) print(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TRACK\tKIND\tPREMIUM\tCHUNKS\tBYTES\tSECONDS")
	for _, track := range r.Tracks {
		fmt.Fprintf(table, "%s\t%s\t%t\t%d\t%d\t%.1f\n", track.Name, track.Kind, track.Premium, track.ChunkCount, track.ByteCount, track.Seconds)
	}
	table.Flush()
	if r.URL == "" {
		fmt.Fprintf(output, "Signed %s.\n", r.Name)
	} else {
		fmt.Fprintf(output, "Published %s at %s\n", r.Name, r.URL)
	}
}
