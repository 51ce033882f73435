package playlist

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Representation describes one Representation element. Its ID is unique only in its
// period: another period may use the ID for different content.
type Representation struct {
	ID string
	// PeriodNumber counts from 1.
	PeriodNumber int
	Bandwidth    int64
	Content      Content
}

// Content is equal for the Representations of one rendition in different periods.
type Content struct {
	// Format lists the kind, and attributes such as the size and the language.
	Format string
	// bandwidthRank is the number of lower bandwidths that the period has in that Format.
	// Packagers measure the bandwidth of each period, so the value itself varies.
	bandwidthRank int
}

// positionalSchemePattern matches the descriptors whose values name other elements or segments, and so vary between periods.
var positionalSchemePattern = regexp.MustCompile(`period-continuity|period-connectivity|period_continuity|adaptation-set-switching|last-segment-number`)

func describeRepresentation(levels inheritance, periodNumber int) *Representation {
	format := []string{classifyContent(levels).String()}
	for _, name := range []string{"width", "height", "lang", "codecs", "supplementalCodecs", "frameRate", "scanType", "audioSamplingRate"} {
		if value, found := levels.findAttribute(name); found {
			format = append(format, name+"="+value)
		}
	}
	for _, name := range []string{"Role", "Viewpoint", "AudioChannelConfiguration", "Accessibility", "EssentialProperty", "SupplementalProperty"} {
		for _, descriptor := range levels[1:].listChildren(name) {
			if scheme := descriptor.getAttribute("schemeIdUri"); !positionalSchemePattern.MatchString(scheme) {
				format = append(format, name+"="+descriptor.getAttribute("value"))
			}
		}
	}
	element := levels[len(levels)-1]
	bandwidth, _ := strconv.ParseInt(element.getAttribute("bandwidth"), 10, 64) // An invalid value counts as 0.
	return &Representation{ID: element.getAttribute("id"), PeriodNumber: periodNumber, Bandwidth: bandwidth, Content: Content{Format: strings.Join(format, " ")}}
}

// rankBandwidths completes the Content of the Representations of one period.
func rankBandwidths(representations []*Representation) {
	slices.SortFunc(representations, func(a, b *Representation) int { return cmp.Compare(a.Bandwidth, b.Bandwidth) })
	lastByFormat := map[string]*Representation{}
	for _, current := range representations {
		if last := lastByFormat[current.Content.Format]; last != nil {
			current.Content.bandwidthRank = last.Content.bandwidthRank + cmp.Compare(current.Bandwidth, last.Bandwidth)
		}
		lastByFormat[current.Content.Format] = current
	}
}
