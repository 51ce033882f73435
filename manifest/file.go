package manifest

import (
	"context"
	"fmt"
)

// IsPremiumFile reports whether a premium track has a chunk in the file path. An
// origin then requires an entitlement for every byte of the file.
func (t *Title) IsPremiumFile(ctx context.Context, path string) (bool, error) {
	first, last := position{path, 0}, position{path, MaxFileSize}
	for track := range t.tracks {
		if !t.tracks[track].Premium {
			continue
		}
		for pageIndex := range t.root.tracks[track].pages {
			record := &t.root.tracks[track].pages[pageIndex]
			if record.lowest.path == path || record.highest.path == path {
				return true, nil
			}
			if last.compare(record.lowest) < 0 || first.compare(record.highest) > 0 {
				continue
			}
			chunks, err := t.loadPage(ctx, track, pageIndex)
			if err != nil {
				return false, err
			}
			for index := range chunks {
				if chunks[index].Path == path {
					return true, nil
				}
			}
		}
	}
	return false, nil
}

// VerifyFile checks that data is the whole file path. The error wraps
// ErrNotListed if the title has no such file, and ErrHashMismatch if it differs.
func (t *Title) VerifyFile(ctx context.Context, path string, data []byte) error {
	for offset := int64(0); offset == 0 || offset < int64(len(data)); {
		chunk, err := t.LocateChunk(ctx, path, offset)
		if err != nil {
			return err
		}
		if chunk.FileSize != int64(len(data)) {
			return fmt.Errorf("%s has %d bytes, expected %d: %w", path, len(data), chunk.FileSize, ErrHashMismatch)
		}
		offset = chunk.Offset + int64(chunk.Size)
		if err := chunk.Verify(data[chunk.Offset:offset]); err != nil {
			return err
		}
	}
	return nil
}
