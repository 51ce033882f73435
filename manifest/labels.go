package manifest

import (
	"strconv"
	"strings"
)

// A label is an auxiliary track whose name carries information, and whose one
// chunk repeats bytes of another track. Readers that do not know a label ignore
// it, so labels need no new version of the format.

// BaseLabelPrefix starts the name of a label that holds a base URL.
const BaseLabelPrefix = "base:"

// KeyTablePrefix starts the path of each key table, which is a file of an auxiliary track. It holds what
// an HLS playlist says about its encrypted segments, for viewers whose CDN rewrites or withholds that playlist.
const KeyTablePrefix = PageDirectory + "/keys-"

// FormatKeyTablePrefix returns the start of the path of the key table for the track with trackIndex,
// which is -1 for a playlist without a track.
func FormatKeyTablePrefix(trackIndex int) string {
	return KeyTablePrefix + strconv.Itoa(trackIndex) + "-"
}

// FormatRepresentationName returns the name of the track of a DASH Representation.
// If an HLS track already holds its chunks, a track has this name only if the
// Representation is premium, and it is a label.
func FormatRepresentationName(mpdPath, id string) string { return mpdPath + "#" + id }

// FormatPeriodName returns the name that replaces representationName if the track
// holds one period only. Periods are numbered from 1. DASH allows no space in an ID.
func FormatPeriodName(representationName string, periodNumber int) string {
	return representationName + " period=" + strconv.Itoa(periodNumber)
}

// ListBaseURLs returns the URL references under which the title's playlists name
// its directory. Each ends with "/", and may lack a scheme or a host.
func (t *Title) ListBaseURLs() (baseURLs []string) {
	for _, track := range t.tracks {
		if baseURL, found := strings.CutPrefix(track.Name, BaseLabelPrefix); found && track.Kind == Auxiliary {
			baseURLs = append(baseURLs, baseURL)
		}
	}
	return baseURLs
}
