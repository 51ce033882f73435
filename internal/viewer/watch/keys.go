package watch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// checkStitchedKeys fails if the stitched document data makes a player decrypt more than the title's own playlists do,
// except in whole files of an advert host. The IV of a false key sets 16 bytes of each segment or sample, from which a
// stitcher can compose any video. The title's playlists are not verified, since a CDN may rewrite them, or withhold them.
func (v *Viewer) checkStitchedKeys(served *servedPlaylist, data []byte) error {
	// The player loads only adverts from another host than the Viewer's.
	isRelayed := func(target *url.URL) bool { return target.Host == "" || target.Host == served.request.Host }
	applied := playlist.FindAppliedEncryption(data, isRelayed)
	if applied <= playlist.Encryption(v.declaredEncryption.Load()) {
		return nil
	}
	ctx := served.request.Context()
	var paths []string
	err := retryWhileUnavailable(ctx, outageTimeout, func() (err error) {
		paths, err = listPlaylistPaths(ctx, v.Title)
		return err
	})
	if err != nil {
		return err
	}
	var refusal error
	for _, path := range paths {
		target := v.routes.addTitleQuery(httpsource.JoinPath(v.routes.titleURL, path))
		text, _, err := v.fetchText(served.exchange, []*url.URL{target}, outageTimeout, manifest.MaxPlaylistSize)
		switch declared := playlist.FindDeclaredEncryption(text); {
		case errors.Is(err, manifest.ErrUnavailable) || ctx.Err() != nil:
			return cmp.Or(ctx.Err(), err)
		case errors.Is(err, manifest.ErrForbidden) || errors.Is(err, fs.ErrNotExist):
		case err != nil:
			refusal = fmt.Errorf("read the keys of %s: %w", path, err)
		case declared >= applied:
			v.declaredEncryption.Store(int32(declared))
			return nil
		case refusal == nil && !bytes.Contains(text, []byte("#EXT-X-STREAM-INF")): // A multivariant playlist has no keys.
			refusal = errors.New(httpsource.DescribeURL(served.finalURL) + " has a kind of key that no playlist of the title has, for more than whole advert files")
		}
	}
	// refusal is nil if the directory serves no media playlist, in which case an encrypted title must play.
	return refusal
}

// listPlaylistPaths returns the paths of the title's playlists and MPDs, with those of its renditions first.
func listPlaylistPaths(ctx context.Context, title *manifest.Title) (paths []string, err error) {
	for _, track := range title.Tracks() {
		if track.Kind != manifest.Auxiliary && !strings.Contains(track.Name, "#") {
			paths = append(paths, track.Name)
		}
	}
	for index, track := range title.Tracks() {
		for id := (manifest.ChunkID{Track: uint16(index)}); track.Kind == manifest.Auxiliary && title.Contains(id); id.Index++ {
			chunk, err := title.LoadChunk(ctx, id)
			if err != nil {
				return nil, err
			}
			if playlist.IsPath(chunk.Path) && !slices.Contains(paths, chunk.Path) {
				paths = append(paths, chunk.Path)
			}
		}
	}
	return paths, nil
}
