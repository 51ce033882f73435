package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// recordReference records what uri is, which is the URL or an alternative of a reference of served.
func (v *Viewer) recordReference(served *servedPlaylist, uri *url.URL, reference *playlist.Reference) (learned resource, err error) {
	role, target := reference.Role, served.finalURL.ResolveReference(uri)
	if !playlist.IsHTTP(uri) {
		// A URN loads nothing; DASH uses one for an empty remote period.
		if served.isStitched && role != playlist.Key && (role != playlist.Asset || uri.Scheme != "urn") {
			return learned, fmt.Errorf("the URI has the scheme %q, expected http or https", uri.Scheme)
		}
		return learned, nil
	}
	learned = resource{role: role, logicalURL: served.logicalURL.ResolveReference(uri)}
	if served.isStitched {
		learned.logicalURL = target
	}
	if role == playlist.Rendition {
		learned.imports = served.Variables
	}
	if role != playlist.Steering {
		learned.titlePath = v.routes.findPath(learned.logicalURL)
	}
	switch {
	case served.isStitched:
		// A key under a base passes only by its size, since the stitcher could also name its URL as a segment.
		learned.mayBeUnlisted = learned.titlePath == "" && v.stitching.isAdvert(target)
		learned.hasStitchedRange = reference.MayHaveRange && role.IsMedia()
		isTitleMedia := learned.titlePath != "" && !playlist.IsPath(learned.titlePath) && (role == playlist.Segment || role == playlist.Init)
		isRelativePlaceholder := reference.IsPlaceholder && playlist.IsPathRelative(uri)
		if !learned.mayBeUnlisted && !isTitleMedia && !isRelativePlaceholder && role != playlist.Rendition && role != playlist.Key && role != playlist.Steering {
			return learned, fmt.Errorf("%s is neither under a base URL of the title nor on an advert host", httpsource.DescribeURL(target))
		}
	case served.isSigned && role.IsMedia():
		signedPath, isCertain := v.routes.findSignedPath(served.resource, uri)
		if manifest.ValidatePath(signedPath) == nil {
			learned.titlePath = signedPath
		}
		// The manifest lists every file of the title that is not optional, so any other is an advert.
		learned.mayBeUnlisted = !isCertain && !reference.IsPlaceholder && (signedPath == "" || !reference.IsOptional)
	default:
		learned.mayBeUnlisted = true
	}
	if v.isRelayed(learned) || served.IsMPD() && role.IsMedia() {
		err = v.addResource(served.request.Context(), target, learned)
	}
	return learned, err
}

func (s *Stitching) isAdvert(target *url.URL) bool {
	return slices.ContainsFunc(s.AdvertHosts, func(pattern string) bool {
		isMatch, _ := path.Match(strings.ToLower(pattern), strings.ToLower(target.Hostname()))
		return isMatch || strings.EqualFold(pattern, target.Host)
	})
}

// addResource records what target is. It fails if a redirect or a steering server has
// moved added to the URL of another file of the title.
func (v *Viewer) addResource(ctx context.Context, target *url.URL, added resource) error {
	isMoved := added.role == playlist.Steering || httpsource.DescribeURL(target) != httpsource.DescribeURL(added.logicalURL)
	if otherPath := v.routes.findPath(target); isMoved && otherPath != "" && otherPath != added.titlePath {
		err := retryWhileUnavailable(ctx, outageTimeout, func() error {
			_, err := v.Title.LocateChunk(ctx, otherPath, 0)
			return err
		})
		if err == nil {
			return fmt.Errorf("%s has been moved to the URL of the title's file %s", httpsource.DescribeURL(added.logicalURL), otherPath)
		}
		if !errors.Is(err, manifest.ErrNotListed) {
			return err
		}
	}
	return v.routes.addResource(target, added)
}

// isRelayed reports whether the player loads a resource of an HLS playlist from the Viewer.
// It loads only adverts without a stitched range, and keys outside the title, directly.
func (v *Viewer) isRelayed(loaded resource) bool {
	switch {
	case loaded.role == playlist.Asset:
		return false
	case loaded.role == playlist.Steering, loaded.role == playlist.Rendition && v.stitching != nil:
		return true
	}
	return loaded.titlePath != "" || loaded.hasStitchedRange || loaded.role.IsMedia() && !loaded.mayBeUnlisted
}

// formatPlayerURL returns the URL under which the player loads target.
func (v *Viewer) formatPlayerURL(served *servedPlaylist, target *url.URL, loaded resource) string {
	if v.isRelayed(loaded) && loaded.role == playlist.Key {
		return served.localRoot + v.keyPrefix + v.routes.formatLocalURI(target)
	}
	if v.isRelayed(loaded) {
		return served.localRoot + v.routes.formatLocalURI(target)
	}
	direct := *v.routes.addTitleQuery(target)
	// All parsers end the host at a slash.
	direct.Path = cmp.Or(direct.Path, "/")
	return direct.String()
}
