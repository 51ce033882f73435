package playlist

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

const (
	// maxReferenceCount bounds the expansion of templates, whose text can be tiny.
	maxReferenceCount = 1 << 20
	// maxBaseCount bounds the combinations of BaseURL elements for one Representation.
	maxBaseCount = 64
)

// mpdText is the text of an MPD, and its root element.
type mpdText struct {
	data []byte
	root *element
	// representations is empty for a live MPD.
	representations map[*element]*Representation
}

// mpdParser keeps the first error, so that reading an attribute is an expression.
type mpdParser struct {
	*Document
	name string
	err  error
}

// period is the play time of a Period element. duration is negative if it is unknown.
type period struct{ start, duration time.Duration }

func parseMPD(name string, data []byte) (*Document, error) {
	root, err := parseXML(name, data)
	if err != nil {
		return nil, err
	}
	if root.Name.Local != "MPD" {
		return nil, fmt.Errorf("%s:%d: root element is <%s>, expected <MPD>", name, root.line, root.Name.Local)
	}
	p := &mpdParser{Document: &Document{IsLive: root.getAttribute("type") == "dynamic", mpd: &mpdText{data, root, map[*element]*Representation{}}}, name: name}
	for _, steering := range root.listChildren("ContentSteering") {
		p.addReference(steering, new(url.URL), steering.text, Reference{Role: Steering, Size: WholeFile})
	}
	// The segments of a live MPD depend on the clock.
	if !p.IsLive {
		p.addPeriods(root)
	}
	return p.Document, p.err
}

func (p *mpdParser) fail(cause *element, format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("%s:%d: %s", p.name, cause.line, fmt.Sprintf(format, arguments...))
	}
}

func (p *mpdParser) addPeriods(root *element) {
	periods := root.listChildren("Period")
	rootBases := p.resolveBases([]*url.URL{{}}, root)
	var current period
	// origin is not 0 in a recording whose periods start at the time of day.
	var origin time.Duration
	for index, periodElement := range periods {
		start := readDuration(periodElement, "start")
		if start < 0 {
			start = current.start + max(0, current.duration)
		}
		end := readDuration(root, "mediaPresentationDuration")
		if index+1 < len(periods) {
			end = readDuration(periods[index+1], "start")
		}
		if current = (period{start, readDuration(periodElement, "duration")}); current.duration < 0 {
			current.duration = end - start
		}
		if index == 0 && start > manifest.MaxPlayTime {
			origin = start
		}
		p.addRemoteElement(periodElement)
		periodBases := p.resolveBases(rootBases, periodElement)
		var representations []*Representation
		for _, set := range periodElement.listChildren("AdaptationSet") {
			p.addRemoteElement(set)
			setBases := p.resolveBases(periodBases, set)
			for _, representation := range set.listChildren("Representation") {
				if p.err == nil {
					levels := inheritance{periodElement, set, representation}
					description := describeRepresentation(levels, index+1)
					p.mpd.representations[representation], representations = description, append(representations, description)
					p.addRepresentation(levels, p.resolveBases(setBases, representation), period{min(max(start-origin, 0), manifest.MaxPlayTime), current.duration})
				}
			}
		}
		rankBandwidths(representations)
	}
}

// addRemoteElement adds the target of an xlink:href attribute.
func (p *mpdParser) addRemoteElement(owner *element) {
	if uri, found := owner.findAttribute("href"); found {
		p.addReference(owner, new(url.URL), uri, Reference{Role: Asset, Size: WholeFile})
	}
}

// resolveBases returns the base URLs inside owner, given those outside it. The first is the default.
func (p *mpdParser) resolveBases(outer []*url.URL, owner *element) (bases []*url.URL) {
	for _, baseElement := range owner.listChildren("BaseURL") {
		reference, err := parseURI(cmp.Or(baseElement.text, "./"))
		if err != nil {
			p.fail(baseElement, "%v", err)
			return outer
		}
		for _, base := range outer {
			resolved := Resolve(base, reference)
			if !slices.ContainsFunc(bases, func(other *url.URL) bool { return *other == *resolved }) {
				bases = append(bases, resolved)
			}
		}
		if len(bases) > maxBaseCount {
			p.fail(baseElement, "BaseURL elements have more than %d combinations", maxBaseCount)
			return outer
		}
	}
	if bases == nil {
		return outer
	}
	return bases
}

// addReference adds uri, or base itself if uri is empty.
func (p *mpdParser) addReference(cause *element, base *url.URL, uri string, reference Reference) {
	reference.URL, reference.Line = p.resolveURI(cause, base, uri), cause.line
	if len(p.References) == maxReferenceCount {
		p.fail(cause, "the MPD lists more than %d segments", maxReferenceCount)
	}
	if p.err == nil {
		p.References = append(p.References, reference)
	}
}

func (p *mpdParser) resolveURI(cause *element, base *url.URL, uri string) *url.URL {
	if uri == "" {
		if _, name := path.Split(base.Path); name == "" {
			p.fail(cause, "<%s> has no URL, and no BaseURL names a file", cause.Name.Local)
		}
		return base
	}
	reference, err := parseURI(uri)
	if err != nil {
		p.fail(cause, "%v", err)
		return base
	}
	return Resolve(base, reference)
}

// classifyContent returns the kind of the Representation that ends levels.
func classifyContent(levels inheritance) manifest.Kind {
	for _, property := range levels.listChildren("EssentialProperty") {
		if strings.HasSuffix(property.getAttribute("schemeIdUri"), "/trickmode") {
			return manifest.Auxiliary
		}
	}
	mimeType, _ := levels.findAttribute("mimeType")
	contentType, _ := levels.findAttribute("contentType")
	switch topType, _, _ := strings.Cut(cmp.Or(contentType, mimeType), "/"); topType {
	case "video", "":
		return manifest.Video
	case "audio":
		return manifest.Audio
	case "text", "application":
		return manifest.Subtitles
	}
	return manifest.Auxiliary
}
