package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
)

var errNotEntitled = errors.New("a premium rendition requires a valid entitlement")

// premiumIndex lists the files that hold premium chunks.
type premiumIndex struct {
	// manifestInfo identifies the root from which paths was built.
	manifestInfo fs.FileInfo
	// paths is in lower case, because the file system may ignore case.
	paths map[string]bool
}

func (s *server) authorizeRequest(request *http.Request, root *os.Root, name, path string) error {
	index, err := s.loadPremiumIndex(request.Context(), root, name)
	if err != nil || !index.paths[strings.ToLower(path)] {
		return err
	}
	text := cmp.Or(request.URL.Query().Get(manifest.EntitlementParameter), request.Header.Get(manifest.EntitlementHeader))
	if cookie, err := request.Cookie(manifest.EntitlementCookie); text == "" && err == nil {
		text = cookie.Value
	}
	if text == "" || s.LoadEntitlementKey == nil {
		return errNotEntitled
	}
	if err := s.verifyEntitlement(text); err != nil {
		return fmt.Errorf("%w: %w", errNotEntitled, err)
	}
	return nil
}

func (s *server) verifyEntitlement(text string) error {
	var entitlement payword.Entitlement
	if err := entitlement.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	key, err := s.LoadEntitlementKey(entitlement.KeyID)
	if err != nil {
		// The cause names a path on this host, which the viewer should not see.
		slog.Debug("origin cannot load an entitlement key", "key_id", entitlement.KeyID, "error", err)
		return fmt.Errorf("key ID %d is unknown", entitlement.KeyID)
	}
	return entitlement.Verify(key, time.Now())
}

func (s *server) loadPremiumIndex(ctx context.Context, root *os.Root, name string) (*premiumIndex, error) {
	info, err := root.Stat(manifest.RootPath)
	if err != nil {
		return nil, err
	}
	if cached, found := s.premiumIndexes.Load(name); found {
		if index := cached.(*premiumIndex); os.SameFile(index.manifestInfo, info) && index.manifestInfo.ModTime().Equal(info.ModTime()) {
			return index, nil
		}
	}
	title, err := manifest.Open(ctx, manifest.FileSource{FS: root.FS()}, name, s.PublisherKeys)
	if err != nil {
		return nil, err
	}
	index := &premiumIndex{manifestInfo: info, paths: map[string]bool{}}
	for trackIndex, track := range title.Tracks() {
		if !track.Premium {
			continue
		}
		for chunkIndex := range track.ChunkCount {
			chunk, err := title.LoadChunk(ctx, manifest.ChunkID{Track: uint16(trackIndex), Index: chunkIndex})
			if err != nil {
				return nil, err
			}
			index.paths[strings.ToLower(chunk.Path)] = true
		}
	}
	s.premiumIndexes.Store(name, index)
	return index, nil
}
