package playlist

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// In CBC, the IV sets 16 bytes of the plaintext, so whoever writes key tags can compose any video from verified bytes.
// A player therefore gets no key tag of a stitcher. The encrypted segments must be a subsequence of one signed playlist,
// whose key tags are written for them with one URI of the stitcher for each signed URI. That leaves the stitcher only the
// choice of the keys, which a key server has too. web/src/keys.ts has the same rule.

const (
	keyTag         = "#EXT-X-KEY"
	endOfKeys      = keyTag + ":METHOD=NONE"
	endOfList      = "#EXT-X-ENDLIST"
	identityFormat = `"identity"`
)

// ErrNotEncrypted is wrapped by the error for a signed playlist that does not encrypt the first encrypted segment.
var ErrNotEncrypted = errors.New("has a key, which no signed playlist gives it")

// replacedTags are written anew or omitted, because players combine them with keys in different ways.
var replacedTags = strings.Fields(`#EXTINF #EXT-X-KEY #EXT-X-MAP #EXT-X-BYTERANGE #EXT-X-MEDIA-SEQUENCE #EXT-X-SKIP #EXT-X-PART #EXT-X-PART-INF #EXT-X-PRELOAD-HINT`)

// hlsKey is a key tag. Its fields are as written, with quotes.
type hlsKey struct {
	format, uri string
	// attributes holds all but the URI.
	attributes string
	// needsIV is set if the IV is the media sequence number.
	needsIV bool
}

// hlsMedia is a segment or an init section, with the keys that are in effect for it.
type hlsMedia struct {
	*Reference
	uri string
	// file identifies what uri names.
	file           string
	keys           []hlsKey
	sequenceNumber uint64
	// init is nil for an init section, and for a segment without one.
	init *hlsMedia
}

// KeyedPlaylist holds the segments of an HLS playlist with their keys.
type KeyedPlaylist struct {
	document *Document
	segments []*hlsMedia
}

// ListKeys finds the keys of each segment. identifyFile returns equal strings only for URLs of the same file.
func (d *Document) ListKeys(identifyFile func(*url.URL) string) *KeyedPlaylist {
	keyed, references := &KeyedPlaylist{document: d}, map[int]int{}
	for index := range d.References {
		references[d.References[index].Line-1] = index
	}
	var next hlsMedia
	for lineIndex, line := range d.hls.lines {
		tag, value, _ := strings.Cut(line, ":")
		index, hasReference := references[lineIndex]
		switch {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			next.sequenceNumber, _ = strconv.ParseUint(strings.TrimSpace(value), 10, 64) // Players also read a malformed one as 0.
		case tag == keyTag:
			next.keys = addKey(next.keys, value)
		case hasReference && (tag == "#EXT-X-MAP" || d.References[index].Role == Segment):
			media := next
			media.Reference, media.uri, media.file = &d.References[index], d.hls.sites[index].text, identifyFile(d.References[index].URL)
			if media.Role == Init {
				media.init, next.init = nil, &media
				continue
			}
			keyed.segments = append(keyed.segments, &media)
			next.sequenceNumber++
		}
	}
	return keyed
}

// addKey returns the keys that are in effect after a tag with attributeList. A key replaces only that of its own format.
func addKey(keys []hlsKey, attributeList string) []hlsKey {
	values, attributes := map[string]string{}, []string{}
	for _, match := range attributePattern.FindAllStringSubmatch(attributeList, -1) {
		if values[match[1]] = match[2]; match[1] != "URI" {
			attributes = append(attributes, match[0])
		}
	}
	method := values["METHOD"]
	if method == "NONE" {
		return nil
	}
	added := hlsKey{format: cmp.Or(values["KEYFORMAT"], identityFormat), uri: values["URI"], attributes: strings.Join(attributes, ",")}
	// A DRM system has the IV in the licence or the media, and GCM has it in the segment.
	added.needsIV = values["IV"] == "" && method != "AES-256-GCM" && (added.format == identityFormat || strings.HasPrefix(method, "AES-"))
	return append(slices.DeleteFunc(slices.Clone(keys), added.hasSameFormat), added)
}

func (k hlsKey) hasSameFormat(other hlsKey) bool { return k.format == other.format }

// FindFirstEncrypted returns the file and the offset of the first segment that has a key.
func (p *KeyedPlaylist) FindFirstEncrypted() (file string, offset int64, found bool) {
	for _, segment := range p.segments {
		if segment.keys != nil {
			return segment.file, segment.Offset, true
		}
	}
	return "", 0, false
}

// RemoveKeys returns the text without its key tags.
func (p *KeyedPlaylist) RemoveKeys() []byte {
	lines := slices.DeleteFunc(slices.Clone(p.document.hls.lines), func(line string) bool { return strings.HasPrefix(line, keyTag) })
	return []byte(strings.Join(lines, "\n") + "\n")
}

// ApplySignedKeys returns the text of p, which is a result of Restriction.Apply, with the key tags of signed.
func (p *KeyedPlaylist) ApplySignedKeys(signed *KeyedPlaylist) ([]byte, error) {
	writer := keyWriter{uris: map[[2]string]string{}}
	segments, candidates := p.segments, signed.segments
	for lineIndex, line := range p.document.hls.lines {
		if tag, _, _ := strings.Cut(line, ":"); len(segments) == 0 || segments[0].Line-1 != lineIndex {
			if !slices.Contains(replacedTags, tag) {
				writer.WriteString(line + "\n")
			}
			continue
		}
		segment, original := segments[0], &hlsMedia{init: &hlsMedia{}}
		if segments = segments[1:]; segment.keys != nil {
			index := slices.IndexFunc(candidates, func(candidate *hlsMedia) bool { return candidate.keys != nil && candidate.isSameMedia(segment) })
			switch name := httpsource.DescribeURL(segment.URL); {
			case index < 0 && len(candidates) == len(signed.segments):
				return nil, fmt.Errorf("%s %w", name, ErrNotEncrypted)
			case index < 0:
				return nil, fmt.Errorf("%s has a key, but is not a later encrypted segment of the signed playlist, with the same range and init section", name)
			}
			original, candidates = candidates[index], candidates[index+1:]
			if err := segment.checkKeys(original); err != nil {
				return nil, err
			}
		}
		writer.writeSegment(segment, original)
	}
	// Each reload of a playlist could repeat a segment with another key.
	hasEnd := slices.Contains(p.document.hls.lines, endOfList)
	if p.document.IsMultivariant || !hasEnd && !slices.Contains(p.document.hls.lines, "#EXT-X-PLAYLIST-TYPE:VOD") {
		return nil, errors.New("the playlist has a key, but lists playlists or has no " + endOfList)
	}
	if !hasEnd {
		writer.WriteString(endOfList + "\n")
	}
	return writer.Bytes(), nil
}

// FormatKeyTable returns a playlist of the encrypted segments, or nil if there is none. It has the results of
// identifyFile as their URIs, and a number in place of each key's URI, which may be secret.
func (p *KeyedPlaylist) FormatKeyTable() []byte {
	writer := keyWriter{uris: map[[2]string]string{}}
	for _, segment := range p.segments {
		if segment.keys == nil {
			continue
		}
		for media := segment; media != nil; media = media.init {
			media.uri = media.file
			for _, key := range media.keys {
				name := [2]string{key.format, key.uri}
				writer.uris[name] = cmp.Or(writer.uris[name], fmt.Sprintf(`"%d"`, len(writer.uris)))
			}
		}
		writer.writeSegment(segment, segment)
	}
	if writer.Len() == 0 {
		return nil
	}
	return []byte("#EXTM3U\n" + writer.String() + endOfList + "\n")
}

// checkKeys fails unless the keys of original can replace those of m.
func (m *hlsMedia) checkKeys(original *hlsMedia) error {
	for _, key := range m.keys {
		if !slices.ContainsFunc(original.keys, key.hasSameFormat) {
			return fmt.Errorf("%s has a key with KEYFORMAT=%.80s, which the signed playlist does not give it", httpsource.DescribeURL(m.URL), key.format)
		}
	}
	for media := original; media != nil; media = media.init {
		if slices.ContainsFunc(media.keys, func(key hlsKey) bool { return strings.Contains(key.attributes, "{$") }) {
			return fmt.Errorf("the signed key of %s has a variable outside its URI, which the stitcher would define", httpsource.DescribeURL(m.URL))
		}
	}
	return nil
}

func (m *hlsMedia) isSameMedia(other *hlsMedia) bool {
	if m == nil || other == nil {
		return m == other
	}
	return m.file == other.file && m.Offset == other.Offset && m.Size == other.Size && m.init.isSameMedia(other.init)
}

// keyWriter writes segments in a form in which all players apply the same keys to the same bytes.
type keyWriter struct {
	bytes.Buffer
	// uris holds the stitcher's first URI for each signed format and URI.
	uris map[[2]string]string
	// keys and init are in effect at the end of the text, and initKeys are those of init.
	keys, initKeys []hlsKey
	init           *hlsMedia
}

// writeSegment writes a stitched segment with the keys of original.
func (w *keyWriter) writeSegment(segment, original *hlsMedia) {
	keys := w.mergeKeys(segment, original)
	if init := segment.init; init != nil {
		initKeys := w.mergeKeys(init, original.init)
		if init != w.init || !slices.Equal(initKeys, w.initKeys) {
			// Shaka looks for the keys of an init section only among the tags of its first segment.
			w.writeKeys(initKeys, true)
			w.WriteString(`#EXT-X-MAP:URI="` + init.uri + `"` + init.formatRange(`,BYTERANGE="%d@%d"`) + "\n")
			w.init, w.initKeys = init, initKeys
		}
	}
	w.writeKeys(keys, false)
	fmt.Fprintf(w, "#EXTINF:%s,\n%s%s\n", strconv.FormatFloat(segment.Duration.Seconds(), 'f', -1, 64), segment.formatRange("#EXT-X-BYTERANGE:%d@%d\n"), segment.uri)
}

func (m *hlsMedia) formatRange(format string) string {
	if m.Size == WholeFile {
		return ""
	}
	return fmt.Sprintf(format, m.Size, m.Offset)
}

// mergeKeys returns the keys of original in the formats that stitched has, with the stitcher's URIs and explicit IVs.
func (w *keyWriter) mergeKeys(stitched, original *hlsMedia) (merged []hlsKey) {
	for _, key := range original.keys {
		index, name := slices.IndexFunc(stitched.keys, key.hasSameFormat), [2]string{key.format, key.uri}
		if index < 0 {
			continue
		}
		w.uris[name] = cmp.Or(w.uris[name], stitched.keys[index].uri, `""`)
		if key.uri = w.uris[name]; key.needsIV {
			key.attributes += fmt.Sprintf(",IV=0x%032x", original.sequenceNumber)
		}
		merged = append(merged, key)
	}
	return merged
}

// writeKeys puts keys into effect. isRepeated writes them even if they are.
func (w *keyWriter) writeKeys(keys []hlsKey, isRepeated bool) {
	if slices.Equal(keys, w.keys) && !isRepeated {
		return
	}
	if slices.ContainsFunc(w.keys, func(key hlsKey) bool { return !slices.ContainsFunc(keys, key.hasSameFormat) }) {
		w.WriteString(endOfKeys + "\n")
	}
	// The URI is last, since some players search the whole line for an attribute, and ffmpeg truncates a long line.
	for _, key := range keys {
		w.WriteString(keyTag + ":" + key.attributes + ",URI=" + key.uri + "\n")
	}
	w.keys = keys
}
