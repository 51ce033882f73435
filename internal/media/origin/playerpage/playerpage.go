// Package playerpage serves the player page of a local cluster, and stands in
// for the parts of a video service that the page needs: a catalog, a login, and
// gateways with a certificate that browsers trust.
//
// Anyone who reaches the page can log in as any account, so it exists only in a
// cluster whose origin and gateways are all on loopback.
package playerpage

import (
	"crypto/ed25519"
	"embed"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	loginLifetime = time.Hour
	maxLoginSize  = 4096
)

// embeddedFiles holds the page if scripts/embed-player.sh ran before the build. It
// is not committed, since it is 6 MB of compiler output.
//
//go:embed all:built
var embeddedFiles embed.FS

const missingPageText = `This chunkpay binary was built without the player page, which needs Node.js 20 to build.

To install one with the page, run this in the source checkout, and then start the cluster again:

    scripts/install.sh

The binaries of a release include the page.`

type server struct {
	cluster      *config.Cluster
	directory    string
	publisherKey ed25519.PublicKey
	gatewayKey   []byte
	issuer       *auth.Issuer
	transport    *http.Transport
}

// Register adds the page to mux. Its files are those of directory if that holds a
// built page, and otherwise the embedded ones. It returns an error if the cluster is
// not local or lacks the login key.
func Register(mux *http.ServeMux, cluster *config.Cluster, directory string) (err error) {
	addresses := []string{cluster.Origin.Address}
	for _, gateway := range cluster.Gateways {
		addresses = append(addresses, gateway.Address)
	}
	if index := slices.IndexFunc(addresses, func(address string) bool { return !httpserver.IsLoopback(address) }); index >= 0 {
		return fmt.Errorf("the cluster has the address %s, which is not on loopback", addresses[index])
	}
	s := &server{cluster: cluster, directory: directory, transport: &http.Transport{}}
	if s.publisherKey, err = cluster.LoadPublisherPublicKey(); err != nil {
		return err
	}
	if s.gatewayKey, err = cluster.LoadGatewayPublicKey(); err != nil {
		return err
	}
	if s.issuer, err = cluster.LoadLoginIssuer(); err != nil {
		return err
	}
	if s.transport.TLSClientConfig, err = cluster.LoadViewerTLS(); err != nil {
		return err
	}
	protection := http.NewCrossOriginProtection()
	for pattern, handler := range map[string]http.Handler{
		"GET /{$}":                             http.HandlerFunc(s.serveFile),
		"GET /player/":                         http.StripPrefix("/player/", http.HandlerFunc(s.serveFile)),
		"GET /player/catalog":                  http.HandlerFunc(s.serveCatalog),
		"POST /player/login":                   http.HandlerFunc(s.serveLogin),
		"GET /player" + protocol.DirectoryPath: http.HandlerFunc(s.forwardToGateway),
		"GET /player" + protocol.ConnectPath:   http.HandlerFunc(s.forwardToGateway),
	} {
		mux.Handle(pattern, httpserver.RestrictToLoopback(protection.Handler(handler)))
	}
	return nil
}

// serveFile serves a file of the page, or says how to get them.
func (s *server) serveFile(writer http.ResponseWriter, request *http.Request) {
	embedded, _ := fs.Sub(embeddedFiles, "built") // The path is valid.
	for _, files := range []fs.FS{os.DirFS(s.directory), embedded} {
		if _, err := fs.Stat(files, "index.html"); err == nil {
			// The files keep their names in an upgrade, and the script must match the module.
			writer.Header().Set("Cache-Control", "no-cache")
			http.FileServerFS(files).ServeHTTP(writer, request)
			return
		}
	}
	http.Error(writer, missingPageText, http.StatusNotFound)
}

type catalog struct {
	PublisherKey        ed25519.PublicKey `json:"publisher_key"`
	GatewayKey          []byte            `json:"gateway_key"`
	QualityPricePerHour int64             `json:"quality_price_per_hour"`
	Titles              []catalogTitle    `json:"titles"`
}

type catalogTitle struct {
	Name  string `json:"name"`
	Entry string `json:"entry"`
}

// serveCatalog lists the directories of the origin that hold a valid manifest.
func (s *server) serveCatalog(writer http.ResponseWriter, request *http.Request) {
	result := catalog{s.publisherKey, s.gatewayKey, s.cluster.Payments.QualityPricePerHour, []catalogTitle{}}
	entries, _ := os.ReadDir(s.cluster.OriginDirectory()) // It is absent until a title is published.
	for _, entry := range entries {
		source := manifest.FileSource{FS: os.DirFS(filepath.Join(s.cluster.OriginDirectory(), entry.Name()))}
		if title, err := manifest.Open(request.Context(), source, entry.Name(), []ed25519.PublicKey{s.publisherKey}); err == nil {
			result.Titles = append(result.Titles, catalogTitle{title.Name(), title.Entry()})
		}
	}
	httpjson.WriteResponse(writer, result, nil)
}

func (s *server) serveLogin(writer http.ResponseWriter, request *http.Request) {
	var login struct {
		Account string `json:"account"`
	}
	if failure := httpjson.ReadBody(request, maxLoginSize, &login); failure != nil {
		httpjson.WriteResponse(writer, nil, failure)
		return
	}
	token, err := s.issuer.IssueToken(login.Account, loginLifetime, auth.Claims{})
	if err != nil {
		httpjson.WriteResponse(writer, nil, protocol.Errorf(protocol.CodeUnauthenticated, "account %q: %v", login.Account, err))
		return
	}
	httpjson.WriteResponse(writer, map[string]string{"token": token}, nil)
}

// forwardToGateway forwards to a random gateway, as a load balancer would.
func (s *server) forwardToGateway(writer http.ResponseWriter, request *http.Request) {
	gateways := s.cluster.Gateways
	index := rand.IntN(len(gateways))
	http.StripPrefix("/player", &httputil.ReverseProxy{Transport: s.transport, Rewrite: func(proxied *httputil.ProxyRequest) {
		proxied.Out.URL.Scheme, proxied.Out.URL.Host, proxied.Out.Host = "https", gateways[index].Address, ""
	}}).ServeHTTP(writer, request)
}
