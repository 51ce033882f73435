package publish

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// auxiliaryTrackName names the track of playlists, init sections and any other
// bytes without play time. Init sections are not in their rendition's track,
// because reading one after a rendition switch would look like a seek to 0.
const auxiliaryTrackName = "(playlists and init sections)"

// premiumPartsTrackName names the track of the EXT-X-PART files of premium renditions.
const premiumPartsTrackName = "(parts of premium renditions)"

// Layout assigns every byte of a title's files to a track. Its size grows with
// the number of segments, not with their bytes.
type Layout struct {
	directory       titleDirectory
	entries         []string
	premiumNames    []string
	originDirectory string
	// tracks holds one track for each rendition until assignTracks has run.
	tracks       []*trackLayout
	auxiliary    []span
	auxiliarySet map[byteRange]bool
	fileSizes    map[string]int64
	// parts holds the spans of auxiliary that an EXT-X-PART tag lists, each with its playlist.
	parts []span
	// trickPlay holds the segments of the HLS playlists for trick play.
	trickPlay []span
	ladders   []ladder
	// keyTables has one element for each HLS playlist with an encrypted segment.
	keyTables []keyTable

	baseURLs            []baseURL
	hasExplicitBaseURLs bool
	externals           []externalReference
}

type trackLayout struct {
	name    string
	kind    manifest.Kind
	premium bool
	spans   []span
	// entry is the index of the top playlist or MPD that lists the rendition.
	entry int
}

// byteRange identifies a span without its play time.
type byteRange struct {
	path         string
	offset, size int64
}

func (s span) getRange() byteRange { return byteRange{s.path, s.offset, s.size} }

// CountBytes returns the number of bytes that Sign hashes.
func (l *Layout) CountBytes() (byteCount int64) {
	for _, track := range l.tracks {
		for _, span := range track.spans {
			byteCount += span.size
		}
	}
	return byteCount
}

func (l *Layout) addAuxiliary(added span) {
	if !l.auxiliarySet[added.getRange()] {
		l.auxiliarySet[added.getRange()] = true
		l.auxiliary = append(l.auxiliary, span{path: added.path, offset: added.offset, size: added.size})
	}
}

// addSegment appends to the rendition name. If isIndexed is true, it appends the file's subsegments.
func (l *Layout) addSegment(name string, kind manifest.Kind, segment span, isIndexed bool) (err error) {
	index := slices.IndexFunc(l.tracks, func(track *trackLayout) bool { return track.name == name && track.kind == kind })
	if index < 0 && len(l.tracks) == 2*manifest.MaxTracks {
		return fmt.Errorf("rendition %s exceeds the maximum of %d tracks", name, manifest.MaxTracks)
	}
	if index < 0 {
		index, l.tracks = len(l.tracks), append(l.tracks, &trackLayout{name: name, kind: kind, entry: len(l.entries) - 1})
	}
	track, spans := l.tracks[index], []span{segment}
	if isIndexed {
		// Several periods may each play a part of one file.
		if slices.ContainsFunc(track.spans, func(other span) bool { return other.path == segment.path }) {
			return nil
		}
		if spans, err = l.listSubsegments(segment); err != nil {
			return fmt.Errorf("index of %s: %w", segment.path, err)
		}
	}
	for _, added := range spans {
		// A period may end before its last segment starts.
		if len(track.spans) > 0 {
			added.start = max(added.start, track.spans[len(track.spans)-1].start)
		}
		track.spans = append(track.spans, added)
	}
	return nil
}

// assignTracks turns the renditions into the tracks of the manifest.
func (l *Layout) assignTracks() error {
	if len(l.tracks) == 0 {
		for _, external := range l.externals {
			if external.role.IsMedia() {
				return fmt.Errorf("%v: %s is not a file in %s, and no other segment is; %s", external.source, httpsource.DescribeURL(external.url), l.directory, baseURLAdvice)
			}
		}
		return fmt.Errorf("%s lists no segments", l.entries[0])
	}
	if err := l.markPremium(); err != nil {
		return err
	}
	labels := l.mergeEntries()
	if err := l.separatePremiumFiles(); err != nil {
		return err
	}
	isPremium := map[string]bool{}
	for _, track := range l.tracks {
		isPremium[track.name] = track.premium
	}
	for _, label := range labels {
		isPremium[label.name] = true
	}
	premiumFiles := l.mapPremiumFiles()
	for _, ladder := range l.ladders {
		if err := ladder.checkFreePlayback(isPremium, premiumFiles); err != nil {
			return err
		}
	}
	l.separatePremiumParts(isPremium)
	l.addUnlistedRanges()
	l.tracks = append(l.tracks, &trackLayout{name: auxiliaryTrackName, kind: manifest.Auxiliary, spans: l.auxiliary})
	for _, label := range labels {
		l.addLabel(label.name, true, label.twin.spans[0])
	}
	l.labelPremiumTrickPlay(premiumFiles)
	for _, base := range l.baseURLs {
		l.addLabel(manifest.BaseLabelPrefix+base.text, false, l.auxiliary[0])
	}
	return nil
}

// addLabel adds a track whose chunk is the first byte of repeated.
func (l *Layout) addLabel(name string, premium bool, repeated span) {
	l.tracks = append(l.tracks, &trackLayout{name: name, kind: manifest.Auxiliary, premium: premium, spans: []span{{path: repeated.path, offset: repeated.offset, size: 1}}})
}

// premiumLabel names a premium rendition whose chunks are all in the track twin.
type premiumLabel struct {
	name string
	twin *trackLayout
}

// mergeEntries leaves each file to the first entry that lists it, so that viewers
// of HLS and of DASH exchange the same chunks. Two renditions with mostly the same
// files are both premium if either is, unless a free one has as many of them, as with a shared intro.
func (l *Layout) mergeEntries() (labels []premiumLabel) {
	listers, twins := map[string][]*trackLayout{}, map[*trackLayout][]*trackLayout{}
	for _, track := range l.tracks {
		sharedCounts, spanCount := map[*trackLayout]int{}, len(track.spans)
		track.spans = slices.DeleteFunc(track.spans, func(listed span) bool {
			others := listers[listed.path]
			if len(others) > 0 && others[0].entry != track.entry {
				for _, other := range others {
					sharedCounts[other]++
				}
				return true
			}
			if !slices.Contains(others, track) {
				listers[listed.path] = append(others, track)
			}
			return false
		})
		closest := slices.MaxFunc(l.tracks, func(a, b *trackLayout) int { return cmp.Compare(sharedCounts[a], sharedCounts[b]) })
		if 2*sharedCounts[closest] > spanCount || len(track.spans) == 0 {
			twins[track] = slices.DeleteFunc(slices.Clone(l.tracks), func(other *trackLayout) bool { return sharedCounts[other] < sharedCounts[closest] })
			// A part that several renditions have in common says nothing about the rest of any.
			isCommonPart := len(twins[track]) > 1 && sharedCounts[closest] < len(closest.spans)
			closest.premium = closest.premium || track.premium && !isCommonPart
		}
	}
	l.tracks = slices.DeleteFunc(l.tracks, func(track *trackLayout) bool {
		hasFreeTwin := slices.ContainsFunc(twins[track], func(twin *trackLayout) bool { return !twin.premium })
		if len(twins[track]) > 0 && (track.premium || !hasFreeTwin) {
			// A label restricts the first file of its twin.
			twinIndex := slices.IndexFunc(twins[track], func(twin *trackLayout) bool { return twin.premium })
			if track.premium = true; len(track.spans) == 0 && twinIndex >= 0 {
				labels = append(labels, premiumLabel{track.name, twins[track][twinIndex]})
			}
		}
		return len(track.spans) == 0
	})
	return labels
}

// separatePremiumFiles removes from premium tracks the segments that a free track
// also lists, such as adverts. An origin restricts whole files, so any other file
// that both list is an error.
func (l *Layout) separatePremiumFiles() error {
	freeRanges, freeFiles := map[byteRange]bool{}, map[string]location{}
	for _, track := range l.tracks {
		for _, listed := range track.spans {
			if !track.premium {
				freeRanges[listed.getRange()], freeFiles[listed.path] = true, listed.source
			}
		}
	}
	for _, track := range l.tracks {
		if !track.premium {
			continue
		}
		remaining := slices.DeleteFunc(slices.Clone(track.spans), func(listed span) bool { return freeRanges[listed.getRange()] })
		if len(remaining) > 0 {
			track.spans = remaining
		}
		for _, listed := range track.spans {
			if source, found := freeFiles[listed.path]; found {
				return fmt.Errorf("%v: %s is also in the premium rendition %s; an origin restricts whole files", source, listed.path, track.name)
			}
		}
	}
	return nil
}

// addUnlistedRanges adds to the auxiliary track every byte that no span covers,
// such as the index of a single-file rendition. A player may read any range of a file.
func (l *Layout) addUnlistedRanges() {
	spansByPath := map[string][]span{}
	for _, track := range append(slices.Clip(l.tracks), &trackLayout{spans: l.auxiliary}) {
		for _, span := range track.spans {
			spansByPath[span.path] = append(spansByPath[span.path], span)
		}
	}
	for _, filePath := range slices.Sorted(maps.Keys(l.fileSizes)) {
		spans := append(spansByPath[filePath], span{offset: l.fileSizes[filePath]})
		slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.offset, b.offset) })
		var coveredSize int64
		for _, next := range spans {
			if next.offset > coveredSize {
				l.auxiliary = append(l.auxiliary, span{path: filePath, offset: coveredSize, size: next.offset - coveredSize})
			}
			coveredSize = max(coveredSize, next.offset+next.size)
		}
	}
}
