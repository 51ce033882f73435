package watch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// servedPlaylist is a playlist or an MPD on its way to the player.
type servedPlaylist struct {
	*exchange
	*playlist.Document
	// finalURL is the upstream URL after redirects.
	finalURL *url.URL
	// isSigned is true if the text has been verified, and isStitched if its references must be.
	// If both are false, it is the playlist of an advert that a signed one names.
	isSigned, isStitched bool
}

// servePlaylist fetches and verifies a playlist or an MPD, learns its URLs, and
// rewrites those that would not lead the player to the file.
func (v *Viewer) servePlaylist(current *exchange) error {
	// The player may have a top playlist from before the entitlement ended. Refusing the playlist,
	// rather than the first segment, makes ffmpeg skip the rendition and play the others.
	if v.isLocked(current.request.Context(), current.titlePath) {
		return newLockedError(current.titlePath)
	}
	served := &servedPlaylist{exchange: current}
	data, err := v.loadPlaylist(served)
	if err != nil {
		return err
	}
	if formatResourceKey(current.requested) == formatResourceKey(v.entryURL) {
		v.routes.recordEntry()
	}
	name := httpsource.DescribeURL(served.finalURL)
	served.Document, err = playlist.Parse(name, data, playlist.Environment{Imports: current.imports, Query: served.finalURL.Query()})
	switch {
	case err != nil:
		return err
	case served.IsMPD() && path.Dir(name) != path.Dir(httpsource.DescribeURL(current.requested)):
		// The relative URLs of an MPD are not rewritten, so the player must follow the redirect too.
		moved := current.resource
		moved.role, moved.isUnknown = playlist.Rendition, false
		if err := v.addResource(current.request.Context(), served.finalURL, moved); err != nil {
			return err
		}
		location := served.localRoot + v.routes.formatLocalURI(served.finalURL)
		v.routes.saveRoutes()
		http.Redirect(current.writer, current.request, location, http.StatusFound)
		return nil
	default:
		if data, err = v.rewritePlaylist(served, data); err == nil && served.isStitched {
			data, err = v.restrictPlaylist(served, data)
		}
		if err != nil {
			return err
		}
	}
	v.routes.saveRoutes()
	contentType := origin.FindContentType(".m3u8")
	if served.IsMPD() {
		contentType = origin.FindContentType(".mpd")
	}
	current.serveContent(contentType, bytes.NewReader(manifest.TrimByteOrderMark(data)))
	return nil
}

func (v *Viewer) loadPlaylist(served *servedPlaylist) (data []byte, err error) {
	ctx, candidates := served.request.Context(), []*url.URL{served.upstream}
	if v.stitching == nil && served.titlePath != "" {
		v.PrefetchTrack(ctx, served.titlePath)
		v.routes.setRequestedURL(served.titlePath, served.upstream)
		candidates = v.routes.listCandidates(served.titlePath)
	}
	if data, served.finalURL, err = v.fetchText(served.exchange, candidates, outageTimeout, manifest.MaxPlaylistSize); err != nil {
		return data, err
	}
	if served.isStitched = v.stitching != nil; served.isStitched {
		return data, nil
	}
	err = retryWhileUnavailable(ctx, outageTimeout, func() error { return v.Title.VerifyFile(ctx, served.titlePath, data) })
	if errors.Is(err, manifest.ErrNotListed) && served.mayBeUnlisted {
		return data, nil
	}
	served.isSigned = err == nil
	return data, err
}

// rewritePlaylist returns data itself if no URI has to change.
func (v *Viewer) rewritePlaylist(served *servedPlaylist, data []byte) ([]byte, error) {
	name := httpsource.DescribeURL(served.finalURL)
	if served.isStitched && served.IsLive && served.IsMPD() {
		return nil, fmt.Errorf("%s is a live MPD, whose segments cannot be checked", name)
	}
	if served.isStitched {
		if err := served.CheckUnambiguous(name); err != nil {
			return nil, err
		}
	}
	uris, fileURLs := map[*playlist.Reference]string{}, map[string]*url.URL{}
	premiumPlaylists := map[*playlist.Reference]bool{}
	isChanged := len(served.Variables) > 0 || served.isStitched
	hasPublishedLocation := served.isSigned && v.routes.isInTitleDirectory(served.finalURL) &&
		name == httpsource.DescribeURL(served.requested) && name == httpsource.DescribeURL(served.logicalURL)
	for index := range served.References {
		reference := &served.References[index]
		if hasPublishedLocation && isPlainSegment(reference) {
			continue
		}
		for _, alternative := range reference.Alternatives {
			if _, err := v.recordReference(served, alternative, reference); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", name, reference.Line, err)
			}
		}
		learned, err := v.recordReference(served, reference.URL, reference)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", name, reference.Line, err)
		}
		target := served.finalURL.ResolveReference(reference.URL)
		if learned.titlePath != "" && reference.Role != playlist.Rendition && !reference.IsPlaceholder && fileURLs[learned.titlePath] == nil {
			fileURLs[learned.titlePath] = target
		}
		if reference.Role == playlist.Rendition && v.isPremiumTrack(learned.titlePath) {
			premiumPlaylists[reference] = true
		}
		if served.IsMPD() || !playlist.IsHTTP(reference.URL) {
			continue
		}
		uri := v.formatPlayerURL(served, target, learned)
		// A player reads each stitched URI in the form that has been checked.
		if served.isStitched || !playlist.IsPathRelative(reference.URL) || uri != "http://"+served.request.Host+served.request.URL.ResolveReference(reference.URL).RequestURI() {
			uris[reference], isChanged = uri, true
		}
	}
	v.routes.setListedURLs(fileURLs)
	if served.IsMPD() {
		return v.rewriteMPD(served)
	}
	document := served.Document
	if len(premiumPlaylists) > 0 && v.lacksEntitlement(served.request.Context()) {
		// If no free variant could play, the player gets all, and status 403 for the premium ones.
		document, _ = served.RemovePremiumRenditions(func(reference *playlist.Reference) bool { return premiumPlaylists[reference] })
	}
	if isChanged || document != served.Document {
		data = document.RewriteHLS(func(reference *playlist.Reference) string { return cmp.Or(uris[reference], reference.URL.String()) })
	}
	return data, nil
}

func (v *Viewer) rewriteMPD(served *servedPlaylist) ([]byte, error) {
	v.hasServedMPD.Store(true)
	locked, err := v.findLockedRepresentations(served)
	if err != nil {
		return nil, err
	}
	data := served.RewriteMPD(playlist.MPDRewrite{
		URL:           served.finalURL,
		ReplaceOrigin: func(origin *url.URL) string { return served.localRoot + v.routes.formatMirrorPath(origin) },
		ReplaceURL: func(target *url.URL, role playlist.Role) string {
			return v.formatPlayerURL(served, target, resource{role: role})
		},
		IsRemoved: func(representation *playlist.Representation) bool { return locked[representation] },
	})
	return data, nil
}

// restrictPlaylist returns the form of a rewritten, stitched document that the player gets.
func (v *Viewer) restrictPlaylist(served *servedPlaylist, data []byte) ([]byte, error) {
	if !served.IsMPD() {
		if err := v.checkStitchedRendition(served); err != nil {
			return nil, err
		}
	}
	// A byte range could cut the stitcher's own media out of the text.
	served.request.Header.Del("Range")
	data, err := playlist.Restriction{
		Name:          httpsource.DescribeURL(served.finalURL),
		IsAllowedHost: func(target *url.URL) bool { return target.Host == served.request.Host || v.stitching.isAdvert(target) },
	}.Apply(data)
	if err != nil {
		return nil, err
	}
	return v.replaceStitchedKeys(served, data)
}

// isPlainSegment reports whether the route table needs no entry for a reference of a
// playlist in the title's directory: the manifest path alone gives its URL.
func isPlainSegment(reference *playlist.Reference) bool {
	target := reference.URL
	return reference.Role == playlist.Segment && !reference.IsPlaceholder && reference.Alternatives == nil && playlist.IsPathRelative(target) &&
		target.RawQuery == "" && target.RawPath == "" && !strings.Contains(target.Path, "..")
}
