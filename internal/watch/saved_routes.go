package watch

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// A player of a complete title never reloads its playlists, so a later run must know the URLs that this one
// has given it. A saved route leads only to a verified file or a checked document.

// routeFileName is relative to the cache directory.
const routeFileName = "routes.json"

// maxRouteAge bounds the file if a CDN redirects each session to new URLs.
const maxRouteAge = 16

// savedRoutes is what a run cannot derive from a URL.
type savedRoutes struct {
	TitleID    manifest.Hash
	IsStitched bool
	// Origins holds the schemes and hosts of routeTable.origins.
	Origins [][2]string
	// Resources is indexed by formatResourceKey.
	Resources map[string]savedResource
}

type savedResource struct {
	Role       playlist.Role
	LogicalURL string
	TitlePath  string
	Imports    map[string]string `json:",omitempty"`
	// DerivedPath is the result of findPath for the URL. The route does not apply under bases that give another.
	DerivedPath string `json:",omitempty"`
	// Age is the number of later runs that have served the top playlist without recording the route.
	Age int `json:",omitempty"`
}

// routeFile stores the savedRoutes of one title. A failure only makes a player reload its playlists after a restart.
type routeFile struct {
	path       string
	titleID    manifest.Hash
	isStitched bool

	mutex sync.Mutex
	// data is the content of the last write.
	data []byte
}

// loadRoutes gives r the routes of the previous run, if that played the same manifest in the same mode.
func (r *routeTable) loadRoutes(cacheDirectory string, titleID manifest.Hash, isStitched bool) {
	r.file = &routeFile{path: filepath.Join(cacheDirectory, routeFileName), titleID: titleID, isStitched: isStitched}
	var saved savedRoutes
	if data, err := os.ReadFile(r.file.path); err != nil || json.Unmarshal(data, &saved) != nil || saved.TitleID != titleID || saved.IsStitched != isStitched {
		return
	}
	r.earlier = saved
}

// saveRoutes writes the file if its content has changed.
func (r *routeTable) saveRoutes() {
	r.file.mutex.Lock()
	defer r.file.mutex.Unlock()
	data, _ := json.Marshal(r.collectRoutes()) // It has only strings and numbers.
	if !bytes.Equal(data, r.file.data) && os.WriteFile(r.file.path+".new", data, 0o600) == nil && os.Rename(r.file.path+".new", r.file.path) == nil {
		r.file.data = data
	}
}

func (r *routeTable) collectRoutes() savedRoutes {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	saved := savedRoutes{TitleID: r.file.titleID, IsStitched: r.file.isStitched, Origins: slices.Clone(r.earlier.Origins), Resources: map[string]savedResource{}}
	for key, earlier := range r.earlier.Resources {
		if r.hasServedEntry {
			earlier.Age++
		}
		if earlier.Age < maxRouteAge {
			saved.Resources[key] = earlier
		}
	}
	for origin := range r.origins {
		saved.Origins = append(saved.Origins, [2]string{origin.Scheme, origin.Host})
	}
	slices.SortFunc(saved.Origins, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	saved.Origins = slices.Compact(saved.Origins)
	maps.Copy(saved.Resources, r.underivable)
	return saved
}

// recordEntry follows a request for the top playlist, which adds one to the Age of the earlier routes.
func (r *routeTable) recordEntry() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasServedEntry = true
}

// recordUnderivableLocked keeps added for saveRoutes, unless findResource would derive it from target.
func (r *routeTable) recordUnderivableLocked(target *url.URL, added resource) {
	saved := savedResource{Role: added.role, LogicalURL: httpsource.DescribeURL(added.logicalURL), TitlePath: added.titlePath, Imports: added.imports}
	if saved.DerivedPath = r.findPath(target); !isDocument(added.role) {
		if added.titlePath == saved.DerivedPath {
			return
		}
		saved.Role = playlist.Segment // A later run accepts a key by its own rules.
	}
	r.underivable[formatResourceKey(target)] = saved
}

// findEarlierResourceLocked returns what an earlier run knew of target.
func (r *routeTable) findEarlierResourceLocked(target *url.URL) (resource, bool) {
	saved, found := r.earlier.Resources[formatResourceKey(target)]
	if !found || saved.DerivedPath != r.findPath(target) {
		return resource{}, false
	}
	logicalURL, err := httpsource.ParseURL(saved.LogicalURL)
	return resource{role: saved.Role, logicalURL: logicalURL, titlePath: saved.TitlePath, imports: saved.Imports, isUnknown: true}, err == nil
}
