package publish

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
)

const freeAdvice = "leave one free, or make all video and audio premium"

// ladder is a multivariant playlist or an MPD, with the renditions that it lists.
type ladder struct {
	document
	// trackNames has the name of the track of each reference. It is empty for a reference outside the title.
	trackNames []string
	// paths has the path of the file of each reference.
	paths []string
}

// checkFreePlayback refuses a ladder at which a viewer without an entitlement would start, and then lack the picture or
// the sound. A ladder without any free video or audio is accepted, since it is meant for entitled viewers alone.
func (l ladder) checkFreePlayback(isPremium map[string]bool, premiumFiles map[string]span) error {
	isPremiumReference, hasFreeMedia := map[*playlist.Reference]bool{}, false
	for index, name := range l.trackNames {
		reference := &l.References[index]
		isPremiumReference[reference] = isPremium[name]
		hasFreeMedia = hasFreeMedia || name != "" && !isPremium[name] && isRequiredMedia(reference)
	}
	if !hasFreeMedia {
		return nil
	}
	if !l.IsMPD() {
		_, isPlayable := l.RemovePremiumRenditions(func(reference *playlist.Reference) bool { return isPremiumReference[reference] })
		if !isPlayable {
			return fmt.Errorf("%s cannot play without premium, since no variant has both free video and free audio; %s", l.path, freeAdvice)
		}
		return nil
	}
	return l.checkFreePeriods(premiumFiles)
}

func (l ladder) checkFreePeriods(premiumFiles map[string]span) error {
	// A premium Representation plays if a free one lists all of its files too, as those of an intro.
	var representations []*playlist.Reference
	isLocked := map[*playlist.Representation]bool{}
	for index := range l.References {
		if reference := &l.References[index]; isRequiredMedia(reference) {
			wasLocked, found := isLocked[reference.Representation]
			if !found {
				representations = append(representations, reference)
			}
			_, isPremiumFile := premiumFiles[l.paths[index]]
			isLocked[reference.Representation] = wasLocked || isPremiumFile
		}
	}
	type content struct {
		periodNumber int
		kind         manifest.Kind
	}
	hasFree := map[content]bool{}
	for _, first := range representations {
		if !isLocked[first.Representation] {
			hasFree[content{first.Representation.PeriodNumber, first.Kind}] = true
		}
	}
	for _, first := range representations {
		if periodNumber := first.Representation.PeriodNumber; !hasFree[content{periodNumber, first.Kind}] {
			return fmt.Errorf("%s cannot play without premium, since every %v Representation of period %d is premium; %s",
				l.path, first.Kind, periodNumber, freeAdvice)
		}
	}
	return nil
}

func isRequiredMedia(reference *playlist.Reference) bool {
	isListed := reference.Role == playlist.Rendition || reference.Role == playlist.Segment
	return isListed && (reference.Kind == manifest.Video || reference.Kind == manifest.Audio)
}

// mapPremiumFiles returns a span of each file that a premium track lists, by its path.
func (l *Layout) mapPremiumFiles() map[string]span {
	premiumFiles := map[string]span{}
	for _, track := range l.tracks {
		for _, listed := range track.spans {
			if track.premium {
				premiumFiles[listed.path] = listed
			}
		}
	}
	return premiumFiles
}

// labelPremiumTrickPlay marks each trick play playlist that lists a premium file, so that viewers can leave it out.
func (l *Layout) labelPremiumTrickPlay(premiumFiles map[string]span) {
	isLabelled := map[string]bool{}
	for _, listed := range l.trickPlay {
		if repeated, found := premiumFiles[listed.path]; found && !isLabelled[listed.source.path] {
			isLabelled[listed.source.path] = true
			l.addLabel(listed.source.path, true, repeated)
		}
	}
}
