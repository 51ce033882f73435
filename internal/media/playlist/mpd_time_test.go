package playlist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/media/playlist"
)

func TestTimesThatPlayersAcceptAreRead(t *testing.T) {
	formatTimeline := func(attributes, entries string) string {
		return `<SegmentTemplate media="$Time$" ` + attributes + `><SegmentTimeline>` + entries + `</SegmentTimeline></SegmentTemplate>`
	}
	const halfMinutes = `<SegmentTemplate media="$Number$" duration="30"/>`
	// Each expected segment is URL@START, with "?" if it is optional.
	for name, testCase := range map[string]struct{ period, content, expected string }{
		"fractional duration":     {`duration="PT10S"`, `<SegmentTemplate media="$Number$" duration="2.5"/>`, "1@0s 2@2.5s 3@5s 4@7.5s? 5@10s?"},
		"duration below 1":        {`duration="PT1S"`, `<SegmentTemplate media="$Number$" duration="0.5"/>`, "1@0s 2@500ms? 3@1s?"},
		"integers with a point":   {``, formatTimeline(`timescale="10.0" presentationTimeOffset="5.0"`, `<S t="5.0" d="20.0" r="1.0"/>`), "5@0s 25@2s"},
		"empty attributes":        {`start="" duration=""`, formatTimeline(`timescale="" startNumber=""`, `<S d="2" r=""/>`), "0@0s"},
		"negative times":          {`start="-PT1S"`, formatTimeline(`presentationTimeOffset="-1"`, `<S t="-2" d="2" r="1"/>`), "-2@0s 0@1s"},
		"period from the epoch":   {`start="PT1588628086S"`, formatTimeline(``, `<S d="2" r="1"/>`), "0@0s 2@2s"},
		"timeline from the epoch": {``, formatTimeline(``, `<S t="5000000000000000001" d="2" r="1"/>`), "5000000000000000001@0s 5000000000000000003@2s"},
		"entry without duration":  {``, formatTimeline(``, `<S d="2"/><S/>`), "0@0s 2@2s?"},
		"fractional minutes":      {`duration="PT0.5M"`, halfMinutes, "1@0s 2@30s?"},
		"decimal comma":           {`duration="PT29,5S"`, halfMinutes, "1@0s 2@30s?"},
		"exponent":                {`duration="PT3E1S"`, halfMinutes, "1@0s 2@30s?"},
		"unused invalid duration": {`duration="PTNaNS"`, `<BaseURL>a</BaseURL>`, "a@0s"},
		"unused long duration":    {`duration="P999Y"`, `<BaseURL>a</BaseURL>`, "a@0s"},
		"needed invalid duration": {`duration="30"`, halfMinutes, "a.mpd:1: the number of segments is unknown: set mediaPresentationDuration, or the duration of the Period, in the form PT1H2M3.5S"},
		"not a number":            {`duration="PT1S"`, `<SegmentTemplate media="a" duration="NaN"/>`, `a.mpd:1: duration="NaN" is not a number from 0 to 9e+18`},
	} {
		text := fmt.Sprintf(`<MPD><Period %s><AdaptationSet><Representation>%s</Representation></AdaptationSet></Period></MPD>`, testCase.period, testCase.content)
		document, err := playlist.Parse("a.mpd", []byte(text), playlist.Environment{})
		var segments []string
		for _, reference := range document.References {
			segments = append(segments, fmt.Sprintf("%v@%v%s", reference.URL, reference.Start, map[bool]string{true: "?"}[reference.IsOptional]))
		}
		actual := strings.Join(segments, " ")
		if err != nil {
			actual = err.Error()
		}
		if actual != testCase.expected {
			t.Errorf("%s: %q, expected %q", name, actual, testCase.expected)
		}
	}
}
