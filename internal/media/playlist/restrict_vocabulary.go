package playlist

import (
	"regexp"
	"slices"
	"strings"
)

// This file lists what a restricted document may contain. Each value that a player gets is a URL
// that has been checked, or cannot name a host, or is in a position from which no player loads media.

// valueType is the type of an attribute's value.
type valueType uint8

const (
	// unknownValue is the type of an attribute that is dropped.
	unknownValue valueType = iota
	// plainValue is dropped unless it satisfies isPlainText.
	plainValue
	// numberValue can become part of a URL through a template, so any other text is refused.
	numberValue
	// opaqueValue can have the form of a URL, but no player loads media from it.
	opaqueValue
	urlValue
	rangeValue
)

var (
	numberPattern = regexp.MustCompile(`^-?\d+(\.\d+)?$`)
	// hostStartPattern finds what could start a scheme or a host, in a value or in an element of a list.
	hostStartPattern = regexp.MustCompile(`//|\\|&#|(^|[\s,;])[A-Za-z][\w+.\s-]*:`)
)

func isPlainText(text string) bool { return !hostStartPattern.MatchString(text) }

// buildTypeTable returns the type of each of the names, which are separated by white space.
func buildTypeTable(namesByType map[valueType]string) map[string]valueType {
	table := map[string]valueType{}
	for selected, names := range namesByType {
		for name := range strings.FieldsSeq(names) {
			table[name] = selected
		}
	}
	return table
}

// The HLS tags without a URI. Those with one are the keys of uriAttributes.
var (
	valueTags = strings.Fields(`#EXTM3U #EXTINF #EXT-X-VERSION #EXT-X-INDEPENDENT-SEGMENTS #EXT-X-TARGETDURATION #EXT-X-MEDIA-SEQUENCE
		#EXT-X-DISCONTINUITY-SEQUENCE #EXT-X-ENDLIST #EXT-X-PLAYLIST-TYPE #EXT-X-I-FRAMES-ONLY #EXT-X-BYTERANGE #EXT-X-DISCONTINUITY
		#EXT-X-PROGRAM-DATE-TIME #EXT-X-GAP #EXT-X-BITRATE #EXT-X-ALLOW-CACHE #EXT-X-IMAGES-ONLY`)
	attributeTags = strings.Fields(`#EXT-X-START #EXT-X-DEFINE #EXT-X-PART-INF #EXT-X-SERVER-CONTROL #EXT-X-SKIP #EXT-X-STREAM-INF #EXT-X-TILES`)
	// cueTags have no standard syntax, and often hold base64.
	cueTags = strings.Fields(`#EXT-X-CUE #EXT-X-CUE-OUT #EXT-X-CUE-OUT-CONT #EXT-X-CUE-SPAN #EXT-X-CUE-IN #EXT-X-ASSET #EXT-X-SCTE35
		#EXT-X-SPLICEPOINT-SCTE35 #EXT-OATCLS-SCTE35`)
)

// hlsAttributeTypes omits the attributes of uriAttributes. One of a date range whose name starts with "X-" is a plainValue, unless it has a variable.
var hlsAttributeTypes = buildTypeTable(map[valueType]string{
	plainValue: `TYPE DEFAULT AUTOSELECT FORCED INSTREAM-ID BIT-DEPTH SAMPLE-RATE CHANNELS LANGUAGE ASSOC-LANGUAGE BANDWIDTH AVERAGE-BANDWIDTH SCORE CODECS
		SUPPLEMENTAL-CODECS RESOLUTION FRAME-RATE HDCP-LEVEL VIDEO-RANGE REQ-VIDEO-LAYOUT PROGRAM-ID METHOD IV KEYID KEYFORMATVERSIONS BYTERANGE BYTERANGE-START
		BYTERANGE-LENGTH DURATION PLANNED-DURATION INDEPENDENT GAP FORMAT START-DATE END-DATE CUE END-ON-NEXT SCTE35-CMD SCTE35-OUT SCTE35-IN TIME-OFFSET PRECISE
		PART-TARGET CAN-SKIP-UNTIL CAN-SKIP-DATERANGES HOLD-BACK PART-HOLD-BACK CAN-BLOCK-RELOAD SKIPPED-SEGMENTS LAYOUT`,
	opaqueValue: `NAME VALUE ID CLASS DATA-ID GROUP-ID AUDIO VIDEO SUBTITLES CLOSED-CAPTIONS CHARACTERISTICS ALLOWED-CPC KEYFORMAT PATHWAY-ID STABLE-VARIANT-ID
		STABLE-RENDITION-ID`,
})

// The elements of an MPD, by their local names.
var (
	// structuralElements determine the segments, so an invalid one is refused. Any other is dropped.
	structuralElements = append(strings.Fields(`MPD ContentComponent SubRepresentation Preselection Subset SegmentTimeline S RepresentationIndex
		BitstreamSwitching ContentSteering Switching RandomAccess Resync`), urlElements...)
	// labelElements are descriptors of any scheme, since a player only compares or shows their values.
	labelElements = strings.Fields(`ContentProtection Role Accessibility Rating Viewpoint FramePacking AudioChannelConfiguration OutputProtection AssetIdentifier`)
	// textElements hold titles, DRM data, the URL of a licence server, or the payload of an event.
	textElements = strings.Fields(`Label GroupLabel Title Source Copyright pssh pro kid IsEncrypted IV_size Laurl laurl Authzurl Certurl MarlinContentId
		Event Binary SegmentationUpid`)
	otherElements = strings.Fields(`ProgramInformation ServiceDescription Scope Latency PlaybackRate ProducerReferenceTime MarlinContentIds
		UrlQueryInfo ExtUrlQueryInfo InsertPresentation ReplacePresentation AlternativeMPD Signal SpliceInfoSection SpliceInsert TimeSignal Program
		SpliceTime BreakDuration AvailDescriptor SegmentationDescriptor DeliveryRestrictions`)

	// A player may do anything for a property or an event, such as load the next MPD, so only listed schemes stay.
	propertySchemePattern = compileAlternatives(`urn:mpeg:dash:(adaptation-set-switching|period-continuity|period_continuity|period-connectivity|preselection|srd|urlparam):\d+
		urn:mpeg:mpegB:cicp:\w+ urn:dvb:dash:(lowlatency:critical|fallback_adaptation_set):\d+ tag:dolby\.com,\d+:dash:\w+:\d+ tag:dts\.com,\d+:[\w:-]+
		http://dashif\.org/(guidelines/)?(trickmode|thumbnail_tile|last-segment-number)`)
	eventSchemePattern = compileAlternatives(`urn:scte:scte35:\d+:(xml|bin|xml\+bin) urn:mpeg:dash:event:callback:2015 urn:google:dai:2018
		urn:mpeg:dash:event:alternativeMPD:((insert|replace):)?\d+ https://aomedia\.org/emsg/ID3`)
	schemePatterns = map[string]*regexp.Regexp{
		"EssentialProperty": propertySchemePattern, "SupplementalProperty": propertySchemePattern,
		"EventStream": eventSchemePattern, "InbandEventStream": eventSchemePattern,
	}
)

// compileAlternatives returns the expression that matches one of patterns, which are separated by white space.
func compileAlternatives(patterns string) *regexp.Regexp {
	return regexp.MustCompile(`^(` + strings.Join(strings.Fields(patterns), "|") + `)$`)
}

func isKnownElement(name string) bool {
	return schemePatterns[name] != nil || slices.Contains(structuralElements, name) || slices.Contains(labelElements, name) ||
		slices.Contains(textElements, name) || slices.Contains(otherElements, name)
}

// mpdAttributeTypes is indexed by local names.
var mpdAttributeTypes = buildTypeTable(map[valueType]string{
	urlValue:    `media initialization index sourceURL bitstreamSwitching href uri url`,
	rangeValue:  `mediaRange range`,
	numberValue: `bandwidth startNumber endNumber timescale presentationTimeOffset t n d k`,
	opaqueValue: `xmlns schemaLocation profiles id schemeIdUri serviceLocation defaultServiceLocation messageData licenseUrl queryTemplate queryString`,
	plainValue: `type availabilityStartTime availabilityEndTime publishTime mediaPresentationDuration minimumUpdatePeriod minBufferTime timeShiftBufferDepth
		suggestedPresentationDelay maxSegmentDuration maxSubsegmentDuration start duration actuate group lang contentType par minBandwidth maxBandwidth minWidth maxWidth
		minHeight maxHeight minFrameRate maxFrameRate segmentAlignment subsegmentAlignment subsegmentStartsWithSAP qualityRanking dependencyId associationId
		associationType mediaStreamStructureId width height sar frameRate audioSamplingRate mimeType segmentProfiles codecs supplementalCodecs supplementalProfiles
		containerProfiles maximumSAPPeriod startWithSAP maxPlayoutRate codingDependency scanType selectionPriority tag level dependencyLevel contentComponent
		preselectionComponents order contains interval dT dImax dImin marker eptDelta pdDelta presentationDuration indexRange indexRangeExact availabilityTimeOffset
		availabilityTimeComplete r priority weight queryBeforeStart clientRequirement value default_KID robustness ref refId cencV2 Lic_type target min max referenceId
		inband wallClockTime presentationTime contentEncoding useMPDUrlQuery includeInRequests maxDuration returnOffset earliestResolutionTimeOffset executeOnce noJump
		skipAfter clip startWithOffset mode protocolVersion ptsAdjustment tier sapType spliceEventId spliceEventCancelIndicator outOfNetworkIndicator spliceImmediateFlag
		uniqueProgramId availNum availsExpected ptsTime autoReturn providerAvailId segmentationEventId segmentationEventCancelIndicator segmentationDuration
		segmentationTypeId segmentNum segmentsExpected subSegmentNum subSegmentsExpected segmentationUpidType segmentationUpidLength segmentationUpidFormat
		webDeliveryAllowedFlag noRegionalBlackoutFlag archiveAllowedFlag deviceRestrictions`,
})
