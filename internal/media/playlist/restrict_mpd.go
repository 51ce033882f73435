package playlist

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// unsupportedProperty replaces an EssentialProperty of an unlisted scheme, so that a player skips its parent as it must for any that it does not know.
const unsupportedProperty = `<EssentialProperty schemeIdUri="urn:chunkpay:unsupported"/>`

type mpdRestrictor struct {
	Restriction
	output bytes.Buffer
	// leadingSegments joins the first path segments of the relative URLs.
	leadingSegments strings.Builder
	// identifierErrs describes, for a template identifier, the first Representation whose value is unsafe in such a segment.
	identifierErrs map[string]error
}

// restrictMPD writes only elements, attributes and text, in UTF-8. So the player's parser sees no
// other encoding, comment, CDATA section or processing instruction that it could read differently.
func (r Restriction) restrictMPD(data []byte) ([]byte, error) {
	root, err := parseXML(r.Name, data)
	if err != nil {
		return nil, err
	}
	restrictor := &mpdRestrictor{Restriction: r, identifierErrs: map[string]error{}}
	if bytes.HasPrefix(data, []byte("<?xml")) {
		restrictor.output.WriteString(xml.Header)
	}
	if err := restrictor.writeElement(root, ""); err != nil {
		return nil, err
	}
	for identifier, err := range restrictor.identifierErrs {
		if strings.Contains(restrictor.leadingSegments.String(), "$"+identifier) {
			return nil, err
		}
	}
	return restrictor.output.Bytes(), nil
}

// writeElement writes what is listed of e. eventScheme is that of the enclosing EventStream, or "".
func (r *mpdRestrictor) writeElement(e *element, eventScheme string) error {
	name := e.Name.Local
	if !isKnownElement(name) || name == "Event" && eventScheme == "" {
		return nil
	}
	if pattern := schemePatterns[name]; pattern != nil && !hasAttribute(e, "schemeIdUri", pattern.MatchString) {
		if name == "EssentialProperty" {
			r.output.WriteString(unsupportedProperty)
		}
		return nil
	}
	tag, err := r.restrictTag(e, strings.Contains(eventScheme, "alternativeMPD"))
	if err != nil && !slices.Contains(structuralElements, name) {
		return nil // The title plays without it.
	} else if err != nil {
		return err
	}
	if name == "EventStream" {
		eventScheme = e.getAttribute("schemeIdUri")
	}
	var text string
	// An earlier draft had the URL of an alternative MPD in the text of its event.
	if hasURLText(e) || slices.Contains(textElements, name) && !strings.Contains(eventScheme, "alternativeMPD") {
		text = e.text
	}
	isEmpty := text == "" && e.children == nil
	if writeStartTag(&r.output, tag, isEmpty); isEmpty {
		return nil
	}
	writeEscaped(&r.output, text)
	for _, child := range e.children {
		// Some players join the text of all descendants.
		if hasURLText(e) {
			break
		}
		if err := r.writeElement(child, eventScheme); err != nil {
			return err
		}
	}
	r.output.WriteString("</" + formatName(tag.Name) + ">")
	return nil
}

func hasURLText(e *element) bool {
	return e.Name.Local == "BaseURL" || e.Name.Local == "ContentSteering"
}

// hasAttribute reports whether e has the attribute name, and all with that local name satisfy isValid.
func hasAttribute(e *element, name string, isValid func(string) bool) bool {
	return slices.ContainsFunc(e.Attr, func(attribute xml.Attr) bool { return attribute.Name == xml.Name{Local: name} }) &&
		!slices.ContainsFunc(e.Attr, func(attribute xml.Attr) bool { return attribute.Name.Local == name && !isValid(attribute.Value) })
}

// restrictTag checks the URLs of e, and returns its start tag with the listed attributes.
func (r *mpdRestrictor) restrictTag(e *element, isInAlternativeEvent bool) (xml.StartElement, error) {
	tag := xml.StartElement{Name: e.Name}
	var urls []string
	if hasURLText(e) {
		urls = append(urls, e.text)
	}
	for _, attribute := range e.Attr {
		name := attribute.Name.Local
		switch selected := mpdAttributeTypes[name]; {
		case attribute.Name.Space == "xmlns":
			if selected != unknownValue {
				continue // A parser that ignores prefixes would take the namespace for that attribute.
			}
		case selected == unknownValue, selected == plainValue && !isPlainText(attribute.Value), name == "messageData" && isInAlternativeEvent:
			continue
		case selected == numberValue:
			if attribute.Value = strings.TrimSpace(attribute.Value); !numberPattern.MatchString(attribute.Value) {
				return tag, fmt.Errorf("%s:%d: %s is %.80q, expected a number", r.Name, e.line, name, attribute.Value)
			}
		case selected == rangeValue && e.Name.Local == "RepresentationIndex":
			if !isPlainText(attribute.Value) {
				continue
			}
		case selected == rangeValue && !isLongRange(attribute.Value):
			return tag, fmt.Errorf("%s:%d: %s is %.80q, expected FIRST-LAST with at least %d bytes", r.Name, e.line, name, attribute.Value, MinRangeSize)
		case name == "href" && strings.HasPrefix(attribute.Value, "urn:"): // It marks an empty remote element.
		case selected == urlValue:
			urls = append(urls, attribute.Value)
		}
		tag.Attr = append(tag.Attr, attribute)
	}
	for _, text := range urls {
		if !r.isAllowed(text) {
			return tag, r.newURLError(e.line, text)
		}
		r.leadingSegments.WriteString(relativePattern.FindString(text))
	}
	if e.Name.Local == "Representation" {
		r.checkIdentifier(e, "RepresentationID", "id", isPlainID)
		// Its value has been checked, but a player could replace a missing one by nothing.
		r.checkIdentifier(e, "Bandwidth", "bandwidth", func(string) bool { return true })
	}
	return tag, nil
}

// checkIdentifier records an error if the attribute that replaces a template identifier is missing or invalid.
func (r *mpdRestrictor) checkIdentifier(representation *element, identifier, attributeName string, isValid func(string) bool) {
	if r.identifierErrs[identifier] == nil && !hasAttribute(representation, attributeName, isValid) {
		r.identifierErrs[identifier] = fmt.Errorf("%s:%d: $%s$ starts a URL, so the Representation's %s must be a relative path, but is %.80q",
			r.Name, representation.line, identifier, attributeName, representation.getAttribute(attributeName))
	}
}

func isLongRange(text string) bool {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	return firstErr == nil && lastErr == nil && last+1 >= first+MinRangeSize
}

// isPlainID reports whether the ID of a Representation keeps any URL relative whose first segment contains it.
func isPlainID(id string) bool {
	return id != "" && !strings.Contains(id, "$") && relativePattern.MatchString(id)
}
