package playerpage_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/media/origin/playerpage"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

func createCluster(t *testing.T) *config.Cluster {
	t.Helper()
	cluster := config.NewCluster()
	cluster.ReplicaCount, cluster.Origin.Address = 1, "127.0.0.1:1"
	cluster.Brokers = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}
	cluster.Gateways = []config.Node{{ID: 1, Address: "127.0.0.1:4", AdminAddress: "127.0.0.1:5"}}
	if err := authority.CreateCluster(cluster, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestPageIsDisabledOutsideLoopback(t *testing.T) {
	cluster := createCluster(t)
	cluster.Gateways[0].Address = "gateway.example:443"
	if err := playerpage.Register(http.NewServeMux(), cluster, t.TempDir()); err == nil || !strings.Contains(err.Error(), "gateway.example") {
		t.Errorf("Register returned %v, expected an error that names the gateway", err)
	}
}

func TestOnlyLocalPageCanLogIn(t *testing.T) {
	cluster, mux := createCluster(t), http.NewServeMux()
	if err := playerpage.Register(mux, cluster, publishtest.WriteFiles(t, map[string]string{"index.html": "page"})); err != nil {
		t.Fatal(err)
	}
	verifier, err := cluster.LoadLoginVerifier(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for name, testCase := range map[string]struct {
		modify         func(*http.Request)
		expectedStatus int
	}{
		"local page":      {func(*http.Request) {}, 200},
		"remote client":   {func(r *http.Request) { r.RemoteAddr = "203.0.113.1:9" }, 403},
		"other host name": {func(r *http.Request) { r.Host = "rebound.example" }, 403},
		"other site":      {func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") }, 403},
	} {
		request := httptest.NewRequest(http.MethodPost, "http://localhost/player/login", strings.NewReader(`{"account": "alice"}`))
		request.RemoteAddr = "127.0.0.1:9"
		testCase.modify(request)
		response := httptest.NewRecorder()
		if mux.ServeHTTP(response, request); response.Code != testCase.expectedStatus {
			t.Errorf("%s: status %d %q, expected %d", name, response.Code, response.Body, testCase.expectedStatus)
		}
		var login struct{ Token string }
		if json.Unmarshal(response.Body.Bytes(), &login) == nil {
			if claims, failure := verifier.VerifyToken(login.Token); failure != nil || claims.Subject != "alice" {
				t.Errorf("%s: token has claims %+v and failure %v, expected the subject alice", name, claims, failure)
			}
		}
	}
}

func TestPageIsServedOrExplained(t *testing.T) {
	// Whether this binary embeds a page depends on what ran before its build.
	withoutDirectory := "scripts/install.sh"
	if _, err := os.Stat("built/index.html"); err == nil {
		withoutDirectory = "<title>chunkpay player</title>"
	}
	for directory, expected := range map[string]string{
		publishtest.WriteFiles(t, map[string]string{"index.html": "page in the directory"}): "page in the directory",
		"missing": withoutDirectory,
	} {
		mux := http.NewServeMux()
		if err := playerpage.Register(mux, createCluster(t), directory); err != nil {
			t.Fatal(err)
		}
		request, response := httptest.NewRequest(http.MethodGet, "http://localhost/?account=alice", nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:9"
		if mux.ServeHTTP(response, request); !strings.Contains(response.Body.String(), expected) {
			t.Errorf("with directory %s, the page is %q, expected it to contain %q", directory, response.Body, expected)
		}
		if caching := response.Header().Get("Cache-Control"); response.Code == http.StatusOK && caching != "no-cache" {
			t.Errorf("Cache-Control is %q, expected no-cache", caching)
		}
	}
}
