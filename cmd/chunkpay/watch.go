package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
)

func init() { registerCommand(newWatchCommand) }

// watchCloseTimeout bounds the last redemption. Tokens that remain stay in the wallet.
const watchCloseTimeout = 10 * time.Second

func newWatchCommand() *cobra.Command {
	var flags watchFlags
	var nextTitles []string
	command := &cobra.Command{
		Use:   "watch NAME --account ACCOUNT",
		Short: "Run a peer that serves a title to a local player",
		Long: "Run a peer that serves an HLS or DASH title's own file paths on loopback, for ffmpeg, VLC or mpv, until Ctrl-C.\n" +
			"Its wallet and cache survive a restart. With --json it prints one JSON object each second.",
		Example: "  chunkpay watch sample --account alice --listen 127.0.0.1:8090\n  mpv http://127.0.0.1:8090/master.m3u8",
		GroupID: groupVideo,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWatch(command, arguments[0], nextTitles, &flags)
		},
	}
	flags.addTo(command)
	command.Flags().StringArrayVar(&nextTitles, "next", nil, "a title that follows, as `NAME[=URL]`, which keeps the peers; it starts when the player opens its URL (repeatable)")
	addJSONFlag(command)
	return command
}

func runWatch(command *cobra.Command, name string, nextTitles []string, flags *watchFlags) error {
	defer handleTerminalLoss(command)()
	if err := manifest.ValidateName(name); err != nil {
		return err
	}
	if !httpserver.IsLoopback(flags.listen) {
		return fmt.Errorf("--listen %s is not a loopback address such as 127.0.0.1:8090; the server has no access control", flags.listen)
	}
	options, err := flags.buildOptions(command, name)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", flags.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	// The handshake and the login overlap the load of the manifest.
	// Each title has its own wallet, so that an account can watch several at once.
	connection, err := watch.Connect(*options.Peer.Client, filepath.Join(flags.accountDirectory, "watch-"+name+".wallet"))
	if err != nil {
		return err
	}
	defer connection.Client().Abort()
	options.Peer.Client, options.Peer.Connection = nil, connection
	titles, err := listWatchTitles(command, flags, options, nextTitles)
	if err != nil {
		return err
	}
	series, err := watch.StartSeries(ctx, titles)
	if err != nil {
		return err
	}
	collector := watch.StartWalletCollector(flags.accountDirectory, func() (*client.Client, error) { return connection.Client(), nil }, slog.Default())
	served := make(chan error, 1)
	go func() { served <- httpserver.Serve(ctx, listener, series.NewHandler()) }()
	printer := watchPrinter{command: command, series: series, baseURL: "http://" + listener.Addr().String()}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for isServing := true; isServing; {
		printer.printStatus()
		select {
		case <-ticker.C:
		case err = <-served:
			isServing = false
		}
	}
	if flags.linger && ctx.Err() != nil {
		lingerUntilSignal(series.Viewer())
	}
	closeCtx, cancelClose := context.WithTimeout(context.WithoutCancel(ctx), watchCloseTimeout)
	defer cancelClose()
	collector.Stop(closeCtx)
	closeErr := errors.Join(series.Close(closeCtx), connection.Close(closeCtx))
	printer.printFinalStatus()
	logCloseError(closeErr)
	return err
}

// lingerUntilSignal keeps viewer uploading until its periodic frame, or until a further signal.
func lingerUntilSignal(viewer *watch.Viewer) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	slog.Info("uploading for up to 55 s more; press Ctrl-C again to stop now")
	viewer.Peer.Linger(ctx)
}

// handleTerminalLoss keeps a peer's process alive until it has settled. A closed output is
// ignored, and a closed terminal stops command like Ctrl-C, unless it runs under nohup.
func handleTerminalLoss(command *cobra.Command) (stop func()) {
	signal.Ignore(syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) {
		return func() {}
	}
	ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
	command.SetContext(ctx)
	return stop
}

// logCloseError says what has become of the tokens that a peer held at its end.
func logCloseError(err error) {
	if errors.Is(err, client.ErrEarningsLost) || errors.Is(err, client.ErrEarningsUnknown) {
		slog.Warn("some earnings are lost, or may be", "error", err)
	} else if err != nil {
		slog.Warn("tokens that are not redeemed stay in the wallet for the next run", "error", err)
	}
}

// formatDroppedEarnings returns the end of a status line.
func formatDroppedEarnings(lost, unknown uint64) (text string) {
	if lost > 0 {
		text += fmt.Sprintf(", lost %d", lost)
	}
	if unknown > 0 {
		text += fmt.Sprintf(", unknown %d", unknown)
	}
	return text
}

// watchStatus is one line of output.
type watchStatus struct {
	URL string `json:"url"`
	watch.Status
}

// watchPrinter rewrites one line on a terminal, and otherwise prints a line for each change.
type watchPrinter struct {
	command  *cobra.Command
	series   *watch.Series
	baseURL  string
	previous watchStatus
}

func (p *watchPrinter) isJSON() bool { return p.command.Flag("json").Value.String() == "true" }

func (p *watchPrinter) isRewritingLine() bool {
	return !p.isJSON() && term.IsTerminal(int(os.Stdout.Fd()))
}

func (p *watchPrinter) printStatus() {
	viewer := p.series.Viewer()
	status, output := watchStatus{viewer.FormatEntryURL(p.baseURL), viewer.GetStatus()}, p.command.OutOrStdout()
	if p.isJSON() {
		_ = json.NewEncoder(output).Encode(status) // A closed output does not stop playback.
		return
	}
	if p.previous.URL == "" {
		fmt.Fprintf(output, "Play %s\n", status.URL)
		for _, url := range p.series.ListNextURLs(p.baseURL) {
			fmt.Fprintf(output, "Then %s\n", url)
		}
	}
	peers := "no gateway"
	if status.Connected {
		peers = fmt.Sprintf("%d peers", status.PeerCount)
	}
	line := fmt.Sprintf("%s | MB: peer %.1f, origin %.1f, uploaded %.1f | spent %d, earned %d",
		peers, float64(status.PeerBytes)/1e6, float64(status.OriginBytes)/1e6, float64(status.UploadedBytes)/1e6, status.Spent, status.Earned)
	line += formatDroppedEarnings(status.Lost, status.Unknown)
	if p.isRewritingLine() {
		fmt.Fprintf(output, "\r%-79s", line)
	} else if status != p.previous {
		fmt.Fprintln(output, line)
	}
	p.previous = status
}

func (p *watchPrinter) printFinalStatus() {
	if p.printStatus(); p.isRewritingLine() {
		fmt.Fprintln(p.command.OutOrStdout())
	}
}
