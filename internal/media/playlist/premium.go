package playlist

import (
	"regexp"
	"slices"
	"strings"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"
)

// A player may fail at a premium rendition that it cannot load, so a viewer without an entitlement gets a
// multivariant playlist that lacks them. web/src/premium/hls.ts has the same rule, and testdata/premium.txt tests both.

const variantTag, mediaTag = "#EXT-X-STREAM-INF", "#EXT-X-MEDIA"

var (
	audioCodecPattern = regexp.MustCompile(`(?i)^\s*(mp4a|ac-[34]|ec-3|opus|flac|alac|dts|mh[am]1)`)
	subtitlesPattern  = regexp.MustCompile(`,\s*SUBTITLES="[^"]*"|SUBTITLES="[^"]*",`)
)

// hlsEntry is a tag of a multivariant playlist that may name a media playlist.
type hlsEntry struct {
	tag        string
	attributes primitives.Attributes
	// lineIndexes holds the index of the tag's line and, for a variant, that of its URI.
	lineIndexes []int
	isPremium   bool
}

// hlsLadder holds the entries of a multivariant playlist.
type hlsLadder struct {
	entries []*hlsEntry
	// groups holds the members of each TYPE and GROUP-ID.
	groups map[groupKey][]*hlsEntry
}

type groupKey struct{ mediaType, id string }

// RemovePremiumRenditions returns a copy of a multivariant playlist whose RewriteHLS omits the renditions for which
// isPremium holds, and the variants that need them. It returns false if no free variant could play.
func (d *Document) RemovePremiumRenditions(isPremium func(*Reference) bool) (free *Document, isPlayable bool) {
	ladder := d.readLadder(isPremium)
	if !slices.ContainsFunc(ladder.entries, func(entry *hlsEntry) bool { return entry.isPremium }) {
		return d, true
	}
	isKept := ladder.selectVariants()
	if len(isKept) == 0 {
		return d, false
	}
	// A group that only removed variants name has the value false.
	isGroupUsed := map[groupKey]bool{}
	for _, variant := range ladder.listVariants() {
		for _, mediaType := range []string{"AUDIO", "VIDEO", "SUBTITLES", "CLOSED-CAPTIONS"} {
			key := groupKey{mediaType, variant.attributes[mediaType]}
			isGroupUsed[key] = isGroupUsed[key] || isKept[variant]
		}
	}
	text := *d.hls
	text.lines, text.isRemoved = slices.Clone(text.lines), map[int]bool{}
	for _, entry := range ladder.entries {
		isUsed, isNamed := isGroupUsed[entry.getGroupKey()]
		isRemoved := entry.isPremium || entry.tag == variantTag && !isKept[entry] || isNamed && !isUsed
		for _, index := range entry.lineIndexes {
			text.isRemoved[index] = isRemoved
		}
		// A variant plays without its subtitles, but it must not name a group that has no member.
		if subtitles := ladder.listMembers(entry, "SUBTITLES"); subtitles != nil && !hasFreeMember(subtitles) {
			line := &text.lines[entry.lineIndexes[0]]
			*line = subtitlesPattern.ReplaceAllString(*line, "")
		}
	}
	copied := *d
	copied.hls = &text
	return &copied, true
}

func (d *Document) readLadder(isPremium func(*Reference) bool) hlsLadder {
	isPremiumLine := map[int]bool{}
	for index := range d.References {
		if reference := &d.References[index]; reference.Role == Rendition {
			isPremiumLine[reference.Line-1] = isPremium(reference)
		}
	}
	ladder := hlsLadder{groups: map[groupKey][]*hlsEntry{}}
	// variant is the one whose URI has yet to follow.
	var variant *hlsEntry
	for index, line := range d.hls.lines {
		tag, attributeList, _ := strings.Cut(line, ":")
		_, hasURI := isPremiumLine[index]
		switch {
		case hasURI && line[0] != '#' && variant != nil:
			variant.lineIndexes, variant.isPremium = append(variant.lineIndexes, index), isPremiumLine[index]
			variant = nil
		case hasURI || tag == variantTag || tag == mediaTag:
			attributes, _ := parseAttributes(attributeList) // A variant with a malformed list names no group.
			entry := &hlsEntry{tag: tag, attributes: attributes, lineIndexes: []int{index}, isPremium: isPremiumLine[index]}
			ladder.entries = append(ladder.entries, entry)
			if tag == variantTag {
				variant = entry
			}
			if tag == mediaTag {
				ladder.groups[entry.getGroupKey()] = append(ladder.groups[entry.getGroupKey()], entry)
			}
		}
	}
	return ladder
}

func (e *hlsEntry) getGroupKey() groupKey {
	return groupKey{e.attributes["TYPE"], e.attributes["GROUP-ID"]}
}

func (e *hlsEntry) hasVideo() bool {
	isVideoCodec := func(codec string) bool { return !audioCodecPattern.MatchString(codec) }
	return slices.ContainsFunc(strings.Split(e.attributes["CODECS"], ","), isVideoCodec)
}

func (l hlsLadder) listVariants() []*hlsEntry {
	return slices.DeleteFunc(slices.Clone(l.entries), func(entry *hlsEntry) bool { return entry.tag != variantTag })
}

// listMembers returns the renditions of the group that variant names in its attribute mediaType.
func (l hlsLadder) listMembers(variant *hlsEntry, mediaType string) []*hlsEntry {
	return l.groups[groupKey{mediaType, variant.attributes[mediaType]}]
}

// selectVariants returns the variants that remain, or none if the title would lose its picture or its sound.
// In a group whose default is premium, a player would fall back to another language or to a commentary.
// So such a group remains only if no other does.
func (l hlsLadder) selectVariants() map[*hlsEntry]bool {
	variants := l.listVariants()
	for _, isUsable := range []func(members []*hlsEntry) bool{hasFreeDefault, hasFreeMember} {
		selected, hasVideo := map[*hlsEntry]bool{}, false
		for _, variant := range variants {
			audio, video := l.listMembers(variant, "AUDIO"), l.listMembers(variant, "VIDEO")
			if !variant.isPremium && (audio == nil || isUsable(audio)) && (video == nil || isUsable(video)) {
				selected[variant], hasVideo = true, hasVideo || variant.hasVideo()
			}
		}
		if len(selected) > 0 && hasVideo == slices.ContainsFunc(variants, (*hlsEntry).hasVideo) {
			return selected
		}
	}
	return nil
}

func hasFreeDefault(members []*hlsEntry) bool {
	index := slices.IndexFunc(members, func(member *hlsEntry) bool { return member.attributes["DEFAULT"] == "YES" })
	return !members[max(index, 0)].isPremium
}

func hasFreeMember(members []*hlsEntry) bool {
	return slices.ContainsFunc(members, func(member *hlsEntry) bool { return !member.isPremium })
}
