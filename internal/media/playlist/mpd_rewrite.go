package playlist

import (
	"bytes"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// MPDRewrite describes the changes that RewriteMPD makes.
type MPDRewrite struct {
	// URL is the absolute URL of the MPD.
	URL *url.URL
	// ReplaceOrigin returns the prefix that replaces the scheme and host of a URL of media.
	ReplaceOrigin func(origin *url.URL) string
	// ReplaceURL returns the replacement of the URL of a Steering server or an Asset.
	ReplaceURL func(target *url.URL, role Role) string
	// IsRemoved selects the Representations to remove.
	IsRemoved func(*Representation) bool
}

// mediaAttributes are the attributes of segment elements that hold a URL or a template.
var mediaAttributes = []string{"media", "initialization", "index", "sourceURL"}

// originPattern matches the scheme and host of a URL. A template cannot be parsed as a URL.
var originPattern = regexp.MustCompile(`^(?i:https?:)?//[^/?#]*`)

type mpdRewriter struct {
	MPDRewrite
	*mpdText
	output bytes.Buffer
	// copiedSize is the number of bytes of data that output accounts for.
	copiedSize int
}

// RewriteMPD returns the MPD with the given changes. All other text is kept, and
// so is every URL of media that is relative to a directory.
func (d *Document) RewriteMPD(rewrite MPDRewrite) []byte {
	rewriter := &mpdRewriter{MPDRewrite: rewrite, mpdText: d.mpd}
	rewriter.rewriteElement(d.mpd.root, rewrite.URL)
	rewriter.skipRange(len(rewriter.data), len(rewriter.data))
	return rewriter.output.Bytes()
}

// skipRange copies the text up to start, and continues after end.
func (r *mpdRewriter) skipRange(start, end int) {
	r.output.Write(r.data[r.copiedSize:start])
	r.copiedSize = end
}

func (r *mpdRewriter) isRemoved(e *element) bool {
	if e.Name.Local == "AdaptationSet" {
		representations := e.listChildren("Representation")
		return representations != nil && !slices.ContainsFunc(representations, func(child *element) bool { return !r.isRemoved(child) })
	}
	return r.representations[e] != nil && r.IsRemoved(r.representations[e])
}

// rewriteElement rewrites e, whose URLs are relative to base.
func (r *mpdRewriter) rewriteElement(e *element, base *url.URL) {
	text := e.text
	switch {
	case r.isRemoved(e):
		r.skipRange(e.start, e.end)
		return
	case e.Name.Local == "BaseURL":
		text = r.replaceMediaURL(e.text, base)
	case e.Name.Local == "ContentSteering":
		text = r.replaceOtherURL(e.text, Steering)
	}
	if text != e.text {
		r.skipRange(e.contentStart, e.contentEnd)
		writeEscaped(&r.output, text)
		return
	}
	tag := e.Copy()
	for index := range tag.Attr {
		if attribute := &tag.Attr[index]; slices.Contains(mediaAttributes, attribute.Name.Local) {
			attribute.Value = r.replaceMediaURL(attribute.Value, base)
		} else if attribute.Name.Local == "href" {
			attribute.Value = r.replaceOtherURL(attribute.Value, Asset)
		}
	}
	if !slices.Equal(tag.Attr, e.Attr) {
		r.skipRange(e.start, e.contentStart)
		writeStartTag(&r.output, tag, e.contentStart == e.end)
	}
	innerBase := base
	if bases := e.listChildren("BaseURL"); bases != nil {
		if reference, err := parseURI(bases[0].text); err == nil {
			innerBase = base.ResolveReference(reference)
		}
	}
	for _, child := range e.children {
		if child.Name.Local == "BaseURL" {
			r.rewriteElement(child, base)
		} else {
			r.rewriteElement(child, innerBase)
		}
	}
}

func (r *mpdRewriter) replaceMediaURL(text string, base *url.URL) string {
	origin := originPattern.FindString(text)
	reference, err := url.Parse(origin)
	if err != nil || origin == "" && !strings.HasPrefix(text, "/") {
		return text
	}
	return r.ReplaceOrigin(base.ResolveReference(reference)) + text[len(origin):]
}

func (r *mpdRewriter) replaceOtherURL(text string, role Role) string {
	reference, err := parseURI(text)
	if err != nil || !IsHTTP(reference) {
		return text
	}
	return r.ReplaceURL(r.URL.ResolveReference(reference), role)
}
