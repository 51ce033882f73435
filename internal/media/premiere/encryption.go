package premiere

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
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

// listWithheldKeys returns the URIs of the title's keys. It fails if any video or audio
// could be played with what the origin serves: the list reveals the title's name to anyone.
func listWithheldKeys(originDirectory string, title *manifest.Title) (keys []string, err error) {
	titles := os.DirFS(originDirectory)
	readPlaylist := func(name string, imports map[string]string) (*playlist.Document, string, error) {
		if !playlist.IsHLSPath(name) {
			return nil, "", fmt.Errorf("%s is no HLS playlist, and only those show whether every segment is encrypted", name)
		}
		data, err := fs.ReadFile(titles, title.Name()+"/"+name)
		if err != nil {
			return nil, "", err
		}
		document, err := playlist.Parse(name, data, playlist.Environment{Imports: imports})
		return document, string(data), err
	}
	var imports map[string]string
	if entry, _, err := readPlaylist(title.Entry(), nil); err == nil {
		imports = entry.Variables
	}
	for _, track := range title.Tracks() {
		if track.Kind != manifest.Video && track.Kind != manifest.Audio {
			continue
		}
		document, text, err := readPlaylist(track.Name, imports)
		if err != nil {
			return nil, err
		}
		trackKeys, err := checkEncryption(titles, path.Join(title.Name(), track.Name), document, text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", track.Name, err)
		}
		keys = append(keys, trackKeys...)
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// checkEncryption returns the key URIs of the media playlist at playlistPath in titles.
func checkEncryption(titles fs.FS, playlistPath string, document *playlist.Document, text string) (keys []string, err error) {
	if clearPattern.MatchString(text) {
		return nil, fmt.Errorf("%s switches encryption off", strings.TrimSpace(clearPattern.FindString(text)))
	}
	lines, isEncrypted := strings.Split(text, "\n"), false
	for _, reference := range document.References {
		if reference.IsPlaceholder {
			continue
		}
		if reference.Role == playlist.Segment && !isEncrypted {
			return nil, fmt.Errorf("the segment on line %d is not encrypted", reference.Line)
		}
		if reference.Role != playlist.Key {
			continue
		}
		isEncrypted = true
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
