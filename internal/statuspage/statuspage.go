// Package statuspage serves a read-only page with a cluster's shards, viewers,
// peer share, latency and audit. It shows nothing about any one account.
package statuspage

import (
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
)

const (
	// The page queries the cluster on request, and at most this often.
	refreshInterval = 2 * time.Second
	auditInterval   = 5 * time.Minute

	scrapeTimeout = 2 * time.Second
	queryTimeout  = 10 * time.Second
	noValue       = "–"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Parse(pageText))

// view is the content of the page. Rates cover the time since the previous view.
type view struct {
	ClusterID                        string
	Time, AuditTime                  time.Time
	Status                           *admin.Status
	Audit                            *admin.Audit
	StatusErr, AuditErr              error
	ViewerCount                      int
	GatewayCount, GatewayUpCount     int
	PeerShare, TokenRate, LatencyP99 string
}

// Page is an http.Handler. It has no login, so it answers only requests that
// name it by IP address or as localhost, which rules out DNS rebinding.
type Page struct {
	cluster *config.Cluster
	admin   *adminclient.Client
	scraper *http.Client

	mutex             sync.Mutex
	view              view
	gateways, brokers interval
}

// New returns the page of cluster. The audit needs the operator or billing role.
func New(cluster *config.Cluster, client *adminclient.Client) (*Page, error) {
	tlsConfig, err := cluster.LoadAdminTLS()
	if err != nil {
		return nil, err
	}
	scraper := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	return &Page{cluster: cluster, admin: client, scraper: scraper}, nil
}

func (p *Page) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if host, _, _ := net.SplitHostPort(request.Host); host != "localhost" && net.ParseIP(host) == nil {
		http.Error(writer, fmt.Sprintf("host %q is not localhost or an IP address with a port", request.Host), http.StatusForbidden)
		return
	}
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:")
	// An error means that the browser has disconnected.
	_ = pageTemplate.Execute(writer, p.getView(request.Context()))
}

func (p *Page) getView(ctx context.Context) view {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.view.Time) < refreshInterval {
		return p.view
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
	defer cancel()
	v := &p.view
	v.ClusterID = p.cluster.ID
	p.updateMetrics(ctx)
	v.Status, v.StatusErr = p.admin.GetStatus(ctx)
	if v.StatusErr == nil && v.Status.Serving && (v.AuditErr != nil || time.Since(v.AuditTime) >= auditInterval) {
		v.AuditTime = time.Now()
		v.Audit, v.AuditErr = p.admin.RunAudit(ctx)
	}
	return p.view
}

func (p *Page) updateMetrics(ctx context.Context) {
	p.gateways = interval{p.gateways.after, scrapeNodes(ctx, p.scraper, p.cluster.Gateways)}
	p.brokers = interval{p.brokers.after, scrapeNodes(ctx, p.scraper, p.cluster.Brokers)}
	v := &p.view
	elapsed := time.Since(v.Time)
	v.Time, v.ViewerCount, v.GatewayUpCount, v.GatewayCount = time.Now(), 0, 0, len(p.cluster.Gateways)
	var peerBytes, originBytes float64
	for _, gateway := range p.gateways.after {
		if gateway != nil {
			v.GatewayUpCount++
			v.ViewerCount += int(gateway.getValue("chunkpay_gateway_viewers", ""))
			peerBytes += gateway.getValue("chunkpay_gateway_reported_bytes_total", "peer")
			originBytes += gateway.getValue("chunkpay_gateway_reported_bytes_total", "origin")
		}
	}
	v.PeerShare = formatValue("%.1f%%", 100*peerBytes/(peerBytes+originBytes))
	v.LatencyP99 = formatValue("≤ %.3g ms", 1000*p.brokers.findQuantileBound("chunkpay_broker_entry_latency_seconds", 0.99))
	v.TokenRate = noValue
	if p.brokers.before != nil {
		tokenCount := p.brokers.sumIncrease(func(m nodeMetrics) float64 { return m.getValue("chunkpay_broker_credited_tokens_total", "") })
		v.TokenRate = formatValue("%.0f", tokenCount/elapsed.Seconds())
	}
}

func formatValue(format string, value float64) string {
	if math.IsNaN(value) {
		return noValue
	}
	return fmt.Sprintf(format, value)
}
