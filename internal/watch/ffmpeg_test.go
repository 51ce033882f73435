package watch_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

const (
	// At 10 Mbit/s, each segment of 1 s spans several chunks.
	encodeArguments = "-f lavfi -i testsrc2=size=160x120:rate=10:duration=3 -f lavfi -i sine=duration=3 -i input.vtt " +
		"-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 10 -b:v 10M -maxrate 10M -bufsize 2M -x264-params nal-hrd=cbr -c:a aac " +
		"-f hls -hls_time 1 -hls_playlist_type vod "
	videoFrameCount = 30
)

// buildFFmpegCommand splits arguments at spaces, and then replaces each "~" with a space.
func buildFFmpegCommand(t *testing.T, arguments string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), publishtest.RequireProgram(t, "ffmpeg"), "-nostdin", "-loglevel", "error")
	for argument := range strings.FieldsSeq(arguments) {
		command.Args = append(command.Args, strings.ReplaceAll(argument, "~", " "))
	}
	return command
}

func runFFmpeg(t *testing.T, directory, arguments string) string {
	t.Helper()
	command := buildFFmpegCommand(t, arguments)
	var log bytes.Buffer
	command.Dir, command.Stderr = directory, &log
	output, err := command.Output()
	if err != nil {
		t.Fatalf("ffmpeg %s: %v\n%s", arguments, err, &log)
	}
	return string(output)
}

// decodeFrames returns the timestamps and hashes of the decoded frames of every
// stream, sorted because the interleaving of streams depends on timing.
func decodeFrames(t *testing.T, directory, input, outputArguments string) []string {
	t.Helper()
	output := runFFmpeg(t, directory, input+" -map 0:v -map 0:a "+outputArguments+" -f framemd5 -")
	frames := slices.DeleteFunc(strings.Split(strings.TrimSpace(output), "\n"), func(line string) bool { return line[0] == '#' })
	slices.Sort(frames)
	return frames
}

func TestFFmpegDecodesSameFramesAsFromSource(t *testing.T) {
	const (
		renditions = "-map 0:v -map 0:v -s:v:1 80x60 -map 1:a -master_pl_name main.m3u8 -var_stream_map "
		cencKey    = "00112233445566778899aabbccddeeff"
	)
	for name, testCase := range map[string]struct {
		encodeArguments, inputArguments, outputArguments string
		hasWindowsText                                   bool
	}{
		"TS":               {encodeArguments: "-sn main.m3u8"},
		"fMP4":             {encodeArguments: "-sn -hls_segment_type fmp4 main.m3u8"},
		"single-file TS":   {encodeArguments: "-sn -hls_flags single_file main.m3u8"},
		"single-file fMP4": {encodeArguments: "-sn -hls_segment_type fmp4 -hls_flags single_file main.m3u8"},
		"AES-128":          {encodeArguments: "-sn -hls_key_info_file key.info main.m3u8"},
		"renditions and alternate audio": {
			encodeArguments: renditions + "v:0,agroup:a~v:1,agroup:a~a:0,agroup:a -hls_segment_type fmp4 -hls_segment_filename v%v/%d.m4s v%v/index.m3u8",
		},
		"CRLF and BOM": {encodeArguments: renditions + "v:0,agroup:a~v:1,agroup:a~a:0,agroup:a v%v.m3u8", hasWindowsText: true},
		"subtitles": {
			encodeArguments: "-map 0:v -map 1:a -map 2:s -c:s webvtt -master_pl_name main.m3u8 -var_stream_map v:0,a:0,s:0,sgroup:s v%v.m3u8",
			inputArguments:  "-strict experimental", outputArguments: "-map 0:s -c:s copy",
		},
		// ffmpeg's HLS reader cannot decrypt CENC, so the packets are compared as ciphertext.
		"CENC": {
			encodeArguments: "-sn -hls_segment_type fmp4 -hls_segment_options encryption_scheme=cenc-aes-ctr:encryption_key=" + cencKey + ":encryption_kid=" + cencKey + " main.m3u8",
			outputArguments: "-c copy",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := publishtest.WriteFiles(t, map[string]string{
				"key.info": "title.key\ntitle.key\n", "title.key": "0123456789abcdef",
				"input.vtt": "WEBVTT\n\n00:00.100 --> 00:00.900\nfirst\n\n00:01.100 --> 00:01.900\nsecond\n\n00:02.100 --> 00:02.900\nthird\n",
			})
			runFFmpeg(t, directory, encodeArguments+testCase.encodeArguments)
			expected := decodeFrames(t, directory, testCase.inputArguments+" -allowed_extensions ALL -i main.m3u8", testCase.outputArguments)
			if len(expected) <= videoFrameCount {
				t.Fatalf("the source has %d frames, expected more than %d", len(expected), videoFrameCount)
			}
			if testCase.hasWindowsText {
				convertToWindowsText(t, directory)
			}
			viewer, baseURL := startOrigin(t, directory).startViewer(t)
			frames := decodeFrames(t, t.TempDir(), testCase.inputArguments+" -i "+viewer.FormatEntryURL(baseURL), testCase.outputArguments)
			if !slices.Equal(frames, expected) {
				t.Errorf("the %d frames through the peer differ from the %d of the source", len(frames), len(expected))
			}
		})
	}
}

func convertToWindowsText(t *testing.T, directory string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.m3u8"))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o644))
	}
}
