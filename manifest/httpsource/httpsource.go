// Package httpsource reads a title's files from a static HTTP origin or CDN.
// It is separate from package manifest so that js/wasm programs, which call
// fetch directly, do not link net/http.
package httpsource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/novellastream/chunkpay/manifest"
)

// Source implements manifest.Source with range requests. It obeys Retry-After,
// and sends about one request a second to a host that is unavailable.
// Set its exported fields before the first read.
type Source struct {
	// Locate, if not nil, returns the URLs of the file path. The first is used unless
	// its host has failed. With none, the file is read from the title's URL.
	Locate func(path string) []*url.URL
	// Authorize, if not nil, may add credentials that depend on the file to a request.
	Authorize func(request *http.Request, path string) error
	// SpoolDirectory holds temporary copies of the files that are being read from a
	// server that ignores Range. The default is os.TempDir.
	SpoolDirectory string

	client   *http.Client
	titleURL *url.URL
	prepare  func(*http.Request)
	// hosts maps the Host of a URL to its *host.
	hosts  sync.Map
	spools spoolSet
	// omitsQuery is true if the CDN last accepted a URL only without the query of titleURL.
	omitsQuery atomic.Bool
}

// New returns the source of the title whose directory is at titleURL. The query
// of titleURL, such as a CDN signature, is sent with every request unless the CDN refuses it.
// A nil client means http.DefaultClient. If prepare is not nil, it may add credentials to
// each request.
func New(client *http.Client, titleURL string, prepare func(*http.Request)) (*Source, error) {
	parsed, err := ParseDirectoryURL(titleURL)
	if err != nil {
		return nil, fmt.Errorf("title URL: %w", err)
	}
	return &Source{client: cmp.Or(client, http.DefaultClient), titleURL: parsed, prepare: prepare}, nil
}

// Close releases the temporary files and their connections. Call it after the last read.
func (s *Source) Close() { s.spools.trim(0) }

func (s *Source) getHost(target *url.URL) *host {
	found, exists := s.hosts.Load(target.Host)
	if !exists {
		found, _ = s.hosts.LoadOrStore(target.Host, new(host))
	}
	return found.(*host)
}

// Do sends request once its host may be contacted. If there is no response, or its
// status asks for a later attempt, the error wraps manifest.ErrUnavailable.
func (s *Source) Do(request *http.Request) (*http.Response, error) {
	host := s.getHost(request.URL)
	if err := host.waitForTurn(request.Context()); err != nil {
		return nil, fmt.Errorf("%w: %w", manifest.ErrUnavailable, err)
	}
	response, err := s.send(request, host)
	if err == nil {
		host.recordSuccess()
	}
	return response, err
}

// send sends request at once, and records a failure of host.
func (s *Source) send(request *http.Request, host *host) (*http.Response, error) {
	if s.prepare != nil {
		s.prepare(request)
	}
	response, err := s.sendWithOptionalQuery(request)
	if err != nil {
		if !errors.Is(context.Cause(request.Context()), context.Canceled) {
			host.recordFailure(nil)
		}
		// A url.Error prints the query, which may hold credentials.
		return nil, fmt.Errorf("%w: %w", manifest.ErrUnavailable, cmp.Or(errors.Unwrap(err), err))
	}
	if err := manifest.CheckHTTPStatus(response.StatusCode); errors.Is(err, manifest.ErrUnavailable) {
		host.recordFailure(response.Header)
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// ReadRange implements manifest.Source. It also accepts an origin that ignores
// the Range header, or sends only the start of a range.
func (s *Source) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	var candidates []*url.URL
	if s.Locate != nil {
		candidates = s.Locate(path)
	}
	if len(candidates) == 0 {
		candidates = []*url.URL{JoinPath(s.titleURL, path)}
	}
	target := s.ChooseURL(candidates)
	size, err := s.readFrom(ctx, target, path, offset, buffer)
	if errors.Is(err, errSpoolFile) {
		size, err = s.requestRanges(ctx, target, path, offset, buffer, nil)
	}
	if err == nil {
		return size, nil
	}
	if target != candidates[0] && !errors.Is(err, manifest.ErrUnavailable) {
		// The refusal of an alternative says nothing about the file.
		s.getHost(target).recordFailure(nil)
		err = fmt.Errorf("%w, and its alternative failed: %s", manifest.ErrUnavailable, err.Error())
	}
	return 0, fmt.Errorf("GET %s: %w", DescribeURL(target), err)
}

func (s *Source) readFrom(ctx context.Context, target *url.URL, path string, offset int64, buffer []byte) (size int, err error) {
	// Reads of one file from a host that ignores Range are serialized, so that they share one response.
	spool, err := s.spools.acquire(ctx, path, s.getHost(target).ignoresRange.Load())
	if err != nil {
		return 0, fmt.Errorf("%w: %w", manifest.ErrUnavailable, err)
	}
	if spool != nil {
		defer s.spools.release(spool)
		if spool.servedOffsets[offset] {
			spool.discard()
		}
		if spool.body != nil {
			return spool.readRange(ctx, offset, buffer)
		}
	}
	return s.requestRanges(ctx, target, path, offset, buffer, spool)
}

// requestRanges fills buffer with as many requests as the server needs. spool may be nil.
func (s *Source) requestRanges(ctx context.Context, target *url.URL, path string, offset int64, buffer []byte, spool *spool) (size int, err error) {
	for isAtEnd := false; size < len(buffer) && !isAtEnd && err == nil; {
		var partSize int
		partSize, isAtEnd, err = s.requestRange(ctx, target, path, offset+int64(size), buffer[size:], spool)
		size += partSize
	}
	return size, err
}

// requestRange sends one request. isAtEnd is false if the server sent only the
// start of the range. If it sends the whole file, spool takes the response unless it is nil.
func (s *Source) requestRange(ctx context.Context, target *url.URL, path string, offset int64, buffer []byte, spool *spool) (size int, isAtEnd bool, err error) {
	// The response may outlive ctx, in the spool.
	requestCtx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	detach := context.AfterFunc(ctx, func() { cancel(ctx.Err()) })
	request, err := http.NewRequestWithContext(requestCtx, http.MethodGet, target.String(), nil)
	if err == nil && s.Authorize != nil {
		err = s.Authorize(request, path)
	}
	var response *http.Response
	if err == nil {
		response, err = s.sendRange(request, path, offset, len(buffer))
	}
	if err == nil && response.StatusCode/100 == 2 {
		s.getHost(target).ignoresRange.Store(response.StatusCode == http.StatusOK)
	}
	isLonger := err == nil && response.StatusCode == http.StatusOK && (response.ContentLength < 0 || response.ContentLength > int64(len(buffer)))
	if isLonger && spool != nil && detach() {
		if err = spool.adopt(s.SpoolDirectory, response.Body, func() { cancel(nil) }); err == nil {
			size, err = spool.readRange(ctx, offset, buffer)
		}
		return size, true, err
	}
	defer cancel(nil)
	defer detach()
	if err != nil {
		return 0, false, err
	}
	defer response.Body.Close()
	// A host may also hang after its headers.
	if size, isAtEnd, err = readResponse(response, offset, buffer); errors.Is(err, manifest.ErrUnavailable) && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		s.getHost(target).recordFailure(nil)
	}
	return size, isAtEnd, err
}

// sendRange requests size bytes of the file path. The response may hold the whole file instead.
func (s *Source) sendRange(request *http.Request, path string, offset int64, size int) (*http.Response, error) {
	ranged := request.Clone(request.Context())
	ranged.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+int64(size)-1))
	response, err := s.Do(ranged)
	// The ranges of a file that is stored with gzip count compressed bytes. Without Range, net/http decodes it.
	if err == nil && (response.Header.Get("Content-Encoding") == "gzip" || response.StatusCode == http.StatusRequestedRangeNotSatisfiable) {
		response.Body.Close()
		response, err = s.Do(request)
	}
	// A player has its own policy for status 500 on its files, but does not know those of the manifest.
	// The path of a seeder starts with the title's name.
	isManifestFile := strings.HasSuffix("/"+path, "/"+manifest.RootPath) || strings.Contains("/"+path, "/"+manifest.PageDirectory+"/")
	if err == nil && isManifestFile && response.StatusCode == http.StatusInternalServerError {
		response.Body.Close()
		return nil, s.RecordOutage(request.URL, response)
	}
	return response, err
}

// RecordOutage counts response, which Do has returned for target, as a failure of
// that host. Its result wraps manifest.ErrUnavailable.
func (s *Source) RecordOutage(target *url.URL, response *http.Response) error {
	s.getHost(target).recordFailure(response.Header)
	return fmt.Errorf("HTTP status %d: %w", response.StatusCode, manifest.ErrUnavailable)
}

// readResponse fills buffer with the bytes of the file from offset on.
func readResponse(response *http.Response, offset int64, buffer []byte) (size int, isAtEnd bool, err error) {
	if err := manifest.CheckHTTPStatus(response.StatusCode); err != nil {
		return 0, false, err
	}
	var first, last, fileSize int64
	isPartial := response.StatusCode == http.StatusPartialContent
	if isPartial {
		text := response.Header.Get("Content-Range")
		if _, err := fmt.Sscanf(strings.Replace(text, "/*", "/-1", 1), "bytes %d-%d/%d", &first, &last, &fileSize); err != nil || first > offset || last < offset {
			return 0, false, fmt.Errorf("Content-Range %q does not contain the requested offset %d", text, offset)
		}
	}
	// Unlike io.ReadFull, this loop distinguishes the end of the body (io.EOF)
	// from a truncated response (io.ErrUnexpectedEOF).
	_, err = io.CopyN(io.Discard, response.Body, offset-first)
	for size < len(buffer) && err == nil {
		var count int
		count, err = response.Body.Read(buffer[size:])
		size += count
	}
	if errors.Is(err, io.EOF) && isPartial && size == 0 {
		err = io.ErrUnexpectedEOF
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, false, fmt.Errorf("%w: %w", manifest.ErrUnavailable, err)
	}
	return size, !isPartial || offset+int64(size) == fileSize, nil
}
