package adminclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// startFileServer returns the client of a broker that refuses refusalCount requests for
// names, and then needs encodingTime for each.
func startFileServer(t *testing.T, refusalCount int64, encodingTime time.Duration) *FeedClient {
	var requestCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/names") || requestCount.Add(1) <= refusalCount {
			httpjson.WriteResponse(writer, nil, protocol.NewError(protocol.CodeNotLeader))
			return
		}
		time.Sleep(encodingTime)
		_, _ = io.WriteString(writer, "names") // The client reports a failure.
	}))
	t.Cleanup(server.Close)
	client := &Client{addresses: []string{server.Listener.Addr().String()}, http: server.Client(), getToken: func() (string, error) { return "token", nil }}
	return client.NewFeedClient()
}

func TestReadOfAFileOutlasts(t *testing.T) {
	for name, client := range map[string]*FeedClient{
		"an election":     startFileServer(t, 2, 0),
		"a slow encoding": startFileServer(t, 0, feedHeaderTimeout+200*time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			data, err := client.ReadNames(t.Context(), 0)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "file", string(data), "names")
		})
	}
}

func TestFilesOfAShardShareOneRetryTimeout(t *testing.T) {
	client := startFileServer(t, 1, 0)
	client.unavailableSince.Store(uint16(0), time.Now().Add(-fileRetryTimeout))
	if _, err := client.ReadNames(t.Context(), 0); !isUnavailable(err) {
		t.Errorf("ReadNames returned %v, expected code unavailable after one attempt", err)
	}
}
