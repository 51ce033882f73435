package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

const (
	// textTimeout bounds one attempt to fetch a playlist or a steering manifest.
	textTimeout = time.Minute
	// responseHeaderTimeout ends a request on a connection that an outage has broken.
	responseHeaderTimeout = 15 * time.Second
	// An HTTP/2 connection gets a ping after pingInterval of silence, and is closed if no frame follows within
	// pingTimeout. A request's timeout resets only its stream, so every retry would use that connection again.
	pingInterval, pingTimeout = 10 * time.Second, 10 * time.Second
	// originConnectionCount covers the peer's prefetches and a player's parallel tracks.
	originConnectionCount = 8
)

func newOriginTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = originConnectionCount, responseHeaderTimeout
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout}
	return transport
}

// plainResponseHeaders are copied from the origin's response to a file that is not verified.
var plainResponseHeaders = []string{"Accept-Ranges", "Content-Encoding", "Content-Length", "Content-Range", "Content-Type", "ETag", "Last-Modified"}

// sendUpstream requests target with the player's headers, which may hold its credentials.
func (v *Viewer) sendUpstream(ctx context.Context, current *exchange, method string, target *url.URL, omittedHeaders ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, target.String(), nil)
	if err != nil {
		return nil, err
	}
	request.Header = current.request.Header.Clone()
	for _, name := range append(omittedHeaders, "Connection") {
		request.Header.Del(name)
	}
	if v.isStitchedHLSAdvert(current) {
		response, err := v.client.Do(request)
		return response, cmp.Or(errors.Unwrap(err), err) // A url.Error prints the query, which may hold credentials.
	}
	if err := v.authorizeRequest(request, current.titlePath); err != nil {
		return nil, err
	}
	return v.source.Do(request)
}

// servePlain relays a key or an advert, which the manifest does not list.
func (v *Viewer) servePlain(current *exchange) error {
	ctx := current.request.Context()
	var response *http.Response
	err := retryWhileUnavailable(ctx, outageTimeout, func() (err error) {
		response, err = v.sendUpstream(ctx, current, current.request.Method, current.upstream) //nolint:bodyclose // It is closed below.
		return err
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for _, name := range plainResponseHeaders {
		if value := response.Header.Get(name); value != "" {
			current.writer.Header().Set(name, value)
		}
	}
	current.writer.WriteHeader(response.StatusCode)
	byteCount, err := io.Copy(current.writer, response.Body)
	v.Peer.AddOriginBytes(byteCount)
	return err
}

// fetchText returns a whole playlist, steering manifest or key, and its URL after redirects.
func (v *Viewer) fetchText(current *exchange, candidates []*url.URL, timeout time.Duration, maxSize int64) (data []byte, finalURL *url.URL, err error) {
	fetchFrom := func(target *url.URL) error {
		ctx, cancel := context.WithTimeout(current.request.Context(), textTimeout)
		defer cancel()
		response, err := v.sendUpstream(ctx, current, http.MethodGet, target, "Range", "If-Range", "If-None-Match", "If-Modified-Since", "Accept-Encoding")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if current.isInternal && response.StatusCode == http.StatusInternalServerError {
			return v.source.RecordOutage(target, response)
		}
		if err := manifest.CheckHTTPStatus(response.StatusCode); err != nil {
			return err
		}
		finalURL = response.Request.URL
		if data, err = io.ReadAll(io.LimitReader(response.Body, maxSize+1)); err != nil {
			return fmt.Errorf("%w: %w", manifest.ErrUnavailable, err)
		}
		return nil
	}
	fetchAny := func() error {
		for remaining := slices.Clone(candidates); ; {
			target := v.source.ChooseURL(remaining)
			err := fetchFrom(target)
			if target == candidates[0] {
				return err
			}
			if err == nil {
				err = v.Title.VerifyFile(current.request.Context(), current.titlePath, data)
				if !errors.Is(err, manifest.ErrHashMismatch) {
					return nil // The caller verifies data, and handles every other error.
				}
			}
			if errors.Is(err, manifest.ErrUnavailable) {
				return err
			}
			// A CDN of segments need not have the playlists, and a stitcher rewrites them, so neither says anything about the file.
			remaining = slices.DeleteFunc(remaining, func(other *url.URL) bool { return other == target })
		}
	}
	fetch := func() error { return retryWhileUnavailable(current.request.Context(), timeout, fetchAny) }
	if err = fetch(); errors.Is(err, manifest.ErrForbidden) && current.titlePath != "" && v.getEntitlement(current.request.Context()) != nil {
		err = v.repeatWithEntitlement(current.titlePath, fetch)
	}
	if err == nil && int64(len(data)) > maxSize {
		err = fmt.Errorf("the response has more than %d bytes", maxSize)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("GET %s: %w", httpsource.DescribeURL(current.upstream), err)
	}
	return data, finalURL, nil
}
