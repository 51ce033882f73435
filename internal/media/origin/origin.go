// Package origin serves titles as static files, the way a CDN does: with byte
// ranges, CORS, and an entitlement check on premium renditions.
package origin

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
)

// TitlesPath is the URL path under which each title has a directory.
const TitlesPath = "/titles/"

// Options configures the handler. Every field is optional.
type Options struct {
	// Directory holds one subdirectory for each title.
	Directory string
	// PublisherKeys verify the manifests in Directory. A title without a valid
	// manifest is not served, because its premium files are unknown.
	PublisherKeys []ed25519.PublicKey
	// LoadEntitlementKey returns the ledger's public key with the given ID.
	LoadEntitlementKey func(keyID uint16) (ed25519.PublicKey, error)
	// Synthetic adds generated titles.
	Synthetic *synthetic.Catalog
}

type server struct {
	Options
	// premiumIndexes maps a title's name to its *premiumIndex.
	premiumIndexes sync.Map
}

// NewHandler returns the handler of TitlesPath and the health endpoints.
func NewHandler(options Options) *http.ServeMux {
	s := &server{Options: options}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+TitlesPath+"{title}/{path...}", s.serveFile)
	mux.HandleFunc("GET "+TitlesPath+manifest.PremieresPath, s.servePremieres)
	mux.HandleFunc("OPTIONS "+TitlesPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Allow-Headers", "Range, "+manifest.EntitlementHeader)
		writer.Header().Set("Access-Control-Max-Age", "86400")
		writer.WriteHeader(http.StatusNoContent)
	})
	for _, path := range []string{"/healthz", "/readyz"} {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	}
	return mux
}

// FormatTitleURL returns the URL of a title's directory on the origin at originURL.
func FormatTitleURL(originURL, name string) string { return originURL + TitlesPath + name + "/" }

func (s *server) serveFile(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	writer.Header().Set("Access-Control-Expose-Headers", "Content-Range")
	name, path := request.PathValue("title"), request.PathValue("path")
	err := s.serveTitleFile(writer, request, name, path)
	switch {
	case err == nil:
	case errors.Is(err, errNotEntitled):
		http.Error(writer, err.Error(), http.StatusForbidden)
	case errors.Is(err, fs.ErrNotExist):
		http.Error(writer, fmt.Sprintf("title %q has no file %q", name, path), http.StatusNotFound)
	default:
		slog.Error("origin cannot serve a file", "title", name, "path", path, "error", err)
		http.Error(writer, fmt.Sprintf("title %q cannot be served; see the origin's log", name), http.StatusInternalServerError)
	}
}

func (s *server) serveTitleFile(writer http.ResponseWriter, request *http.Request, name, path string) error {
	if s.Synthetic != nil {
		if title, found := s.Synthetic.ParseName(name); found {
			content, err := s.Synthetic.OpenFile(title, path)
			if err == nil {
				serveContent(writer, request, path, time.Time{}, content)
			}
			return err
		}
	}
	if s.Directory == "" || manifest.ValidateName(name) != nil || manifest.ValidatePath(path) != nil {
		return fs.ErrNotExist
	}
	// One root serves both the check and the file, so publishing the title again
	// in between cannot pair a new file with an old manifest.
	root, err := os.OpenRoot(filepath.Join(s.Directory, name))
	if err != nil {
		return err
	}
	defer root.Close()
	if err := s.authorizeRequest(request, root, name, path); err != nil {
		return err
	}
	file, err := root.Open(path)
	if err != nil {
		return errors.Join(err, fs.ErrNotExist)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fs.ErrNotExist)
	}
	serveContent(writer, request, path, info.ModTime(), file)
	return nil
}

func serveContent(writer http.ResponseWriter, request *http.Request, path string, modifiedAt time.Time, content io.ReadSeeker) {
	writer.Header().Set("Content-Type", FindContentType(path))
	if strings.HasPrefix(path, manifest.PageDirectory+"/") {
		writer.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	} else {
		// A title may be published again with other bytes under the same paths.
		writer.Header().Set("Cache-Control", "no-cache")
	}
	http.ServeContent(writer, request, "", modifiedAt, content)
}

var contentTypes = map[string]string{
	".mpd": "application/dash+xml", ".webm": "video/webm", ".json": "application/json", ".ttml": "application/ttml+xml",
	".m3u8": "application/vnd.apple.mpegurl", ".ts": "video/mp2t", ".mp4": "video/mp4", ".m4s": "video/iso.segment",
	".m4a": "audio/mp4", ".aac": "audio/aac", ".vtt": "text/vtt",
}

// FindContentType returns the media type of a title's file. The system's table
// is not used, because it often maps .ts to another format.
func FindContentType(path string) string {
	if contentType, found := contentTypes[strings.ToLower(filepath.Ext(path))]; found {
		return contentType
	}
	return "application/octet-stream"
}
