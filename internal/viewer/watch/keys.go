package watch

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// checkStitchedKeys fails if the stitched document data has a key for whole segments of the title, and no signed one has.
// The IV of a false key sets the first 16 bytes of each segment, from which a stitcher can compose any video.
func (v *Viewer) checkStitchedKeys(served *servedPlaylist, data []byte) error {
	// The player loads only adverts from another host than the Viewer's.
	isRelayed := func(target *url.URL) bool { return target.Host == "" || target.Host == served.request.Host }
	if v.mayHaveSegmentKey.Load() || !playlist.HasSegmentKeyFor(data, isRelayed) {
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
	for _, path := range paths {
		target := v.routes.addTitleQuery(httpsource.JoinPath(v.routes.titleURL, path))
		signed, _, err := v.fetchText(served.exchange, []*url.URL{target}, outageTimeout, manifest.MaxPlaylistSize)
		if err == nil {
			err = retryWhileUnavailable(ctx, outageTimeout, func() error { return v.Title.VerifyFile(ctx, path, signed) })
		}
		if errors.Is(err, manifest.ErrUnavailable) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		// A CDN that rewrites playlists does not serve the signed ones, and its encrypted titles must play.
		if err != nil || playlist.HasSegmentKey(signed) {
			v.mayHaveSegmentKey.Store(true)
			return nil
		}
	}
	return errors.New(httpsource.DescribeURL(served.finalURL) + " has a key for whole segments, but no signed playlist of the title has one")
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
