package premiere

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

var (
	clearPattern = regexp.MustCompile(`(?m)^\s*#EXT-X-KEY:.*METHOD=NONE`)
	// With any other KEYFORMAT than "identity", a data: URI holds a DRM header and no key.
	keyFormatPattern = regexp.MustCompile(`KEYFORMAT="([^"]*)"`)
)

// listWithheldKeys returns the URIs of the title's keys. It fails if any of its media could
// be played with what the origin serves: the list reveals the title's name to anyone.
func listWithheldKeys(ctx context.Context, originDirectory string, title *manifest.Title) (keys []string, err error) {
	titles := os.DirFS(originDirectory)
	files, err := listAuxiliaryFiles(ctx, title)
	if err != nil {
		return nil, err
	}
	// The top playlists come first, so that the others can import their variables.
	paths := slices.DeleteFunc(slices.Clone(files), func(name string) bool { return !playlist.IsHLSPath(name) })
	imports, mediaByPath := map[string]string{}, map[string][]playlist.Reference{}
	var assets []*url.URL
	for index := 0; index < len(paths); index++ {
		name := paths[index]
		data, err := fs.ReadFile(titles, title.Name()+"/"+name)
		if err != nil {
			return nil, err
		}
		document, err := playlist.Parse(name, data, playlist.Environment{Imports: imports})
		if err != nil {
			return nil, err
		}
		if document.IsMultivariant {
			maps.Copy(imports, document.Variables)
		}
		playlistKeys, err := checkEncryption(titles, path.Join(title.Name(), name), document, string(data))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		keys = append(keys, playlistKeys...)
		for _, reference := range document.References {
			if reference.Role == playlist.Asset {
				assets = append(assets, playlist.Resolve(&url.URL{Path: name}, reference.URL))
			}
			for _, named := range listPossiblePaths(name, reference.URL) {
				if reference.Role.IsMedia() && !reference.IsPlaceholder {
					mediaByPath[named] = append(mediaByPath[named], reference)
				}
				if reference.Role == playlist.Rendition && slices.Contains(files, named) && !slices.Contains(paths, named) {
					paths = append(paths, named)
				}
			}
		}
	}
	// The trick play and the thumbnails of an MPD are in the auxiliary track too.
	for _, name := range files {
		if mediaByPath[name] == nil && !playlist.IsPath(name) {
			return nil, fmt.Errorf("no HLS playlist lists %s, and only those show whether every segment is encrypted", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(mediaByPath)) {
		if manifest.ValidatePath(name) != nil {
			continue
		}
		if err := checkUnlistedRanges(filepath.Join(originDirectory, title.Name(), filepath.FromSlash(name)), mediaByPath[name]); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	isListed := func(name string) bool { return mediaByPath[name] != nil || slices.Contains(files, name) }
	if err := checkUnlistedFiles(filepath.Join(originDirectory, title.Name()), title.Name(), isListed, assets); err != nil {
		return nil, err
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// listPossiblePaths returns the manifest paths that a URI of the playlist at playlistPath can name.
func listPossiblePaths(playlistPath string, uri *url.URL) (paths []string) {
	if playlist.IsPathRelative(uri) {
		return []string{playlist.Resolve(&url.URL{Path: playlistPath}, uri).Path}
	}
	for _, titlePath := range playlist.ListSplits(uri) {
		paths = append(paths, titlePath)
	}
	return paths
}

// listAuxiliaryFiles returns the paths in the auxiliary tracks, in the order in which publish has read
// them. It fails if any other track does not come from an HLS playlist.
func listAuxiliaryFiles(ctx context.Context, title *manifest.Title) (paths []string, err error) {
	isListed := map[string]bool{}
	for index, track := range title.Tracks() {
		if track.Kind != manifest.Auxiliary && !playlist.IsHLSPath(track.Name) {
			return nil, fmt.Errorf("%s is no HLS playlist, and only those show whether every segment is encrypted", track.Name)
		}
		for id := (manifest.ChunkID{Track: uint16(index)}); track.Kind == manifest.Auxiliary && title.Contains(id); id.Index++ {
			chunk, err := title.LoadChunk(ctx, id)
			if err != nil {
				return nil, err
			}
			if !isListed[chunk.Path] && !strings.HasPrefix(chunk.Path, manifest.KeyTablePrefix) {
				isListed[chunk.Path], paths = true, append(paths, chunk.Path)
			}
		}
	}
	return paths, nil
}

// checkEncryption returns the key URIs of the playlist at playlistPath in titles.
func checkEncryption(titles fs.FS, playlistPath string, document *playlist.Document, text string) (keys []string, err error) {
	if clearPattern.MatchString(text) {
		return nil, fmt.Errorf("%s switches encryption off", strings.TrimSpace(clearPattern.FindString(text)))
	}
	lines, isEncrypted := strings.Split(text, "\n"), false
	for _, reference := range document.References {
		if reference.IsPlaceholder {
			continue
		}
		// An optional Init is an EXT-X-PART.
		if (reference.Role == playlist.Segment || reference.Role == playlist.Init && reference.IsOptional) && !isEncrypted {
			return nil, fmt.Errorf("the segment on line %d is not encrypted", reference.Line)
		}
		if reference.Role != playlist.Key {
			continue
		}
		isEncrypted = isEncrypted || !strings.Contains(lines[min(reference.Line, len(lines))-1], "#EXT-X-SESSION-KEY")
		if reference.URL.Scheme == "data" {
			if format := keyFormatPattern.FindStringSubmatch(lines[min(reference.Line, len(lines))-1]); format == nil || format[1] == "identity" {
				return nil, fmt.Errorf("line %d holds the key itself", reference.Line)
			}
			continue
		}
		// A URL with a host may name this origin too, as through a CDN.
		target := (&url.URL{Path: origin.TitlesPath + playlistPath}).ResolveReference(reference.URL)
		if filePath, isTitleFile := strings.CutPrefix(target.Path, origin.TitlesPath); isTitleFile {
			if _, err := fs.Stat(titles, filePath); err == nil {
				return nil, fmt.Errorf("the origin serves the key %s to anyone; publish with --keys external", filePath)
			}
		}
		keys = append(keys, httpsource.DescribeURL(target))
	}
	return keys, nil
}
