package playlist

import (
	"bytes"
	"errors"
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
	// templateIdentifier expands to a numberValue, to "$" or to an ID.
	templateIdentifier = `\$(RepresentationID|(Number|SubNumber|Time|Bandwidth)(%\d*d)?)?\$`
	segmentElement     = `(` + plainCharacter + `|` + templateIdentifier + `)`
)

var (
	// absolutePattern has no user information, and no character at which a parser could end the host.
	absolutePattern = regexp.MustCompile(`^https?://([\w.-]{1,253}|\[[0-9a-fA-F:.]{2,45}\])(:\d{1,5})?/`)
	// relativePattern matches the first path segment of a URL that keeps the host of its base.
	relativePattern = regexp.MustCompile(`^($|\?|` + segmentElement + `(` + segmentElement + `| )*($|[/?]))`)

	rangeSizePattern = regexp.MustCompile(`(?i)BYTERANGE\s*[:=]\s*"?(\d*)`)
	attributePattern = regexp.MustCompile(`([\w.-]+)=("[^"]*"|[^",\s]*)`)
	uriNamePattern   = regexp.MustCompile(`(?i)[:,\s]URI\s*=`)
)

var rangeTags = []string{"#EXT-X-BYTERANGE", "#EXT-X-MAP", "#EXT-X-PART"}

// Apply writes a playlist or an MPD again, with only the listed tags, elements and attributes. It fails if a
// URL other than that of a key could leave both the document's own host and the allowed ones.
// data must come from a Document that has passed CheckUnambiguous.
func (r Restriction) Apply(data []byte) ([]byte, error) {
	if !bytes.HasPrefix(bytes.TrimSpace(data), []byte("#")) {
		return r.restrictMPD(data)
	}
	var output bytes.Buffer
	lineNumbers := []int{0} // It maps a line of output to that of data.
	for index, line := range strings.Split(string(data), "\n") {
		line, err := restrictLine(strings.TrimSpace(line))
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", r.Name, index+1, err)
		}
		// A player that expects an MPD may skip the text before the first element.
		if line = strings.ReplaceAll(line, "<", "%3C"); line != "" {
			output.WriteString(line + "\n")
			lineNumbers = append(lineNumbers, index+1)
		}
	}
	// The URIs are checked in the text that the player gets.
	document, err := parseHLS(r.Name, output.Bytes(), Environment{})
	if err != nil {
		return nil, err
	}
	for index, site := range document.hls.sites {
		reference := &document.References[index]
		if size := len(document.hls.lines[reference.Line-1]); size > maxURILineSize && reference.Role.IsMedia() {
			return nil, fmt.Errorf("%s:%d: the line has %d bytes after its rewrite, expected at most %d", r.Name, lineNumbers[reference.Line], size, maxURILineSize)
		}
		if reference.Role != Key && !r.isAllowed(site.text) {
			return nil, r.newURLError(lineNumbers[reference.Line], site.text)
		}
	}
	return output.Bytes(), nil
}

// restrictLine returns what is listed of a line of a playlist, which may be nothing.
func restrictLine(line string) (string, error) {
	tag, value, _ := strings.Cut(line, ":")
	hasAttributes := slices.Contains(attributeTags, tag) || uriAttributes[tag] != nil
	if line == "" || line[0] == '#' && !hasAttributes && !slices.Contains(valueTags, tag) && !slices.Contains(cueTags, tag) {
		return "", nil
	}
	// A player may search for a tag anywhere in the text, or look for a URI in any attribute list.
	if strings.Contains(line[1:], "#EXT") || line[0] == '#' && uriAttributes[tag] == nil && uriNamePattern.MatchString(line) || tag == "#EXT-X-DEFINE" && !tagPattern.MatchString(line) {
		return "", errors.New("the line contains a second tag, an unexpected URI attribute or a malformed variable")
	}
	for _, match := range rangeSizePattern.FindAllStringSubmatch(line, -1) {
		size, err := strconv.ParseInt(match[1], 10, 64)
		if slices.Contains(rangeTags, tag) && (err != nil || size < MinRangeSize) {
			return "", fmt.Errorf("the byte range has the length %q, expected at least %d", match[1], MinRangeSize)
		}
	}
	switch duration, title, _ := strings.Cut(value, ","); {
	case hasAttributes:
		attributeList, err := restrictAttributes(tag, value)
		return tag + ":" + attributeList, err
	case tag == "#EXTINF" && !isPlainText(title):
		return tag + ":" + duration + ",", nil
	case tag != "#EXTINF" && slices.Contains(valueTags, tag) && !isPlainText(value), slices.Contains(cueTags, tag) && strings.Contains(value, "://"):
		return "", nil
	}
	return line, nil
}

// restrictAttributes returns the listed attributes of tag, in the syntax of tagPattern.
func restrictAttributes(tag, attributeList string) (string, error) {
	var kept []string
	isSeen := map[string]bool{}
	for _, match := range attributePattern.FindAllStringSubmatch(attributeList, -1) {
		name, value := match[1], strings.Trim(match[2], `"`)
		selected := hlsAttributeTypes[name]
		if slices.ContainsFunc(uriAttributes[tag], func(attribute uriAttribute) bool { return attribute.name == name }) {
			selected = urlValue
		} else if tag == "#EXT-X-DATERANGE" && strings.HasPrefix(name, "X-") && !strings.Contains(value, "{$") {
			selected = plainValue
		}
		if selected == unknownValue || selected == plainValue && !isPlainText(value) {
			continue
		}
		// Players differ in which of two they take, and ffmpeg takes a backslash before a quote for an escape.
		if isSeen[name] || strings.HasSuffix(value, `\`) {
			return "", fmt.Errorf("attribute %s is repeated, or ends with a backslash", name)
		}
		isSeen[name], kept = true, append(kept, match[0])
	}
	return strings.Join(kept, ","), nil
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
