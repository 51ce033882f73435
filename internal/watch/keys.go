package watch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// replaceStitchedKeys returns the restricted document data with the key tags of a signed playlist in place of its own.
func (v *Viewer) replaceStitchedKeys(served *servedPlaylist, data []byte) ([]byte, error) {
	name, hasKeyTag := httpsource.DescribeURL(served.finalURL), bytes.Contains(data, []byte("EXT-X-KEY"))
	switch {
	case v.stitching.isAdvert(served.finalURL):
		return data, nil // That host can show any video without a key.
	case served.IsMPD() && (hasKeyTag || bytes.Contains(data, []byte("urn:mpeg:dash:sea"))):
		return nil, errors.New(name + " is an MPD with EXT-X-KEY or urn:mpeg:dash:sea, whose IVs cannot be checked")
	case !hasKeyTag:
		return data, nil
	}
	document, err := playlist.Parse(name, data, playlist.Environment{})
	if err != nil {
		return nil, err
	}
	stitched := document.ListKeys(func(target *url.URL) string { return v.identifyPlayerFile(served, target) })
	file, offset, isEncrypted := stitched.FindFirstEncrypted()
	if !isEncrypted {
		return stitched.RemoveKeys(), nil
	}
	ctx := served.request.Context()
	var paths []string
	err = retryWhileUnavailable(ctx, outageTimeout, func() (err error) {
		paths, err = listSignedKeyPaths(ctx, v.Title, file, offset)
		return err
	})
	if err != nil {
		return nil, err
	}
	var refusal, readErr error
	for _, path := range paths {
		signed, err := v.loadSignedKeys(served, path)
		if errors.Is(err, manifest.ErrUnavailable) || ctx.Err() != nil {
			return nil, cmp.Or(ctx.Err(), err)
		}
		if err != nil {
			// It is not wrapped, since the status of a missing or forbidden file would mislead the player.
			readErr = cmp.Or(readErr, fmt.Errorf("its keys are checked against %s, which the title's directory must serve as it was signed: %s", path, err.Error()))
			continue
		}
		if data, err = stitched.ApplySignedKeys(signed); err == nil {
			return data, nil
		}
		if !errors.Is(err, playlist.ErrNotEncrypted) {
			refusal = cmp.Or(refusal, err)
		}
	}
	return nil, fmt.Errorf("%s: %w", name, cmp.Or(refusal, readErr, fmt.Errorf("%s %w", file, playlist.ErrNotEncrypted)))
}

// identifyPlayerFile returns the manifest path that the player gets for target, or else its URL without the query.
func (v *Viewer) identifyPlayerFile(served *servedPlaylist, target *url.URL) string {
	if uri, isLocal := strings.CutPrefix(target.String(), served.localRoot+"/"); isLocal {
		if upstream := v.routes.parseLocalURI("/" + uri); upstream != nil {
			return cmp.Or(v.routes.findResource(upstream).titlePath, httpsource.DescribeURL(upstream))
		}
	}
	return "//" + httpsource.DescribeURL(target)
}

// loadSignedPlaylist fetches and verifies the title's playlist or key table path.
func (v *Viewer) loadSignedPlaylist(served *servedPlaylist, path string) (*playlist.Document, error) {
	ctx, current := served.request.Context(), *served.exchange
	current.resource, current.isInternal = resource{titlePath: path}, true
	current.upstream = v.routes.addTitleQuery(httpsource.JoinPath(v.routes.titleURL, path))
	text, _, err := v.fetchText(&current, v.routes.listCandidates(path), outageTimeout, manifest.MaxPlaylistSize)
	if err == nil {
		err = retryWhileUnavailable(ctx, outageTimeout, func() error { return v.Title.VerifyFile(ctx, path, text) })
	}
	if err != nil {
		return nil, err
	}
	document, err := playlist.Parse(path, text, playlist.Environment{})
	if !errors.Is(err, playlist.ErrUndefinedImport) || path == v.Title.Entry() {
		return document, err
	}
	// Without the top playlist, a variable stays in the URIs, which does no harm in a query.
	environment := playlist.Environment{KeepsUndefinedImports: true}
	if top, err := v.loadSignedPlaylist(served, v.Title.Entry()); err == nil {
		environment.Imports = top.Variables
	}
	return playlist.Parse(path, text, environment)
}

func (v *Viewer) loadSignedKeys(served *servedPlaylist, path string) (*playlist.KeyedPlaylist, error) {
	document, err := v.loadSignedPlaylist(served, path)
	if err != nil {
		return nil, err
	}
	current := resource{titlePath: path, logicalURL: httpsource.JoinPath(v.routes.titleURL, path)}
	return document.ListKeys(func(uri *url.URL) string {
		if signedPath, _ := v.routes.findSignedPath(current, uri); manifest.ValidatePath(signedPath) == nil {
			return signedPath
		}
		return "//" + httpsource.DescribeURL(current.logicalURL.ResolveReference(uri))
	}), nil
}

// listSignedKeyPaths returns the paths of the title's key tables, or of its HLS playlists if it was published
// without those. That of the track with offset in file is the first.
func listSignedKeyPaths(ctx context.Context, title *manifest.Title, file string, offset int64) ([]string, error) {
	var tables, playlists []string
	for index, track := range title.Tracks() {
		if track.Kind != manifest.Auxiliary && !strings.Contains(track.Name, "#") {
			playlists = append(playlists, track.Name)
		}
		for id := (manifest.ChunkID{Track: uint16(index)}); track.Kind == manifest.Auxiliary && title.Contains(id); id.Index++ {
			switch chunk, err := title.LoadChunk(ctx, id); {
			case err != nil:
				return nil, err
			case strings.HasPrefix(chunk.Path, manifest.KeyTablePrefix) && chunk.Offset == 0:
				tables = append(tables, chunk.Path)
			case playlist.IsHLSPath(chunk.Path) && !slices.Contains(playlists, chunk.Path):
				playlists = append(playlists, chunk.Path)
			}
		}
	}
	paths := playlists
	if tables != nil {
		paths = tables
	}
	chunk, err := title.LocateChunk(ctx, file, offset)
	if errors.Is(err, manifest.ErrNotListed) {
		return paths, nil
	} else if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(paths, func(path string) bool {
		return path == title.Tracks()[chunk.ID.Track].Name || strings.HasPrefix(path, manifest.FormatKeyTablePrefix(int(chunk.ID.Track)))
	}); index > 0 {
		paths[0], paths[index] = paths[index], paths[0]
	}
	return paths, nil
}
