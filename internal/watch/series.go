package watch

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
)

// nextTitlePrefix starts the paths of each title of a Series but the first.
const nextTitlePrefix = "/chunkpay.next/"

// handOver is [peer.Peer.HandOver], and releases the Viewer's resources once its Peer has closed.
func (v *Viewer) handOver() {
	v.Monitor.Flush()
	closed := v.Peer.HandOver()
	go func() {
		<-closed
		v.stop()
	}()
}

// Stopped is closed once the Viewer has closed, and no longer uses its cache directory.
func (v *Viewer) Stopped() <-chan struct{} { return v.lifetime.Done() }

// Series serves titles in turn on one peer.Connection. The player's first request for a later title
// hands the current one over to it. It is safe for concurrent use.
type Series struct {
	titles []Options
	// mutex is held while the title changes.
	mutex   sync.Mutex
	current atomic.Pointer[episode]
}

// episode is a started title of a Series.
type episode struct {
	index   int
	viewer  *Viewer
	handler http.Handler
}

// StartSeries starts the first of titles, which all have the same Peer.Connection. The caller must call Close.
func StartSeries(ctx context.Context, titles []Options) (*Series, error) {
	s := &Series{titles: slices.Clone(titles)}
	for index := 1; index < len(titles); index++ {
		s.titles[index].PathPrefix = nextTitlePrefix + titles[index].Name
	}
	return s, s.startTitle(ctx, 0)
}

// Viewer returns the Viewer of the current title.
func (s *Series) Viewer() *Viewer { return s.current.Load().viewer }

// Close closes the current title, and the earlier one if that still uploads. No request may start a title afterwards.
func (s *Series) Close(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Viewer().Close(ctx)
}

// ListNextURLs returns, for each title but the first, the URL at which it starts on the server at baseURL.
func (s *Series) ListNextURLs(baseURL string) (urls []string) {
	for _, options := range s.titles[1:] {
		urls = append(urls, baseURL+options.PathPrefix+"/")
	}
	return urls
}

// startTitle has no effect on the current title if the manifest of the next cannot be loaded.
func (s *Series) startTitle(ctx context.Context, index int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	options, previous := s.titles[index], s.current.Load()
	if previous != nil && previous.index >= index {
		return nil
	}
	if previous != nil {
		options.Previous = previous.viewer
	}
	viewer, err := Start(ctx, options)
	if err != nil {
		return err
	}
	s.current.Store(&episode{index, viewer, viewer.NewHandler()})
	var nextName string
	if index+1 < len(s.titles) {
		nextName = s.titles[index+1].Name
	}
	return options.Peer.Connection.PrepareTitle(nextName)
}

// NewHandler returns the handler that serves the first title's files at their own paths, and the others' below theirs.
func (s *Series) NewHandler() http.Handler {
	return httpserver.RestrictToLoopback(http.HandlerFunc(s.handleRequest))
}

func (s *Series) handleRequest(writer http.ResponseWriter, request *http.Request) {
	index := 1 + slices.IndexFunc(s.titles[1:], func(options Options) bool {
		return strings.HasPrefix(request.URL.Path, options.PathPrefix+"/")
	})
	if index > s.current.Load().index {
		if err := s.startTitle(request.Context(), index); err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
	}
	if current := s.current.Load(); index == current.index {
		current.handler.ServeHTTP(writer, request)
	} else {
		http.Error(writer, "the player has started a later title", http.StatusGone)
	}
}
