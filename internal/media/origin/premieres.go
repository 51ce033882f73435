package origin

import (
	"net/http"
	"path/filepath"

	"github.com/novellastream/chunkpay/manifest"
)

// servePremieres serves the list that `chunkpay premiere` writes beside the titles.
func (s *server) servePremieres(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	// Every seeder polls it, so a CDN should answer for it.
	writer.Header().Set("Cache-Control", "public, max-age=60")
	if s.Directory == "" {
		http.NotFound(writer, request)
		return
	}
	http.ServeFile(writer, request, filepath.Join(s.Directory, manifest.PremieresPath))
}
