package httpsource_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// handlerTransport calls a handler without a socket, so that a test can use virtual time.
type handlerTransport struct{ http.HandlerFunc }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func newSource(titleURL string, handler http.HandlerFunc) *httpsource.Source {
	return testutil.Must(httpsource.New(&http.Client{Transport: handlerTransport{handler}}, titleURL, nil))
}

func readText(t *testing.T, source *httpsource.Source, offset int64, length int) string {
	buffer := make([]byte, length)
	size, err := source.ReadRange(t.Context(), "file", offset, buffer)
	if err != nil {
		t.Error(err)
	}
	return string(buffer[:size])
}

func TestTitleURLIsSentAsWritten(t *testing.T) {
	for written, expected := range map[string]string{
		"/acl=%2Fa%2f*~s=1//t?b=%7e&a": "/acl=%2Fa%2f*~s=1//t/file?b=%7e&a",
		"/a%2Fb é|/?c d":               "/a%2Fb%20%C3%A9%7C/file?c%20d",
	} {
		source := newSource("http://cdn.invalid"+written, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, request.URL.RequestURI())
		})
		testutil.RequireEqual(t, "request", readText(t, source, 0, 100), expected)
	}
}

func TestUnavailableOriginGetsFewRequests(t *testing.T) {
	const outage = 40 * time.Second
	serverClock := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for retryAfter, maxRequestCount := range map[string]int64{"": 50, "40": 4, serverClock.Add(outage).Format(http.TimeFormat): 4} {
		synctest.Test(t, func(t *testing.T) {
			var failureCount atomic.Int64
			start := time.Now()
			source := newSource("http://cdn.invalid/", func(writer http.ResponseWriter, _ *http.Request) {
				if time.Since(start) < outage {
					failureCount.Add(1)
					writer.Header().Set("Retry-After", retryAfter)
					writer.Header().Set("Date", serverClock.Format(http.TimeFormat))
					writer.WriteHeader(http.StatusTooManyRequests)
					time.Sleep(time.Millisecond)
				}
			})
			var readers sync.WaitGroup
			for range 4 {
				readers.Go(func() {
					for err := manifest.ErrUnavailable; errors.Is(err, manifest.ErrUnavailable); {
						_, err = source.ReadRange(t.Context(), "file", 0, make([]byte, 1))
					}
				})
			}
			readers.Wait()
			if elapsed := time.Since(start); failureCount.Load() > maxRequestCount || elapsed < outage || elapsed > outage+1100*time.Millisecond {
				t.Errorf("Retry-After %q: %d failed requests and recovery after %v, expected at most %d and about %v", retryAfter, failureCount.Load(), elapsed, maxRequestCount, outage)
			}
		})
	}
}

func TestOriginThatIgnoresRangeSendsEachFileOnce(t *testing.T) {
	const content = "0123456789abcdefghijklmnopqrstuv"
	var requestCount atomic.Int64
	source := newSource("http://cdn.invalid/", func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		_, _ = io.WriteString(writer, content)
	})
	source.SpoolDirectory = t.TempDir()
	defer source.Close()
	// As with every title, the first read is of the manifest.
	testutil.Must(source.ReadRange(t.Context(), manifest.RootPath, 0, make([]byte, 100)))
	var readers sync.WaitGroup
	for offset := 0; offset < len(content); offset += 5 {
		readers.Go(func() {
			if text, expected := readText(t, source, int64(offset), 5), content[offset:min(offset+5, len(content))]; text != expected {
				t.Errorf("range at %d is %q, expected %q", offset, text, expected)
			}
		})
	}
	readers.Wait()
	testutil.RequireEqual(t, "requests", requestCount.Load(), 2)
	// A repeated read may follow a corrupt response, so it must reach the origin.
	testutil.RequireEqual(t, "repeated range", readText(t, source, 5, 5), content[5:10])
	testutil.RequireEqual(t, "requests", requestCount.Load(), 3)
}

func TestShortPartialResponsesAreCompleted(t *testing.T) {
	const content = "0123456789"
	source := newSource("http://cdn.invalid/", func(writer http.ResponseWriter, request *http.Request) {
		var first int
		testutil.Must(fmt.Sscanf(request.Header.Get("Range"), "bytes=%d", &first))
		// This server sends only the aligned block of 3 bytes that holds the first byte.
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first/3*3, first/3*3+2))
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content))
	})
	testutil.RequireEqual(t, "range", readText(t, source, 1, 7), content[1:8])
	testutil.RequireEqual(t, "range past the end", readText(t, source, 4, 20), content[4:])
}

// An object store serves a file that was uploaded with Content-Encoding as it is, whatever the request accepts.
func TestFilesStoredWithGzipAreDecoded(t *testing.T) {
	content := strings.Repeat("0123456789", 100)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	testutil.Must(io.WriteString(compressor, content))
	testutil.RequireNoError(t, compressor.Close())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Encoding", "gzip")
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(compressed.Bytes()))
	}))
	defer server.Close()
	for _, offset := range []int{0, 3, compressed.Len() + 1} {
		source := testutil.Must(httpsource.New(server.Client(), server.URL, nil))
		testutil.RequireEqual(t, fmt.Sprint("range at ", offset), readText(t, source, int64(offset), 7), content[offset:offset+7])
	}
}

func TestStatus500IsTransientForFilesOfTheManifest(t *testing.T) {
	for path, expected := range map[string]bool{manifest.RootPath: true, manifest.PageDirectory + "/00": true, "0.ts": false} {
		source := newSource("http://cdn.invalid/", func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusInternalServerError)
		})
		_, err := source.ReadRange(t.Context(), path, 0, make([]byte, 1))
		testutil.RequireEqual(t, path+" is unavailable", errors.Is(err, manifest.ErrUnavailable), expected)
	}
}

func TestUnusableSpoolDirectoryDoesNotFailReads(t *testing.T) {
	const content = "0123456789"
	source := newSource("http://cdn.invalid/", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, content) })
	source.SpoolDirectory = filepath.Join(os.DevNull, "cache")
	defer source.Close()
	for offset := range int64(3) {
		testutil.RequireEqual(t, "range", readText(t, source, 3*offset, 3), content[3*offset:][:3])
	}
}

// hangingTransport answers with the name of the host, but for "first" only from recoversAt on.
type hangingTransport struct{ recoversAt time.Time }

func (h hangingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "first" && time.Now().Before(h.recoversAt) {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: 1, Body: io.NopCloser(strings.NewReader(request.URL.Host[:1]))}, nil
}

func TestHungHostDelaysOneReadAndReturnsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := testutil.Must(httpsource.New(&http.Client{Transport: hangingTransport{time.Now().Add(2 * time.Minute)}}, "http://first/", nil))
		source.Locate = func(string) []*url.URL {
			return []*url.URL{{Scheme: "http", Host: "first", Path: "/file"}, {Scheme: "http", Host: "second", Path: "/file"}}
		}
		failureCount, buffer := 0, make([]byte, 1)
		for range 150 {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			if _, err := source.ReadRange(ctx, "file", 0, buffer); err != nil {
				failureCount++
			}
			cancel()
			time.Sleep(time.Second)
		}
		testutil.RequireEqual(t, "reads that timed out", failureCount, 1)
		testutil.RequireEqual(t, "host of the last read", string(buffer), "f")
	})
}
