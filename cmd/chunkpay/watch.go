package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/httpserver"
	"github.com/novellastream/chunkpay/internal/origin"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

func init() { registerCommand(newWatchCommand) }

// watchCloseTimeout bounds the last redemption. Tokens that remain stay in the wallet.
const watchCloseTimeout = 10 * time.Second

type watchFlags struct {
	account, loginToken, listen, titleURL, entitlement string
	uploadMbit                                         float64
	cacheMiB                                           uint32
	useCash, loopbackPeers                             bool
	iceServer                                          webrtc.ICEServer
	relayOnly                                          bool
}

func newWatchCommand() *cobra.Command {
	var flags watchFlags
	command := &cobra.Command{
		Use:   "watch NAME --account ACCOUNT",
		Short: "Run a peer that serves a title to a local player",
		Long: "Run a peer that serves a title's own file paths on loopback, for ffmpeg, VLC or mpv, until Ctrl-C.\n" +
			"Its wallet and cache survive a restart. With --json it prints one JSON object each second.",
		Example: "  chunkpay watch sample --account alice --listen 127.0.0.1:8090\n  mpv http://127.0.0.1:8090/master.m3u8",
		GroupID: groupVideo,
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return runWatch(command, arguments[0], &flags) },
	}
	set := command.Flags()
	set.StringVar(&flags.account, "account", "", "account that pays and earns (required)")
	set.StringVar(&flags.loginToken, "login-token", "", "the account's login token (default: signed with the cluster's login key)")
	set.StringVar(&flags.listen, "listen", "127.0.0.1:0", "loopback address for the player")
	set.StringVar(&flags.titleURL, "title-url", "", "URL of the title's directory on a CDN, with any signed query (default: the cluster's origin)")
	set.StringVar(&flags.entitlement, "entitlement", "", "entitlement to premium renditions, as printed by the spend command")
	set.Float64Var(&flags.uploadMbit, "upload-mbit", 20, "upload limit in Mbit/s; 0 switches uploading off")
	set.Uint32Var(&flags.cacheMiB, "cache-mib", 1024, "cache size in MiB")
	set.BoolVar(&flags.useCash, "use-cash", false, "pay peers with cash once allowance and promo are used up")
	set.StringSliceVar(&flags.iceServer.URLs, "ice-server", nil, "STUN or TURN server, such as stun:stun.example.com:3478 (repeatable)")
	set.StringVar(&flags.iceServer.Username, "turn-username", "", "user name for TURN servers")
	set.StringVar(&flags.iceServer.Credential, "turn-password", "", "password for TURN servers")
	set.BoolVar(&flags.relayOnly, "relay-only", false, "reach peers only through TURN, which hides this host's address")
	set.BoolVar(&flags.loopbackPeers, "loopback-peers", false, "reach only peers on this host, over loopback")
	cobra.CheckErr(command.MarkFlagRequired("account"))
	addJSONFlag(command)
	return command
}

func runWatch(command *cobra.Command, name string, flags *watchFlags) error {
	if err := manifest.ValidateName(name); err != nil {
		return err
	}
	if !httpserver.IsLoopback(flags.listen) {
		return fmt.Errorf("--listen %s is not a loopback address such as 127.0.0.1:8090; the server has no access control", flags.listen)
	}
	cluster, err := loadCluster(command)
	if err != nil {
		return err
	}
	options, err := flags.buildOptions(cluster, name)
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
	viewer, err := watch.Start(ctx, options)
	if err != nil {
		return err
	}
	served := make(chan error, 1)
	go func() { served <- httpserver.Serve(ctx, listener, viewer.NewHandler()) }()
	printer := watchPrinter{command: command, viewer: viewer, url: viewer.FormatEntryURL("http://" + listener.Addr().String())}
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
	closeCtx, cancelClose := context.WithTimeout(context.WithoutCancel(ctx), watchCloseTimeout)
	defer cancelClose()
	closeErr := viewer.Peer.Close(closeCtx)
	printer.printFinalStatus()
	if closeErr != nil {
		slog.Warn("tokens that are not redeemed stay in the wallet for the next run", "error", closeErr)
	}
	return err
}

func (f *watchFlags) buildOptions(cluster *config.Cluster, name string) (options watch.Options, err error) {
	publisherKey, err := cluster.LoadPublisherPublicKey()
	if err != nil {
		return options, err
	}
	// Each title has its own wallet, so that an account can watch several at once.
	viewerConfig, err := newViewerConfig(cluster, f.account, f.loginToken, "watch-"+name)
	if err != nil {
		return options, err
	}
	viewerConfig.UseCash = f.useCash
	viewerDirectory, err := createViewerDirectory(cluster, f.account)
	if err != nil {
		return options, err
	}
	options = watch.Options{
		Name: name, PublisherKeys: []ed25519.PublicKey{publisherKey},
		TitleURL:       cmp.Or(f.titleURL, origin.FormatTitleURL(cluster.OriginURL(), name)),
		CacheDirectory: filepath.Join(viewerDirectory, "cache", name),
		Peer: peer.Config{Client: &viewerConfig, Logger: slog.Default(), Settings: peer.Settings{
			UploadBitsPerSecond: int64(f.uploadMbit * 1e6), CacheSize: max(1, int64(f.cacheMiB)<<20),
		}},
	}
	if f.entitlement != "" {
		options.Entitlement = new(payword.Entitlement)
		if err := options.Entitlement.UnmarshalText([]byte(f.entitlement)); err != nil {
			return options, err
		}
	}
	transportConfig := webrtc.Config{RelayOnly: f.relayOnly}
	if len(f.iceServer.URLs) > 0 {
		transportConfig.ICEServers = []webrtc.ICEServer{f.iceServer}
	}
	if f.loopbackPeers {
		transportConfig.Scope = webrtc.ScopeLoopback
	} else if slices.ContainsFunc(cluster.ListPublicAddresses(), httpserver.IsLoopback) {
		transportConfig.Scope = webrtc.ScopeAll
	}
	transport := webrtc.New(transportConfig)
	options.Peer.Transports = []peer.Transport{transport}
	return options, transport.Validate()
}

// watchStatus is one line of output. Spent and Earned are in micro-credits.
type watchStatus struct {
	URL           string `json:"url"`
	Connected     bool   `json:"connected"`
	PeerCount     int    `json:"peers"`
	PeerBytes     int64  `json:"peer_bytes"`
	OriginBytes   int64  `json:"origin_bytes"`
	UploadedBytes int64  `json:"uploaded_bytes"`
	Spent         uint64 `json:"spent"`
	Earned        uint64 `json:"earned"`
}

// watchPrinter rewrites one line on a terminal, and otherwise prints a line for each change.
type watchPrinter struct {
	command  *cobra.Command
	viewer   *watch.Viewer
	url      string
	previous watchStatus
}

func (p *watchPrinter) isJSON() bool { return p.command.Flag("json").Value.String() == "true" }

func (p *watchPrinter) isRewritingLine() bool {
	return !p.isJSON() && term.IsTerminal(int(os.Stdout.Fd()))
}

func (p *watchPrinter) printStatus() {
	statistics, output := p.viewer.Peer.Statistics(), p.command.OutOrStdout()
	status := watchStatus{
		p.url, p.viewer.Peer.Client().Connected(), statistics.UploaderCount + statistics.DownloaderCount,
		statistics.PeerBytes, statistics.OriginBytes, statistics.UploadedBytes, statistics.Spent, statistics.Earned,
	}
	if p.isJSON() {
		_ = json.NewEncoder(output).Encode(status) // A closed output does not stop playback.
		return
	}
	if p.previous.URL == "" {
		fmt.Fprintf(output, "Play %s\n", p.url)
	}
	peers := "no gateway"
	if status.Connected {
		peers = fmt.Sprintf("%d peers", status.PeerCount)
	}
	line := fmt.Sprintf("%s | MB: peer %.1f, origin %.1f, uploaded %.1f | spent %d, earned %d",
		peers, float64(status.PeerBytes)/1e6, float64(status.OriginBytes)/1e6, float64(status.UploadedBytes)/1e6, status.Spent, status.Earned)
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
