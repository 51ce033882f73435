package watch

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

const (
	// maxAdvertRangeSize bounds the memory of one request. It is 10 s of video at 50 Mbit/s.
	maxAdvertRangeSize = 64 << 20
	// advertRetryTimeout bounds the repeats of a broken response for a stitched HLS advert.
	advertRetryTimeout = 5 * time.Second
	tsPacketSize       = 188
)

var (
	segmentBoxTypes = []string{"ftyp", "moov", "styp", "moof", "emsg", "prft"}
	// segmentPrefixes are those of WebM's Cluster, the ID3 tag of packed audio, and WebVTT.
	segmentPrefixes = []string{"\x1f\x43\xb6\x75", "ID3\x03\x00", "ID3\x04\x00", "WEBVTT"}
	// tsSegmentPrefixes are those of a packet with a PAT or an SDT.
	tsSegmentPrefixes = []string{"\x47\x40\x00", "\x47\x60\x00", "\x47\x40\x11", "\x47\x60\x11"}
)

// isStitchedHLSAdvert reports whether the player would load current directly if it had no range. The Viewer does not
// wait for the host of such an advert, because a player that gets an error skips it, and plays the title.
func (v *Viewer) isStitchedHLSAdvert(current *exchange) bool {
	return v.stitching != nil && current.mayBeUnlisted && (current.hasStitchedRange || current.isUnknown && !v.hasServedMPD.Load() && !playlist.IsMPDPath(v.entryURL.Path))
}

// serveAdvertRange relays a range of an advert if it starts a file, a segment or an index. Otherwise a stitcher
// could compose any video from the files of an honest advert host, as checkStitchedRange explains.
// The range is read whole, because a player would resume a broken response in the middle of a segment.
func (v *Viewer) serveAdvertRange(current *exchange, start, last int64) error {
	name := fmt.Sprintf("bytes %d-%d of %s", start, last, httpsource.DescribeURL(current.upstream))
	if last-start >= maxAdvertRangeSize && start == 0 {
		return v.servePlain(current)
	}
	var data []byte
	var header http.Header
	timeout := outageTimeout
	if v.isStitchedHLSAdvert(current) {
		timeout = advertRetryTimeout
	}
	err := retryWhileUnavailable(current.request.Context(), timeout, func() (err error) {
		data, header, err = v.fetchRange(current, start, min(last-start, maxAdvertRangeSize)+1)
		return err
	})
	v.Peer.AddOriginBytes(int64(len(data)))
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", name, err)
	case len(data) == 0 || len(data) > maxAdvertRangeSize:
		return fmt.Errorf("%s are outside the file, or more than %d", name, maxAdvertRangeSize)
	case !isAdvertRangeAllowed(start, last, data):
		return fmt.Errorf("%s start neither a segment nor an index", name)
	}
	_, fileSize, found := strings.Cut(header.Get("Content-Range"), "/")
	if !found {
		fileSize = "*"
	}
	current.writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%s", start, start+int64(len(data))-1, fileSize))
	current.writer.Header().Set("Content-Length", fmt.Sprint(len(data)))
	current.writer.Header().Set("Content-Type", header.Get("Content-Type"))
	current.writer.WriteHeader(http.StatusPartialContent)
	_, err = current.writer.Write(data)
	return err
}

// fetchRange returns up to size bytes from start, which is where the player's Range header starts.
func (v *Viewer) fetchRange(current *exchange, start, size int64) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(current.request.Context(), outageTimeout)
	defer cancel()
	response, err := v.sendUpstream(ctx, current, http.MethodGet, current.upstream, "If-Range", "If-None-Match", "If-Modified-Since", "Accept-Encoding")
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusTooManyRequests && v.isStitchedHLSAdvert(current) {
		return nil, nil, fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	if err := manifest.CheckHTTPStatus(response.StatusCode); err != nil {
		return nil, nil, err
	}
	// A server may ignore the range. If its file ends before start, the result is empty.
	if response.StatusCode != http.StatusPartialContent {
		_, err = io.Copy(io.Discard, io.LimitReader(response.Body, start))
	}
	var data []byte
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(response.Body, size))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", manifest.ErrUnavailable, err)
	}
	return data, response.Header, nil
}

// isAdvertRangeAllowed applies the rule of web/src/ranges.ts to the range from start to last, whose bytes are data.
func isAdvertRangeAllowed(start, last int64, data []byte) bool {
	isLong := last-start >= playlist.MinRangeSize-1
	if start == 0 && isLong || len(data) < 8 {
		return start == 0 && isLong
	}
	header := string(data[:8])
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(header, prefix) }
	return isIndexHeader(header) || isLong && (slices.Contains(segmentBoxTypes, header[4:]) || slices.ContainsFunc(segmentPrefixes, hasPrefix) ||
		start%tsPacketSize == 0 && slices.ContainsFunc(tsSegmentPrefixes, hasPrefix))
}
