package manifest

import (
	"context"
	"fmt"
	"slices"
)

// IsPremiumFile reports whether a premium track has a chunk in the file path. An
// origin then requires an entitlement for every byte of the file.
func (t *Title) IsPremiumFile(ctx context.Context, path string) (bool, error) {
	return t.hasChunkIn(ctx, path, func(track Track) bool { return track.Premium })
}

// MayPremiumNeed reports whether a premium rendition may need the file path. It is false for the playlist and
// the segments of a free rendition. A manifest does not tell which rendition an init section belongs to.
func (t *Title) MayPremiumNeed(ctx context.Context, path string) (bool, error) {
	isFree := func(track Track) bool { return !track.Premium && track.Kind != Auxiliary }
	if !slices.ContainsFunc(t.tracks, func(track Track) bool { return track.Premium }) ||
		slices.ContainsFunc(t.tracks, func(track Track) bool { return isFree(track) && track.Name == path }) {
		return false, nil
	}
	if isPremium, err := t.IsPremiumFile(ctx, path); isPremium || err != nil {
		return isPremium, err
	}
	hasFreeChunk, err := t.hasChunkIn(ctx, path, isFree)
	return !hasFreeChunk && err == nil, err
}

// hasChunkIn reports whether a track for which isMatch holds has a chunk in the file path.
func (t *Title) hasChunkIn(ctx context.Context, path string, isMatch func(Track) bool) (bool, error) {
	first, last := position{path, 0}, position{path, MaxFileSize}
	for track := range t.tracks {
		if !isMatch(t.tracks[track]) {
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

// IsChunkBoundary reports whether a chunk starts or ends at offset in the file path.
// The chunk of a label, which has one byte, does not count.
func (t *Title) IsChunkBoundary(ctx context.Context, path string, offset int64) (bool, error) {
	before, after := position{path, offset - 1}, position{path, offset}
	// The bounds of pages overlap, so those that need no request are searched first.
	for _, mayFetch := range []bool{false, true} {
		for track := range t.slots {
			for pageIndex := range t.slots[track] {
				record := &t.root.tracks[track].pages[pageIndex]
				if after.compare(record.lowest) < 0 || before.compare(record.highest) > 0 || !mayFetch && t.slots[track][pageIndex].chunks.Load() == nil {
					continue
				}
				chunks, err := t.loadPage(ctx, track, pageIndex)
				if err != nil {
					return false, err
				}
				for index := range chunks {
					if chunk := &chunks[index]; chunk.Path == path && chunk.Size > 1 && (chunk.Offset == offset || chunk.Offset+int64(chunk.Size) == offset) {
						return true, nil
					}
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
