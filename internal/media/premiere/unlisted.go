package premiere

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/manifest"
)

// checkUnlistedFiles fails if directory, all of which the origin serves, has a file that is neither
// listed nor part of one of assets. A title that is published in place keeps such files.
func checkUnlistedFiles(directory, titleName string, isListed func(path string) bool, assets []*url.URL) error {
	assetPaths, err := publish.ListAssetFiles(directory, titleName, assets)
	if err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		isManifest := path == manifest.RootPath || strings.HasPrefix(path, manifest.PageDirectory+"/")
		// The origin follows a symbolic link only to a file of the directory, which is checked by its own path.
		if err != nil || !entry.Type().IsRegular() || isManifest || isListed(path) || slices.Contains(assetPaths, path) {
			return err
		}
		return fmt.Errorf("the origin serves %s to anyone, and no HLS playlist lists it; move it out of %s", path, directory)
	})
}
