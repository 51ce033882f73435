package publish

import (
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
)

// matchesName reports whether an element of Options.Premium selects the track trackName.
func matchesName(premiumName, trackName string) bool {
	filePath, _, _ := strings.Cut(premiumName, "#")
	return premiumName == trackName || path.Clean(filepath.ToSlash(filePath))+premiumName[len(filePath):] == trackName
}

func (l *Layout) isPremiumName(trackName string) bool {
	return slices.ContainsFunc(l.premiumNames, func(premiumName string) bool { return matchesName(premiumName, trackName) })
}

func (l *Layout) markPremium() error {
	var names []string
	for _, track := range l.tracks {
		track.premium, names = l.isPremiumName(track.name), append(names, track.name)
	}
	for _, premiumName := range l.premiumNames {
		if !slices.ContainsFunc(names, func(name string) bool { return matchesName(premiumName, name) }) {
			return fmt.Errorf("premium rendition %q is not one of the renditions %q", premiumName, names)
		}
	}
	return nil
}

// listRepresentations returns the Representations of an MPD that become tracks.
func listRepresentations(mpd document) (representations []*playlist.Representation) {
	for _, reference := range mpd.References {
		if reference.Representation != nil && reference.Kind != manifest.Auxiliary {
			representations = append(representations, reference.Representation)
		}
	}
	return slices.Compact(representations)
}

// hasTwin reports whether the period of r has the same Content under another ID.
func hasTwin(r *playlist.Representation, representations []*playlist.Representation) bool {
	return slices.ContainsFunc(representations, func(other *playlist.Representation) bool {
		return other.PeriodNumber == r.PeriodNumber && other.ID != r.ID && other.Content == r.Content
	})
}

// nameRepresentations returns the track name of each Representation. A track is premium
// as a whole, so in a title with premium renditions, an ID whose content differs between
// periods has one track for each period.
func (l *Layout) nameRepresentations(mpd document) (map[*playlist.Representation]string, error) {
	representations := listRepresentations(mpd)
	formatNames := func(r *playlist.Representation) (titleName, periodName string) {
		titleName = manifest.FormatRepresentationName(mpd.path, r.ID)
		return titleName, manifest.FormatPeriodName(titleName, r.PeriodNumber)
	}
	contents, isAmbiguous := map[string]playlist.Content{}, map[string]bool{}
	var choices []string
	for _, r := range representations {
		titleName, periodName := formatNames(r)
		// Nothing shows whether another period has swapped the IDs of two Representations that look alike.
		if hasTwin(r, representations) && slices.ContainsFunc(representations, func(other *playlist.Representation) bool {
			return other.ID == r.ID && other.PeriodNumber != r.PeriodNumber
		}) {
			isAmbiguous[titleName] = true
		}
		for _, name := range []string{titleName, periodName} {
			if content, found := contents[name]; found && content != r.Content {
				isAmbiguous[name] = true
			}
			contents[name] = r.Content
		}
		choices = append(choices, fmt.Sprintf("%q (%s bandwidth=%d)", periodName, r.Content.Format, r.Bandwidth))
	}
	names := map[*playlist.Representation]string{}
	for _, r := range representations {
		titleName, periodName := formatNames(r)
		isTitlePremium, isPeriodPremium := l.isPremiumName(titleName), l.isPremiumName(periodName)
		switch {
		case isAmbiguous[periodName] && (isTitlePremium || isPeriodPremium):
			return nil, fmt.Errorf("period %d of %s has different Representations with the premium ID %q; give them distinct IDs", r.PeriodNumber, mpd.path, r.ID)
		case isAmbiguous[titleName] && isTitlePremium:
			return nil, fmt.Errorf("premium rendition %q is ambiguous, because the periods use its ID for different content, or for content that looks like another ID's; name each premium one of:\n  %s",
				titleName, strings.Join(choices, "\n  "))
		case isPeriodPremium && !isTitlePremium, isAmbiguous[titleName] && len(l.premiumNames) > 0:
			names[r] = periodName
		default:
			names[r] = titleName
		}
	}
	return names, nil
}

// separatePremiumParts moves to a premium track the files that only premium playlists list, as
// EXT-X-PART. They hold the same media as the segments. isPremium holds the names of those playlists.
func (l *Layout) separatePremiumParts(isPremium map[string]bool) {
	isFree := map[string]bool{}
	for _, track := range l.tracks {
		for _, listed := range track.spans {
			isFree[listed.path] = isFree[listed.path] || !track.premium
		}
	}
	isPremiumPart := map[string]bool{}
	for _, part := range l.parts {
		isPremiumPart[part.path], isFree[part.path] = true, isFree[part.path] || !isPremium[part.source.path]
	}
	parts := &trackLayout{name: premiumPartsTrackName, kind: manifest.Auxiliary, premium: true}
	l.auxiliary = slices.DeleteFunc(l.auxiliary, func(listed span) bool {
		isMoved := isPremiumPart[listed.path] && !isFree[listed.path]
		if isMoved {
			parts.spans = append(parts.spans, listed)
		}
		return isMoved
	})
	if parts.spans != nil {
		l.tracks = append(l.tracks, parts)
	}
}
