package publish

import (
	"encoding/json"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// KeyPolicy says who serves the decryption keys that have a URI on the title's own
// host. With the zero value, a title that has such keys is not installed.
type KeyPolicy string

// The policies.
const (
	// KeysPublic copies the keys to the origin, which serves them to anyone.
	KeysPublic KeyPolicy = "public"
	// KeysExternal leaves them to a server in front of the origin.
	KeysExternal KeyPolicy = "external"
)

// CheckInstall returns the error with which Install would refuse the title: it
// refers to something that the bundled origin could not or should not serve.
func (l *Layout) CheckInstall(name string, keyPolicy KeyPolicy) error {
	_, err := l.listCompanions(name, keyPolicy)
	return err
}

// listCompanions returns the files that the title needs on the bundled origin
// although the manifest does not list them, such as interstitials and their segments.
func (l *Layout) listCompanions(name string, keyPolicy KeyPolicy) (paths []string, err error) {
	originPath := origin.TitlesPath + name + "/"
	for _, base := range l.baseURLs {
		if !strings.Contains(base.text, "//") && base.text != originPath {
			return nil, fmt.Errorf("%v: URIs start with %s, but the cluster's origin serves the title at %s; use --sign-only and your own CDN", base.source, base.text, originPath)
		}
	}
	isVisited := map[string]bool{}
	for pending := slices.Clone(l.externals); len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		if next.url.Host != "" || !playlist.IsHTTP(next.url) || next.role == playlist.Key && keyPolicy == KeysExternal {
			continue
		}
		titlePath, description := strings.TrimPrefix(next.url.Path, originPath), httpsource.DescribeURL(next.url)
		switch {
		case next.role == playlist.Key && (keyPolicy == "" || manifest.ValidatePath(titlePath) != nil):
			return nil, fmt.Errorf("%v: the decryption key %s would be requested from the cluster's origin, which has no access control; pass --keys external if another server answers for it, or --keys public to publish a key that is inside the title", next.source, description)
		case manifest.ValidatePath(titlePath) != nil:
			return nil, fmt.Errorf("%v: %s is outside the title, so the cluster's origin cannot serve it; move it into the title, give its absolute URL, or use --sign-only", next.source, description)
		case isVisited[titlePath]:
			continue
		}
		nested, err := l.readCompanion(titlePath, next.role)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", next.source, err)
		}
		isVisited[titlePath], paths, pending = true, append(paths, titlePath), append(pending, nested...)
	}
	return paths, nil
}

// readCompanion checks that a file exists, and returns what it refers to if it is
// a playlist or a list of interstitials.
func (l *Layout) readCompanion(titlePath string, role playlist.Role) (nested []externalReference, err error) {
	fileURL := &url.URL{Path: titlePath}
	if role == playlist.Rendition || playlist.IsPath(titlePath) {
		companion, err := l.readDocument(titlePath, fileURL, nil)
		if err != nil {
			return nil, err
		}
		for _, reference := range companion.References {
			if _, err := l.directory.resolvePath(path.Join(path.Dir(titlePath), reference.URL.Path)); err == nil || !reference.IsOptional {
				nested = append(nested, externalReference{playlist.Resolve(fileURL, reference.URL), reference.Role, location{titlePath, reference.Line}})
			}
		}
		return nested, nil
	}
	if role != playlist.Asset {
		_, err := l.directory.measureFile(titlePath)
		return nil, err
	}
	data, err := l.directory.readText(titlePath)
	var list struct{ Assets []struct{ URI string } }
	// Session data has any structure, and refers to nothing.
	_ = json.Unmarshal(manifest.TrimByteOrderMark(data), &list)
	for _, asset := range list.Assets {
		reference, err := httpsource.ParseURL(asset.URI)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", titlePath, err)
		}
		nested = append(nested, externalReference{playlist.Resolve(fileURL, reference), playlist.Asset, location{titlePath, 1}})
	}
	return nested, err
}

// ListAssetFiles returns the files in the directory of the installed title name that assets lead to. Each
// is the URL of an interstitial, a list of them or session data, and is absolute or relative to directory.
func ListAssetFiles(directory, name string, assets []*url.URL) ([]string, error) {
	realPath, err := resolveRealPath(directory)
	if err != nil {
		return nil, err
	}
	layout := &Layout{directory: titleDirectory(realPath)}
	for _, asset := range assets {
		if manifest.ValidatePath(strings.TrimPrefix(asset.Path, origin.TitlesPath+name+"/")) == nil {
			layout.externals = append(layout.externals, externalReference{asset, playlist.Asset, location{asset.Path, 1}})
		}
	}
	return layout.listCompanions(name, KeysExternal)
}
