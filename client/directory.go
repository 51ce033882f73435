package client

import (
	"context"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// DirectorySource returns the current directory, which callers do not modify.
type DirectorySource func(ctx context.Context) (*Directory, error)

// StaticDirectory returns a source that always returns directory.
func StaticDirectory(directory *Directory) DirectorySource {
	return func(context.Context) (*Directory, error) { return directory, nil }
}

// StaticGateways returns a source that lists the given host:port addresses.
func StaticGateways(addresses ...string) DirectorySource {
	return StaticDirectory(&Directory{Version: protocol.Version, Gateways: addresses})
}

// CacheDirectory returns a source that calls source at most once in maxAge after
// its first success, and returns the previous directory if a call fails. All
// clients of a process can share it.
func CacheDirectory(source DirectorySource, maxAge time.Duration) DirectorySource {
	var cached *Directory
	var fetchedAt time.Time
	semaphore := make(chan struct{}, 1)
	return func(ctx context.Context) (*Directory, error) {
		select {
		case semaphore <- struct{}{}:
			defer func() { <-semaphore }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if cached == nil || time.Since(fetchedAt) >= maxAge {
			directory, err := source(ctx)
			if err == nil {
				cached = directory
			} else if cached == nil {
				return nil, err
			}
			fetchedAt = time.Now()
		}
		return cached, nil
	}
}

// DecodeDirectory decodes the body of GET /v1/directory?format=binary. In a
// browser, a DirectorySource calls it on the result of fetch.
func DecodeDirectory(data []byte) (*Directory, error) {
	directory := new(Directory)
	if err := codec.Decode(data, directory); err != nil {
		return nil, fmt.Errorf("decode directory: %w", err)
	}
	return directory, nil
}
