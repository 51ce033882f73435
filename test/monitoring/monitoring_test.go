// Package monitoring_test checks the files in deploy/ and the status page
// against a running cluster.
package monitoring_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/bucket"
	"github.com/novellastream/chunkpay/protocol"
)

func readFile(path string) string { return string(testutil.Must(os.ReadFile("../../" + path))) }

func fetchText(httpClient *http.Client, url string) string {
	response := testutil.Must(httpClient.Get(url)) //nolint:bodyclose // The linter does not follow the result of Must.
	defer response.Body.Close()
	return string(testutil.Must(io.ReadAll(response.Body)))
}

func TestEveryAlertFiresAndHasARunbookStep(t *testing.T) {
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile("deploy/alerts.yml"), -1)
	if len(alerts) == 0 {
		t.Fatal("deploy/alerts.yml has no alert")
	}
	for _, alert := range alerts {
		if !strings.Contains(readFile("docs/what-do-i-do-when.md"), "### "+alert[1]+"\n") {
			t.Errorf("docs/what-do-i-do-when.md has no section %s", alert[1])
		}
		if !strings.Contains(readFile("deploy/alerts_test.yml"), "alertname: "+alert[1]+"\n        exp_alerts:") {
			t.Errorf("deploy/alerts_test.yml does not fire %s", alert[1])
		}
	}
	if output, err := exec.Command(publishtest.RequireProgram(t, "promtool"), "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

// connectViewer connects a viewer that reports a peer share of 75% and sends a
// message that the gateway refuses.
func connectViewer(t *testing.T, settings *config.Cluster) *client.Client {
	t.Helper()
	viewer := testutil.Must(client.New(client.Config{
		Directory: client.StaticGateways(settings.Gateways[0].Address),
		Login:     client.StaticLogin(testutil.Must(testutil.Must(settings.LoadLoginIssuer()).IssueToken("viewer", time.Hour, auth.Claims{}))),
		Dialer:    &client.TLSDialer{TLS: testutil.Must(settings.LoadViewerTLS())},
	}))
	t.Cleanup(viewer.Abort)
	viewer.Report(client.Report{PeerKiB: 300, OriginKiB: 100})
	if viewer.Call(t.Context(), &protocol.Welcome{}, &protocol.Welcome{}) == nil {
		t.Fatal("the gateway accepted a Welcome from a viewer")
	}
	return viewer
}

func TestMonitoringOfARunningCluster(t *testing.T) {
	running := clustertest.Start(t, cluster.Options{})
	settings := running.Config
	connectViewer(t, settings)

	t.Run("rules and dashboard use exported metrics", func(t *testing.T) {
		scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: testutil.Must(settings.LoadAdminTLS())}}
		testutil.Must(testutil.Must(adminclient.New(settings, "")).SetFrozen(t.Context(), []admin.Freeze{{Account: "viewer"}}))
		writer := testutil.Must(archive.OpenWriter(t.TempDir(), settings.ID, settings.ShardCount))
		defer writer.Close()
		store := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			t.Errorf("the mirror sent %s %s, expected no request", request.Method, request.URL)
		}))
		defer store.Close()
		t.Setenv("AWS_ENDPOINT_URL_S3", store.URL)
		t.Setenv("AWS_ACCESS_KEY_ID", "test")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
		mirror := testutil.Must(bucket.NewMirror(writer, testutil.Must(bucket.OpenStore("s3://backups/test")), bucket.WriterKey{}))
		backup := httptest.NewServer(writer.NewMonitoringHandler(mirror))
		defer backup.Close()
		exported := fetchText(backup.Client(), backup.URL+"/metrics")
		for _, node := range append(settings.Gateways, settings.Brokers...) {
			exported += fetchText(scraper, "https://"+node.AdminAddress+"/metrics")
		}
		for _, name := range regexp.MustCompile(`chunkpay_\w+`).FindAllString(readFile("deploy/alerts.yml")+readFile("deploy/grafana-dashboard.json"), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `\b`).MatchString(exported) {
				t.Errorf("no node exports %s", name)
			}
		}
	})
}
