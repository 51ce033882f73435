package watch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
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
	isSigned, isStitched bool
}

// servePlaylist fetches and verifies a playlist or an MPD, learns its URLs, and
// rewrites those that would not lead the player to the file.
func (v *Viewer) servePlaylist(current *exchange) error {
	// Refusing the playlist, rather than the first segment, makes ffmpeg skip the
	// rendition and play the others.
	if v.isLocked(current.titlePath) {
		return fmt.Errorf("%s is a premium rendition, which needs an entitlement that has not expired: %w", current.titlePath, manifest.ErrForbidden)
	}
	served := &servedPlaylist{exchange: current}
	data, err := v.loadPlaylist(served)
	if err != nil {
		return err
	}
	name := httpsource.DescribeURL(served.finalURL)
	served.Document, err = playlist.Parse(name, data, playlist.Environment{Imports: current.imports, Query: served.finalURL.Query()})
	switch {
	case err != nil:
		return err
	case served.IsMPD() && path.Dir(name) != path.Dir(httpsource.DescribeURL(current.requested)):
		// The relative URLs of an MPD are not rewritten, so the player must follow the redirect too.
		v.routes.addResource(served.finalURL, resource{role: playlist.Rendition, logicalURL: current.logicalURL})
		http.Redirect(current.writer, current.request, served.localRoot+v.routes.formatLocalURI(served.finalURL), http.StatusFound)
		return nil
	default:
		if data, err = v.rewritePlaylist(served, data); err != nil {
			return err
		}
	}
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
	if data, served.finalURL, err = v.fetchText(served.exchange, candidates, outageTimeout); err != nil {
		return data, err
	}
	if served.isStitched = v.stitching != nil; served.isStitched {
		return data, nil
	}
	err = retryWhileUnavailable(ctx, outageTimeout, func() error { return v.Title.VerifyFile(ctx, served.titlePath, data) })
	if errors.Is(err, manifest.ErrNotListed) && served.mayBeUnlisted {
		err = nil
	}
	served.isSigned = err == nil
	return data, err
}

// rewritePlaylist returns data itself if no URI has to change.
func (v *Viewer) rewritePlaylist(served *servedPlaylist, data []byte) ([]byte, error) {
	if served.isStitched && served.IsLive && served.IsMPD() {
		return nil, fmt.Errorf("%s is a live MPD, whose segments cannot be checked", httpsource.DescribeURL(served.finalURL))
	}
	uris, fileURLs := map[*playlist.Reference]string{}, map[string]*url.URL{}
	isChanged := len(served.Variables) > 0
	name := httpsource.DescribeURL(served.finalURL)
	hasPublishedLocation := served.isSigned && v.routes.isInTitleDirectory(served.finalURL) &&
		name == httpsource.DescribeURL(served.requested) && name == httpsource.DescribeURL(served.logicalURL)
	for index := range served.References {
		reference := &served.References[index]
		if !playlist.IsHTTP(reference.URL) || hasPublishedLocation && isPlainSegment(reference) {
			continue
		}
		for _, alternative := range reference.Alternatives {
			if _, err := v.recordReference(served, alternative, reference.Role); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", name, reference.Line, err)
			}
		}
		titlePath, err := v.recordReference(served, reference.URL, reference.Role)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", name, reference.Line, err)
		}
		target := served.finalURL.ResolveReference(reference.URL)
		if titlePath != "" && reference.Role != playlist.Rendition && fileURLs[titlePath] == nil {
			fileURLs[titlePath] = target
		}
		if served.IsMPD() {
			continue
		}
		uri := v.formatPlayerURL(served, target, reference.Role, titlePath)
		if !playlist.IsPathRelative(reference.URL) || uri != "http://"+served.request.Host+served.request.URL.ResolveReference(reference.URL).RequestURI() {
			uris[reference], isChanged = uri, true
		}
	}
	v.routes.setListedURLs(fileURLs)
	if served.IsMPD() {
		locked, err := v.findLockedRepresentations(served)
		if err != nil {
			return nil, err
		}
		return served.RewriteMPD(playlist.MPDRewrite{
			URL:           served.finalURL,
			ReplaceOrigin: func(origin *url.URL) string { return served.localRoot + v.routes.formatMirrorPath(origin) },
			ReplaceURL:    func(target *url.URL, role playlist.Role) string { return v.formatPlayerURL(served, target, role, "") },
			IsRemoved:     func(representation *playlist.Representation) bool { return locked[representation] },
		}), nil
	}
	if isChanged {
		data = served.RewriteHLS(func(reference *playlist.Reference) string { return cmp.Or(uris[reference], reference.URL.String()) })
	}
	return data, nil
}

// isPlainSegment reports whether the route table needs no entry for a reference of a
// playlist in the title's directory: the manifest path alone gives its URL.
func isPlainSegment(reference *playlist.Reference) bool {
	target := reference.URL
	return reference.Role == playlist.Segment && reference.Alternatives == nil && playlist.IsPathRelative(target) &&
		target.RawQuery == "" && target.RawPath == "" && !strings.Contains(target.Path, "..")
}

// recordReference records what a URI of served is, and returns its manifest path or "".
func (v *Viewer) recordReference(served *servedPlaylist, reference *url.URL, role playlist.Role) (titlePath string, err error) {
	target := served.finalURL.ResolveReference(reference)
	learned := resource{role: role, logicalURL: served.logicalURL.ResolveReference(reference), mayBeUnlisted: served.isSigned || role == playlist.Key}
	if v.stitching != nil {
		learned.logicalURL = target
	}
	if role == playlist.Rendition {
		learned.imports = served.Variables
	}
	titlePath = v.routes.findPath(learned.logicalURL)
	isAdvert := v.stitching != nil && slices.ContainsFunc(v.stitching.AdvertHosts, func(pattern string) bool {
		isMatch, _ := path.Match(strings.ToLower(pattern), strings.ToLower(target.Hostname()))
		return isMatch || strings.EqualFold(pattern, target.Host)
	})
	isTitleMedia := titlePath != "" && (role == playlist.Segment || role == playlist.Init)
	if served.isStitched && !isAdvert && !isTitleMedia && role != playlist.Rendition && role != playlist.Key && role != playlist.Steering {
		return "", fmt.Errorf("%s is neither under a base URL of the title nor on an advert host", httpsource.DescribeURL(target))
	}
	learned.mayBeUnlisted = learned.mayBeUnlisted || isAdvert
	v.routes.addResource(target, learned)
	return titlePath, nil
}

// formatPlayerURL returns the URL under which the player loads target: from the
// Viewer if it belongs to the title or leads to it, and otherwise directly.
func (v *Viewer) formatPlayerURL(served *servedPlaylist, target *url.URL, role playlist.Role, titlePath string) string {
	if role == playlist.Steering || role == playlist.Rendition && v.stitching != nil || titlePath != "" && role != playlist.Asset {
		return served.localRoot + v.routes.formatLocalURI(target)
	}
	return v.routes.addTitleQuery(target).String()
}
