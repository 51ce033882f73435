package playlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// urlElements are the MPD elements that determine the URL of a segment.
var urlElements = []string{
	"Period", "AdaptationSet", "Representation", "BaseURL", "SegmentBase", "SegmentList", "SegmentTemplate", "SegmentURL", "Initialization",
}

var (
	quotedPattern = regexp.MustCompile(`"[^"]*"`)
	// tagPattern is the syntax in which all players find the same attributes. ffmpeg takes a
	// backslash before a quote for an escape, and ends an unquoted value at a space.
	tagPattern = regexp.MustCompile(`^#[A-Z0-9-]+:(\s*[\w.-]+=("([^"]*[^"\\])?"|[^",\s]*)(,|$))*$`)
)

// isLineSeparator reports whether some player may end a line at r. ffmpeg does at CR and NUL, and
// a regular expression of JavaScript at U+2028 and U+2029.
func isLineSeparator(r rune) bool { return r < ' ' && r != '\t' || r == '\u2028' || r == '\u2029' }

// CheckUnambiguous returns an error if a player could load a URI that References lacks,
// because players parse the text in different ways. Call it for text that is not signed.
func (d *Document) CheckUnambiguous(name string) error {
	if !d.IsMPD() {
		return d.checkHLSLines(name)
	}
	if d.mpd.root.hasDirective {
		return fmt.Errorf("%s has a DOCTYPE, which can add attributes to its elements", name)
	}
	return checkElement(name, d.mpd.root)
}

func (d *Document) checkHLSLines(name string) error {
	if line := d.hls.ambiguousLine; line != 0 {
		return fmt.Errorf("%s:%d: the URI has both an #EXTINF and an #EXT-X-STREAM-INF tag", name, line)
	}
	// With the known URIs removed, no attribute that a player would read as one may remain.
	remainders := slices.Clone(d.hls.lines)
	for index, site := range d.hls.sites {
		if line := &remainders[d.References[index].Line-1]; site.attribute != "" {
			if reference := &d.References[index]; reference.Role != Key && strings.Contains(reference.URL.RawQuery, `\`) {
				return fmt.Errorf("%s:%d: the URI's query contains a backslash", name, reference.Line)
			}
			*line = strings.Replace(*line, site.findWrittenForm(*line), "", 1)
		}
	}
	for index, line := range d.hls.lines {
		if strings.ContainsFunc(line, isLineSeparator) {
			return fmt.Errorf("%s:%d: the line contains a control character or a line separator", name, index+1)
		}
		remainder := strings.ToUpper(remainders[index])
		for tag, attributes := range uriAttributes {
			// Some players match only the start of a tag, and take the first of two equal attributes.
			if strings.HasPrefix(remainder, tag) && slices.ContainsFunc(attributes, func(attribute uriAttribute) bool {
				// A quoted value, such as a tracking URL, may contain the name, but no quote after it.
				return attribute.role != Key && strings.Contains(strings.ToUpper(line), attribute.name+"=") &&
					(!tagPattern.MatchString(line) || strings.Contains(remainder, attribute.name+`="`) || strings.Contains(quotedPattern.ReplaceAllString(remainder, ""), attribute.name+"="))
			}) {
				return fmt.Errorf("%s:%d: the line has a repeated URI attribute, or one in a malformed or unknown variant of %s", name, index+1, tag)
			}
		}
	}
	return nil
}

func checkElement(name string, checked *element) error {
	// ffmpeg ignores the case of element names.
	if index := slices.IndexFunc(urlElements, func(known string) bool { return strings.EqualFold(known, checked.Name.Local) }); index >= 0 {
		if checked.Name.Local != urlElements[index] {
			return fmt.Errorf("%s:%d: element is <%s>, expected <%s>", name, checked.line, checked.Name.Local, urlElements[index])
		}
		// libxml2 joins the text around a child element, and parseXML does not.
		if checked.Name.Local == "BaseURL" && checked.children != nil {
			return fmt.Errorf("%s:%d: <BaseURL> contains an element", name, checked.line)
		}
		isSeen := map[string]bool{}
		for _, attribute := range checked.Attr {
			local := attribute.Name.Local
			if isSeen[local] && (local == "id" || local == "href" || slices.Contains(mediaAttributes, local)) {
				return fmt.Errorf("%s:%d: <%s> has two attributes %q", name, checked.line, checked.Name.Local, local)
			}
			isSeen[local] = true
		}
	}
	for _, child := range checked.children {
		if err := checkElement(name, child); err != nil {
			return err
		}
	}
	return nil
}
