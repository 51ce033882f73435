package publish_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
)

func formatMedia(lines ...string) string {
	return "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + strings.Join(lines, "\n") + "\n#EXT-X-ENDLIST\n"
}

// formatMPD returns an MPD of 4 s with one Representation, whose content is on line 3.
func formatMPD(content string) string {
	return `<MPD mediaPresentationDuration="PT4S">` + "\n" + `<Period><AdaptationSet mimeType="video/mp4"><Representation id="v" bandwidth="9">` + "\n" +
		content + "\n</Representation></AdaptationSet></Period></MPD>"
}

// readTitle reads every listed file of a published title through its manifest,
// and describes each track that has play time.
func readTitle(t *testing.T, directory string, paths []string) (files map[string]string, tracks []string) {
	t.Helper()
	title, err := manifest.Open(t.Context(), manifest.FileSource{FS: os.DirFS(directory)}, "title", publishtest.PublicKeys)
	if err != nil {
		t.Fatal(err)
	}
	files = map[string]string{}
	for _, path := range paths {
		for fileSize := int64(1); int64(len(files[path])) < fileSize; {
			offset := int64(len(files[path]))
			chunk, err := title.LocateChunk(t.Context(), path, offset)
			if err != nil {
				t.Fatal(err)
			}
			data, err := title.FetchChunk(t.Context(), chunk, nil)
			if err != nil {
				t.Fatal(err)
			}
			files[path] += string(data[offset-chunk.Offset:])
			fileSize = chunk.FileSize
		}
	}
	for _, track := range title.Tracks() {
		if track.Kind != manifest.Auxiliary {
			tracks = append(tracks, fmt.Sprintf("%s %v chunks=%d bytes=%d %v", track.Name, track.Kind, track.ChunkCount, track.ByteCount, track.Duration))
		}
	}
	return files, tracks
}

func TestManifestCoversEveryByte(t *testing.T) {
	for name, testCase := range map[string]struct {
		files          map[string]string
		expectedTracks []string
	}{
		"segments around the chunk size": {map[string]string{
			"a.m3u8": formatMedia("#EXTINF:2,", "0.ts", "#EXTINF:1.5,title, with comma", "1.ts", "#EXTINF:0.000000", "2.ts"),
			"0.ts":   publishtest.GenerateBytes(0, manifest.ChunkSize), "1.ts": publishtest.GenerateBytes(1, manifest.ChunkSize+1), "2.ts": "x",
		}, []string{"a.m3u8 video chunks=4 bytes=524290 3.5s"}},
		"byte ranges with implicit offsets and unlisted bytes": {map[string]string{
			"a.m3u8": formatMedia(`#EXT-X-MAP:URI="a.mp4",BYTERANGE="5@0"`, "#EXTINF:2,", "#EXT-X-BYTERANGE:10@7", "a.mp4", "#EXTINF:2,", "#EXT-X-BYTERANGE:20", "a.mp4"),
			"a.mp4":  publishtest.GenerateBytes(0, 50),
		}, []string{"a.m3u8 video chunks=2 bytes=30 4s"}},
		"changing init section, CENC key and gap": {map[string]string{
			"a.m3u8": formatMedia(`#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="data:text/plain;base64,AAAA"`, `#EXT-X-MAP:URI="i0.mp4"`, "#EXTINF:2,", "0.m4s",
				"#EXT-X-GAP", "#EXTINF:2,", "absent.m4s", "#EXT-X-DISCONTINUITY", `#EXT-X-MAP:URI="i1.mp4"`, "#EXTINF:2,", "1.m4s"),
			"i0.mp4": "init0", "i1.mp4": "init1", "0.m4s": "first", "1.m4s": "second",
		}, []string{"a.m3u8 video chunks=2 bytes=11 6s"}},
		"BOM, CRLF, blank lines, queries and escapes": {map[string]string{
			"master.m3u8": "\ufeff#EXTM3U\r\n#EXT-X-VERSION:12\r\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"a,b\"\r\n\r\n# comment\r\nv%201/a.m3u8?token=1 \r\n",
			"v 1/a.m3u8":  "\ufeff" + strings.ReplaceAll(formatMedia("#EXT-X-UNKNOWN:1", "", "#EXTINF:2,", "../media/é.ts?token=2"), "\n", "\r\n"),
			"media/é.ts":  "segment",
		}, []string{"v 1/a.m3u8 video chunks=1 bytes=7 2s"}},
		"variables and a decimal bandwidth": {map[string]string{
			"master.m3u8": "#EXTM3U\n" + `#EXT-X-DEFINE:NAME="name",VALUE="a"` + "\n#EXT-X-STREAM-INF:BANDWIDTH=1280000.0\n{$name}.m3u8\n",
			"a.m3u8":      formatMedia(`#EXT-X-DEFINE:IMPORT="name"`, `#EXT-X-DEFINE:QUERYPARAM="token"`, "#EXTINF:2,", "{$name}.ts?token={$token}"), "a.ts": "video",
		}, []string{"a.m3u8 video chunks=1 bytes=5 2s"}},
		"subtitles only, without an end tag": {map[string]string{
			"master.m3u8": "#EXTM3U\n" + `#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="s",URI="s.m3u8"`,
			"s.m3u8":      "#EXTM3U\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXTINF:2,\ns.vtt\n", "s.vtt": "WEBVTT",
		}, []string{"s.m3u8 subtitles chunks=1 bytes=6 2s"}},
		"advert on another host, with the name of a segment": {map[string]string{
			"a.m3u8": formatMedia("#EXTINF:2,", "https://ads.example/0.ts", "#EXTINF:2,", "0.ts"), "0.ts": "video",
		}, []string{"a.m3u8 video chunks=1 bytes=5 4s"}},
		"DASH template with a rounded duration": {map[string]string{
			"a.mpd":   formatMPD(`<BaseURL>m/</BaseURL><SegmentTemplate initialization="$RepresentationID$.mp4" media="$Bandwidth$$$$Number%02d$?a=1&amp;b=2" timescale="10" duration="19"/>`),
			"m/v.mp4": "init", "m/9$01": "first", "m/9$02": "second",
		}, []string{"a.mpd#v video chunks=2 bytes=11 3.8s"}},
		"DASH timeline with open repeats": {map[string]string{
			"a.mpd": formatMPD(`<SegmentTemplate media="$Time$" timescale="2" presentationTimeOffset="10"><SegmentTimeline><S t="10" d="1" r="-1"/><S t="12" d="3" r="-1"/></SegmentTimeline></SegmentTemplate>`),
			"10":    "a", "11": "b", "12": "c", "15": "d",
		}, []string{"a.mpd#v video chunks=4 bytes=4 4s"}},
		"DASH list of ranges": {map[string]string{
			"a.mpd": formatMPD(`<BaseURL>a.mp4</BaseURL><SegmentList duration="2"><Initialization range="0-4"/><SegmentURL mediaRange="7-16"/><SegmentURL mediaRange="17-"/></SegmentList>`),
			"a.mp4": publishtest.GenerateBytes(0, 50),
		}, []string{"a.mpd#v video chunks=2 bytes=43 4s"}},
		"DASH periods, inherited template and an advert period": {map[string]string{
			"a.mpd": `<?xml version="1.0" encoding="ISO-8859-1"?><d:MPD xmlns:d="urn:mpeg:dash:schema:mpd:2011" mediaPresentationDuration="P0Y0M0DT0H1M4.0S">
				<d:Period duration="PT2S"><d:SegmentTemplate media="$RepresentationID$$Number$" duration="2"/>
					<d:AdaptationSet contentType="video"><d:Representation id="v"/></d:AdaptationSet>
					<d:AdaptationSet contentType="image"><d:Representation id="i"/></d:AdaptationSet>
					<d:AdaptationSet><d:Representation id="s" mimeType="text/vtt"><d:BaseURL>s.vtt</d:BaseURL><d:SegmentBase/></d:Representation></d:AdaptationSet></d:Period>
				<d:Period duration="PT1M"><d:BaseURL>https://ads.example/</d:BaseURL>
					<d:AdaptationSet><d:SegmentTemplate media="v$Number$" duration="2"/><d:Representation id="v"/></d:AdaptationSet></d:Period>
				<d:Period><d:AdaptationSet><d:SegmentTemplate media="w$Number$" duration="2"/><d:Representation id="v"><d:SegmentTemplate startNumber="5"/></d:Representation></d:AdaptationSet></d:Period></d:MPD>`,
			"v1": "first", "w5": "second", "i1": "image", "s.vtt": "WEBVTT",
		}, []string{"a.mpd#v video chunks=2 bytes=11 1m4s", "a.mpd#s subtitles chunks=1 bytes=6 2s"}},
		"alternate renditions and I-frame playlist": {map[string]string{
			"master.m3u8": "#EXTM3U\n" + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="English, stereo",URI="a.m3u8"` + "\n" +
				`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="s",URI="s.m3u8"` + "\n" +
				`#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="c",INSTREAM-ID="CC1"` + "\n" +
				`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="i.m3u8"` + "\n" +
				"#EXT-X-STREAM-INF:BANDWIDTH=3\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8",
			"v.m3u8": formatMedia("#EXTINF:2,", "v.ts"), "a.m3u8": formatMedia("#EXTINF:2,", "a.aac"), "s.m3u8": formatMedia("#EXTINF:2,", "s.vtt"),
			"i.m3u8": formatMedia("#EXTINF:1,", "#EXT-X-BYTERANGE:2@1", "v.ts", "#EXTINF:1,", "i.ts"),
			"v.ts":   "video", "a.aac": "aac", "s.vtt": "WEBVTT", "i.ts": "frame",
		}, []string{"v.m3u8 video chunks=1 bytes=5 2s", "a.m3u8 audio chunks=1 bytes=3 2s", "s.m3u8 subtitles chunks=1 bytes=6 2s"}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, originDirectory := publishtest.WriteFiles(t, testCase.files), t.TempDir()
			publishtest.Publish(t, directory, "title", originDirectory)
			for _, published := range []string{directory, filepath.Join(originDirectory, "title")} {
				files, tracks := readTitle(t, published, slices.Collect(maps.Keys(testCase.files)))
				if !maps.Equal(files, testCase.files) {
					t.Errorf("files read from %s differ from the source", published)
				}
				if !slices.Equal(tracks, testCase.expectedTracks) {
					t.Errorf("tracks = %q, expected %q", tracks, testCase.expectedTracks)
				}
			}
		})
	}
}

func TestScanTitleNamesFileAndCause(t *testing.T) {
	const master = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nb.m3u8\n"
	valid := formatMedia("#EXTINF:2,", "0.ts")
	for _, testCase := range []struct {
		files    map[string]string
		premium  []string
		expected string
	}{
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "1.ts")}, nil, "a.m3u8:4: 1.ts is missing"},
		{map[string]string{"a.m3u8": valid, "0.ts": ""}, nil, "a.m3u8:4: 0.ts is empty"},
		{map[string]string{"a.m3u8": "#EXTM3U\n#EXTINF:2,\n0.ts\n"}, nil, "a.m3u8 is a live playlist"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "#EXT-X-BYTERANGE:5@3", "0.ts")}, nil, "a.m3u8:5: byte range 5@3 ends after 0.ts"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "../0.ts")}, nil, `a.m3u8:4: "../0.ts" is not a relative path`},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "https://cdn.example/1.ts")}, nil, "a.m3u8:4: https://cdn.example/1.ts is not a file in"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "//cdn.example/0.ts", "#EXTINF:2,", "//cdn.example/1.ts")}, nil, "a.m3u8:6: 1.ts is missing"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "//cdn.example/1.ts", "#EXTINF:2,", "//cdn.example/0.ts")}, nil, "1.ts from a.m3u8:4 is missing"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "//cdn.example/0.ts", "#EXTINF:2,", "//ads.example/0.ts")}, nil, "a.m3u8:6: 0.ts is named under both"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "{$x}.ts")}, nil, "a.m3u8:4: variable {$x} has no #EXT-X-DEFINE"},
		{map[string]string{"a.m3u8": formatMedia(`#EXT-X-DEFINE:QUERYPARAM="x"`, "#EXTINF:2,", "{$x}/0.ts")}, nil, "a.m3u8:5: path \"{$x}/0.ts\" depends on a query parameter"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "#EXT-X-BYTERANGE:1.5", "0.ts")}, nil, `a.m3u8:4: byte range "1.5" is not`},
		{map[string]string{"a.mpd": `<MPD type="dynamic"/>`}, nil, "a.mpd is a live MPD"},
		{map[string]string{"a.mpd": "<MPD>\n<Period>\n</MPD>"}, nil, "a.mpd:3: expected an MPD"},
		{map[string]string{"a.mpd": formatMPD(`<SegmentTemplate media="$Number$.ts" duration="1" startNumber="0"/>`)}, nil, "a.mpd:3: 1.ts is missing"},
		{map[string]string{"a.mpd": formatMPD(`<SegmentTemplate media="$Index$.ts" duration="1"/>`)}, nil, "a.mpd:3: template identifier $Index$"},
		{map[string]string{"a.mpd": formatMPD(`<SegmentTemplate media="0.ts" duration="1" timescale="0"/>`)}, nil, `a.mpd:3: timescale="0" is not`},
		{map[string]string{"a.mpd": formatMPD(`<SegmentTemplate media="0.ts" duration="1" timescale="1000000000"/>`)}, nil, "a.mpd:3: the MPD lists more than"},
		{map[string]string{"a.mpd": formatMPD(`<SegmentList><SegmentURL media="0.ts" mediaRange="5-2"/></SegmentList>`)}, nil, `a.mpd:3: mediaRange="5-2" is not`},
		{map[string]string{"a.mpd": formatMPD("")}, nil, "a.mpd:2: <Representation> has no URL"},
		{nil, nil, "has no .m3u8 or .mpd file"},
		{map[string]string{"a.m3u8": formatMedia("#EXTINF:NaN,", "0.ts")}, nil, `a.m3u8:3: segment duration "NaN"`},
		{map[string]string{"a.m3u8": formatMedia("0.ts")}, nil, "has no #EXTINF"},
		{map[string]string{"a.m3u8": formatMedia()}, nil, "a.m3u8 lists no segments"},
		{map[string]string{"a.m3u8": "<html>"}, nil, "a.m3u8 is not an HLS playlist"},
		{map[string]string{"a.m3u8": valid, "b.m3u8": valid}, nil, "has 2 candidates"},
		{map[string]string{"master.m3u8": master, "a.m3u8": valid}, nil, "master.m3u8:5: b.m3u8 is missing"},
		{map[string]string{"a.m3u8": valid}, []string{"c.m3u8"}, `premium rendition "c.m3u8" is not one of`},
		{map[string]string{"master.m3u8": master, "a.m3u8": valid, "b.m3u8": valid}, []string{"b.m3u8"}, "0.ts is also in the premium rendition b.m3u8"},
	} {
		files := map[string]string{"0.ts": "segment"}
		maps.Copy(files, testCase.files)
		if _, err := publish.ScanTitle(publishtest.WriteFiles(t, files), publish.Options{Premium: testCase.premium}); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("ScanTitle returned %v, expected an error with %q", err, testCase.expected)
		}
	}
}

func TestInstallReplacesEarlierVersionAndKeepsSource(t *testing.T) {
	originDirectory := t.TempDir()
	installed := filepath.Join(originDirectory, "title")
	for _, segment := range []string{"old.ts", "new.ts"} {
		files := map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", segment), segment: "segment", "private.txt": "unlisted"}
		publishtest.Publish(t, publishtest.WriteFiles(t, files), "title", originDirectory)
	}
	for _, path := range []string{"old.ts", "private.txt"} {
		if _, err := os.Stat(filepath.Join(installed, path)); err == nil {
			t.Errorf("%s is on the origin", path)
		}
	}
	// Publishing the origin's own directory must not delete its unlisted files.
	unlisted := filepath.Join(installed, "poster.jpg")
	if err := os.WriteFile(unlisted, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	publishtest.Publish(t, installed, "title", originDirectory)
	if _, err := os.Stat(unlisted); err != nil {
		t.Error(err)
	}
	readTitle(t, installed, []string{"new.ts"})
}
