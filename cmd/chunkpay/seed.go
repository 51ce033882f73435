package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/peer/seed"
)

func init() { registerCommand(newSeedCommand) }

// seedTextInterval is the least time between two lines of text.
const seedTextInterval = 10 * time.Second

func newSeedCommand() *cobra.Command {
	var flags watchFlags
	settings := seed.Settings{Seed: true}
	command := &cobra.Command{
		Use:   "seed --account ACCOUNT",
		Short: "Earn with an idle upload link, by serving the titles that lack uploaders",
		Long: "Fetch the ranges that the tracker names from the origin, and serve them for credit, until Ctrl-C.\n" +
			"It spends no credit, but it does download: do not run it on a metered link. Its wallets and cache\n" +
			"survive a restart. With --json it prints one JSON object each second.",
		Example: "  chunkpay seed --account alice --upload-mbit 50 --cache-mib 512",
		GroupID: groupVideo,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSeed(command, &flags, settings) },
	}
	flags.addPeerFlags(command)
	set := command.Flags()
	set.StringVar(&flags.titleURL, "titles-url", "", "URL of the directory that holds a directory for each title, with any signed query (default: the cluster's origin)")
	set.IntVar(&settings.MaxTitles, "max-titles", 4, fmt.Sprintf("titles served at once, 1 to %d; each has its own gateway connection", seed.MaxTitles))
	set.BoolVar(&settings.ServeEarlierTitles, "earlier-titles", false, "also serve what the watch command has cached, which shows those titles' viewers that it was watched here")
	addJSONFlag(command)
	return command
}

func runSeed(command *cobra.Command, flags *watchFlags, settings seed.Settings) error {
	defer handleTerminalLoss(command)()
	if !(flags.uploadMbit > 0) || flags.cacheMiB < 32 || settings.MaxTitles < 1 || settings.MaxTitles > seed.MaxTitles {
		return fmt.Errorf("--upload-mbit is %v, --cache-mib %d and --max-titles %d; expected above 0, at least 32, and 1 to %d",
			flags.uploadMbit, flags.cacheMiB, settings.MaxTitles, seed.MaxTitles)
	}
	if flags.gatewayURL != "" && flags.titleURL == "" {
		return errors.New("--gateway-url needs --titles-url")
	}
	// The options of a viewer of any one title name the directories that hold them all.
	const anyTitle = "seed"
	options, err := flags.buildOptions(command, anyTitle)
	if err != nil {
		return err
	}
	if flags.titleURL == "" {
		options.TitleURL = strings.TrimSuffix(options.TitleURL, anyTitle+"/")
	}
	cacheRoot := filepath.Dir(options.CacheDirectory)
	settings.UploadBitsPerSecond, settings.CacheSize = options.Peer.Settings.UploadBitsPerSecond, options.Peer.Settings.CacheSize
	settings.MonthlyUploadLimit = options.Peer.Settings.MonthlyUploadLimit
	seeder, err := watch.StartSeeder(watch.SeederOptions{
		TitlesURL: options.TitleURL, PublisherKeys: options.PublisherKeys, Peer: options.Peer, Settings: settings,
		WalletDirectory: flags.accountDirectory, CacheDirectory: flags.accountDirectory,
	})
	if err != nil {
		return err
	}
	// The tokens of titles that are not being served need a connection of their own.
	var redeemer atomic.Pointer[client.Client]
	collector := watch.StartWalletCollector(flags.accountDirectory, func() (*client.Client, error) {
		connection, err := watch.Connect(*options.Peer.Client, filepath.Join(flags.accountDirectory, "seed.wallet"))
		if err == nil {
			redeemer.Store(connection.Client())
		}
		return redeemer.Load(), err
	}, slog.Default())
	readStatistics := func() seed.Statistics {
		statistics := seeder.Statistics()
		if started := redeemer.Load(); started != nil {
			stats := started.Stats()
			statistics.Lost, statistics.Unknown = statistics.Lost+uint64(stats.CreditLost), statistics.Unknown+uint64(stats.CreditUnknown)
		}
		return statistics
	}
	ctx, interval := command.Context(), seedTextInterval
	if settings.ServeEarlierTitles {
		seeder.ServeCachedTitles(ctx, cacheRoot)
	}
	if command.Flag("json").Value.String() == "true" {
		interval = time.Second
	}
	line := printSeedStatus(command, readStatistics(), "")
	for sleep.For(ctx, interval) == nil {
		line = printSeedStatus(command, readStatistics(), line)
	}
	closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), watchCloseTimeout)
	defer cancel()
	collector.Stop(closeContext)
	closeErr := seeder.Close(closeContext)
	if started := redeemer.Load(); started != nil {
		closeErr = errors.Join(closeErr, started.Close(closeContext))
	}
	logCloseError(closeErr)
	printSeedStatus(command, readStatistics(), line)
	return nil
}

// printSeedStatus prints a JSON object, or a line of text unless it equals previousLine.
func printSeedStatus(command *cobra.Command, statistics seed.Statistics, previousLine string) (line string) {
	if command.Flag("json").Value.String() == "true" {
		_ = json.NewEncoder(command.OutOrStdout()).Encode(statistics) // A closed output does not stop seeding.
		return ""
	}
	titles := "waiting for a title that lacks uploaders"
	if len(statistics.Titles) > 0 {
		titles = fmt.Sprintf("serving %s to %d peers", strings.Join(statistics.Titles, ", "), statistics.DownloaderCount)
	} else if command.Context().Err() != nil {
		titles = "stopped"
	}
	line = fmt.Sprintf("%s | MB: fetched %.1f, uploaded %.1f | earned %d", titles, float64(statistics.FetchedBytes)/1e6, float64(statistics.UploadedBytes)/1e6, statistics.Earned)
	line += formatDroppedEarnings(statistics.Lost, statistics.Unknown)
	if line != previousLine {
		fmt.Fprintln(command.OutOrStdout(), line)
	}
	return line
}
