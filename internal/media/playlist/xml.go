package playlist

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

// maxElementDepth is far above the nesting of any MPD.
const maxElementDepth = 64

// element is an XML element, with its position in the text so that it can be
// replaced without a change to the rest. Names keep their prefixes.
type element struct {
	xml.StartElement
	text     string
	children []*element
	line     int
	// hasDirective is set on the root of a document with a DOCTYPE.
	hasDirective bool
	// The start tag is data[start:contentStart], and the end tag is data[contentEnd:end].
	start, contentStart, contentEnd, end int
}

func parseXML(name string, data []byte) (*element, error) {
	decoder := xml.NewDecoder(bytes.NewReader(data))
	// ASCII text is valid under any common declaration. The decoder refuses other bytes unless they are UTF-8.
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	stack := []*element{{}}
	for {
		offset, parent := int(decoder.InputOffset()), stack[len(stack)-1]
		line, _ := decoder.InputPos()
		token, err := decoder.RawToken()
		if errors.Is(err, io.EOF) && len(stack) == 1 && len(parent.children) == 1 {
			parent.children[0].hasDirective = parent.hasDirective
			return parent.children[0], nil
		}
		switch token := token.(type) {
		case xml.StartElement:
			child := &element{StartElement: token, line: line, start: offset, contentStart: int(decoder.InputOffset())}
			parent.children, stack = append(parent.children, child), append(stack, child)
			if len(stack) > maxElementDepth {
				err = fmt.Errorf("elements are nested more than %d deep", maxElementDepth)
			}
		case xml.EndElement:
			if token.Name != parent.Name {
				err = fmt.Errorf("end tag </%s> has no start tag", token.Name.Local)
			}
			parent.contentEnd, parent.end, stack = offset, int(decoder.InputOffset()), stack[:len(stack)-1]
		case xml.Directive:
			stack[0].hasDirective = true
		case xml.CharData:
			if len(parent.children) == 0 && len(parent.text) < maxExpandedSize {
				parent.text += strings.TrimSpace(string(token))
			}
		}
		if errors.Is(err, io.EOF) {
			err = errors.New("the text ends before the end of a root element")
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: expected an MPD in UTF-8: %w", name, line, err)
		}
	}
}

// findAttribute returns the value of the attribute with the local name. e may be nil.
func (e *element) findAttribute(name string) (value string, found bool) {
	if e != nil {
		for _, attribute := range e.Attr {
			if attribute.Name.Local == name {
				return strings.TrimSpace(attribute.Value), true
			}
		}
	}
	return "", false
}

func (e *element) getAttribute(name string) string {
	value, _ := e.findAttribute(name)
	return value
}

func (e *element) listChildren(name string) (children []*element) {
	for _, child := range e.children {
		if child.Name.Local == name {
			children = append(children, child)
		}
	}
	return children
}

// inheritance lists the elements that describe one thing, from the outermost to
// the innermost, whose values take precedence.
type inheritance []*element

func (i inheritance) findAttribute(name string) (value string, found bool) {
	for index := len(i) - 1; index >= 0 && !found; index-- {
		value, found = i[index].findAttribute(name)
	}
	return value, found
}

// listChildren returns the children with that name of every element.
func (i inheritance) listChildren(name string) (children inheritance) {
	for _, parent := range i {
		children = append(children, parent.listChildren(name)...)
	}
	return children
}

// listInnermost returns the children with that name of the innermost element that has any.
func (i inheritance) listInnermost(name string) (children []*element) {
	for index := len(i) - 1; index >= 0 && children == nil; index-- {
		children = i[index].listChildren(name)
	}
	return children
}

func writeEscaped(output *bytes.Buffer, text string) {
	_ = xml.EscapeText(output, []byte(text)) // A Buffer does not fail.
}

func formatName(name xml.Name) string {
	if name.Space == "" {
		return name.Local
	}
	return name.Space + ":" + name.Local
}

func writeStartTag(output *bytes.Buffer, tag xml.StartElement, isEmpty bool) {
	output.WriteString("<" + formatName(tag.Name))
	for _, attribute := range tag.Attr {
		output.WriteString(" " + formatName(attribute.Name) + `="`)
		writeEscaped(output, attribute.Value)
		output.WriteByte('"')
	}
	if isEmpty {
		output.WriteByte('/')
	}
	output.WriteByte('>')
}
