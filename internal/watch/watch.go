// Package watch runs a native peer behind a loopback HTTP server, so that any
// HLS or DASH player can play a title through it.
package watch

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/net/publicsuffix"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/diskstore"
	"github.com/novellastream/chunkpay/peer/playback"
)

const (
	manifestTimeout = 30 * time.Second
	// manifestRetryTimeout bounds the repeats of the first request for the manifest.
	manifestRetryTimeout = 3 * time.Second
	// retryDelay spaces the failures that the Source cannot see, such as a truncated playlist.
	retryDelay = 100 * time.Millisecond
)

// Options configures a Viewer.
type Options struct {
	Name string
	// TitleURL is the title's directory on the origin, or a playlist or MPD in that directory.
	TitleURL      string
	PublisherKeys []ed25519.PublicKey
	// Stitching is nil unless the playlists are rewritten for each viewer.
	Stitching *Stitching
	// CacheDirectory must not be shared with another title or process.
	CacheDirectory string
	// Entitlement may be nil. The Viewer also reads the account's own from the ledger.
	Entitlement *payword.Entitlement
	// EntitlementCarrier defaults to CarrierQuery.
	EntitlementCarrier Carrier
	// PathPrefix, such as "/secret", starts the path of every URL that the handler serves.
	PathPrefix string
	// Seeder, which may be nil, lends the chunks of the title that it holds.
	Seeder *Seeder
	// Previous, which may be nil, plays on Peer.Connection. It is handed over once the manifest has been verified.
	Previous *Viewer
	// Peer configures the peer, except for its Title and Store.
	Peer peer.Config
}

// Stitching describes playlists that the publisher did not sign, because a server
// writes them for each viewer. Each segment that they list must be a file of the
// title, which is verified, or be on an advert host.
type Stitching struct {
	// PlaylistURL is this viewer's top playlist or MPD.
	PlaylistURL string
	// BaseURLs lists further URLs of the title's directory. "*" matches any text without a slash.
	BaseURLs []string
	// AdvertHosts lists host names, in which "*" matches any text.
	AdvertHosts []string
}

// Viewer is a running peer. The caller must call Close.
type Viewer struct {
	playback.Files
	client       *http.Client
	source       *httpsource.Source
	routes       *routeTable
	stitching    *Stitching
	entryURL     *url.URL
	pathPrefix   string
	keyPrefix    string
	entitlements *entitlementHolder
	logger       *slog.Logger
	hasServedMPD atomic.Bool
	// lifetime ends with stop.
	lifetime context.Context
	stop     func()
}

// Start verifies the title's manifest and starts the peer. With a valid manifest,
// it does not wait for a gateway.
func Start(ctx context.Context, options Options) (*Viewer, error) {
	titleURL, entryURL, err := parseTitleURL(options.TitleURL)
	if err != nil {
		return nil, err
	}
	viewer := &Viewer{
		routes: newRouteTable(titleURL), stitching: options.Stitching, entryURL: entryURL, pathPrefix: options.PathPrefix,
		logger: cmp.Or(options.Peer.Logger, slog.Default()),
	}
	if viewer.entitlements, err = newEntitlementHolder(options.EntitlementCarrier); err != nil {
		return nil, err
	}
	if err := viewer.applyStitching(); err != nil {
		return nil, err
	}
	transport := newOriginTransport()
	// Some CDNs answer the first signed URL with a cookie that admits the others.
	jar, _ := cookiejar.New(&cookiejar.Options{PublicSuffixList: publicsuffix.List}) // It cannot fail.
	viewer.client = &http.Client{Transport: transport, Jar: jar}
	if viewer.source, err = httpsource.New(viewer.client, titleURL.String(), nil); err != nil {
		return nil, err
	}
	viewer.source.Locate, viewer.source.Authorize = viewer.routes.listCandidates, viewer.authorizeRequest
	var cancel context.CancelFunc
	viewer.lifetime, cancel = context.WithCancel(context.Background())
	viewer.stop = func() {
		cancel()
		viewer.source.Close()
		transport.CloseIdleConnections()
	}
	if err := viewer.startPeer(ctx, options); err != nil {
		viewer.stop()
		return nil, err
	}
	viewer.startEntitlementRead(0)
	entry := resource{role: playlist.Rendition, logicalURL: viewer.entryURL, titlePath: viewer.routes.findPath(viewer.entryURL)}
	_ = viewer.routes.addResource(viewer.entryURL, entry) // The table is empty, so nothing conflicts.
	return viewer, nil
}

// parseTitleURL returns the title's directory, and the playlist if text names one.
func parseTitleURL(text string) (directory, entry *url.URL, err error) {
	if entry, err = httpsource.ParseURL(text); err == nil && playlist.IsPath(entry.Path) {
		text = entry.ResolveReference(&url.URL{Path: "./", RawQuery: entry.RawQuery}).String()
	} else {
		entry = nil
	}
	if directory, err = httpsource.ParseDirectoryURL(text); err != nil {
		return nil, nil, fmt.Errorf("title URL: %w", err)
	}
	return directory, entry, nil
}

func (v *Viewer) applyStitching() (err error) {
	if v.stitching == nil {
		return nil
	}
	if _, err := httpsource.ParseDirectoryURL(v.stitching.PlaylistURL); err != nil {
		return fmt.Errorf("stitched playlist: %w", err)
	}
	v.entryURL, _ = httpsource.ParseURL(v.stitching.PlaylistURL) // It has just been parsed.
	for _, text := range v.stitching.BaseURLs {
		base, err := httpsource.ParseDirectoryURL(text)
		if err != nil {
			return fmt.Errorf("base URL: %w", err)
		}
		v.routes.basePatterns = append(v.routes.basePatterns, httpsource.DescribeURL(base))
	}
	for _, pattern := range v.stitching.AdvertHosts {
		if _, err := path.Match(pattern, ""); err != nil || pattern != path.Base(pattern) {
			return fmt.Errorf("advert host %q is not a host name such as ads.example.com or *.example.com", pattern)
		}
	}
	return nil
}

func (v *Viewer) startPeer(ctx context.Context, options Options) error {
	if os.MkdirAll(options.CacheDirectory, 0o700) == nil {
		v.source.SpoolDirectory = options.CacheDirectory
	}
	if v.stitching != nil {
		v.keyPrefix = loadKeyPrefix(options.CacheDirectory)
	}
	title, err := v.openTitle(ctx, options)
	if err != nil {
		return err
	}
	v.routes.addSignedBases(title.ListBaseURLs())
	v.routes.loadRoutes(options.CacheDirectory, title.ID(), v.stitching != nil)
	if v.Title = title; v.entryURL == nil {
		v.entryURL = httpsource.JoinPath(v.routes.titleURL, title.Entry())
	}
	config := options.Peer
	config.Title = title
	if store, err := diskstore.Open(options.CacheDirectory, title.ID()); err != nil {
		v.logger.Warn("the cache directory is unusable, so the cache is in memory", "error", err)
	} else if config.Store = store; options.Seeder != nil {
		config.Store = options.Seeder.OverlayStore(title, store)
	}
	if options.Previous != nil {
		options.Previous.handOver()
	}
	if v.Peer, err = peer.New(config); err != nil {
		return err
	}
	v.Monitor = playback.NewMonitor(title, v.Peer.ReportPlayback)
	if options.Entitlement != nil {
		v.SetEntitlement(*options.Entitlement)
	}
	return nil
}

// openTitle repeats its request for a few seconds only, since a mistyped URL looks like an outage.
func (v *Viewer) openTitle(ctx context.Context, options Options) (title *manifest.Title, err error) {
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	err = retryWhileUnavailable(ctx, manifestRetryTimeout, func() (err error) {
		title, err = manifest.Open(ctx, v.source, options.Name, options.PublisherKeys)
		return err
	})
	return title, err
}

// FormatEntryURL returns the URL of the top playlist on the server at baseURL.
func (v *Viewer) FormatEntryURL(baseURL string) string {
	entry := *v.entryURL
	// The handler adds the title's query again, so that no signature is printed.
	if entry.RawQuery == v.routes.titleURL.RawQuery && v.routes.isInTitleDirectory(&entry) {
		entry.RawQuery = ""
	}
	return baseURL + v.pathPrefix + v.routes.formatLocalURI(&entry)
}

// Client returns the gateway client, or nil if there is none.
func (v *Viewer) Client() *client.Client { return v.Peer.Client() }

// Status is a snapshot of a Viewer. Spent, Earned, Lost and Unknown are in micro-credits.
type Status struct {
	Connected     bool   `json:"connected"`
	PeerCount     int    `json:"peers"`
	PeerBytes     int64  `json:"peer_bytes"`
	OriginBytes   int64  `json:"origin_bytes"`
	UploadedBytes int64  `json:"uploaded_bytes"`
	Spent         uint64 `json:"spent"`
	Earned        uint64 `json:"earned"`
	Lost          uint64 `json:"lost"`
	Unknown       uint64 `json:"unknown"`
	NATKind       string `json:"nat_kind"`
}

// GetStatus returns the current status. It also works after Close.
func (v *Viewer) GetStatus() Status {
	statistics := v.Peer.Statistics()
	return Status{
		Connected: v.Client() != nil && v.Client().Connected(), PeerCount: statistics.UploaderCount + statistics.DownloaderCount,
		PeerBytes: statistics.PeerBytes, OriginBytes: statistics.OriginBytes, UploadedBytes: statistics.UploadedBytes,
		Spent: statistics.Spent, Earned: statistics.Earned, Lost: statistics.Lost, Unknown: statistics.Unknown,
		NATKind: statistics.NAT.String(),
	}
}

// Close closes the Peer, which redeems the earnings, and releases the Viewer's resources.
func (v *Viewer) Close(ctx context.Context) error {
	defer v.stop()
	v.Monitor.Flush()
	return v.Peer.Close(ctx)
}

// retryWhileUnavailable repeats operation during an outage of the network or the
// origin, for at most timeout. The Source spaces the requests.
func retryWhileUnavailable(ctx context.Context, timeout time.Duration, operation func() error) error {
	_, err := retry.Do(ctx, retry.Policy{InitialDelay: retryDelay, MaxDelay: retryDelay, Timeout: timeout}, func() (struct{}, error) {
		err := operation()
		if err != nil && !errors.Is(err, manifest.ErrUnavailable) {
			err = retry.Permanent(err)
		}
		return struct{}{}, err
	})
	return err
}
