package playlist

import (
	"fmt"
	"iter"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// representation adds the references of one Representation element.
type representation struct {
	*mpdParser
	element *element
	id      string
	kind    manifest.Kind
	bases   []*url.URL
	period  period
	// addressing holds the SegmentBase, SegmentList or SegmentTemplate elements that apply.
	addressing  inheritance
	hasSegments bool
}

// segmentTime is the position of one segment. mediaTime is in the MPD's timescale.
type segmentTime struct {
	number, mediaTime int64
	start, duration   time.Duration
	isOptional        bool
}

func (p *mpdParser) addRepresentation(levels inheritance, bases []*url.URL, period period) {
	r := &representation{mpdParser: p, element: levels[len(levels)-1], kind: classifyContent(levels), bases: bases, period: period}
	r.id = r.element.getAttribute("id")
	scheme := "SegmentBase"
	for _, level := range levels {
		for _, name := range []string{"SegmentBase", "SegmentList", "SegmentTemplate"} {
			if level.listChildren(name) != nil {
				scheme = name
			}
		}
	}
	r.addressing = levels.listChildren(scheme)
	for _, name := range []string{"Initialization", "RepresentationIndex", "BitstreamSwitching"} {
		for _, section := range r.addressing.listInnermost(name) {
			r.addRange(section, "sourceURL", "range", Reference{Role: Init})
		}
	}
	switch scheme {
	case "SegmentTemplate":
		r.addTemplate()
	case "SegmentList":
		r.addList()
	default:
		r.add(r.element, "", Reference{Role: Segment, Size: WholeFile, Start: period.start, Duration: min(max(0, period.duration), manifest.MaxPlayTime-period.start), IsIndexed: true})
	}
}

func (r *representation) add(cause *element, uri string, reference Reference) {
	reference.Representation, reference.Kind = r.mpd.representations[r.element], r.kind
	if reference.Role == Segment && !r.hasSegments {
		r.hasSegments = true
		for _, base := range r.bases[1:] {
			reference.Alternatives = append(reference.Alternatives, r.resolveURI(cause, base, uri))
		}
	}
	r.addReference(cause, r.bases[0], uri, reference)
}

// addRange adds an element whose attributes hold an optional URI and an optional byte range.
func (r *representation) addRange(owner *element, uriName, rangeName string, reference Reference) {
	reference.Size = WholeFile
	if text, found := owner.findAttribute(rangeName); found {
		firstText, lastText, _ := strings.Cut(text, "-")
		first, firstErr := strconv.ParseInt(firstText, 10, 64)
		last, lastErr := strconv.ParseInt(lastText, 10, 64)
		reference.Offset = first
		// A range without a last byte ends with the file.
		if lastText != "" {
			reference.Size = last - first + 1
		}
		if firstErr != nil || first > manifest.MaxFileSize || lastText != "" && (lastErr != nil || last < first || last > manifest.MaxFileSize) {
			r.fail(owner, "%s=%q is not a byte range FIRST-LAST", rangeName, text)
		}
	}
	r.add(owner, owner.getAttribute(uriName), reference)
}

func (r *representation) addList() {
	for _, list := range r.addressing {
		if _, found := list.findAttribute("href"); found {
			r.fail(list, "a remote SegmentList (xlink:href) is not supported; write its segments into the MPD")
		}
	}
	segments := r.addressing.listInnermost("SegmentURL")
	nextTime, stop := iter.Pull(r.listSegmentTimes(int64(len(segments))))
	defer stop()
	var position segmentTime
	for _, segment := range segments {
		// A list that is longer than its timeline repeats the last position.
		if next, found := nextTime(); found {
			position = next
		}
		r.addRange(segment, "media", "mediaRange", Reference{Role: Segment, Start: position.start, Duration: position.duration})
		if _, found := segment.findAttribute("index"); found {
			r.addRange(segment, "index", "indexRange", Reference{Role: Init})
		}
	}
}

func (r *representation) addTemplate() {
	owner := r.addressing[len(r.addressing)-1]
	if template, found := r.addressing.findAttribute("initialization"); found {
		r.add(owner, r.expandTemplate(owner, template, segmentTime{}), Reference{Role: Init, Size: WholeFile})
	}
	media, found := r.addressing.findAttribute("media")
	if !found {
		r.fail(owner, "SegmentTemplate has no media attribute")
	}
	index, hasIndex := r.addressing.findAttribute("index")
	for position := range r.listSegmentTimes(0) {
		reference := Reference{Role: Segment, Size: WholeFile, Start: position.start, Duration: position.duration, IsOptional: position.isOptional}
		r.add(owner, r.expandTemplate(owner, media, position), reference)
		if reference.Role = Init; hasIndex {
			r.add(owner, r.expandTemplate(owner, index, position), reference)
		}
	}
}

// expandTemplate replaces the identifiers of ISO/IEC 23009-1, section 5.3.9.4.4.
func (r *representation) expandTemplate(cause *element, template string, position segmentTime) string {
	parts := strings.Split(template, "$")
	if len(parts)%2 == 0 || len(template) > maxExpandedSize {
		r.fail(cause, "template %.80q has an unpaired $ or more than %d bytes", template, maxExpandedSize)
		return ""
	}
	for index := 1; index < len(parts); index += 2 {
		name, format, hasFormat := strings.Cut(parts[index], "%")
		var value int64
		switch name {
		case "":
			parts[index] = "$"
			continue
		case "RepresentationID":
			parts[index] = r.id
			continue
		case "Number":
			value = position.number
		case "Time":
			value = position.mediaTime
		case "Bandwidth":
			value = r.readInteger(inheritance{r.element}, "bandwidth", 0, 0)
		default:
			r.fail(cause, "template identifier $%s$ is not RepresentationID, Number, Time or Bandwidth", name)
		}
		width, err := strconv.ParseUint("0"+strings.TrimSuffix(format, "d"), 10, 6)
		if hasFormat && (err != nil || !strings.HasSuffix(format, "d")) {
			r.fail(cause, "template format %%%s is not of the form %%05d", format)
		}
		parts[index] = fmt.Sprintf("%0*d", int(width), value)
	}
	return strings.Join(parts, "")
}

// listSegmentTimes yields the segments that a timeline or a fixed duration
// describes. listLength is the length of a SegmentList, or 0 for a template.
func (r *representation) listSegmentTimes(listLength int64) iter.Seq[segmentTime] {
	return func(yield func(segmentTime) bool) {
		owner := r.addressing[len(r.addressing)-1]
		timescale := r.readNumber(r.addressing, "timescale", 1, 1)
		timeOffset := r.readInteger(r.addressing, "presentationTimeOffset", -maxNumber, 0)
		number := r.readInteger(r.addressing, "startNumber", 0, 1)
		endNumber := r.readInteger(r.addressing, "endNumber", 0, math.MaxInt64)
		mediaTime := timeOffset
		// yieldRun yields count segments, of which those from requiredCount on are optional.
		yieldRun := func(duration float64, count, requiredCount int64) bool {
			firstTime := mediaTime
			for index := int64(0); index < count && number <= endNumber; index++ {
				start := r.period.start.Seconds() + max(0, float64(firstTime-timeOffset)+float64(index)*duration)/timescale
				position := segmentTime{number: number, mediaTime: mediaTime, start: clampPlayTime(start), isOptional: index >= requiredCount}
				if position.duration = clampPlayTime(start+duration/timescale) - position.start; r.err != nil || !yield(position) {
					return false
				}
				number, mediaTime = number+1, firstTime+int64(float64(index+1)*duration)
			}
			return true
		}
		// yieldToEnd yields the segments up to the end of the period. Packagers round
		// its duration, so the last one may be absent, or one more may exist.
		yieldToEnd := func(duration float64) bool {
			if r.period.duration < 0 && endNumber == math.MaxInt64 {
				r.fail(owner, "the number of segments is unknown: set mediaPresentationDuration, or the duration of the Period, in the form PT1H2M3.5S")
			} else if r.period.duration < 0 {
				return yieldRun(duration, math.MaxInt64, math.MaxInt64)
			}
			count := int64(min(math.Ceil((r.period.duration.Seconds()*timescale-float64(mediaTime-timeOffset))/duration), maxReferenceCount))
			return yieldRun(duration, count+1, max(1, count-1))
		}

		timeline := inheritance(r.addressing.listInnermost("SegmentTimeline")).listChildren("S")
		switch duration := r.readNumber(r.addressing, "duration", 0, 0); {
		case timeline != nil:
		case duration == 0:
			// Without a duration there is one segment.
			yieldRun(math.Floor(max(0, r.period.duration).Seconds()*timescale), 1, 1)
		case listLength > 0:
			yieldRun(duration, listLength, listLength)
		default:
			yieldToEnd(duration)
		}
		for index := range timeline {
			entry := timeline[index : index+1]
			mediaTime, number = r.readInteger(entry, "t", -maxNumber, mediaTime), r.readInteger(entry, "n", 0, number)
			// Players start at the first segment of a recording that lacks presentationTimeOffset.
			if index == 0 && float64(mediaTime-timeOffset)/timescale > manifest.MaxPlayTime.Seconds() {
				timeOffset = mediaTime
			}
			duration, count := r.readInteger(entry, "d", -maxNumber, 0), r.readInteger(entry, "r", -maxNumber, 0)+1
			requiredCount := int64(math.MaxInt64)
			// Some players skip an entry without a duration.
			if duration <= 0 {
				duration, count, requiredCount = 0, 1, 0
			}
			// A negative r repeats until the next entry, or the end of the period.
			if count <= 0 && index+1 == len(timeline) {
				yieldToEnd(float64(duration))
				return
			}
			if count <= 0 {
				count = (r.readInteger(timeline[index+1:index+2], "t", -maxNumber, mediaTime+duration) - mediaTime + duration - 1) / duration
			}
			if !yieldRun(float64(duration), count, requiredCount) {
				return
			}
		}
	}
}
