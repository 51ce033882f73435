package publish

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

const baseURLAdvice = "name the URL of the title's directory with --base-url"

// baseURL is a prefix under which absolute URIs name the title's directory.
type baseURL struct {
	// text is escaped as written, has no query, and ends with "/".
	text   string
	source location
}

// externalReference is a URI that players load without chunkpay.
type externalReference struct {
	// url is absolute, or relative to the title's directory.
	url    *url.URL
	role   playlist.Role
	source location
}

func (l *Layout) setBaseURLs(texts []string) error {
	for _, text := range texts {
		parsed, err := httpsource.ParseURL(text)
		if err != nil || playlist.IsPathRelative(parsed) || !playlist.IsHTTP(parsed) {
			return fmt.Errorf("base URL %q is not of the form https://HOST/PATH/ or /PATH/", text)
		}
		l.addBaseURL(strings.TrimSuffix(httpsource.DescribeURL(parsed), "/")+"/", location{})
	}
	l.hasExplicitBaseURLs = len(texts) > 0
	return nil
}

// addBaseURL keeps the longest base first.
func (l *Layout) addBaseURL(text string, source location) {
	if !slices.ContainsFunc(l.baseURLs, func(base baseURL) bool { return base.text == text }) {
		l.baseURLs = append(l.baseURLs, baseURL{text, source})
		slices.SortStableFunc(l.baseURLs, func(a, b baseURL) int { return cmp.Compare(len(b.text), len(a.text)) })
	}
}

// mapReferences returns the path of each reference that names a file of the title,
// and "" for the others, which it records as external.
func (l *Layout) mapReferences(mapped document) ([]string, error) {
	// Among relative segments, an absolute one is an advert, whatever its file name.
	hasRelativeSegments := slices.ContainsFunc(mapped.References, func(reference playlist.Reference) bool {
		return reference.Role == playlist.Segment && playlist.IsPathRelative(reference.URL)
	})
	paths := make([]string, len(mapped.References))
	segmentBases := map[string]string{}
	for index, reference := range mapped.References {
		source, target := location{mapped.path, reference.Line}, playlist.Resolve(mapped.url, reference.URL)
		if !playlist.IsHTTP(target) {
			continue
		}
		var base string
		var err error
		switch {
		case !reference.Role.IsMedia():
		case playlist.IsPathRelative(reference.URL):
			paths[index] = playlist.Resolve(&url.URL{Path: mapped.path}, reference.URL).Path
			err = manifest.ValidatePath(paths[index])
		default:
			base, paths[index], err = l.mapAbsoluteURL(target, source, !hasRelativeSegments && !l.hasExplicitBaseURLs, reference.IsOptional)
		}
		if paths[index] == "" && err == nil {
			l.externals = append(l.externals, externalReference{target, reference.Role, source})
			continue
		}
		if other, found := segmentBases[paths[index]]; found && other != base && reference.Role != playlist.Rendition && !l.hasExplicitBaseURLs {
			err = fmt.Errorf("%s is named under both %q and %q; %s", paths[index], other, base, baseURLAdvice)
		}
		segmentBases[paths[index]] = base
		if playlist.ContainsVariable(reference.URL) {
			err = fmt.Errorf("path %q depends on a query parameter of the playlist, so it differs between viewers", reference.URL.Path)
		}
		for _, alternative := range reference.Alternatives {
			err = cmp.Or(err, l.addAlternative(playlist.Resolve(mapped.url, alternative), paths[index], source))
		}
		if err != nil {
			return nil, fmt.Errorf("%v: %w", source, err)
		}
	}
	return paths, nil
}

// mapAbsoluteURL returns the base and the path of target, or "" if it is external.
// If mayInfer is true, the longest end of target that is a file of the title makes its start a base.
func (l *Layout) mapAbsoluteURL(target *url.URL, source location, mayInfer, isOptional bool) (base, titlePath string, err error) {
	for _, known := range l.baseURLs {
		if titlePath, found := playlist.CutBase(target, known.text); found {
			if _, isMeasured := l.fileSizes[titlePath]; !isMeasured && !isOptional && !l.hasExplicitBaseURLs {
				if _, err := l.directory.resolvePath(titlePath); err != nil {
					return "", "", fmt.Errorf("%w, although %v names a file of the title under %s; if either is not part of the title, %s", err, known.source, known.text, baseURLAdvice)
				}
			}
			return known.text, titlePath, nil
		}
	}
	for base, titlePath := range playlist.ListSplits(target) {
		if !mayInfer {
			break
		}
		if _, err := l.directory.resolvePath(titlePath); err != nil {
			continue
		}
		for _, earlier := range l.externals {
			if missingPath, found := playlist.CutBase(earlier.url, base); found && earlier.role.IsMedia() {
				return "", "", fmt.Errorf("%s is a file of the title, but %s from %v is missing; if either is not part of the title, %s", titlePath, missingPath, earlier.source, baseURLAdvice)
			}
		}
		l.addBaseURL(base, source)
		return base, titlePath, nil
	}
	return "", "", nil
}

// addAlternative adds the base of another URL of the file titlePath, as for a second CDN.
func (l *Layout) addAlternative(alternative *url.URL, titlePath string, source location) error {
	if playlist.IsPathRelative(alternative) && alternative.Path == titlePath {
		return nil
	}
	if base, found := playlist.CutPath(alternative, titlePath); found && !playlist.IsPathRelative(alternative) {
		l.addBaseURL(base, source)
		return nil
	}
	return fmt.Errorf("another BaseURL names %s as %s, expected an absolute URL that ends with the same path", titlePath, httpsource.DescribeURL(alternative))
}

// ListExternalURLs returns the directories, without duplicates, of the URIs that
// players load unverified and without chunkpay.
func (l *Layout) ListExternalURLs() (directories []string) {
	for _, external := range l.externals {
		directories = append(directories, httpsource.DescribeURL(playlist.Resolve(external.url, &url.URL{Path: "./"})))
	}
	slices.Sort(directories)
	return slices.Compact(directories)
}
