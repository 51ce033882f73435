package watch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/peer/playback"
)

// outageTimeout is how long a player's request waits for an unavailable origin.
// Many players skip a segment, or stop, at the first error status.
const outageTimeout = 5 * time.Minute

// exchange is one request of the player.
type exchange struct {
	resource
	writer  *deferredResponse
	request *http.Request
	// requested is the URL that the player would request without chunkpay, and
	// upstream is that URL with the title's query and the host of a pathway clone.
	requested, upstream *url.URL
	// localRoot is the URL, without a final slash, at which the player has reached the Viewer.
	localRoot string
	// isInternal is set for a file that the player has not requested, so that it cannot retry after status 500.
	isInternal bool
}

// NewHandler returns the handler that serves the title's files at their own paths.
func (v *Viewer) NewHandler() http.Handler {
	// A ServeMux would clean the path, and so change a signed URL.
	return httpserver.RestrictToLoopback(http.HandlerFunc(v.handleRequest))
}

func (v *Viewer) handleRequest(writer http.ResponseWriter, request *http.Request) {
	uri := request.RequestURI
	if !strings.HasPrefix(uri, "/") {
		uri = request.URL.RequestURI()
	}
	uri, hasPrefix := strings.CutPrefix(uri, v.pathPrefix+"/")
	uri, hasKeyPrefix := strings.CutPrefix("/"+uri, v.keyPrefix)
	target := v.routes.parseLocalURI(uri)
	switch {
	case !hasPrefix:
		http.NotFound(writer, request)
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		http.Error(writer, fmt.Sprintf("method is %s, expected GET or HEAD", request.Method), http.StatusMethodNotAllowed)
	case request.URL.Path == v.pathPrefix+"/":
		http.Redirect(writer, request, v.FormatEntryURL(""), http.StatusFound)
	case target == nil:
		http.Error(writer, fmt.Sprintf("no playlist of the title refers to %s", request.URL.Path), http.StatusNotFound)
	default:
		current := &exchange{resource: v.routes.findResource(target), writer: &deferredResponse{ResponseWriter: writer}, request: request, requested: target}
		if v.stitching != nil && hasKeyPrefix && current.isUnknown && !isDocument(current.role) {
			current.role = playlist.Key
		}
		if v.stitching != nil && !plainRangePattern.MatchString(strings.Join(request.Header["Range"], ",")) {
			request.Header.Del("Range")
		}
		// The player may have its playlist from before a restart.
		if v.stitching != nil && current.isUnknown && current.role == playlist.Segment && current.titlePath == "" {
			current.mayBeUnlisted = v.stitching.isAdvert(target)
		}
		current.localRoot = "http://" + request.Host + v.pathPrefix
		upstream := v.routes.applyClonedHost(target)
		// Unverified media comes only from the host for which it was admitted, since a steering server can name any.
		if current.mayBeUnlisted && current.role != playlist.Key {
			upstream.Host = target.Host
		}
		current.upstream = v.routes.addTitleQuery(upstream)
		v.finishResponse(current, v.serveResource(current))
	}
}

func (v *Viewer) serveResource(current *exchange) error {
	switch {
	case current.role == playlist.Steering:
		return v.serveSteering(current)
	case current.role == playlist.Rendition || playlist.IsPath(current.titlePath):
		return v.servePlaylist(current)
	}
	err := v.serveVerified(current)
	if errors.Is(err, manifest.ErrNotListed) && current.mayBeUnlisted && !current.writer.isHeaderSent {
		clear(current.writer.Header())
		if start, last, isClosed := parseClosedRange(current.request); isClosed && v.stitching != nil && current.role != playlist.Key {
			return v.serveAdvertRange(current, start, last)
		}
		return v.servePlain(current)
	}
	return err
}

func (v *Viewer) finishResponse(current *exchange, err error) {
	if err == nil || current.request.Context().Err() != nil {
		current.writer.sendHeader()
		return
	}
	status := http.StatusBadGateway
	switch {
	case errors.Is(err, manifest.ErrForbidden):
		status = http.StatusForbidden
	case errors.Is(err, manifest.ErrNotListed), errors.Is(err, fs.ErrNotExist):
		status = http.StatusNotFound
	default:
		v.logger.Warn("cannot serve a file", "url", httpsource.DescribeURL(current.upstream), "error", err)
	}
	if current.writer.isHeaderSent {
		// Only a broken connection tells the player that the body is incomplete.
		panic(http.ErrAbortHandler)
	}
	current.writer.Header().Del("Content-Range")
	http.Error(current.writer.ResponseWriter, err.Error(), status)
}

func (v *Viewer) serveVerified(current *exchange) error {
	ctx := current.request.Context()
	if current.titlePath == "" {
		return fmt.Errorf("%s is %w", httpsource.DescribeURL(current.upstream), manifest.ErrNotListed)
	}
	var file *playback.File
	err := retryWhileUnavailable(ctx, outageTimeout, func() (err error) {
		file, err = v.Open(ctx, current.titlePath, 0)
		return err
	})
	if errors.Is(err, manifest.ErrNotListed) && !current.mayBeUnlisted && v.mayBeKey(current.resource) {
		return v.serveKey(current, err)
	}
	if err != nil {
		return err
	}
	v.routes.setRequestedURL(current.titlePath, current.upstream)
	reader := &retryingReader{ReadSeeker: file, ctx: ctx, viewer: v, titlePath: current.titlePath}
	if v.stitching != nil {
		if err := v.checkStitchedRange(current, reader); err != nil {
			return err
		}
	}
	current.serveContent(origin.FindContentType(current.titlePath), reader)
	return reader.err
}

// mayBeKey reports whether the player cannot be loading requested as media, which a CDN could
// serve in pieces of a key's size. An MPD has no keys, and its players derive URLs that it does not record.
func (v *Viewer) mayBeKey(requested resource) bool {
	isFromEarlierRun := requested.isUnknown && v.stitching == nil && !playlist.IsMPDPath(v.entryURL.Path)
	return !v.hasServedMPD.Load() && (requested.role == playlist.Key || isFromEarlierRun)
}

// serveKey serves an unlisted file if it has the size of an AES-128 key, and otherwise returns
// notListedErr. The player's playlist may be stitched, or from an earlier run.
func (v *Viewer) serveKey(current *exchange, notListedErr error) error {
	const keySize = 16
	timeout := time.Nanosecond
	if current.role == playlist.Key {
		timeout = outageTimeout
	}
	key, _, err := v.fetchText(current, []*url.URL{current.upstream}, timeout, keySize)
	if err != nil && current.role == playlist.Key {
		return err
	}
	if len(key) != keySize {
		return notListedErr
	}
	current.serveContent("application/octet-stream", bytes.NewReader(key))
	return nil
}

func (e *exchange) serveContent(contentType string, content io.ReadSeeker) {
	// ServeContent reads several ranges in a goroutine that may outlive it. No
	// player asks for several, and a server may ignore the header.
	if strings.Contains(e.request.Header.Get("Range"), ",") {
		e.request.Header.Del("Range")
	}
	e.writer.Header().Set("Content-Type", contentType)
	http.ServeContent(e.writer, e.request, "", time.Time{}, content)
}

// retryingReader waits for the end of an outage, and keeps the read error that http.ServeContent discards.
type retryingReader struct {
	io.ReadSeeker
	ctx       context.Context
	viewer    *Viewer
	titlePath string
	err       error
}

func (r *retryingReader) Read(buffer []byte) (size int, err error) {
	read := func() (err error) {
		size, err = r.ReadSeeker.Read(buffer)
		return err
	}
	readWithRetries := func() error { return retryWhileUnavailable(r.ctx, outageTimeout, read) }
	// The read may have joined a prefetch, whose URL can differ from the player's.
	switch err = readWithRetries(); {
	case errors.Is(err, manifest.ErrForbidden):
		// The entitlement's key may have been retired.
		r.viewer.waitForEntitlementRead(r.ctx, entitlementWaitTimeout)
		err = r.viewer.repeatWithEntitlement(r.titlePath, readWithRetries)
	case errors.Is(err, fs.ErrNotExist):
		err = readWithRetries()
	}
	if err != nil && err != io.EOF { //nolint:errorlint // The error of a closed connection wraps io.EOF.
		r.err = err
	}
	return size, err
}

// deferredResponse holds the status back until the first byte of the body, so
// that a failure of the first chunk can still become an error status.
type deferredResponse struct {
	http.ResponseWriter
	status       int
	isHeaderSent bool
}

func (r *deferredResponse) WriteHeader(status int) { r.status = status }

func (r *deferredResponse) Write(data []byte) (int, error) {
	r.sendHeader()
	return r.ResponseWriter.Write(data)
}

func (r *deferredResponse) sendHeader() {
	if !r.isHeaderSent && r.status != 0 {
		r.ResponseWriter.WriteHeader(r.status)
	}
	r.isHeaderSent = true
}
