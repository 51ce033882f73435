package playlist

import (
	"errors"
	"iter"
	"net/url"
	"path"
	"strings"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// IsPathRelative reports whether reference is relative to its document's directory.
func IsPathRelative(reference *url.URL) bool {
	return reference.Scheme == "" && reference.Host == "" && !strings.HasPrefix(reference.EscapedPath(), "/")
}

// IsHTTP reports whether a player loads reference with HTTP, unlike a data: or skd: URI.
func IsHTTP(reference *url.URL) bool {
	return reference.Scheme == "" || reference.Scheme == "http" || reference.Scheme == "https"
}

// Resolve is like base.ResolveReference, but base may itself be relative. The
// result is then relative to the same directory, and may start with "../".
func Resolve(base, reference *url.URL) *url.URL {
	if !IsPathRelative(base) || !IsPathRelative(reference) {
		return base.ResolveReference(reference)
	}
	if reference.Path == "" {
		return base
	}
	directory, _ := path.Split(base.EscapedPath())
	resolved := *reference
	resolved.RawPath = path.Join(directory, reference.EscapedPath())
	if _, name := path.Split(reference.Path); name == "" || name == "." || name == ".." {
		resolved.RawPath += "/"
	}
	resolved.Path, _ = url.PathUnescape(resolved.RawPath) // Both parts are validly escaped.
	return &resolved
}

// ContainsVariable reports whether the path of reference has an EXT-X-DEFINE
// variable whose value was not known.
func ContainsVariable(reference *url.URL) bool { return variablePattern.MatchString(reference.Path) }

func parseURI(text string) (*url.URL, error) {
	if text == "" {
		return nil, errors.New("URI is missing")
	}
	return httpsource.ParseURL(text)
}

// CutBase returns the manifest path of target, if it is a file under base. base is
// a result of httpsource.DescribeURL that ends with "/".
func CutBase(target *url.URL, base string) (titlePath string, found bool) {
	rest, found := strings.CutPrefix(httpsource.DescribeURL(target), base)
	titlePath, err := url.PathUnescape(rest)
	return titlePath, found && err == nil && manifest.ValidatePath(titlePath) == nil
}

// ListSplits yields each way to divide target into a base and a manifest path, the longest path first.
func ListSplits(target *url.URL) iter.Seq2[string, string] {
	return func(yield func(base, titlePath string) bool) {
		text := httpsource.DescribeURL(target)
		for index := max(0, len(text)-len(target.EscapedPath())); index < len(text); index++ {
			if text[index] != '/' {
				continue
			}
			if titlePath, found := CutBase(target, text[:index+1]); found && !yield(text[:index+1], titlePath) {
				return
			}
		}
	}
}

// CutPath returns the base of target, if it ends with the manifest path titlePath.
func CutPath(target *url.URL, titlePath string) (base string, found bool) {
	for base, candidate := range ListSplits(target) {
		if candidate == titlePath {
			return base, true
		}
	}
	return "", false
}
