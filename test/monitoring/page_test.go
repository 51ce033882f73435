//go:build unix

package monitoring_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/novellastream/chunkpay/internal/admin/health"
	"github.com/novellastream/chunkpay/internal/admin/statuspage"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

var screenshotDirectory = flag.String("screenshots", "", "save each state of the status page in this `directory`")

const pageTimeout = time.Minute

// browser is Chromium at the width of a phone.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T, url string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(publishtest.RequireProgram(t, "chromium")),
		chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(pageTimeout))
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopAllocator)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	testutil.RequireNoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(360, 640), chromedp.Navigate(url)))
	return browser{t, ctx}
}

func (b browser) evaluate(expression string) string {
	return testutil.Must(chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")")))
}

// waitForText waits until the element that selector names is rendered with expected.
func (b browser) waitForText(selector, expected string) {
	b.t.Helper()
	defer func() {
		if b.t.Failed() {
			b.t.Log(b.evaluate("document.body.innerText"))
		}
	}()
	testutil.WaitUntil(b.t, pageTimeout, selector+" shows "+expected, func() bool {
		return strings.Contains(b.evaluate("document.querySelector('"+selector+":not([hidden])')?.innerText"), expected)
	})
	testutil.RequireEqual(b.t, "horizontal overflow", b.evaluate("document.documentElement.scrollWidth > innerWidth"), "false")
}

func (b browser) saveScreenshots(name string) {
	if *screenshotDirectory == "" {
		return
	}
	for _, width := range []int64{1100, 360} {
		testutil.RequireNoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 640)))
		image := testutil.Must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))
		testutil.RequireNoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), image, 0o644))
	}
}

// startCommand starts a chunkpay command that ends with the test, and returns its output.
func startCommand(t *testing.T, settings *config.Cluster, line string) (*os.Process, *bufio.Reader) {
	command := exec.Command(clustertest.BuildExecutable(t), append(strings.Fields(line), "--dir", settings.Directory)...)
	output := testutil.Must(command.StdoutPipe())
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // Both fail after a kill.
	return command.Process, bufio.NewReader(output)
}

func TestStatusPageAndCommandReportEachFailure(t *testing.T) {
	running := clustertest.Start(t, cluster.Options{Configure: func(settings *config.Cluster) { settings.ShardCount = 4 }})
	settings := running.Config
	server, output := startCommand(t, settings, "status --page 127.0.0.1:0")
	page := startBrowser(t, strings.TrimSpace(strings.TrimPrefix(testutil.Must(output.ReadString('\n')), "The status page is at")))
	requireProblem := func(name, expected string, expectSuccess bool) {
		t.Helper()
		page.waitForText("h1", expected)
		page.saveScreenshots(name)
		text, err := exec.Command(clustertest.BuildExecutable(t), "status", "--dir", settings.Directory).CombinedOutput()
		if !strings.Contains(string(text), expected) || (err == nil) != expectSuccess {
			t.Fatalf("chunkpay status: %v, expected success=%t with %q:\n%s", err, expectSuccess, expected, text)
		}
	}
	applyToNodes := func(action func(config.Identity) error, nodes ...config.Identity) {
		for _, node := range nodes {
			testutil.RequireNoError(t, action(node))
		}
	}

	page.waitForText("#requests", "0")
	viewer := connectViewer(t, settings)
	page.waitForText("#viewers", "1")
	page.waitForText("#peer-share", "75.0%")
	page.waitForText("#components", "balanced at")
	requireProblem("serving", "Everything is serving.", true)
	page.evaluate("scrollTo(0, 300)")

	applyToNodes(running.Kill, cluster.Origin)
	requireProblem("origin", "The origin does not answer.", false)
	testutil.RequireEqual(t, "scroll position is kept", page.evaluate("scrollY > 0"), "true")
	applyToNodes(running.Restart, cluster.Origin)
	viewer.Abort()

	applyToNodes(running.Pause, cluster.Broker(3))
	requireProblem("paused-broker", "No answer from broker-3.", true)
	page.waitForText("#problems", "one more reboot would stop every shard")
	applyToNodes(running.Kill, cluster.Broker(2))
	requireProblem("no-majority", "Payments have stopped on every shard.", false)
	applyToNodes(running.Kill, cluster.Broker(1))
	requireProblem("no-broker", "No broker answers.", false)
	applyToNodes(running.Resume, cluster.Broker(3))
	applyToNodes(running.Restart, cluster.Broker(1), cluster.Broker(2))
	page.waitForText("h1", "Everything is serving.")

	applyToNodes(running.Kill, cluster.Gateway(1))
	requireProblem("one-gateway", "No answer from gateway-1.", true)
	applyToNodes(running.Pause, cluster.Gateway(2))
	requireProblem("no-gateway", "No gateway is serving.", false)
	testutil.RequireEqual(t, "viewers without a gateway", page.evaluate("document.getElementById('viewers').innerText"), "–")
	applyToNodes(running.Resume, cluster.Gateway(2))
	applyToNodes(running.Restart, cluster.Gateway(1))

	// The page follows a change of the configuration.
	settings.Monitoring.BackupAddress = testutil.Must(running.ReserveAddresses(1))[0]
	testutil.RequireNoError(t, settings.Save())
	requireProblem("no-backup", "The backup does not answer.", true)
	startCommand(t, settings, "backup --follow --metrics "+settings.Monitoring.BackupAddress)
	page.waitForText("h1", "Everything is serving.")

	testutil.RequireNoError(t, server.Signal(syscall.SIGSTOP))
	page.waitForText("#stale", "This page is not current")
	page.saveScreenshots("stale")
	testutil.RequireNoError(t, server.Signal(syscall.SIGCONT))
	page.waitForText("#stale", "undefined")
	testutil.RequireNoError(t, server.Kill())
	page.waitForText("#stale", "does not answer")
}

func TestStatusNamesAnExpiredToken(t *testing.T) {
	settings := clustertest.Start(t, cluster.Options{}).Config
	token := testutil.Must(testutil.Must(settings.LoadAdminIssuer()).IssueToken("on-call", -time.Hour, auth.Claims{Roles: []auth.Role{auth.RoleOperator}}))
	report := testutil.Must((&health.Monitor{Directory: settings.Directory, Token: token}).Observe(t.Context()))
	testutil.RequireEqual(t, "summary", report.Summary(), "The admin token has expired, so the ledger cannot be checked.")
	advised := strings.Fields(strings.Split(report.Problems[0].Advice, "`")[1])
	if output, err := exec.Command(clustertest.BuildExecutable(t), append(advised[1:], "--dir", settings.Directory)...).CombinedOutput(); err != nil {
		t.Errorf("the advised command %v: %v\n%s", advised, err, output)
	}
}

func TestSelectedTextDoesNotHideAnOutage(t *testing.T) {
	var headline atomic.Value
	var requestCount atomic.Int64
	headline.Store("Everything is serving.")
	mux := http.NewServeMux()
	mux.Handle("/", statuspage.New(nil))
	mux.HandleFunc("/content", func(writer http.ResponseWriter, _ *http.Request) {
		// With this age, the content never becomes old enough to be replaced for that reason.
		fmt.Fprintf(writer, `<div id="content" data-age-ms="-3600000"><h1>%s</h1>%d</div>`, headline.Load(), requestCount.Add(1))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	page := startBrowser(t, server.URL)
	page.waitForText("h1", "Everything is serving.")
	page.evaluate("getSelection().selectAllChildren(document.querySelector('h1'))")
	selectedAtCount := requestCount.Load()
	testutil.WaitUntil(t, pageTimeout, "new figures have arrived", func() bool { return requestCount.Load() >= selectedAtCount+2 })
	testutil.RequireEqual(t, "selection", page.evaluate("getSelection()"), "Everything is serving.")
	headline.Store("No broker answers.")
	page.waitForText("h1", "No broker answers.")
}
