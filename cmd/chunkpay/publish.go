package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/publish"
)

func init() { registerCommand(newPublishCommand) }

type publishFlags struct {
	publish.Options
	name, keys string
	signOnly   bool
}

type publishResult struct {
	Name string `json:"name"`
	// Publication is higher for a later version of the title.
	Publication uint64 `json:"publication"`
	// URL is the top playlist on the cluster's origin.
	URL string `json:"url,omitempty"`
	// URLs lists every top playlist and MPD there.
	URLs []string `json:"urls,omitempty"`
	// External lists the directories of what players load unverified.
	External     []string          `json:"external,omitempty"`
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
		Short: "Sign a manifest for an HLS or DASH title and put the title on the origin",
		Long: "Sign a manifest for an HLS or DASH title and put the title on the cluster's origin.\n\n" +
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
	command.Flags().StringArrayVar(&flags.Entries, "playlist", nil, "top playlist or MPD, relative to TITLE_DIR (repeatable; default: the only one of each)")
	command.Flags().StringArrayVar(&flags.Premium, "premium", nil, "media playlist, MPD#REPRESENTATION_ID or 'MPD#REPRESENTATION_ID period=N' that needs an entitlement (repeatable)")
	command.Flags().StringArrayVar(&flags.BaseURLs, "base-url", nil, "URL under which absolute URIs name TITLE_DIR (repeatable; default: inferred from the files)")
	command.Flags().StringVar(&flags.keys, "keys", "", "for decryption keys with a relative URI: public (copy them to the origin, where anyone can read them) or external (another server answers for them)")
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
	keyPolicy := publish.KeyPolicy(flags.keys)
	if !slices.Contains([]publish.KeyPolicy{"", publish.KeysPublic, publish.KeysExternal}, keyPolicy) {
		return nil, fmt.Errorf("--keys is %q, expected %s or %s", flags.keys, publish.KeysPublic, publish.KeysExternal)
	}
	flags.OriginDirectory = cluster.OriginDirectory()
	layout, err := publish.ScanTitle(directory, flags.Options)
	if err == nil {
		err = layout.CheckSource(cluster.OriginDirectory(), flags.name)
	}
	if err == nil && !flags.signOnly {
		err = layout.CheckInstall(flags.name, keyPolicy)
	}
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
	result := &publishResult{Name: flags.name, External: layout.ListExternalURLs(), PublisherKey: privateKey.Public().(ed25519.PublicKey)}
	result.Publication = publication.Number
	for _, track := range publication.Tracks {
		result.Tracks = append(result.Tracks, publishedTrack{track.Name, track.Kind.String(), track.Premium, track.ChunkCount, track.ByteCount, track.Duration.Seconds()})
	}
	if flags.signOnly {
		return result, nil
	}
	bar.Describe("copying")
	for _, entry := range publication.Entries {
		result.URLs = append(result.URLs, origin.FormatTitleURL(cluster.OriginURL(), flags.name)+(&url.URL{Path: entry}).EscapedPath())
	}
	result.URL = result.URLs[0]
	return result, publication.Install(command.Context(), cluster.OriginDirectory(), keyPolicy, reportProgress)
}

func (r *publishResult) print(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TRACK\tKIND\tPREMIUM\tCHUNKS\tBYTES\tSECONDS")
	for _, track := range r.Tracks {
		fmt.Fprintf(table, "%s\t%s\t%t\t%d\t%d\t%.1f\n", track.Name, track.Kind, track.Premium, track.ChunkCount, track.ByteCount, track.Seconds)
	}
	table.Flush()
	for _, directory := range r.External {
		fmt.Fprintf(output, "Players load files under %s directly and unverified.\n", directory)
	}
	if r.URL == "" {
		fmt.Fprintf(output, "Signed %s.\n", r.Name)
	} else {
		fmt.Fprintf(output, "Published %s at %s\n", r.Name, strings.Join(r.URLs, " and "))
	}
}
