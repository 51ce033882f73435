// Package statuspage serves the reports of package health as a live, read-only page.
package statuspage

import (
	"context"
	"embed"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/health"
	"github.com/novellastream/chunkpay/internal/base/sleep"
)

const (
	pollInterval = 2 * time.Second
	// historyLength is the time that the plots cover.
	historyLength = 5 * time.Minute
	// The audit is repeated only while someone looks, and sooner after a failure.
	auditInterval      = 5 * time.Minute
	auditRetryInterval = 10 * time.Second
	auditTimeout       = 30 * time.Second
)

//go:embed page.html page.css page.js
var files embed.FS

var pageTemplate = template.Must(template.New("page.html").Funcs(template.FuncMap{"splitCode": splitCode}).ParseFS(files, "page.html"))

// Page is an http.Handler. It has no login, so it answers only requests that
// name it by IP address or as localhost, which rules out DNS rebinding.
type Page struct {
	monitor *health.Monitor
	mux     *http.ServeMux
	// isViewed is set by each request, and cleared by each audit.
	isViewed atomic.Bool

	mutex  sync.Mutex
	report *health.Report
	// observeErr is the failure of the last observation, which leaves report as it was.
	observeErr error
	history    []sample
}

// New returns a page that shows nothing new until Run is called.
func New(monitor *health.Monitor) *Page {
	p := &Page{monitor: monitor, mux: http.NewServeMux()}
	p.isViewed.Store(true)
	for pattern, name := range map[string]string{"GET /{$}": "page.html", "GET /content": "content"} {
		p.mux.HandleFunc(pattern, func(writer http.ResponseWriter, _ *http.Request) {
			p.isViewed.Store(true)
			writer.Header().Set("Content-Type", "text/html; charset=utf-8")
			// An error means that the browser has disconnected.
			_ = pageTemplate.ExecuteTemplate(writer, name, p.buildView())
		})
	}
	p.mux.Handle("GET /page.css", http.FileServerFS(files))
	p.mux.Handle("GET /page.js", http.FileServerFS(files))
	return p
}

func (p *Page) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if host := (&url.URL{Host: request.Host}).Hostname(); host != "localhost" && net.ParseIP(host) == nil {
		http.Error(writer, fmt.Sprintf("host %q is not localhost or an IP address", request.Host), http.StatusForbidden)
		return
	}
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
	writer.Header().Set("Cache-Control", "no-store")
	p.mux.ServeHTTP(writer, request)
}

// Run observes the cluster until ctx ends, whether or not anyone looks, so that the
// first view has current rates and their history.
func (p *Page) Run(ctx context.Context) {
	var audits sync.WaitGroup
	defer audits.Wait()
	audits.Go(func() { p.repeatAudit(ctx) })
	for ctx.Err() == nil {
		startTime := time.Now()
		p.recordReport(p.monitor.Observe(ctx))
		_ = sleep.Until(ctx, startTime.Add(pollInterval)) // The loop checks ctx.
	}
}

func (p *Page) repeatAudit(ctx context.Context) {
	for delay := time.Duration(0); sleep.For(ctx, delay) == nil; {
		if delay = pollInterval; p.isViewed.Swap(false) {
			audit, cancel := context.WithTimeout(ctx, auditTimeout)
			if delay = auditInterval; p.monitor.RunAudit(audit) != nil {
				delay = auditRetryInterval
			}
			cancel()
		}
	}
}

func (p *Page) recordReport(report *health.Report, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.observeErr = err; err != nil {
		return
	}
	// Round(0) selects the wall clock, which unlike the monotonic one counts a suspension.
	p.report, p.history = report, append(p.history, sample{report.Time.Round(0), report.Rates.ListIndicators()})
	for report.Time.Sub(p.history[0].time) > historyLength {
		p.history = p.history[1:]
	}
}
