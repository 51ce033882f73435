// Package watch runs a native peer behind a loopback HTTP server, so that any
// HLS player can play a title through it.
package watch

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/diskstore"
	"github.com/novellastream/chunkpay/peer/playback"
)

const (
	manifestTimeout = 30 * time.Second
	// originConnectionCount covers the peer's prefetches and a player's parallel tracks.
	originConnectionCount = 8
)

// Options configures a Viewer.
type Options struct {
	Name string
	// TitleURL is the title's directory on the origin.
	TitleURL      string
	PublisherKeys []ed25519.PublicKey
	// CacheDirectory must not be shared with another title or process.
	CacheDirectory string
	// Entitlement is nil for a viewer without premium renditions.
	Entitlement *payword.Entitlement
	// Peer configures the peer, except for its Title and Store.
	Peer peer.Config
}

// Viewer is a running peer. The caller must close its Peer.
type Viewer struct {
	playback.Files
	source      manifest.Source
	entitlement *payword.Entitlement
	logger      *slog.Logger
}

// Start verifies the title's manifest and starts the peer. It does not wait for a gateway.
func Start(ctx context.Context, options Options) (*Viewer, error) {
	viewer := &Viewer{entitlement: options.Entitlement, logger: cmp.Or(options.Peer.Logger, slog.Default())}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = originConnectionCount
	var err error
	if viewer.source, err = httpsource.New(&http.Client{Transport: transport}, options.TitleURL, viewer.addEntitlement); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	if viewer.Title, err = manifest.Open(ctx, viewer.source, options.Name, options.PublisherKeys); err != nil {
		return nil, err
	}
	config := options.Peer
	config.Title = viewer.Title
	if config.Store, err = diskstore.Open(options.CacheDirectory, viewer.Title.ID()); err != nil {
		return nil, fmt.Errorf("open the cache: %w", err)
	}
	if viewer.Peer, err = peer.New(config); err != nil {
		return nil, err
	}
	if viewer.isEntitled() {
		viewer.Peer.SetEntitlement(*options.Entitlement)
	}
	return viewer, nil
}

// FormatEntryURL returns the URL of the top playlist on the server at baseURL.
func (v *Viewer) FormatEntryURL(baseURL string) string {
	return baseURL + (&url.URL{Path: "/" + v.Title.Entry()}).EscapedPath()
}

func (v *Viewer) isEntitled() bool {
	return v.entitlement != nil && time.Now().Unix() < v.entitlement.ExpiresAt
}

// addEntitlement appends to the query without encoding it again, which could
// invalidate a CDN's signature.
func (v *Viewer) addEntitlement(request *http.Request) {
	if !v.isEntitled() {
		return
	}
	text, _ := v.entitlement.MarshalText() // It cannot fail.
	if request.URL.RawQuery != "" {
		request.URL.RawQuery += "&"
	}
	request.URL.RawQuery += manifest.EntitlementParameter + "=" + string(text)
}
