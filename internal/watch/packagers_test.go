package watch_test

import (
	"encoding/hex"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
)

// packagedForm is one way to package a source of 3 s. In command, SOURCE is the
// directory of the source files, and CDN is the URL of the output directory.
type packagedForm struct {
	command string
	// inputArguments and outputArguments apply when ffmpeg decodes the title.
	inputArguments, outputArguments string
	// isUndecodable marks a form that ffmpeg cannot read even without chunkpay. Only its files are compared.
	isUndecodable bool
	// hasBaseURL adds an absolute BaseURL to the MPD. Shaka Packager 3.4.2 escapes that of --base_urls into a relative one.
	hasBaseURL bool
}

const (
	testKey = "00112233445566778899aabbccddeeff"

	ffmpegDASH = "ffmpeg -i SOURCE/in.mp4 -map 0 -c copy -f dash -seg_duration 1 "
	ffmpegWebM = "ffmpeg -i SOURCE/in.webm -map 0 -c copy -f dash -seg_duration 1 "
	ffmpegHLS  = "ffmpeg -i SOURCE/in.mp4 -map 0 -c copy -f hls -hls_time 1 -hls_list_size 0 "

	shakaFiles    = "packager in=SOURCE/in.mp4,stream=video,output=v.mp4 in=SOURCE/in.mp4,stream=audio,output=a.mp4 "
	shakaSegments = "packager in=SOURCE/in.mp4,stream=video,init_segment=v/i.mp4,segment_template=v/$Number$.m4s " +
		"in=SOURCE/in.mp4,stream=audio,init_segment=a/i.mp4,segment_template=a/$Number%03d$.m4s --generate_static_live_mpd "
	shakaDASH       = "--mpd_output main.mpd "
	shakaHLS        = "--hls_master_playlist_output main.m3u8 "
	shakaEncryption = "--enable_raw_key_encryption --clear_lead 0 --keys key_id=" + testKey + ":key=" + testKey + " "
	decryption      = "-cenc_decryption_key " + testKey
)

var packagedForms = map[string]packagedForm{
	"ffmpeg timeline":             {command: ffmpegDASH + "main.mpd"},
	"ffmpeg timeline with $Time$": {command: ffmpegDASH + "-avoid_negative_ts make_zero -media_seg_name $RepresentationID$-$Bandwidth$-$Time$.m4s main.mpd"},
	"ffmpeg template":             {command: ffmpegDASH + "-use_timeline 0 main.mpd"},
	"ffmpeg list":                 {command: ffmpegDASH + "-use_template 0 -use_timeline 0 main.mpd"},
	"ffmpeg single file":          {command: ffmpegDASH + "-single_file 1 main.mpd"},
	"ffmpeg global sidx":          {command: ffmpegDASH + "-single_file 1 -global_sidx 1 main.mpd"},
	"ffmpeg chunked CMAF":         {command: ffmpegDASH + "-streaming 1 -ldash 1 -mpd_profile dvb_dash main.mpd"},
	"ffmpeg DASH and HLS":         {command: ffmpegDASH + "-hls_playlist 1 main.mpd"},
	"ffmpeg single file, both":    {command: ffmpegDASH + "-single_file 1 -hls_playlist 1 main.mpd"},
	"ffmpeg DASH with CENC":       {command: ffmpegDASH + "-format_options encryption_scheme=cenc-aes-ctr:encryption_key=" + testKey + ":encryption_kid=" + testKey + " main.mpd", isUndecodable: true},
	"ffmpeg WebM":                 {command: ffmpegWebM + "main.mpd"},
	"ffmpeg WebM single file":     {command: ffmpegWebM + "-single_file 1 main.mpd", isUndecodable: true},
	"ffmpeg WebM with cues":       {command: "ffmpeg -i SOURCE/in.webm -map 0:v -c copy -dash 1 v.webm -map 0:a -c copy -dash 1 -cluster_time_limit 1000 a.webm ; ffmpeg -f webm_dash_manifest -i v.webm -f webm_dash_manifest -i a.webm -map 0 -map 1 -c copy -f webm_dash_manifest -adaptation_sets id=0,streams=0~id=1,streams=1 main.mpd"},
	"ffmpeg HLS with a base URL":  {command: ffmpegHLS + "-hls_base_url CDN main.m3u8"},
	"ffmpeg HLS event":            {command: ffmpegHLS + "-hls_playlist_type event -hls_start_number_source epoch -hls_flags program_date_time+round_durations+discont_start+independent_segments main.m3u8"},
	"ffmpeg HLS by segment size":  {command: ffmpegHLS + "-hls_segment_size 20000 main.m3u8"},
	"ffmpeg HLS with its own key": {command: ffmpegHLS + "-hls_enc 1 -hls_enc_key 0123456789abcdef -hls_enc_key_url k.key main.m3u8"},
	"ffmpeg HLS of I-frames":      {command: ffmpegHLS + "-hls_flags single_file+iframes_only main.m3u8", isUndecodable: true},
	"ffmpeg DASH with a base URL": {command: ffmpegDASH + "main.mpd", hasBaseURL: true},
	"Shaka base":                  {command: shakaFiles + shakaDASH},
	"Shaka list":                  {command: shakaFiles + shakaDASH + "--dash_force_segment_list"},
	"Shaka timeline":              {command: shakaSegments + shakaDASH},
	"Shaka timeline with $Time$":  {command: strings.NewReplacer("$Number$", "$Time$", "$Number%03d$", "$Time$").Replace(shakaSegments) + shakaDASH},
	"Shaka constant duration":     {command: shakaSegments + shakaDASH + "--segment_template_constant_duration --allow_approximate_segment_timeline --dash_add_last_segment_number_when_needed"},
	"Shaka HLS with a base URL":   {command: shakaSegments + shakaDASH + shakaHLS + "--hls_base_url CDN"},
	"Shaka single file, both":     {command: shakaFiles + shakaDASH + shakaHLS + "--fragment_duration 0.5"},
	"Shaka segments, both":        {command: shakaSegments + shakaDASH + shakaHLS},
	"Shaka periods of segments":   {command: shakaSegments + shakaDASH + shakaHLS + "--ad_cues 1"},
	"Shaka periods of one file":   {command: shakaFiles + shakaDASH + "--ad_cues 1"},
	"Shaka cenc":                  {command: shakaSegments + shakaDASH + shakaEncryption, inputArguments: decryption},
	"Shaka cbcs, both":            {command: shakaFiles + shakaDASH + shakaHLS + shakaEncryption + "--protection_scheme cbcs", outputArguments: "-c copy"},
	"Shaka key rotation":          {command: shakaSegments + shakaDASH + shakaEncryption + "--crypto_period_duration 1", outputArguments: "-c copy"},
	"Shaka WebM base":             {command: strings.ReplaceAll(shakaFiles, ".mp4", ".webm") + shakaDASH},
	"Shaka WebM segments":         {command: strings.NewReplacer(".mp4", ".webm", ".m4s", ".webm").Replace(shakaSegments) + shakaDASH},
	"Shaka TS and packed audio":   {command: "packager in=SOURCE/in.mp4,stream=video,segment_template=v/$Number$.ts,iframe_playlist_name=i.m3u8 in=SOURCE/in.mp4,stream=audio,segment_template=a/$Number$.aac " + shakaHLS},
	"Shaka SAMPLE-AES":            {command: "packager in=SOURCE/in.mp4,stream=video,segment_template=v/$Number$.ts in=SOURCE/in.mp4,stream=audio,segment_template=a/$Number$.ts " + shakaHLS + shakaEncryption + "--hls_key_uri CDNk.key"},
	"Shaka trick play":            {command: shakaFiles + "in=SOURCE/in.mp4,stream=video,output=t.mp4,trick_play_factor=2 " + shakaDASH},
	"Shaka subtitles in one file": {command: shakaFiles + "in=SOURCE/in.vtt,stream=text,output=s.vtt in=SOURCE/in.vtt,stream=text,output=s.mp4 " + shakaDASH},
	"Shaka subtitles in segments": {command: shakaSegments + "in=SOURCE/in.vtt,stream=text,segment_template=s/$Number$.vtt " + shakaDASH + shakaHLS},
	"Shaka subtitles as TTML":     {command: shakaSegments + "in=SOURCE/in.vtt,stream=text,format=ttml+mp4,init_segment=s/i.mp4,segment_template=s/$Number$.m4s " + shakaDASH},
}

// findShakaPackager returns the binary that `npm ci` installs in web/.
func findShakaPackager(t *testing.T) string {
	name := "packager-" + strings.NewReplacer("darwin", "osx", "windows", "win", "amd64", "x64").Replace(runtime.GOOS+"-"+runtime.GOARCH)
	return publishtest.RequireProgram(t, testutil.Must(filepath.Abs("../../web/node_modules/shaka-packager/bin/"+name)))
}

func (f packagedForm) run(t *testing.T, sourceDirectory, directory, cdnURL string) {
	for line := range strings.SplitSeq(strings.NewReplacer("SOURCE", sourceDirectory, "CDN", cdnURL).Replace(f.command), " ; ") {
		program, arguments, _ := strings.Cut(line, " ")
		if program == "ffmpeg" {
			runFFmpeg(t, directory, arguments)
			continue
		}
		command := exec.CommandContext(t.Context(), findShakaPackager(t), strings.Fields(arguments+" --segment_duration 1")...)
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", line, err, output)
		}
	}
	if path := filepath.Join(directory, "main.mpd"); f.hasBaseURL {
		text := strings.Replace(string(testutil.Must(os.ReadFile(path))), "<Period", "<BaseURL>"+cdnURL+"</BaseURL><Period", 1)
		testutil.RequireNoError(t, os.WriteFile(path, []byte(text), 0o644))
	}
}

// encodeSource returns the directory of the source files, with the pattern of videoFilter and a tone.
func encodeSource(t *testing.T, videoFilter string, frequency int) string {
	sourceDirectory := publishtest.WriteFiles(t, map[string]string{"in.vtt": "WEBVTT\n\n00:00.100 --> 00:00.900\nfirst\n\n00:02.100 --> 00:02.900\nthird\n"})
	runFFmpeg(t, sourceDirectory, "-f lavfi -i "+videoFilter+"=size=160x120:rate=10:duration=3 -f lavfi -i sine=duration=3:sample_rate=48000:frequency="+strconv.Itoa(frequency)+" "+
		"-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 5 -c:a aac in.mp4 -c:v libvpx-vp9 -deadline realtime -g 10 -keyint_min 10 -c:a libopus in.webm")
	return sourceDirectory
}

func TestEveryPackagedFormPlaysAsFromTheCDN(t *testing.T) {
	sourceDirectory := encodeSource(t, "testsrc2", 440)
	for name, form := range packagedForms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := publishtest.WriteFiles(t, map[string]string{"k.key": string(testutil.Must(hex.DecodeString(testKey)))})
			server := httptest.NewServer(http.StripPrefix("/title", http.FileServer(http.Dir(directory))))
			t.Cleanup(server.Close)
			cdnURL := server.URL + "/title/"
			form.run(t, sourceDirectory, directory, cdnURL)
			publication := publishtest.Sign(t, directory, "title", publish.Options{})
			viewer, baseURL := newFixture(t, cdnURL).startViewer(t)
			for _, entry := range publication.Entries {
				stitched := newFixture(t, cdnURL)
				stitched.options.Stitching = &watch.Stitching{PlaylistURL: cdnURL + entry}
				stitchedURL := stitched.startEntry(t)
				if requireStatus(t, stitchedURL, http.StatusOK); form.isUndecodable {
					continue
				}
				input := "-strict experimental -allowed_extensions ALL " + form.inputArguments + " -i "
				expected := decodeFrames(t, t.TempDir(), input+cdnURL+entry, form.outputArguments)
				for _, entryURL := range []string{baseURL + "/" + entry, stitchedURL} {
					if frames := decodeFrames(t, t.TempDir(), input+entryURL, form.outputArguments); len(expected) <= videoFrameCount || !slices.Equal(frames, expected) {
						t.Errorf("%s (stitched: %t): the %d frames through the peer differ from the %d from the CDN, or are too few", entry, entryURL == stitchedURL, len(frames), len(expected))
					}
				}
				testutil.RequireEqual(t, "the frames came through the peer", viewer.Peer.Statistics().ReadBytes > 0, true)
			}
			// ffmpeg reads only one period, and neither subtitles nor trick play.
			testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() && !playlist.IsPath(path) && !strings.HasPrefix(path, "chunkpay.") && filepath.Ext(path) != ".key" {
					testutil.RequireEqual(t, path+" is intact", requireBody(t, baseURL+"/"+path) == string(testutil.Must(os.ReadFile(filepath.Join(directory, path)))), true)
				}
				return err
			}))
			requireOneTimedTrackPerStream(t, viewer.Title)
		})
	}
}

// requireOneTimedTrackPerStream checks that HLS and DASH share their tracks, and
// that the play times, which decide when a chunk is bought, follow the segments.
func requireOneTimedTrackPerStream(t *testing.T, title *manifest.Title) {
	t.Helper()
	trackCounts := map[manifest.Kind]int{}
	for index, track := range title.Tracks() {
		if trackCounts[track.Kind]++; track.Kind != manifest.Video {
			continue
		}
		last := testutil.Must(title.LoadChunk(t.Context(), manifest.ChunkID{Track: uint16(index), Index: track.ChunkCount - 1}))
		if last.Start < 1900*time.Millisecond || (track.Duration-3*time.Second).Abs() > 200*time.Millisecond {
			t.Errorf("track %s lasts %v and its last chunk starts at %v, expected 3 s and at least 2 s", track.Name, track.Duration, last.Start)
		}
	}
	if trackCounts[manifest.Video] != 1 || trackCounts[manifest.Audio] > 1 {
		t.Errorf("tracks are %+v, expected one of video and at most one of audio", title.Tracks())
	}
}
