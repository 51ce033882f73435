package watch

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
)

// Carrier is the part of a request in which the entitlement reaches the origin.
type Carrier string

// The carriers. A header or a cookie leaves a signed URL unchanged.
const (
	CarrierQuery  Carrier = "query"
	CarrierHeader Carrier = "header"
	CarrierCookie Carrier = "cookie"
)

const (
	// entitlementReadInterval is the least time between two reads from the ledger.
	entitlementReadInterval = 10 * time.Second
	// renewalMargin is how long before its expiry an entitlement in use is read again.
	renewalMargin = 30 * time.Second
)

type entitlementHolder struct {
	carrier Carrier
	current atomic.Pointer[payword.Entitlement]
	// readRequests holds a signal if the player has needed an entitlement that is absent or about to expire.
	readRequests chan struct{}
}

func newEntitlementHolder(initial *payword.Entitlement, carrier Carrier) (*entitlementHolder, error) {
	holder := &entitlementHolder{carrier: cmp.Or(carrier, CarrierQuery), readRequests: make(chan struct{}, 1)}
	if !slices.Contains([]Carrier{CarrierQuery, CarrierHeader, CarrierCookie}, holder.carrier) {
		return nil, fmt.Errorf("entitlement carrier is %q, expected query, header or cookie", carrier)
	}
	holder.current.Store(initial)
	return holder, nil
}

// getValid returns the entitlement, or nil if there is none that has not expired.
func (h *entitlementHolder) getValid() *payword.Entitlement {
	entitlement := h.current.Load()
	if entitlement == nil || time.Now().Add(renewalMargin).Unix() >= entitlement.ExpiresAt {
		select {
		case h.readRequests <- struct{}{}:
		default:
		}
	}
	if entitlement == nil || time.Now().Unix() >= entitlement.ExpiresAt {
		return nil
	}
	return entitlement
}

// SetEntitlement unlocks premium renditions, unless the current entitlement lasts longer.
func (v *Viewer) SetEntitlement(entitlement payword.Entitlement) {
	if entitlement.ExpiresAt <= time.Now().Unix() {
		return
	}
	for current := v.entitlements.current.Load(); current == nil || current.ExpiresAt < entitlement.ExpiresAt; current = v.entitlements.current.Load() {
		if v.entitlements.current.CompareAndSwap(current, &entitlement) {
			v.Peer.SetEntitlement(entitlement)
		}
	}
}

// refreshEntitlement reads the account's entitlement whenever the player needs
// one, so that a purchase on another device counts. Playback never waits for it.
func (v *Viewer) refreshEntitlement(ctx context.Context) {
	if v.Client() == nil || !slices.ContainsFunc(v.Title.Tracks(), func(track manifest.Track) bool { return track.Premium }) {
		return
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-v.entitlements.readRequests:
			if state, err := v.Client().GetEntitlement(ctx); err == nil {
				v.SetEntitlement(state.Entitlement)
			}
			_ = sleep.For(ctx, entitlementReadInterval) // The loop's condition handles the error.
		}
	}
}

// isLocked reports whether name is a premium rendition that the viewer may not play.
func (v *Viewer) isLocked(name string) bool {
	return slices.ContainsFunc(v.Title.Tracks(), func(track manifest.Track) bool { return track.Premium && track.Name == name }) &&
		v.entitlements.getValid() == nil
}

// findLockedRepresentations returns whether each Representation of an MPD is locked. A stitcher
// renumbers periods, and its adverts reuse IDs, so there the file of the last segment decides.
func (v *Viewer) findLockedRepresentations(served *servedPlaylist) (map[*playlist.Representation]bool, error) {
	lastSegments := map[*playlist.Representation]*url.URL{}
	for _, reference := range served.References {
		if reference.Role == playlist.Segment && !reference.IsOptional {
			lastSegments[reference.Representation] = reference.URL
		}
	}
	ctx, locked := served.request.Context(), map[*playlist.Representation]bool{}
	for representation, segmentURL := range lastSegments {
		if !served.isStitched {
			name := manifest.FormatRepresentationName(served.titlePath, representation.ID)
			locked[representation] = v.isLocked(name) || v.isLocked(manifest.FormatPeriodName(name, representation.PeriodNumber))
			continue
		}
		err := retryWhileUnavailable(ctx, outageTimeout, func() error {
			isPremium, err := v.Title.IsPremiumFile(ctx, v.routes.findPath(served.finalURL.ResolveReference(segmentURL)))
			locked[representation] = isPremium && v.entitlements.getValid() == nil
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return locked, nil
}

// authorizeRequest adds the entitlement to a request for a premium file.
func (v *Viewer) authorizeRequest(request *http.Request, titlePath string) error {
	// Finding out whether a manifest page is premium could require that page.
	if v.Title == nil || titlePath == "" || strings.HasPrefix(titlePath, manifest.PageDirectory+"/") {
		return nil
	}
	if isPremium, err := v.Title.IsPremiumFile(request.Context(), titlePath); err != nil || !isPremium {
		return err
	}
	entitlement := v.entitlements.getValid()
	if entitlement == nil {
		return nil
	}
	text, _ := entitlement.MarshalText() // It cannot fail.
	switch v.entitlements.carrier {
	case CarrierHeader:
		request.Header.Set(manifest.EntitlementHeader, string(text))
	case CarrierCookie:
		request.AddCookie(&http.Cookie{Name: manifest.EntitlementCookie, Value: string(text)})
	case CarrierQuery:
		// Encoding the query again could invalidate a CDN's signature.
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&"+manifest.EntitlementParameter+"="+string(text), "&")
	}
	return nil
}
