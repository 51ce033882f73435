package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// clonedHostParameter replaces the HOST of a pathway clone. A player would apply
// HOST to the Viewer's own URLs, and so bypass it.
const clonedHostParameter = "chunkpay-host"

// steeringManifest has the fields of HLS and DASH. The player gets no other field, and none in another type.
type steeringManifest struct {
	Version                 json.Number `json:"VERSION,omitzero"`
	TTL                     json.Number `json:"TTL,omitzero"`
	ReloadURI               string      `json:"RELOAD-URI,omitzero"`
	PathwayPriority         []string    `json:"PATHWAY-PRIORITY,omitzero"`
	ServiceLocationPriority []string    `json:"SERVICE-LOCATION-PRIORITY,omitzero"`
	Clones                  []struct {
		BaseID      string         `json:"BASE-ID"`
		ID          string         `json:"ID"`
		Replacement uriReplacement `json:"URI-REPLACEMENT"`
	} `json:"PATHWAY-CLONES,omitzero"`
}

type uriReplacement struct {
	Host          string            `json:"HOST,omitzero"`
	Parameters    map[string]any    `json:"PARAMS,omitzero"`
	VariantURIs   map[string]string `json:"PER-VARIANT-URIS,omitzero"`
	RenditionURIs map[string]string `json:"PER-RENDITION-URIS,omitzero"`
}

// serveSteering relays a content steering manifest, with its URLs directed at the Viewer.
func (v *Viewer) serveSteering(current *exchange) error {
	// A player continues without its steering server, so it gets an error at once.
	data, finalURL, err := v.fetchText(current, []*url.URL{current.upstream}, time.Nanosecond, manifest.MaxPlaylistSize)
	if err != nil {
		return err
	}
	var steering steeringManifest
	if err := json.Unmarshal(manifest.TrimByteOrderMark(data), &steering); err != nil {
		return fmt.Errorf("steering manifest %s: %w", httpsource.DescribeURL(finalURL), err)
	}
	if steering.ReloadURI != "" {
		reference, err := httpsource.ParseURL(steering.ReloadURI)
		if err != nil {
			return err
		}
		target := finalURL.ResolveReference(reference)
		if err := v.addResource(current.request.Context(), target, resource{role: playlist.Steering, logicalURL: target}); err != nil {
			return err
		}
		steering.ReloadURI = current.localRoot + v.routes.formatLocalURI(target)
	}
	for index := range steering.Clones {
		v.rewriteReplacement(current.request.Context(), &steering.Clones[index].Replacement, current.localRoot)
	}
	if data, err = json.Marshal(steering); err == nil {
		v.routes.saveRoutes()
		// The text is not signed, so no range of it may serve as a segment.
		current.request.Header.Del("Range")
		current.serveContent("application/json", bytes.NewReader(data))
	}
	return err
}

func (v *Viewer) rewriteReplacement(ctx context.Context, replacement *uriReplacement, localRoot string) {
	if replacement.Host != "" {
		if replacement.Parameters == nil {
			replacement.Parameters = map[string]any{}
		}
		v.routes.addClonedHost(replacement.Host)
		replacement.Parameters[clonedHostParameter], replacement.Host = replacement.Host, ""
	}
	for _, uris := range []map[string]string{replacement.VariantURIs, replacement.RenditionURIs} {
		for id, text := range uris {
			// Without its entry, the player keeps the playlist of the original pathway.
			if target, err := httpsource.ParseURL(text); err == nil && target.Host != "" && v.recordClonedPlaylist(ctx, target) {
				uris[id] = localRoot + v.routes.formatLocalURI(target)
			} else {
				delete(uris, id)
			}
		}
	}
}

// recordClonedPlaylist reports whether target ends with the path of a media playlist, and records it as a copy.
func (v *Viewer) recordClonedPlaylist(ctx context.Context, target *url.URL) bool {
	if v.stitching != nil {
		return v.addResource(ctx, target, resource{role: playlist.Rendition, logicalURL: target, titlePath: v.routes.findPath(target)}) == nil
	}
	for _, titlePath := range playlist.ListSplits(target) {
		if original, found := v.routes.findRendition(titlePath); found {
			return v.addResource(ctx, target, original) == nil
		}
	}
	return false
}

// findRendition returns a media playlist that a served playlist has named.
func (r *routeTable) findRendition(titlePath string) (resource, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, candidate := range r.resources {
		if candidate.role == playlist.Rendition && candidate.titlePath == titlePath {
			return candidate, true
		}
	}
	return resource{}, false
}

func (r *routeTable) addClonedHost(host string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.origins[url.URL{Host: host}] = true
}

// applyClonedHost replaces clonedHostParameter in target with the host that it names.
func (r *routeTable) applyClonedHost(target *url.URL) *url.URL {
	if !strings.Contains(target.RawQuery, clonedHostParameter+"=") {
		return target
	}
	host := target.Query().Get(clonedHostParameter)
	if !r.hasOrigin(&url.URL{Host: host}) {
		return target
	}
	cloned := *target
	cloned.RawQuery = strings.Join(slices.DeleteFunc(strings.Split(target.RawQuery, "&"), func(parameter string) bool {
		return strings.HasPrefix(parameter, clonedHostParameter+"=")
	}), "&")
	// HOST normally has no port, and the URL then keeps its own.
	if cloned.Host = host; target.Port() != "" && cloned.Port() == "" {
		cloned.Host += ":" + target.Port()
	}
	return &cloned
}
