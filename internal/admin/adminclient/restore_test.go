package adminclient

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/httpjson"
	"github.com/novellastream/chunkpay/internal/config"
)

func TestRestoredClientTakesNoAnswerFromAnEarlierRelease(t *testing.T) {
	restore := config.Restore{Generation: 1, ID: strings.Repeat("a", 32)}
	earlier := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpjson.WriteResponse(writer, "earlier", nil)
	}))
	defer earlier.Close()
	restored := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(admin.HeaderRestore, restore.String())
		httpjson.WriteResponse(writer, "restored", nil)
	}))
	defer restored.Close()
	for clientRestore, expected := range map[config.Restore]string{{}: "earlier", restore: "restored"} {
		client := &Client{
			RetryTimeout: time.Minute, addresses: []string{earlier.Listener.Addr().String(), restored.Listener.Addr().String()}, http: earlier.Client(),
			restore: clientRestore, getToken: func() (string, error) { return "token", nil },
		}
		if answer, err := Call[string](t.Context(), client, http.MethodPost, admin.PathAudit, nil); err != nil || *answer != expected {
			t.Errorf("a client of restore %v got %v, %v, expected the answer %q", clientRestore, answer, err, expected)
		}
	}
}
