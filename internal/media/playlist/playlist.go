// Package playlist reads HLS playlists and DASH MPDs, and lists what a player
// loads from them. publish uses it to find a title's files, and watch to direct
// a player's requests. It performs no I/O.
package playlist

import (
	"bytes"
	"fmt"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// WholeFile is the Size of a Reference that has no byte range.
const WholeFile = -1

// Role is the purpose for which a player loads a URI.
type Role uint8

// The roles.
const (
	// Rendition is an HLS media playlist.
	Rendition Role = iota + 1
	Segment
	// Init is media without play time of its own, such as an init section or an index.
	Init
	Key
	// Asset is an interstitial, a list of interstitials, session data or a remote period.
	Asset
	// Steering is a content steering server.
	Steering
)

// IsMedia reports whether the role's URIs can name files that a manifest lists.
func (r Role) IsMedia() bool { return r == Rendition || r == Segment || r == Init }

// Reference is one URI that a player may load.
type Reference struct {
	// URL is absolute, or relative to the document. Variables, templates and
	// BaseURL elements have been applied.
	URL  *url.URL
	Role Role
	Line int
	// Kind is the content of a Rendition, or of a Segment in an MPD.
	Kind manifest.Kind
	// Representation is nil outside a DASH Representation, whose references share it.
	Representation  *Representation
	Offset, Size    int64
	Start, Duration time.Duration
	// IsOptional marks a file that a valid title may lack.
	IsOptional bool
	// IsPlaceholder marks a gap or a preload hint. Its file is no part of the title, but some players load it.
	IsPlaceholder bool
	// MayHaveRange marks an HLS reference to which some player applies a byte range, even if Size is WholeFile.
	MayHaveRange bool
	// IsIndexed marks a Segment that is a whole Representation. If it is an MP4
	// file, its sidx box lists the subsegments.
	IsIndexed bool
	// Alternatives are the URLs of the same file under the other BaseURL elements.
	// Only the first Segment of a Representation in each period has them.
	Alternatives []*url.URL
}

// Document is a parsed playlist or MPD.
type Document struct {
	References []Reference
	// IsMultivariant is true for an HLS playlist that lists other playlists.
	IsMultivariant bool
	// IsLive is true for a document that may still grow.
	IsLive bool
	// Variables holds the EXT-X-DEFINE variables, which media playlists may import.
	Variables map[string]string

	// Invariant: exactly one of hls and mpd is set.
	hls *hlsText
	mpd *mpdText
}

// Environment holds what an EXT-X-DEFINE tag can refer to.
type Environment struct {
	// Imports holds the Variables of the multivariant playlist.
	Imports map[string]string
	// KeepsUndefinedImports leaves a variable that Imports lacks in its URIs, instead of failing.
	KeepsUndefinedImports bool
	// Query is that of the playlist's URL. A variable whose parameter is absent
	// stays in its URIs, in the form that ContainsVariable finds.
	Query url.Values
}

// Parse reads a playlist or an MPD. Errors start with name and the line.
func Parse(name string, data []byte, environment Environment) (*Document, error) {
	if len(data) > manifest.MaxPlaylistSize {
		return nil, fmt.Errorf("%s has more than %d bytes", name, manifest.MaxPlaylistSize)
	}
	data = manifest.TrimByteOrderMark(data)
	if IsMPDPath(name) || !IsHLSPath(name) && bytes.HasPrefix(bytes.TrimSpace(data), []byte("<")) {
		return parseMPD(name, data)
	}
	return parseHLS(name, data, environment)
}

// IsMPD reports whether the document is a DASH MPD.
func (d *Document) IsMPD() bool { return d.mpd != nil }

// IsHLSPath reports whether filePath has the extension of an HLS playlist.
func IsHLSPath(filePath string) bool { return strings.EqualFold(path.Ext(filePath), ".m3u8") }

// IsMPDPath reports whether filePath has the extension of an MPD.
func IsMPDPath(filePath string) bool { return strings.EqualFold(path.Ext(filePath), ".mpd") }

// IsPath reports whether filePath has the extension of a playlist or an MPD.
func IsPath(filePath string) bool { return IsHLSPath(filePath) || IsMPDPath(filePath) }

// convertSeconds returns a play time, or an error if it is negative, not a number or too large.
func convertSeconds(seconds float64) (time.Duration, error) {
	if isInRange := seconds >= 0 && seconds <= manifest.MaxPlayTime.Seconds(); !isInRange {
		return 0, fmt.Errorf("play time of %g s is outside 0 to %v", seconds, manifest.MaxPlayTime)
	}
	return roundSeconds(seconds), nil
}

func roundSeconds(seconds float64) time.Duration {
	return time.Duration(seconds*float64(time.Second) + 0.5)
}
