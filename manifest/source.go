package manifest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// A viewer sends the text form of its entitlement to an HTTP origin in one of
// these, and only with requests for premium files.
const (
	EntitlementParameter = "entitlement"
	EntitlementHeader    = "Chunkpay-Entitlement"
	EntitlementCookie    = "chunkpay_entitlement"
)

// ErrUnavailable is wrapped by the error of a Source whose origin is unreachable
// or overloaded. The same read may succeed later.
var ErrUnavailable = errors.New("origin is unavailable")

// ErrForbidden is wrapped by the error of a Source whose origin denies access,
// as it does for a premium track without an entitlement. Like fs.ErrNotExist,
// it means that repeating the same read is useless.
var ErrForbidden = fs.ErrPermission

// FileSource is a Source that reads a title's directory. The files of FS must
// implement io.ReaderAt.
type FileSource struct{ FS fs.FS }

// ReadRange implements Source.
func (s FileSource) ReadRange(_ context.Context, path string, offset int64, buffer []byte) (int, error) {
	file, err := s.FS.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader, ok := file.(io.ReaderAt)
	if !ok {
		return 0, fmt.Errorf("file %s of type %T does not implement io.ReaderAt", path, file)
	}
	size, err := reader.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return size, err
}

// CheckHTTPStatus returns the error with which a Source reports the HTTP status
// of a range request, or nil for 200 and 206.
func CheckHTTPStatus(status int) error {
	switch status {
	case 200, 206:
		return nil
	case 401, 403:
		return fmt.Errorf("HTTP status %d: %w", status, ErrForbidden)
	case 404, 410:
		return fmt.Errorf("HTTP status %d: %w", status, fs.ErrNotExist)
	}
	if status == 408 || status == 429 || status >= 502 {
		return fmt.Errorf("HTTP status %d: %w", status, ErrUnavailable)
	}
	return fmt.Errorf("HTTP status %d", status)
}
