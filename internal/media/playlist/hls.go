package playlist

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"

	"github.com/novellastream/chunkpay/manifest"
)

// hlsText is the text of a playlist, with the position of each reference in it.
type hlsText struct {
	// lines are trimmed of white space; lines[i] is line i+1 of the file.
	lines []string
	// sites has one element for each of Document.References.
	sites []hlsSite
	// ambiguousLine is the number of a URI line that is both a variant and a segment, or 0.
	ambiguousLine int
	// isRemoved holds the indexes of the lines that RewriteHLS omits.
	isRemoved map[int]bool
}

// hlsSite is a URI as written. attribute is empty for a URI on its own line.
type hlsSite struct{ attribute, text string }

// findWrittenForm returns the attribute and its value as line has them, with or without quotes.
func (s hlsSite) findWrittenForm(line string) string {
	if quoted := s.attribute + `="` + s.text + `"`; strings.Contains(line, quoted) {
		return quoted
	}
	return s.attribute + "=" + s.text
}

// uriAttribute is an attribute of a tag that holds a URI.
type uriAttribute struct {
	name string
	role Role
}

var uriAttributes = map[string][]uriAttribute{
	"#EXT-X-MEDIA":              {{"URI", Rendition}},
	"#EXT-X-I-FRAME-STREAM-INF": {{"URI", Rendition}},
	"#EXT-X-IMAGE-STREAM-INF":   {{"URI", Rendition}},
	"#EXT-X-MAP":                {{"URI", Init}},
	"#EXT-X-PART":               {{"URI", Init}},
	"#EXT-X-PRELOAD-HINT":       {{"URI", Init}},
	"#EXT-X-KEY":                {{"URI", Key}},
	"#EXT-X-SESSION-KEY":        {{"URI", Key}},
	"#EXT-X-SESSION-DATA":       {{"URI", Asset}},
	"#EXT-X-DATERANGE":          {{"X-ASSET-URI", Asset}, {"X-ASSET-LIST", Asset}, {"X-URI", Asset}},
	"#EXT-X-CONTENT-STEERING":   {{"SERVER-URI", Steering}},
}

var renditionKinds = map[string]manifest.Kind{"VIDEO": manifest.Video, "AUDIO": manifest.Audio, "SUBTITLES": manifest.Subtitles}

// ErrUndefinedImport is wrapped by the error for an IMPORT that Environment.Imports lacks.
var ErrUndefinedImport = errors.New("no multivariant playlist defines the imported variable")

var variablePattern = regexp.MustCompile(`\{\$[A-Za-z0-9_-]+\}`)

// hlsParser walks the lines with the library's attribute parsers. The library's
// playlist types refuse or drop much that players accept (journal/decisions/hls-playlists.md).
type hlsParser struct {
	*Document
	environment Environment
	line        int
	playTime    time.Duration
	// rangeEnd is the offset after the previous segment, whose URI was rangeURI.
	rangeURI string
	rangeEnd int64
	// The remaining fields describe the next URI line.
	duration         *time.Duration
	byteRange        *primitives.ByteRange
	isGap, isVariant bool
}

func parseHLS(name string, data []byte, environment Environment) (*Document, error) {
	text := new(hlsText)
	for line := range bytes.Lines(data) {
		text.lines = append(text.lines, string(bytes.TrimSpace(line)))
	}
	if len(text.lines) == 0 || text.lines[0] != "#EXTM3U" {
		return nil, fmt.Errorf("%s is not an HLS playlist: expected UTF-8 text with LF or CRLF line ends whose first line is #EXTM3U", name)
	}
	parser := hlsParser{Document: &Document{IsLive: true, Variables: map[string]string{}, hls: text}, environment: environment}
	for index, line := range text.lines {
		parser.line = index + 1
		if err := parser.parseLine(line); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", name, parser.line, err)
		}
	}
	parser.IsLive = parser.IsLive && !parser.IsMultivariant
	return parser.Document, nil
}

func (p *hlsParser) parseLine(line string) error {
	switch tag, value, _ := strings.Cut(line, ":"); tag {
	case "#EXT-X-ENDLIST":
		p.IsLive = false
	case "#EXT-X-PLAYLIST-TYPE":
		p.IsLive = p.IsLive && value != "VOD"
	case "#EXT-X-STREAM-INF":
		p.IsMultivariant, p.isVariant = true, true
	case "#EXT-X-DEFINE":
		return p.defineVariable(value)
	case "#EXTINF":
		text, _, _ := strings.Cut(value, ",")
		seconds, parseErr := strconv.ParseFloat(strings.TrimSpace(text), 64)
		duration, err := convertSeconds(seconds)
		if parseErr != nil || err != nil || duration > manifest.MaxPlayTime-p.playTime {
			return fmt.Errorf("segment duration %q is not a number of seconds that keeps the title within %v", text, manifest.MaxPlayTime)
		}
		p.duration = &duration
	case "#EXT-X-BYTERANGE":
		var err error
		p.byteRange, err = parseByteRange(value)
		return err
	case "#EXT-X-GAP":
		p.isGap = true
	default:
		if line != "" && line[0] != '#' {
			return p.addURILine(line)
		}
		if uriAttributes[tag] != nil {
			return p.addTag(tag, value)
		}
	}
	return nil
}

func parseAttributes(text string) (primitives.Attributes, error) {
	var attributes primitives.Attributes
	if attributes.Unmarshal(text) != nil {
		return nil, fmt.Errorf("attribute list %.80q is not of the form NAME=VALUE,NAME=\"VALUE\"", text)
	}
	return attributes, nil
}

func parseByteRange(text string) (*primitives.ByteRange, error) {
	byteRange := new(primitives.ByteRange)
	if byteRange.Unmarshal(strings.TrimSpace(text)) != nil || byteRange.Length == 0 || byteRange.Length > manifest.MaxFileSize ||
		byteRange.Start != nil && *byteRange.Start > manifest.MaxFileSize {
		return nil, fmt.Errorf("byte range %q is not LENGTH or LENGTH@OFFSET, with a length of 1 to %d", text, int64(manifest.MaxFileSize))
	}
	return byteRange, nil
}

// defineVariable also replaces a tag that depends on the environment with one that
// does not, because a player of the rewritten playlist has another environment.
func (p *hlsParser) defineVariable(attributeList string) error {
	attributes, err := parseAttributes(attributeList)
	if err != nil {
		return err
	}
	if name, found := attributes["NAME"]; found {
		p.Variables[name] = attributes["VALUE"]
		return nil
	}
	name, isImport := attributes["IMPORT"]
	value, found := p.environment.Imports[name]
	if isImport && !found {
		if value = "{$" + name + "}"; !p.environment.KeepsUndefinedImports {
			return fmt.Errorf("%w: %q", ErrUndefinedImport, name)
		}
	}
	if !isImport {
		name = attributes["QUERYPARAM"]
		if value = p.environment.Query.Get(name); !p.environment.Query.Has(name) {
			value = "{$" + name + "}"
		}
	}
	// A CDN's redirect chooses the query, and the value is written into text that has been verified.
	if strings.ContainsAny(value, `"\`) || strings.ContainsFunc(value, isLineSeparator) {
		return fmt.Errorf("value of variable %q contains a double quote, a backslash, a control character or a line end", name)
	}
	p.Variables[name] = value
	p.hls.lines[p.line-1] = fmt.Sprintf(`#EXT-X-DEFINE:NAME="%s",VALUE="%s"`, name, value)
	return nil
}

// maxExpandedSize bounds what variables or a template add to a URI.
const maxExpandedSize = 8 << 10

func (p *hlsParser) substituteVariables(text string) (result string, err error) {
	if !strings.Contains(text, "{$") {
		return text, nil
	}
	addedSize := 0
	result = variablePattern.ReplaceAllStringFunc(text, func(match string) string {
		value, found := p.Variables[match[2:len(match)-1]]
		if addedSize += len(value); !found || addedSize > maxExpandedSize {
			err = fmt.Errorf("variable %s has no #EXT-X-DEFINE tag, or expands the URI by more than %d bytes", match, maxExpandedSize)
			return ""
		}
		return value
	})
	return result, err
}

func (p *hlsParser) addReference(site hlsSite, reference Reference) error {
	text, err := p.substituteVariables(site.text)
	if err == nil {
		reference.URL, err = parseURI(text)
	}
	if err != nil && reference.IsPlaceholder {
		reference.URL, err = &url.URL{Path: "placeholder"}, nil
	}
	// hls.js and Shaka also apply an EXT-X-BYTERANGE to the init sections before its segment.
	reference.Line, reference.MayHaveRange = p.line, p.byteRange != nil || site.attribute != "" && strings.Contains(p.hls.lines[p.line-1], "BYTERANGE")
	p.References, p.hls.sites = append(p.References, reference), append(p.hls.sites, site)
	return err
}

func (p *hlsParser) addTag(tag, attributeList string) error {
	attributes, err := parseAttributes(attributeList)
	if err != nil {
		return err
	}
	for _, attribute := range uriAttributes[tag] {
		p.IsMultivariant = p.IsMultivariant || attribute.role == Rendition
		text, found := attributes[attribute.name]
		if !found && attribute.role != Init {
			continue
		}
		// A packager may delete the parts of a stream that has ended.
		reference := Reference{Role: attribute.role, Kind: manifest.Auxiliary, Size: WholeFile, IsOptional: tag == "#EXT-X-PART"}
		if reference.IsPlaceholder = tag == "#EXT-X-PRELOAD-HINT"; reference.IsPlaceholder && attributes["TYPE"] == "KEY" {
			reference.Role = Key
		}
		if kind, found := renditionKinds[attributes["TYPE"]]; found {
			reference.Kind = kind
		}
		if text, found := attributes["BYTERANGE"]; found && attribute.role == Init {
			byteRange, err := parseByteRange(text)
			if err != nil {
				return err
			}
			reference.setRange(byteRange, 0)
		}
		if err := p.addReference(hlsSite{attribute.name, text}, reference); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reference) setRange(byteRange *primitives.ByteRange, defaultOffset int64) {
	r.Offset, r.Size = defaultOffset, int64(byteRange.Length)
	if byteRange.Start != nil {
		r.Offset = int64(*byteRange.Start)
	}
}

func (p *hlsParser) addURILine(uri string) error {
	if p.isVariant {
		if p.isVariant = false; p.duration != nil {
			p.hls.ambiguousLine = p.line
		}
		return p.addReference(hlsSite{text: uri}, Reference{Role: Rendition, Kind: manifest.Video, Size: WholeFile})
	}
	if p.duration == nil {
		return fmt.Errorf("URI %.80q has no #EXTINF or #EXT-X-STREAM-INF tag", uri)
	}
	segment := Reference{Role: Segment, Size: WholeFile, Start: p.playTime, Duration: *p.duration}
	// Each range of one file may have its own signed query.
	if file, _, _ := strings.Cut(uri, "?"); file != p.rangeURI {
		p.rangeURI, p.rangeEnd = file, 0
	}
	if p.byteRange != nil {
		segment.setRange(p.byteRange, p.rangeEnd)
	}
	p.rangeEnd = min(max(0, segment.Offset+segment.Size), manifest.MaxFileSize)
	p.playTime += segment.Duration
	segment.IsPlaceholder = p.isGap
	err := p.addReference(hlsSite{text: uri}, segment)
	p.duration, p.byteRange, p.isGap = nil, nil, false
	return err
}

// RewriteHLS returns the playlist with LF line ends, and with each URI replaced
// by what replace returns for its reference.
func (d *Document) RewriteHLS(replace func(*Reference) string) []byte {
	lines := append([]string(nil), d.hls.lines...)
	for index, site := range d.hls.sites {
		uri, line := replace(&d.References[index]), &lines[d.References[index].Line-1]
		if site.attribute == "" {
			*line = uri
			continue
		}
		*line = strings.Replace(*line, site.findWrittenForm(*line), site.attribute+`="`+uri+`"`, 1)
	}
	var output bytes.Buffer
	for index, line := range lines {
		if !d.hls.isRemoved[index] {
			output.WriteString(line)
			output.WriteByte('\n')
		}
	}
	return output.Bytes()
}
