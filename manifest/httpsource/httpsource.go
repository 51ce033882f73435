// Package httpsource reads a title's files from a static HTTP origin or CDN.
// It is separate from package manifest so that js/wasm programs, which call
// fetch directly, do not link net/http.
package httpsource

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/novellastream/chunkpay/manifest"
)

// Source implements manifest.Source with range requests.
type Source struct {
	client   *http.Client
	titleURL url.URL
	prepare  func(*http.Request)
}

// New returns the source of the title whose directory is at titleURL. The query
// of titleURL, such as a CDN signature, is sent with every request. A nil client
// means http.DefaultClient. If prepare is not nil, it may add credentials to
// each request.
func New(client *http.Client, titleURL string, prepare func(*http.Request)) (*Source, error) {
	parsed, err := url.Parse(titleURL)
	if err != nil {
		return nil, fmt.Errorf("title URL: %w", err)
	}
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return nil, fmt.Errorf("title URL %q is not an absolute http or https URL", parsed.Redacted())
	}
	if client == nil {
		client = http.DefaultClient
	}
	parsed.Path, parsed.RawPath = strings.TrimSuffix(parsed.Path, "/")+"/", ""
	return &Source{client: client, titleURL: *parsed, prepare: prepare}, nil
}

// ReadRange implements manifest.Source. It also accepts an origin that ignores
// the Range header.
func (s *Source) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	size, err := s.requestRange(ctx, path, offset, buffer)
	if err != nil {
		// A url.Error prints the query, which may hold credentials.
		if urlErr, ok := errors.AsType[*url.Error](err); ok {
			err = urlErr.Err
		}
		return 0, fmt.Errorf("GET %s%s%s: %w", s.titleURL.Host, s.titleURL.Path, path, err)
	}
	return size, nil
}

func (s *Source) requestRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	fileURL := s.titleURL
	fileURL.Path += path
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fileURL.String(), nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1))
	if s.prepare != nil {
		s.prepare(request)
	}
	response, err := s.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if err := manifest.CheckHTTPStatus(response.StatusCode); err != nil {
		return 0, err
	}
	if response.StatusCode == http.StatusOK {
		if _, err := io.CopyN(io.Discard, response.Body, offset); err != nil {
			return 0, fmt.Errorf("skip to offset %d: %w", offset, err)
		}
	}
	// Unlike io.ReadFull, this loop distinguishes the end of the file (io.EOF)
	// from a truncated response (io.ErrUnexpectedEOF).
	size := 0
	for size < len(buffer) && err == nil {
		var count int
		count, err = response.Body.Read(buffer[size:])
		size += count
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return size, err
}
