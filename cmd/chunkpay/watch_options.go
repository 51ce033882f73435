package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
	"github.com/novellastream/chunkpay/protocol"
)

// maxUploadMbit exceeds any link, and keeps the rate in bit/s far from an overflow of int64.
const maxUploadMbit = 1_000_000

// maxMonthlyUploadGB does the same for the monthly limit in bytes.
const maxMonthlyUploadGB = 1_000_000_000

type watchFlags struct {
	account, loginToken, loginTokenPath, listen string
	gatewayURL, gatewayKey                      string
	authorityPath, publisherKeys                string
	titleURL, entitlement, entitlementCarrier   string
	stitching                                   watch.Stitching
	uploadMbit, monthlyUploadGB                 float64
	cacheMiB                                    uint32
	useCash, originOnly, linger                 bool
	iceServer                                   webrtc.ICEServer
	iceServersPath                              string
	loopbackPeers, relayOnly                    bool
	// accountDirectory is set by buildOptions.
	accountDirectory string
}

func (f *watchFlags) addTo(command *cobra.Command) {
	f.addPeerFlags(command)
	set := command.Flags()
	set.StringVar(&f.listen, "listen", "127.0.0.1:0", "loopback address for the player")
	set.StringVar(&f.titleURL, "title-url", "", "URL of the title's directory, or of a playlist or MPD in it, with any signed query (default: the cluster's origin)")
	set.StringVar(&f.stitching.PlaylistURL, "stitched-url", "", "URL of an unsigned playlist or MPD that a server writes for this viewer; the title's segments are still verified")
	set.StringArrayVar(&f.stitching.BaseURLs, "base-url", nil, "with --stitched-url, another URL of the title's directory; * matches within a path segment (repeatable)")
	set.StringArrayVar(&f.stitching.AdvertHosts, "advert-host", nil, "with --stitched-url, a host whose files play unverified; * matches any text (repeatable)")
	set.StringVar(&f.entitlement, "entitlement", "", "entitlement to premium renditions, as printed by the spend command (default: read from the ledger)")
	set.StringVar(&f.entitlementCarrier, "entitlement-in", string(watch.CarrierQuery), "where requests for premium files carry the entitlement: query, header or cookie")
	set.BoolVar(&f.useCash, "use-cash", false, "pay peers with cash once allowance and promo are used up")
	set.BoolVar(&f.linger, "linger", false, "after Ctrl-C, keep uploading for up to 55 s, which spreads the exits of an audience; a second Ctrl-C ends that")
	set.BoolVar(&f.originOnly, "origin-only", false, "switch peers off, and play verified files from the origin")
}

// addPeerFlags adds the flags that a peer needs even if it plays nothing.
func (f *watchFlags) addPeerFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&f.account, "account", "", "account that pays and earns (required)")
	set.StringVar(&f.loginToken, "login-token", "", "the account's login token (default: signed with the cluster's login key)")
	set.StringVar(&f.loginTokenPath, "login-token-file", "", "`file` with the login token, which is read again when the token expires")
	set.StringVar(&f.gatewayURL, "gateway-url", "", "https URL of the service; with it, --dir needs no cluster and holds only the wallet and the cache")
	set.StringVar(&f.gatewayKey, "gateway-key", "", "the key that gateway-key prints, which saves a round trip (default: the cluster's)")
	set.StringVar(&f.authorityPath, "ca-file", "", "PEM `file` of the certificate authority of --gateway-url (default: the system's)")
	set.StringVar(&f.publisherKeys, "publisher-key", "", "the key that publish --json prints (default: the cluster's)")
	set.Float64Var(&f.uploadMbit, "upload-mbit", 20, "upload cap in Mbit/s, below which the rate follows the link; 0 switches uploading off")
	set.Float64Var(&f.monthlyUploadGB, "monthly-upload-gb", 0, "most GB that all commands with this --dir upload in a calendar month; 0 is no limit")
	set.Uint32Var(&f.cacheMiB, "cache-mib", 1024, "cache size in MiB")
	set.StringSliceVar(&f.iceServer.URLs, "ice-server", nil, "STUN or TURN server, such as stun:stun.example.com:3478 (repeatable; default: those that the gateways name)")
	set.StringVar(&f.iceServer.Username, "turn-username", "", "user name for TURN servers")
	set.StringVar(&f.iceServer.Credential, "turn-password", "", "password for TURN servers")
	set.StringVar(&f.iceServersPath, "ice-servers-file", "", "`file` with a JSON array of RTCIceServer objects, which is read again for each connection")
	set.BoolVar(&f.relayOnly, "relay-only", false, "reach peers only through TURN, which hides this host's address")
	set.BoolVar(&f.loopbackPeers, "loopback-peers", false, "reach only peers on this host, over loopback")
	cobra.CheckErr(command.MarkFlagRequired("account"))
	command.MarkFlagsMutuallyExclusive("login-token", "login-token-file")
	command.MarkFlagsMutuallyExclusive("ice-server", "ice-servers-file")
}

func (f *watchFlags) buildOptions(command *cobra.Command, name string) (options watch.Options, err error) {
	// Both comparisons are false for NaN.
	if isInRange := f.uploadMbit >= 0 && f.uploadMbit <= maxUploadMbit; !isInRange {
		return options, fmt.Errorf("--upload-mbit is %v, expected a number from 0 to %d", f.uploadMbit, maxUploadMbit)
	}
	if isInRange := f.monthlyUploadGB >= 0 && f.monthlyUploadGB <= maxMonthlyUploadGB; !isInRange {
		return options, fmt.Errorf("--monthly-upload-gb is %v, expected a number from 0 to %d", f.monthlyUploadGB, maxMonthlyUploadGB)
	}
	accountDirectory, _ := watch.CreateAccountDirectory(getDirectory(command), f.account) // Without the directory, the wallet and the cache report their own failures.
	options = watch.Options{
		Name: name, TitleURL: f.titleURL, EntitlementCarrier: watch.Carrier(f.entitlementCarrier),
		CacheDirectory: filepath.Join(accountDirectory, "cache", name),
		Peer: peer.Config{Platform: protocol.PlatformWatch, Uplink: new(peer.Uplink), Logger: slog.Default(), Settings: peer.Settings{
			MonthlyUploadLimit:  int64(math.Ceil(f.monthlyUploadGB * 1e9)),
			UploadBitsPerSecond: int64(f.uploadMbit * 1e6), CacheSize: max(1, int64(f.cacheMiB)<<20), OriginOnly: f.originOnly,
		}},
	}
	if f.stitching.PlaylistURL != "" {
		options.Stitching = &f.stitching
	} else if f.stitching.BaseURLs != nil || f.stitching.AdvertHosts != nil {
		return options, errors.New("--base-url and --advert-host need --stitched-url")
	}
	if f.publisherKeys != "" {
		if options.PublisherKeys, err = watch.ParsePublisherKeys(f.publisherKeys); err != nil {
			return options, err
		}
	}
	if f.entitlement != "" {
		options.Entitlement = new(payword.Entitlement)
		if err := options.Entitlement.UnmarshalText([]byte(f.entitlement)); err != nil {
			return options, err
		}
	}
	configureService := f.useCluster
	if f.gatewayURL != "" {
		configureService = f.useGatewayURL
	}
	gatewayAddresses, err := configureService(command, &options)
	if err != nil {
		return options, err
	}
	if f.gatewayKey != "" {
		if options.Peer.Client.GatewayKey, err = protocol.ParseGatewayKey(f.gatewayKey); err != nil {
			return options, err
		}
	}
	f.accountDirectory = accountDirectory
	watch.StoreUploadCount(options.Peer.Uplink, getDirectory(command), slog.Default())
	options.Peer.Client.UseCash, options.Peer.Client.Logger = f.useCash, slog.Default()
	if f.loginTokenPath != "" {
		options.Peer.Client.Login = f.readLoginToken
	}
	transportConfig := webrtc.Config{RelayOnly: f.relayOnly, ServiceAddresses: gatewayAddresses}
	if f.loopbackPeers {
		transportConfig.Scope = webrtc.ScopeLoopback
	} else if slices.ContainsFunc(gatewayAddresses, httpserver.IsLoopback) {
		transportConfig.Scope = webrtc.ScopeAll
	}
	transport, err := watch.NewTransport(transportConfig, f.loadICEServers, slog.Default())
	options.Peer.Transports = []peer.Transport{transport}
	return options, err
}

// useCluster completes options from the cluster directory.
func (f *watchFlags) useCluster(command *cobra.Command, options *watch.Options) (gatewayAddresses []string, err error) {
	cluster, err := loadCluster(command)
	if err != nil {
		return nil, fmt.Errorf("%w; without a cluster, pass --gateway-url", err)
	}
	if options.PublisherKeys == nil {
		key, err := cluster.LoadPublisherPublicKey()
		if err != nil {
			return nil, err
		}
		options.PublisherKeys = []ed25519.PublicKey{key}
	}
	token, err := f.readLoginToken(command.Context())
	if err != nil {
		return nil, err
	}
	viewerConfig, err := newViewerConfig(cluster, f.account, token, "watch-"+options.Name)
	options.Peer.Client, options.TitleURL = &viewerConfig, cmp.Or(f.titleURL, origin.FormatTitleURL(cluster.OriginURL(), options.Name))
	return cluster.ListPublicAddresses(), err
}

// useGatewayURL completes options from flags alone.
func (f *watchFlags) useGatewayURL(command *cobra.Command, options *watch.Options) (gatewayAddresses []string, err error) {
	token, err := f.readLoginToken(command.Context())
	if err != nil {
		return nil, err
	}
	if token == "" || f.titleURL == "" || f.publisherKeys == "" {
		return nil, errors.New("--gateway-url needs --title-url, --publisher-key, and --login-token or --login-token-file")
	}
	var authorityPEM []byte
	if f.authorityPath != "" {
		if authorityPEM, err = os.ReadFile(f.authorityPath); err != nil {
			return nil, err
		}
	}
	viewerConfig, err := watch.NewClientConfig(f.gatewayURL, authorityPEM)
	if err != nil {
		return nil, err
	}
	viewerConfig.Login, options.Peer.Client = client.StaticLogin(token), &viewerConfig
	gateway, err := url.Parse(f.gatewayURL)
	if err != nil {
		return nil, err
	}
	return []string{net.JoinHostPort(gateway.Hostname(), cmp.Or(gateway.Port(), "443"))}, nil
}

func (f *watchFlags) readLoginToken(context.Context) (string, error) {
	if f.loginTokenPath == "" {
		return f.loginToken, nil
	}
	data, err := os.ReadFile(f.loginTokenPath)
	token := strings.TrimSpace(string(manifest.TrimByteOrderMark(data)))
	if err == nil && token == "" {
		err = fmt.Errorf("--login-token-file %s is empty", f.loginTokenPath)
	}
	return token, err
}

func (f *watchFlags) loadICEServers() ([]webrtc.ICEServer, error) {
	if f.iceServer.URLs != nil {
		return []webrtc.ICEServer{f.iceServer}, nil
	}
	if f.iceServersPath == "" {
		return nil, nil
	}
	data, err := os.ReadFile(f.iceServersPath)
	if err != nil {
		return nil, err
	}
	return watch.ParseICEServers(data)
}
