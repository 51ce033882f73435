package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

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
	// entitlementReadInterval is the least time between two background reads from the ledger.
	entitlementReadInterval = 10 * time.Second
	// maxRefusalAge is how long after the end of a read its result may lock a rendition. It lets the
	// renditions and segments of one playlist share a read.
	maxRefusalAge = 200 * time.Millisecond
	// renewalMargin is how long before its expiry an entitlement in use is read again.
	renewalMargin = 30 * time.Second
	// entitlementWaitTimeout is how long after its start a read may delay the player.
	entitlementWaitTimeout = 2 * time.Second
)

type entitlementHolder struct {
	carrier Carrier
	// guardedPaths holds the manifest paths that the CDN has refused without the entitlement, and not with it.
	guardedPaths sync.Map

	mutex   sync.Mutex
	current *payword.Entitlement
	// isConfirmed is set if the ledger has returned current although it has expired by the device's clock.
	isConfirmed bool
	// readStartedAt is zero before the first read. readDone is closed at the end of that read, and then nil.
	readStartedAt time.Time
	readDone      chan struct{}
	readEndedAt   time.Time
	hasRead       bool
}

func newEntitlementHolder(carrier Carrier) (*entitlementHolder, error) {
	holder := &entitlementHolder{carrier: cmp.Or(carrier, CarrierQuery)}
	if !slices.Contains([]Carrier{CarrierQuery, CarrierHeader, CarrierCookie}, holder.carrier) {
		return nil, fmt.Errorf("entitlement carrier is %q, expected query, header or cookie", carrier)
	}
	return holder, nil
}

// SetEntitlement unlocks premium renditions, unless the current entitlement lasts longer, or as long with a newer key.
func (v *Viewer) SetEntitlement(entitlement payword.Entitlement) {
	h := v.entitlements
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := cmp.Or(h.current, new(payword.Entitlement)); cmp.Or(cmp.Compare(entitlement.ExpiresAt, current.ExpiresAt), cmp.Compare(entitlement.KeyID, current.KeyID)) > 0 {
		// If the device's clock says that it has expired, the next use asks the ledger.
		h.current, h.isConfirmed, h.hasRead = &entitlement, false, h.hasRead && time.Now().Unix() < entitlement.ExpiresAt
		v.Peer.SetEntitlement(entitlement)
	}
}

// getEntitlement returns the entitlement, or nil if there is none that has not expired. It reads the ledger
// in the background while there is none or it is about to expire, so that a purchase on another device counts.
// It waits briefly only for the first read, and for the one that shows whether the device's clock is fast.
func (v *Viewer) getEntitlement(ctx context.Context) *payword.Entitlement {
	h, now := v.entitlements, time.Now()
	h.mutex.Lock()
	isValid := h.isValidLocked(now)
	isUndecided := !isValid && (!h.hasRead || h.current != nil)
	needsRead := h.current == nil || now.Add(renewalMargin).Unix() >= h.current.ExpiresAt
	h.mutex.Unlock()
	if isUndecided {
		v.waitForEntitlementRead(ctx, 0)
	} else if needsRead {
		v.startEntitlementRead(entitlementReadInterval)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isValidLocked(time.Now()) {
		return nil
	}
	return h.current
}

// lacksEntitlement reports whether premium renditions are locked. A player keeps that answer for its whole
// playback, so it follows a new read, which shows a purchase by another process or device.
func (v *Viewer) lacksEntitlement(ctx context.Context) bool {
	h := v.entitlements
	h.mutex.Lock()
	isStale := !h.isValidLocked(time.Now()) && time.Since(h.readEndedAt) > maxRefusalAge
	h.mutex.Unlock()
	if isStale {
		v.waitForEntitlementRead(ctx, 0)
	}
	return v.getEntitlement(ctx) == nil
}

func (h *entitlementHolder) isValidLocked(now time.Time) bool {
	return h.current != nil && (h.isConfirmed || now.Unix() < h.current.ExpiresAt)
}

// startEntitlementRead starts a read, unless one is in progress or has started within minInterval.
func (v *Viewer) startEntitlementRead(minInterval time.Duration) {
	h := v.entitlements
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.readDone != nil || time.Since(h.readStartedAt) < minInterval ||
		v.Client() == nil || !slices.ContainsFunc(v.Title.Tracks(), func(track manifest.Track) bool { return track.Premium }) {
		return
	}
	h.readStartedAt, h.readDone = time.Now(), make(chan struct{})
	go func() {
		state, err := v.Client().GetEntitlement(v.lifetime)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		close(h.readDone)
		h.readDone, h.readEndedAt, h.hasRead = nil, time.Now(), true
		switch isCurrent := h.current == nil || h.current.ExpiresAt <= state.ExpiresAt; {
		case err == nil && isCurrent && state.Entitlement.ExpiresAt != 0:
			// At an equal expiry, it replaces one whose key has been retired.
			h.current, h.isConfirmed = &state.Entitlement, time.Now().Unix() >= state.ExpiresAt
			v.Peer.SetEntitlement(state.Entitlement)
		case err == nil && isCurrent, !h.isValidLocked(time.Now()):
			h.current, h.isConfirmed = nil, false
		}
	}()
}

// waitForEntitlementRead is startEntitlementRead, and waits for at most entitlementWaitTimeout from the start of the read.
func (v *Viewer) waitForEntitlementRead(ctx context.Context, minInterval time.Duration) {
	v.startEntitlementRead(minInterval)
	h := v.entitlements
	h.mutex.Lock()
	done, deadline := h.readDone, h.readStartedAt.Add(entitlementWaitTimeout)
	h.mutex.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		case <-time.After(time.Until(deadline)):
		}
	}
}

// isLocked reports whether name is a premium rendition that the viewer may not play.
func (v *Viewer) isLocked(ctx context.Context, name string) bool {
	return v.isPremiumTrack(name) && v.lacksEntitlement(ctx)
}

func (v *Viewer) isPremiumTrack(name string) bool {
	return slices.ContainsFunc(v.Title.Tracks(), func(track manifest.Track) bool { return track.Premium && track.Name == name })
}

// findLockedRepresentations returns whether each Representation of an MPD is locked. A stitcher
// renumbers periods, and its adverts reuse IDs, so there any premium segment decides.
func (v *Viewer) findLockedRepresentations(served *servedPlaylist) (locked map[*playlist.Representation]bool, err error) {
	ctx, locked := served.request.Context(), map[*playlist.Representation]bool{}
	for _, reference := range served.References {
		representation := reference.Representation
		switch isLocked, isKnown := locked[representation]; {
		case reference.Role != playlist.Segment || reference.IsOptional || isLocked:
		case served.isStitched:
			if locked[representation], err = v.isLockedFile(ctx, v.routes.findPath(served.finalURL.ResolveReference(reference.URL))); err != nil {
				return nil, err
			}
		case !isKnown:
			name := manifest.FormatRepresentationName(served.titlePath, representation.ID)
			locked[representation] = v.isLocked(ctx, name) || v.isLocked(ctx, manifest.FormatPeriodName(name, representation.PeriodNumber))
		}
	}
	return locked, nil
}

// checkStitchedRendition fails if an HLS playlist is that of a locked rendition. A stitcher chooses its URL,
// so any premium segment decides.
func (v *Viewer) checkStitchedRendition(served *servedPlaylist) error {
	for _, reference := range served.References {
		if titlePath := v.routes.findPath(served.finalURL.ResolveReference(reference.URL)); titlePath != "" && reference.Role == playlist.Segment && !reference.IsPlaceholder {
			if isLocked, err := v.isLockedFile(served.request.Context(), titlePath); isLocked {
				return newLockedError(titlePath)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *Viewer) isLockedFile(ctx context.Context, titlePath string) (isLocked bool, err error) {
	err = retryWhileUnavailable(ctx, outageTimeout, func() error {
		isPremium, err := v.Title.IsPremiumFile(ctx, titlePath)
		isLocked = isPremium && v.lacksEntitlement(ctx)
		return err
	})
	return isLocked, err
}

func newLockedError(titlePath string) error {
	return fmt.Errorf("%s belongs to a premium rendition, which needs an entitlement that has not expired: %w", titlePath, manifest.ErrForbidden)
}

// repeatWithEntitlement runs read, which the CDN has refused, so that its requests for titlePath have the entitlement
// unless that is a free rendition's. A CDN may guard the whole directory of a premium rendition, with its playlist and init section.
func (v *Viewer) repeatWithEntitlement(titlePath string, read func() error) error {
	v.entitlements.guardedPaths.Store(titlePath, true)
	err := read()
	if errors.Is(err, manifest.ErrForbidden) {
		v.entitlements.guardedPaths.Delete(titlePath)
	}
	return err
}

// authorizeRequest adds the entitlement to a request for a premium or guarded file.
func (v *Viewer) authorizeRequest(request *http.Request, titlePath string) error {
	// Finding out whether a manifest page is premium could require that page.
	if v.Title == nil || titlePath == "" || strings.HasPrefix(titlePath, manifest.PageDirectory+"/") {
		return nil
	}
	_, isGuarded := v.entitlements.guardedPaths.Load(titlePath)
	checkPath := v.Title.IsPremiumFile
	if isGuarded {
		checkPath = v.Title.MayPremiumNeed
	}
	if needsEntitlement, err := checkPath(request.Context(), titlePath); err != nil || !needsEntitlement {
		return err
	}
	entitlement := v.getEntitlement(request.Context())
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
