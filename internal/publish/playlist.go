package publish

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"

	"github.com/novellastream/chunkpay/manifest"
)

// playlistFile is the text of a playlist.
type playlistFile struct {
	path string
	// lines are trimmed of white space; lines[i] is line i+1 of the file.
	lines []string
}

// span is a byte range of a file, and its play time.
type span struct {
	path string
	// size is wholeFile until the layout has read the size of the file.
	offset, size    int64
	start, duration time.Duration
	// origin names the playlist line that lists the span, for error messages.
	origin string
}

const wholeFile = -1

// mediaPlaylist lists the bytes that a media playlist refers to.
type mediaPlaylist struct {
	segments, initSections []span
	// keyPaths lists the decryption keys that have a URI inside the title.
	keyPaths []string
}

// playlistReference is a media playlist that a multivariant playlist lists.
type playlistReference struct {
	path string
	kind manifest.Kind
}

func readPlaylistFile(filePath, playlistPath string) (*playlistFile, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, manifest.MaxPlaylistSize+1))
	if err != nil {
		return nil, err
	}
	return parsePlaylistFile(playlistPath, data)
}

func parsePlaylistFile(playlistPath string, data []byte) (*playlistFile, error) {
	if len(data) > manifest.MaxPlaylistSize {
		return nil, fmt.Errorf("%s has more than %d bytes", playlistPath, manifest.MaxPlaylistSize)
	}
	file := &playlistFile{path: playlistPath}
	for line := range bytes.Lines(manifest.TrimByteOrderMark(data)) {
		file.lines = append(file.lines, string(bytes.TrimSpace(line)))
	}
	if len(file.lines) == 0 || file.lines[0] != "#EXTM3U" {
		return nil, fmt.Errorf("%s is not an HLS playlist: expected UTF-8 text with LF or CRLF line ends whose first line is #EXTM3U", playlistPath)
	}
	return file, nil
}

func (f *playlistFile) isMultivariant() bool {
	return slices.ContainsFunc(f.lines, func(line string) bool { return strings.HasPrefix(line, "#EXT-X-STREAM-INF:") })
}

// listMediaPlaylists returns the variants of a multivariant playlist, then its
// alternate renditions, then its I-frame playlists, whose kind is Auxiliary.
func (f *playlistFile) listMediaPlaylists() ([]playlistReference, error) {
	// The library expects a URI directly after its tag, refuses versions above
	// 10 and ignores I-frame playlists, so it is given the other lines only.
	libraryLines, trickPlayURIs := []string{"#EXTM3U"}, []string(nil)
	for index, line := range f.lines {
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-I-FRAME-STREAM-INF":
			var attributes primitives.Attributes
			if err := attributes.Unmarshal(value); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", f.path, index+1, err)
			}
			trickPlayURIs = append(trickPlayURIs, attributes["URI"])
		case tag == "#EXT-X-STREAM-INF", tag == "#EXT-X-MEDIA", line != "" && line[0] != '#':
			libraryLines = append(libraryLines, line)
		}
	}
	var parsed playlist.Multivariant
	if err := parsed.Unmarshal([]byte(strings.Join(libraryLines, "\n"))); err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	var references []playlistReference
	var failure error
	addReference := func(uri string, kind manifest.Kind) {
		resolved, err := f.resolveURI(uri)
		if err != nil {
			failure = fmt.Errorf("%s: %w", f.path, err)
		} else if index := slices.IndexFunc(references, func(r playlistReference) bool { return r.path == resolved }); index < 0 {
			references = append(references, playlistReference{resolved, kind})
		} else if kind == manifest.Audio {
			// An audio-only variant is also an alternate rendition.
			references[index].kind = kind
		}
	}
	for _, variant := range parsed.Variants {
		addReference(variant.URI, manifest.Video)
	}
	for _, rendition := range parsed.Renditions {
		if rendition.URI != nil {
			addReference(*rendition.URI, renditionKinds[rendition.Type])
		}
	}
	for _, uri := range trickPlayURIs {
		addReference(uri, manifest.Auxiliary)
	}
	return references, failure
}

var renditionKinds = map[playlist.MultivariantRenditionType]manifest.Kind{
	playlist.MultivariantRenditionTypeVideo:     manifest.Video,
	playlist.MultivariantRenditionTypeAudio:     manifest.Audio,
	playlist.MultivariantRenditionTypeSubtitles: manifest.Subtitles,
}

// mediaParser reads a media playlist with the library's tag parsers. The
// library's playlist.Media is not used: it keeps only the last EXT-X-MAP, and
// refuses CENC keys (journal/hls-playlists.md).
type mediaParser struct {
	*playlistFile
	mediaPlaylist
	playTime time.Duration
	// The next three fields describe the next segment.
	duration  *time.Duration
	byteRange *primitives.ByteRange
	isGap     bool
}

func (f *playlistFile) parseMediaPlaylist() (*mediaPlaylist, error) {
	if f.isMultivariant() {
		return nil, fmt.Errorf("%s is a multivariant playlist, expected a media playlist", f.path)
	}
	if !slices.Contains(f.lines, "#EXT-X-ENDLIST") {
		return nil, fmt.Errorf("%s is a live playlist (it has no #EXT-X-ENDLIST); only complete titles can be published", f.path)
	}
	parser := mediaParser{playlistFile: f}
	for index, line := range f.lines {
		origin := fmt.Sprintf("%s:%d", f.path, index+1)
		if err := parser.parseLine(line, origin); err != nil {
			return nil, fmt.Errorf("%s: %w", origin, err)
		}
	}
	if len(parser.segments) == 0 {
		return nil, fmt.Errorf("%s lists no segments", f.path)
	}
	return &parser.mediaPlaylist, nil
}

func (p *mediaParser) parseLine(line, origin string) error {
	switch tag, value, _ := strings.Cut(line, ":"); tag {
	case "#EXTINF":
		text, _, _ := strings.Cut(value, ",")
		seconds, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if isInRange := seconds >= 0 && seconds <= (manifest.MaxPlayTime-p.playTime).Seconds(); err != nil || !isInRange {
			return fmt.Errorf("segment duration %q is not a number of seconds that keeps the title within %v", text, manifest.MaxPlayTime)
		}
		p.duration = new(time.Duration(math.Round(seconds * float64(time.Second))))
	case "#EXT-X-BYTERANGE":
		p.byteRange = new(primitives.ByteRange)
		return p.byteRange.Unmarshal(value)
	case "#EXT-X-GAP":
		p.isGap = true
	case "#EXT-X-MAP":
		return p.addInitSection(value, origin)
	case "#EXT-X-KEY":
		var attributes primitives.Attributes
		if err := attributes.Unmarshal(value); err != nil {
			return err
		}
		// Any other URI names a key server, which players contact directly.
		if keyPath, err := p.resolveURI(attributes["URI"]); err == nil {
			p.keyPaths = append(p.keyPaths, keyPath)
		}
	default:
		if line != "" && line[0] != '#' {
			return p.addSegment(line, origin)
		}
	}
	return nil
}

func (p *mediaParser) addInitSection(attributeList, origin string) error {
	var attributes primitives.Attributes
	if err := attributes.Unmarshal(attributeList); err != nil {
		return err
	}
	var byteRange *primitives.ByteRange
	if text, found := attributes["BYTERANGE"]; found {
		byteRange = new(primitives.ByteRange)
		if err := byteRange.Unmarshal(text); err != nil {
			return err
		}
	}
	section, err := p.resolveSpan(attributes["URI"], byteRange, origin)
	p.initSections = append(p.initSections, section)
	return err
}

func (p *mediaParser) addSegment(uri, origin string) error {
	if p.duration == nil {
		return fmt.Errorf("segment %q has no #EXTINF tag", uri)
	}
	segment, err := p.resolveSpan(uri, p.byteRange, origin)
	if err != nil {
		return err
	}
	if p.byteRange != nil && p.byteRange.Start == nil && len(p.segments) > 0 {
		if previous := p.segments[len(p.segments)-1]; previous.path == segment.path && previous.size != wholeFile {
			segment.offset = previous.offset + previous.size
		}
	}
	segment.start, segment.duration = p.playTime, *p.duration
	p.playTime += segment.duration
	// Players do not load a gap, so its file need not exist.
	if !p.isGap {
		p.segments = append(p.segments, segment)
	}
	p.duration, p.byteRange, p.isGap = nil, nil, false
	return nil
}

func (f *playlistFile) resolveSpan(uri string, byteRange *primitives.ByteRange, origin string) (span, error) {
	resolved, err := f.resolveURI(uri)
	result := span{path: resolved, size: wholeFile, origin: origin}
	if err != nil || byteRange == nil {
		return result, err
	}
	var offset uint64
	if byteRange.Start != nil {
		offset = *byteRange.Start
	}
	if byteRange.Length == 0 || max(byteRange.Length, offset) > manifest.MaxFileSize {
		return result, fmt.Errorf("byte range %d@%d of %s is empty or too large", byteRange.Length, offset, resolved)
	}
	result.offset, result.size = int64(offset), int64(byteRange.Length)
	return result, nil
}

// resolveURI returns the path inside the title that uri names, without its query.
func (f *playlistFile) resolveURI(uri string) (string, error) {
	parsed, err := url.Parse(uri)
	switch {
	case err != nil:
		return "", err
	case parsed.IsAbs() || parsed.Host != "" || path.IsAbs(parsed.Path):
		return "", fmt.Errorf("URI %q is absolute, expected a path relative to the playlist", uri)
	case parsed.Path == "":
		return "", errors.New("URI is missing")
	}
	resolved := path.Join(path.Dir(f.path), parsed.Path)
	return resolved, manifest.ValidatePath(resolved)
}
