package watch

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"

	"github.com/novellastream/chunkpay/internal/media/playlist"
)

// plainRangePattern matches the forms of the header Range that are checked. A server may accept others, or ignore the header.
var plainRangePattern = regexp.MustCompile(`^bytes=\d{1,18}-\d{0,18}$`)

// checkStitchedRange fails unless the requested range of file is one that the publisher's playlists lead to. A player
// joins the ranges that it gets, so a stitcher that chose them freely could compose any video. The request is checked,
// and not the document, because players derive different ranges from one text. web/src/ranges.ts has the same rule.
func (v *Viewer) checkStitchedRange(current *exchange, file io.ReadSeeker) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	start, last, isClosed := parseClosedRange(current.request)
	if !isClosed || start >= size {
		return nil
	}
	end := min(last, size-1) + 1
	// Players read the start of a file to find its format, its init section or its index.
	if start == 0 && end >= min(size, playlist.MinRangeSize) {
		return nil
	}
	ctx, isAligned := current.request.Context(), false
	err = retryWhileUnavailable(ctx, outageTimeout, func() (err error) {
		isAligned, err = v.isAlignedRange(ctx, current.titlePath, start, end)
		return err
	})
	if err != nil || isAligned {
		return err
	}
	if isIndex, err := startsWithIndex(file, start, end); err != nil || isIndex {
		return err
	}
	return fmt.Errorf("bytes %d-%d of %s are neither whole chunks of the manifest, nor the file's start or index", start, last, current.titlePath)
}

// parseClosedRange returns the range that a stitcher may have chosen. A stitched
// document has no open range, so such a request is a seek of the player itself.
func parseClosedRange(request *http.Request) (start, last int64, isClosed bool) {
	count, _ := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &start, &last)
	return start, last, count == 2 && start >= 0 && start <= last
}

// isAlignedRange reports whether the range from start to end consists of whole chunks. The first of several may be
// partial, because a player resumes a response that has stalled at the next chunk from any byte before it.
func (v *Viewer) isAlignedRange(ctx context.Context, path string, start, end int64) (bool, error) {
	if isBoundary, err := v.Title.IsChunkBoundary(ctx, path, end); err != nil || !isBoundary {
		return false, err
	}
	first, err := v.Title.LocateChunk(ctx, path, start)
	if err != nil || first.Offset+int64(first.Size) < end {
		return err == nil, err
	}
	return v.Title.IsChunkBoundary(ctx, path, start)
}

// startsWithIndex reports whether a sidx box of MP4, or a Cues element of WebM, starts the range from start to end.
func startsWithIndex(file io.ReadSeeker, start, end int64) (bool, error) {
	header := make([]byte, 8)
	if end-start < int64(len(header)) {
		return false, nil
	}
	if _, err := file.Seek(start, io.SeekStart); err != nil {
		return false, err
	}
	_, err := io.ReadFull(file, header)
	return isIndexHeader(string(header)), err
}

func isIndexHeader(header string) bool {
	return header[4:8] == "sidx" || header[:4] == "\x1c\x53\xbb\x6b"
}
