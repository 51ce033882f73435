package watch_test

import (
	"cmp"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
)

// readFiles returns the content of each file under directory, by its path.
func readFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(testutil.Must(os.ReadFile(filepath.Join(directory, path))))
		}
		return err
	}))
	return files
}

// listVideoHashes returns the hashes of the video frames that ffmpeg decodes before it ends or fails.
func listVideoHashes(t *testing.T, form packagedForm, entryURL string) map[string]bool {
	arguments := "-strict experimental -allowed_extensions ALL " + form.inputArguments + " -i " + entryURL + " -map 0:v " + form.outputArguments + " -f framemd5 -"
	output, _ := buildFFmpegCommand(t, arguments).Output() // It fails if the viewer refuses every segment.
	hashes := map[string]bool{}
	for line := range strings.Lines(string(output)) {
		if fields := strings.Split(line, ","); line[0] != '#' {
			hashes[strings.TrimSpace(fields[5])] = true
		}
	}
	return hashes
}

// The forger has packaged another video in the same form. It answers an unknown path with the largest of those files.
func TestNoPackagedFormPlaysAForgedFrame(t *testing.T) {
	titleSource, forgedSource := encodeSource(t, "testsrc2", 440), encodeSource(t, "testsrc", 880)
	for name, form := range packagedForms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var served atomic.Pointer[map[string]string]
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				content, found := (*served.Load())[strings.TrimPrefix(request.URL.Path, "/title/")]
				if !found {
					content = (*served.Load())[""]
				}
				http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content))
			}))
			t.Cleanup(server.Close)
			cdnURL, key := server.URL+"/title/", map[string]string{"k.key": "0123456789abcdef"}
			titleDirectory, forgedDirectory := publishtest.WriteFiles(t, key), publishtest.WriteFiles(t, key)
			form.run(t, titleSource, titleDirectory, cdnURL)
			form.run(t, forgedSource, forgedDirectory, cdnURL)
			publication := publishtest.Sign(t, titleDirectory, "title", publish.Options{})
			title, forged := readFiles(t, titleDirectory), readFiles(t, forgedDirectory)
			var largest string
			for _, content := range forged {
				if len(content) > len(largest) {
					largest = content
				}
			}
			forged[""] = largest
			forgedMedia := maps.Clone(forged)
			for path, content := range title {
				if strings.HasPrefix(path, "chunkpay.") {
					forged[path], forgedMedia[path] = content, content
				} else if playlist.IsPath(path) {
					forgedMedia[path] = content
				}
			}
			served.Store(&forged)
			if entry := publication.Entries[0]; !form.isUndecodable && len(listVideoHashes(t, form, cdnURL+entry)) == 0 {
				t.Fatalf("%s: the forged video does not play without the viewer", entry)
			}
			for _, files := range []map[string]string{forged, forgedMedia} {
				served.Store(&files)
				// The viewer repeats a request before it refuses the response, so the checks run concurrently.
				var group sync.WaitGroup
				for _, entry := range publication.Entries {
					for _, stitching := range []*watch.Stitching{nil, {PlaylistURL: cdnURL + entry}} {
						fixture := newFixture(t, cdnURL)
						fixture.options.Stitching = stitching
						_, baseURL := fixture.startViewer(t)
						group.Go(func() {
							if hashes := listVideoHashes(t, form, baseURL+"/"+entry); len(hashes) > 0 {
								t.Errorf("%s (stitched: %t): ffmpeg decoded %d frames, but the CDN has none of the title", entry, stitching != nil, len(hashes))
							}
						})
						for path := range files {
							if path = cmp.Or(path, "unknown.m4s"); !playlist.IsPath(path) && !strings.HasPrefix(path, "chunkpay.") {
								for _, byteRange := range []string{"", "bytes=0-99", "bytes=1000-"} {
									group.Go(func() { checkResponseBytes(t, baseURL+"/"+path, byteRange, title[path]) })
								}
							}
						}
					}
				}
				group.Wait()
			}
		})
	}
}

// checkResponseBytes fails the test if a response for fileURL has bytes that are not part of published.
func checkResponseBytes(t *testing.T, fileURL, byteRange, published string) {
	request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, fileURL, nil))
	request.Header.Set("Range", byteRange)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return // The viewer breaks the connection at a forged chunk that follows a verified one.
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode < http.StatusMultipleChoices && !strings.Contains(published, string(body)) {
		t.Errorf("%s with the range %q has %d forged bytes", fileURL, byteRange, len(body))
	}
}
