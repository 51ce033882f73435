package httpsource_test

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

func TestReadRange(t *testing.T) {
	const content = "0123456789"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "signature=secret" || request.Header.Get("Cookie") != "a=b" {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		switch request.URL.Path {
		case "/title/a b?#%.ts":
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content))
		case "/title/ignores-range":
			_, _ = io.WriteString(writer, content)
		case "/title/truncated":
			writer.Header().Set("Content-Length", "10")
			_, _ = io.WriteString(writer, content[:2])
		case "/title/premium":
			writer.WriteHeader(http.StatusForbidden)
		case "/title/reset":
			panic(http.ErrAbortHandler)
		default:
			http.NotFound(writer, request)
		}
	}))
	defer server.Close()
	source, err := httpsource.New(server.Client(), server.URL+"/title?signature=secret", func(request *http.Request) { request.Header.Set("Cookie", "a=b") })
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		path        string
		offset      int64
		expected    string
		expectedErr error
	}{
		{"a b?#%.ts", 3, "3456", nil},
		{"a b?#%.ts", 8, "89", nil},
		{"ignores-range", 3, "3456", nil},
		{"truncated", 0, "", io.ErrUnexpectedEOF},
		{"premium", 0, "", manifest.ErrForbidden},
		{"missing", 0, "", fs.ErrNotExist},
		{"reset", 0, "", io.EOF},
	} {
		buffer := make([]byte, 4)
		size, err := source.ReadRange(t.Context(), testCase.path, testCase.offset, buffer)
		if string(buffer[:size]) != testCase.expected || !errors.Is(err, testCase.expectedErr) {
			t.Errorf("ReadRange(%q, %d) = (%q, %v), expected (%q, %v)", testCase.path, testCase.offset, buffer[:size], err, testCase.expected, testCase.expectedErr)
		}
		if err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("error %q contains the URL's signature", err)
		}
	}
}
