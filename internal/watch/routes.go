package watch

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// The player sees a file in the title's directory as /PATH, and any other upstream
// URL as mirrorPrefix + SCHEME/HOST/PATH. Its request thus says which CDN it has
// chosen, and carries the query as the playlist wrote it.
const mirrorPrefix = "/.chunkpay/"

// resource is what a playlist has said about an upstream URL.
type resource struct {
	role playlist.Role
	// logicalURL is the URL that it would have without redirects and steering. It
	// determines titlePath, so that a CDN cannot move a file out of the title.
	logicalURL *url.URL
	// titlePath is the manifest path, or "" for a URL outside the title.
	titlePath string
	// imports holds the variables of the parent playlist.
	imports map[string]string
	// mayBeUnlisted lets the file reach the player unverified if the manifest does not list it.
	mayBeUnlisted bool
	// hasStitchedRange marks media of a stitched playlist whose requests the Viewer must see, to check their ranges.
	hasStitchedRange bool
	// isUnknown is set if no playlist of this run has recorded the URL.
	isUnknown bool
}

// routeTable maps between the player's URLs, upstream URLs and manifest paths.
type routeTable struct {
	titleURL *url.URL
	// bases holds the title's directory and the signed bases, the longest first.
	// signedBases holds the latter as written.
	// These three and file do not change once the Viewer has started.
	bases, signedBases, basePatterns []string
	file                             *routeFile

	mutex sync.Mutex
	// origins holds the scheme and host of each URL that the player has been given.
	origins map[url.URL]bool
	// resources is indexed by formatResourceKey.
	resources map[string]resource
	// fileURLs holds the latest upstream URL of each manifest path, for the read-ahead.
	fileURLs map[string]*url.URL
	// movedBases redirects the read-ahead after the player has changed to another base.
	movedBases map[string]string
	// underivable holds the part of resources that a later run needs.
	underivable    map[string]savedResource
	earlier        savedRoutes
	hasServedEntry bool
}

func isDocument(role playlist.Role) bool {
	return role == playlist.Rendition || role == playlist.Steering
}

func newRouteTable(titleURL *url.URL) *routeTable {
	return &routeTable{
		titleURL: titleURL, bases: []string{httpsource.DescribeURL(titleURL)},
		origins: map[url.URL]bool{}, resources: map[string]resource{}, fileURLs: map[string]*url.URL{}, movedBases: map[string]string{},
		underivable: map[string]savedResource{},
	}
}

func (r *routeTable) addSignedBases(references []string) {
	for _, text := range references {
		if reference, err := httpsource.ParseURL(text); err == nil {
			base := r.titleURL.ResolveReference(reference)
			r.bases = append(r.bases, httpsource.DescribeURL(base))
			r.signedBases = append(r.signedBases, text)
			// A player may keep its playlists across a restart of the Viewer.
			r.origins[url.URL{Scheme: base.Scheme, Host: base.Host}] = true
		}
	}
	for _, bases := range [][]string{r.bases, r.signedBases} {
		slices.SortStableFunc(bases, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	}
}

// findPath returns the manifest path that a logical URL would have, or "" if it is under no base.
func (r *routeTable) findPath(logicalURL *url.URL) string {
	for _, base := range r.bases {
		if titlePath, found := playlist.CutBase(logicalURL, base); found {
			return titlePath
		}
		// publish lists the file of "video//0.ts" as "video/0.ts".
		if rest, found := strings.CutPrefix(httpsource.DescribeURL(logicalURL), base); found {
			if titlePath, err := url.PathUnescape(path.Clean("/" + rest)[1:]); err == nil && manifest.ValidatePath(titlePath) == nil {
				return titlePath
			}
		}
	}
	for _, pattern := range r.basePatterns {
		for base, titlePath := range playlist.ListSplits(logicalURL) {
			if isMatch, _ := path.Match(pattern, base); isMatch || base == pattern {
				return titlePath
			}
		}
	}
	return ""
}

// findSignedPath returns the manifest path that publish has given to a media URI of the signed
// document parent, or "". isCertain is false if publish may have taken the URI for an advert.
func (r *routeTable) findSignedPath(parent resource, reference *url.URL) (titlePath string, isCertain bool) {
	if playlist.IsPathRelative(reference) {
		return playlist.Resolve(&url.URL{Path: parent.titlePath}, reference).Path, true
	}
	// publish knows a document's host only if the parent playlist names it.
	for _, target := range []*url.URL{reference, parent.logicalURL.ResolveReference(reference)} {
		for _, base := range r.signedBases {
			if titlePath, found := playlist.CutBase(target, base); found {
				return titlePath, target == reference
			}
		}
	}
	return "", false
}

func (r *routeTable) isInTitleDirectory(target *url.URL) bool {
	return strings.HasPrefix(httpsource.DescribeURL(target), httpsource.DescribeURL(r.titleURL))
}

// addTitleQuery gives the query of the title's URL to a file of its directory that has none.
func (r *routeTable) addTitleQuery(target *url.URL) *url.URL {
	if target.RawQuery != "" || !r.isInTitleDirectory(target) {
		return target
	}
	signed := *target
	signed.RawQuery, signed.User = r.titleURL.RawQuery, r.titleURL.User
	return &signed
}

// formatMirrorPath returns the local path of the root of target's host, and admits requests for that host.
func (r *routeTable) formatMirrorPath(target *url.URL) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.origins[url.URL{Scheme: target.Scheme, Host: target.Host}] = true
	return mirrorPrefix + target.Scheme + "/" + url.PathEscape(target.Host)
}

// formatLocalURI returns the path and query under which the player requests target.
func (r *routeTable) formatLocalURI(target *url.URL) string {
	if r.isInTitleDirectory(target) {
		return target.RequestURI()[len(r.titleURL.EscapedPath())-1:]
	}
	return r.formatMirrorPath(target) + target.RequestURI()
}

// parseLocalURI is the inverse of formatLocalURI. It returns nil for a URL that is under no base, on a host that no playlist has named.
func (r *routeTable) parseLocalURI(uri string) *url.URL {
	text := strings.TrimSuffix(httpsource.DescribeURL(r.titleURL), "/") + uri
	rest, isMirrored := strings.CutPrefix(uri, mirrorPrefix)
	if isMirrored {
		scheme, rest, _ := strings.Cut(rest, "/")
		escapedHost, rest, _ := strings.Cut(rest, "/")
		host, _ := url.PathUnescape(escapedHost)
		text = scheme + "://" + host + "/" + rest
	}
	target, err := httpsource.ParseURL(text)
	if err != nil {
		return nil
	}
	// This removes dot segments, which could leave the title's directory.
	if target = target.ResolveReference(target); !isMirrored && !r.isInTitleDirectory(target) {
		return nil
	}
	// A player may keep its playlists across a restart of the Viewer.
	if isMirrored && !r.hasOrigin(target) && r.findPath(target) == "" {
		return nil
	}
	return target
}

func (r *routeTable) hasOrigin(target *url.URL) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.origins[url.URL{Scheme: target.Scheme, Host: target.Host}] || slices.Contains(r.earlier.Origins, [2]string{target.Scheme, target.Host})
}

// formatResourceKey omits empty path elements, which some players remove and others keep.
func formatResourceKey(target *url.URL) string { return path.Clean(httpsource.DescribeURL(target)) }

// addResource fails if target is known as another file, or as another type of response. Otherwise
// a redirect or an unsigned document could change what the player gets for a URL that it already has.
func (r *routeTable) addResource(target *url.URL, added resource) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := formatResourceKey(target)
	if earlier, exists := r.findEarlierResourceLocked(target); exists && earlier.titlePath != added.titlePath {
		return fmt.Errorf("%s was named as %s before the restart, and is now named as %s; if no earlier player is running, delete %s and restart",
			httpsource.DescribeURL(target), httpsource.DescribeURL(earlier.logicalURL), httpsource.DescribeURL(added.logicalURL), routeFileName)
	}
	if known, exists := r.resources[key]; exists {
		if known.titlePath != added.titlePath || known.role != added.role && (isDocument(known.role) || isDocument(added.role)) {
			return fmt.Errorf("%s is named both as %s and as %s, or for two purposes",
				httpsource.DescribeURL(target), httpsource.DescribeURL(known.logicalURL), httpsource.DescribeURL(added.logicalURL))
		}
		if added.mayBeUnlisted = added.mayBeUnlisted && known.mayBeUnlisted; added.role == playlist.Key {
			added.role = known.role // Media does not become a key.
		}
	}
	r.resources[key] = added
	r.recordUnderivableLocked(target, added)
	return nil
}

// findResource describes a URL that no playlist of any run has named as a Segment.
func (r *routeTable) findResource(target *url.URL) resource {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found, exists := r.resources[formatResourceKey(target)]; exists {
		return found
	}
	if found, exists := r.findEarlierResourceLocked(target); exists {
		return found
	}
	return resource{role: playlist.Segment, logicalURL: target, titlePath: r.findPath(target), isUnknown: true}
}

// setListedURLs records the URLs that a playlist gives to manifest paths.
func (r *routeTable) setListedURLs(fileURLs map[string]*url.URL) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.Copy(r.fileURLs, fileURLs)
	clear(r.movedBases)
}

// setRequestedURL records the URL under which the player has asked for a manifest path.
func (r *routeTable) setRequestedURL(titlePath string, target *url.URL) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	listedBase, _ := playlist.CutPath(r.findURLLocked(titlePath), titlePath)
	base, found := playlist.CutPath(target, titlePath)
	if delete(r.movedBases, base); found && base != listedBase && !playlist.IsPath(titlePath) {
		r.movedBases[listedBase] = base
	}
	r.fileURLs[titlePath] = target
}

// findURLLocked returns the URL of a manifest path, without the title's query.
func (r *routeTable) findURLLocked(titlePath string) *url.URL {
	if target := r.fileURLs[titlePath]; target != nil {
		return target
	}
	target := httpsource.JoinPath(r.titleURL, titlePath)
	target.RawQuery = ""
	return target
}

// listCandidates returns the URL of a manifest path, and then the same file under
// every other base, for use while the first host is unavailable.
func (r *routeTable) listCandidates(titlePath string) []*url.URL {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target := r.findURLLocked(titlePath)
	base, found := playlist.CutPath(target, titlePath)
	if !found {
		return []*url.URL{r.addTitleQuery(target)}
	}
	// A CDN of segments need not have the manifest or the playlists.
	preferredBase := base
	if !strings.HasPrefix(titlePath, manifest.PageDirectory+"/") && !playlist.IsPath(titlePath) {
		preferredBase = cmp.Or(r.movedBases[base], base)
	}
	var candidates []*url.URL
	for _, other := range append([]string{preferredBase}, r.bases...) {
		candidate, err := httpsource.ParseURL(other + httpsource.DescribeURL(target)[len(base):])
		if err == nil && (candidates == nil || candidate.Host != candidates[0].Host) {
			candidate.RawQuery = target.RawQuery
			candidates = append(candidates, r.addTitleQuery(candidate))
		}
	}
	return candidates
}
