package playlist

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

var (
	// structuralElements and descriptorElements are the elements that a restricted MPD keeps.
	structuralElements = append(strings.Fields(`MPD ContentComponent SubRepresentation Preselection Subset SegmentTimeline S RepresentationIndex
		BitstreamSwitching ContentSteering Switching RandomAccess Resync`), urlElements...)
	// The children of descriptorElements belong to other schemas, such as those of DRM systems and advert cues.
	descriptorElements = strings.Fields(`ContentProtection EventStream InbandEventStream EssentialProperty SupplementalProperty Role Accessibility Rating
		Viewpoint FramePacking AudioChannelConfiguration OutputProtection AssetIdentifier Label GroupLabel ProgramInformation ServiceDescription
		ProducerReferenceTime UTCTiming`)

	// urlAttributes and eventURLAttributes are in lower case. An event can name another MPD, which interrupts this one.
	urlAttributes      = []string{"media", "initialization", "index", "sourceurl", "bitstreamswitching", "href", "base"}
	eventURLAttributes = []string{"uri", "url"}
	// identifierAttributes can have the form of a URL, but no player loads them.
	identifierAttributes = []string{"xmlns", "schemaLocation", "profiles", "id", "serviceLocation", "defaultServiceLocation"}
)

type mpdRestrictor struct {
	Restriction
	output bytes.Buffer
	// hasLeadingID is set if a Representation's ID is part of the first path segment of some URL.
	hasLeadingID bool
	// idErr describes the first ID that is unsafe in that position.
	idErr error
}

// elementScope says which kinds of element contain the current one.
type elementScope struct{ isInDescriptor, isInEventStream bool }

// restrictMPD writes only elements, attributes and text, in UTF-8. So the player's parser sees no
// other encoding, comment, CDATA section or processing instruction that it could read differently.
func (r Restriction) restrictMPD(data []byte) ([]byte, error) {
	root, err := parseXML(r.Name, data)
	if err != nil {
		return nil, err
	}
	restrictor := &mpdRestrictor{Restriction: r}
	if bytes.HasPrefix(data, []byte("<?xml")) {
		restrictor.output.WriteString(xml.Header)
	}
	if err := restrictor.writeElement(root, elementScope{}); err != nil {
		return nil, err
	}
	if restrictor.hasLeadingID && restrictor.idErr != nil {
		return nil, restrictor.idErr
	}
	return restrictor.output.Bytes(), nil
}

func (r *mpdRestrictor) writeElement(e *element, scope elementScope) error {
	isDescriptor := scope.isInDescriptor || slices.Contains(descriptorElements, e.Name.Local)
	if !isDescriptor && !slices.Contains(structuralElements, e.Name.Local) {
		return nil
	}
	scope = elementScope{isInDescriptor: isDescriptor, isInEventStream: scope.isInEventStream || e.Name.Local == "EventStream"}
	tag, err := r.restrictTag(e, scope)
	if err != nil && isDescriptor {
		return nil // The title plays without it.
	} else if err != nil {
		return err
	}
	isEmpty := e.text == "" && e.children == nil
	if writeStartTag(&r.output, tag, isEmpty); isEmpty {
		return nil
	}
	writeEscaped(&r.output, e.text)
	for _, child := range e.children {
		if err := r.writeElement(child, scope); err != nil {
			return err
		}
	}
	r.output.WriteString("</" + formatName(tag.Name) + ">")
	return nil
}

// restrictTag checks the URLs of e, and returns its start tag without the unknown attributes that hold one.
func (r *mpdRestrictor) restrictTag(e *element, scope elementScope) (xml.StartElement, error) {
	tag := xml.StartElement{Name: e.Name}
	var urls []string
	if e.Name.Local == "BaseURL" || e.Name.Local == "ContentSteering" {
		urls = append(urls, e.text)
	}
	for _, attribute := range e.Attr {
		switch name := strings.ToLower(attribute.Name.Local); {
		case (name == "mediarange" || name == "range" && e.Name.Local != "RepresentationIndex" && !scope.isInDescriptor) && !isLongRange(attribute.Value):
			return tag, fmt.Errorf("%s:%d: %s is %.80q, expected FIRST-LAST with at least %d bytes", r.Name, e.line, attribute.Name.Local, attribute.Value, MinRangeSize)
		case attribute.Name.Space == "xmlns" && !slices.Contains(urlAttributes, name):
		case name == "href" && strings.HasPrefix(attribute.Value, "urn:"): // It marks an empty remote element.
		case slices.Contains(urlAttributes, name), scope.isInEventStream && slices.Contains(eventURLAttributes, name):
			urls = append(urls, attribute.Value)
		case !scope.isInDescriptor && strings.Contains(attribute.Value, "//") && !slices.Contains(identifierAttributes, attribute.Name.Local):
			continue
		}
		tag.Attr = append(tag.Attr, attribute)
	}
	for _, text := range urls {
		if !r.isAllowed(text) {
			return tag, r.newURLError(e.line, text)
		}
		r.hasLeadingID = r.hasLeadingID || strings.Contains(relativePattern.FindString(text), "$RepresentationID$")
	}
	if e.Name.Local == "Representation" && r.idErr == nil && !hasPlainID(e) {
		r.idErr = fmt.Errorf("%s:%d: Representation ID %.80q starts a URL, so it must be a relative path", r.Name, e.line, e.getAttribute("id"))
	}
	return tag, nil
}

func isLongRange(text string) bool {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	return firstErr == nil && lastErr == nil && last+1 >= first+MinRangeSize
}

// hasPlainID reports whether the ID of a Representation keeps any URL relative whose first segment contains it.
func hasPlainID(representation *element) bool {
	index := slices.IndexFunc(representation.Attr, func(attribute xml.Attr) bool { return attribute.Name == xml.Name{Local: "id"} })
	if index < 0 {
		return false
	}
	id := representation.Attr[index].Value
	return id != "" && !strings.Contains(id, "$") && relativePattern.MatchString(id)
}
