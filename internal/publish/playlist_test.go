package publish

import (
	"testing"

	"github.com/novellastream/chunkpay/manifest"
)

func FuzzParsePlaylist(f *testing.F) {
	f.Add("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",URI=\"a.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n")
	f.Add("#EXTM3U\n#EXT-X-MAP:URI=\"a\",BYTERANGE=\"1@0\"\n#EXTINF:2,\n#EXT-X-BYTERANGE:9@1\na\n#EXTINF:2,\n#EXT-X-BYTERANGE:9\na\n#EXT-X-ENDLIST")
	f.Fuzz(func(t *testing.T, text string) {
		file, err := parsePlaylistFile("directory/a.m3u8", []byte(text))
		if err != nil {
			return
		}
		if references, err := file.listMediaPlaylists(); err == nil {
			for _, reference := range references {
				if manifest.ValidatePath(reference.path) != nil || reference.kind == 0 {
					t.Fatalf("invalid reference %+v was accepted", reference)
				}
			}
		}
		if media, err := file.parseMediaPlaylist(); err == nil {
			for _, span := range append(media.segments, media.initSections...) {
				if manifest.ValidatePath(span.path) != nil || span.offset < 0 || span.size == 0 || span.start < 0 || span.duration < 0 {
					t.Fatalf("invalid span %+v was accepted", span)
				}
			}
		}
	})
}
