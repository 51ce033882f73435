package playlist

import (
	"bytes"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Restriction limits where an unsigned document can send a player. It does not depend on which
// URLs a player selects or how it combines them: each one must be safe by its own first bytes.
type Restriction struct {
	// Name starts each error message.
	Name string
	// IsAllowedHost reports whether a player may load media from the host of an absolute URL.
	IsAllowedHost func(*url.URL) bool
}

// maxURILineSize is the number of bytes that ffmpeg keeps of a line. A truncated URI can have another host.
const maxURILineSize = 4095

// MinRangeSize is less than any MP4 fragment, init section or TS packet, so only a stitcher that joins its own video needs a shorter range.
const MinRangeSize = 64

const (
	// plainCharacter cannot start a scheme, a host, an escape or an XML entity.
	plainCharacter = `[\pL\pN\pM_.~%=,;+@!*'()\[\]-]`
	// templateIdentifier expands to digits, to "$" or to an ID.
	templateIdentifier = `\$(RepresentationID|(Number|SubNumber|Time|Bandwidth)(%\d*d)?)?\$`
	segmentElement     = `(` + plainCharacter + `|` + templateIdentifier + `)`
)

var (
	// absolutePattern has no user information, and no character at which a parser could end the host.
	absolutePattern = regexp.MustCompile(`^https?://([\w.-]{1,253}|\[[0-9a-fA-F:.]{2,45}\])(:\d{1,5})?/`)
	// relativePattern matches the first path segment of a URL that keeps the host of its base.
	relativePattern = regexp.MustCompile(`^($|\?|` + segmentElement + `(` + segmentElement + `| )*($|[/?]))`)

	rangeSizePattern = regexp.MustCompile(`(?i)BYTERANGE\s*[:=]\s*"?(\d*)`)
	uriNamePattern   = regexp.MustCompile(`(?i)[:,\s]URI\s*=`)
)

// plainTags are the tags without a URI that a restricted playlist keeps: those of the standard, and common advert cues.
var plainTags = strings.Fields(`#EXTM3U #EXTINF #EXT-X-VERSION #EXT-X-INDEPENDENT-SEGMENTS #EXT-X-START #EXT-X-DEFINE #EXT-X-TARGETDURATION
	#EXT-X-MEDIA-SEQUENCE #EXT-X-DISCONTINUITY-SEQUENCE #EXT-X-ENDLIST #EXT-X-PLAYLIST-TYPE #EXT-X-I-FRAMES-ONLY #EXT-X-PART-INF #EXT-X-SERVER-CONTROL
	#EXT-X-BYTERANGE #EXT-X-DISCONTINUITY #EXT-X-PROGRAM-DATE-TIME #EXT-X-GAP #EXT-X-BITRATE #EXT-X-SKIP #EXT-X-STREAM-INF #EXT-X-ALLOW-CACHE
	#EXT-X-IMAGES-ONLY #EXT-X-TILES #EXT-X-CUE #EXT-X-CUE-OUT #EXT-X-CUE-OUT-CONT #EXT-X-CUE-SPAN #EXT-X-CUE-IN #EXT-X-ASSET #EXT-X-SCTE35
	#EXT-X-SPLICEPOINT-SCTE35 #EXT-OATCLS-SCTE35`)

var rangeTags = []string{"#EXT-X-BYTERANGE", "#EXT-X-MAP", "#EXT-X-PART"}

// Apply writes a playlist or an MPD again, with only the tags or elements that it knows. It fails if a
// URL other than that of a key could leave both the document's own host and the allowed ones.
// data must come from a Document that has passed CheckUnambiguous.
func (r Restriction) Apply(data []byte) ([]byte, error) {
	if !bytes.HasPrefix(bytes.TrimSpace(data), []byte("#")) {
		return r.restrictMPD(data)
	}
	document, err := parseHLS(r.Name, data, Environment{})
	if err != nil {
		return nil, err
	}
	lines := document.hls.lines
	for index, site := range document.hls.sites {
		reference := &document.References[index]
		if size := len(lines[reference.Line-1]); size > maxURILineSize && reference.Role.IsMedia() {
			return nil, fmt.Errorf("%s:%d: the line has %d bytes after its rewrite, expected at most %d", r.Name, reference.Line, size, maxURILineSize)
		}
		if reference.Role != Key && !r.isAllowed(site.text) {
			return nil, r.newURLError(reference.Line, site.text)
		}
	}
	var output bytes.Buffer
	for index, line := range lines {
		tag, _, _ := strings.Cut(line, ":")
		isPlainTag := slices.Contains(plainTags, tag)
		if line == "" || line[0] == '#' && !isPlainTag && uriAttributes[tag] == nil {
			continue
		}
		// A player may search for a tag anywhere in the text, or look for a URI in any attribute list.
		if strings.Contains(line[1:], "#EXT") || isPlainTag && uriNamePattern.MatchString(line) || tag == "#EXT-X-DEFINE" && !tagPattern.MatchString(line) {
			return nil, fmt.Errorf("%s:%d: the line contains a second tag, an unexpected URI attribute or a malformed variable", r.Name, index+1)
		}
		for _, match := range rangeSizePattern.FindAllStringSubmatch(line, -1) {
			size, err := strconv.ParseInt(match[1], 10, 64)
			if slices.Contains(rangeTags, tag) && (err != nil || size < MinRangeSize) {
				return nil, fmt.Errorf("%s:%d: the byte range has the length %q, expected at least %d", r.Name, index+1, match[1], MinRangeSize)
			}
		}
		output.WriteString(line + "\n")
	}
	return output.Bytes(), nil
}

func (r Restriction) isAllowed(text string) bool {
	if origin := absolutePattern.FindString(text); origin != "" {
		parsed, err := url.Parse(origin)
		return err == nil && r.IsAllowedHost(parsed)
	}
	return relativePattern.MatchString(text)
}

func (r Restriction) newURLError(line int, text string) error {
	withoutQuery, _, _ := strings.Cut(text, "?")
	if _, afterUser, hasUser := strings.Cut(withoutQuery, "@"); hasUser {
		withoutQuery = "...@" + afterUser
	}
	return fmt.Errorf("%s:%d: a player could load %.200q without verification; expected a relative path, or http(s)://HOST/ without user information on a listed host", r.Name, line, withoutQuery)
}
