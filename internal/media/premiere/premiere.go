// Package premiere maintains the origin's list of the titles that seeders fetch before
// their release. It lists a title only if what they would hold is ciphertext.
package premiere

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer/seed"
)

// Request describes a premiere.
type Request struct {
	Title     string
	ReleaseAt time.Time
	// Rendition is the path of a media playlist. The default is the largest video
	// rendition that is not premium.
	Rendition string
	Opening   time.Duration
	Share     float64
}

// Placement is a listed premiere.
type Placement struct {
	seed.Premiere
	Rendition string `json:"rendition"`
	// Keys holds the URIs of the keys that the operator must withhold.
	Keys []string `json:"keys"`
}

// Add lists a title of originDirectory, in place of any earlier entry for it.
func Add(ctx context.Context, originDirectory string, publisherKey ed25519.PublicKey, request Request) (*Placement, error) {
	switch {
	case !request.ReleaseAt.After(time.Now()):
		return nil, fmt.Errorf("the release time %s has passed", request.ReleaseAt.Format(time.RFC3339))
	case !(request.Share > 0 && request.Share <= 1) || request.Opening <= 0:
		return nil, fmt.Errorf("the share is %v and the opening %v, expected above 0 and at most 1, and above 0", request.Share, request.Opening)
	}
	if err := manifest.ValidateName(request.Title); err != nil {
		return nil, err
	}
	files := os.DirFS(filepath.Join(originDirectory, request.Title))
	title, err := manifest.Open(ctx, manifest.FileSource{FS: files}, request.Title, []ed25519.PublicKey{publisherKey})
	if err != nil {
		return nil, fmt.Errorf("title %q is not published in %s: %w", request.Title, originDirectory, err)
	}
	track, err := findTrack(title.Tracks(), request.Rendition)
	if err != nil {
		return nil, err
	}
	placement := &Placement{
		Premiere:  seed.Premiere{Title: request.Title, ReleaseAt: request.ReleaseAt.UTC(), Track: track, Share: request.Share},
		Rendition: title.Tracks()[track].Name,
	}
	if placement.Keys, err = listWithheldKeys(ctx, originDirectory, title); err != nil {
		return nil, fmt.Errorf("title %q cannot be placed before its release: %w", request.Title, err)
	}
	for id := (manifest.ChunkID{Track: track}); title.Contains(id) && id.Index < seed.MaxPremiereChunks; id.Index++ {
		chunk, err := title.LoadChunk(ctx, id)
		if err != nil {
			return nil, err
		}
		if chunk.Start >= request.Opening {
			break
		}
		placement.ChunkCount++
	}
	return placement, updateList(ctx, originDirectory, request.Title, placement.Premiere)
}

// Remove takes a title off the list. Seeders that have fetched it keep it until its release.
func Remove(ctx context.Context, originDirectory, title string) error {
	return updateList(ctx, originDirectory, title)
}

func findTrack(tracks []manifest.Track, name string) (uint16, error) {
	var names []string
	best := -1
	for index, track := range tracks {
		if track.Kind != manifest.Video || track.Premium {
			continue
		}
		names = append(names, track.Name)
		if track.Name == name || name == "" && (best < 0 || track.ByteCount > tracks[best].ByteCount) {
			best = index
		}
	}
	if best < 0 {
		return 0, fmt.Errorf("rendition %q is not one of the video renditions that are not premium: %q", name, names)
	}
	return uint16(best), nil
}

// updateList replaces the entry of title with additions, and drops those that have been released.
func updateList(ctx context.Context, originDirectory, title string, additions ...seed.Premiere) error {
	premieres, err := seed.ReadPremieres(ctx, manifest.FileSource{FS: os.DirFS(originDirectory)})
	if err != nil {
		return err
	}
	if len(additions) == 0 && !slices.ContainsFunc(premieres, func(listed seed.Premiere) bool { return listed.Title == title }) {
		return fmt.Errorf("title %q is not listed as a premiere", title)
	}
	premieres = slices.DeleteFunc(premieres, func(listed seed.Premiere) bool { return listed.Title == title || listed.ReleaseAt.Before(time.Now()) })
	data, err := json.MarshalIndent(append(premieres, additions...), "", "  ")
	if len(premieres) >= seed.MaxPremiereCount {
		err = errors.Join(err, fmt.Errorf("%d premieres are listed, which is the limit", len(premieres)))
	}
	if err != nil {
		return err
	}
	return durable.WriteOutput(filepath.Join(originDirectory, manifest.PremieresPath), append(data, '\n'), 0o644)
}
