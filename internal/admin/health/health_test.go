package health

import (
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
)

func parseAt(seconds int64, text string) scrape {
	result := testutil.Must(parseScrape("host", strings.NewReader("# TYPE chunkpay_count counter\n# TYPE chunkpay_time histogram\n"+text+"\n")))
	for name, process := range result {
		result[name] = processMetrics{time.Unix(seconds, 0), process.values}
	}
	return result
}

func TestRatesIgnoreRestartedAndNewProcesses(t *testing.T) {
	before := parseAt(0, `chunkpay_count{process="1",code="a"} 10`+"\n"+`chunkpay_count{process="2",code="a"} 900`)
	after := parseAt(2, strings.Join([]string{
		`chunkpay_count{process="1",code="a"} 30`, `chunkpay_count{process="1",code="b"} 4`,
		`chunkpay_count{process="2",code="a"} 5`, `chunkpay_count{process="3",code="a"} 7000`,
	}, "\n"))
	testutil.RequireEqual(t, "rate", computeRates(before, after, 0).sumRates("chunkpay_count"), 12)
}

func TestLatencyIsShownAsABound(t *testing.T) {
	formatBuckets := func(fast, slow, total string) string {
		return `chunkpay_time_bucket{le="0.05"} ` + fast + "\n" + `chunkpay_time_bucket{le="1"} ` + slow + "\n" + `chunkpay_time_bucket{le="+Inf"} ` + total
	}
	for text, expected := range map[string]string{
		formatBuckets("0", "0", "0"): "–", formatBuckets("100", "100", "100"): "≤ 50 ms",
		formatBuckets("90", "100", "100"): "≤ 1,000 ms", formatBuckets("90", "90", "100"): "> 1,000 ms",
	} {
		var r Rates
		r.LatencyP99Seconds, r.LatencyIsAbove = computeRates(parseAt(0, formatBuckets("0", "0", "0")), parseAt(2, text), 0).findQuantileBound("chunkpay_time", 0.99)
		indicators := r.ListIndicators()
		testutil.RequireEqual(t, "latency", indicators[len(indicators)-1].Text, expected)
	}
}

func TestJudgementOfAServingCluster(t *testing.T) {
	unbalanced := new(admin.Audit)
	unbalanced.Violations = []string{"shard 1 differs"}
	for expected, change := range map[string]func(*Report, *observation, *auditOutcome){
		"ok: Everything is serving.":                        func(*Report, *observation, *auditOutcome) {},
		"critical: The audit is unbalanced.":                func(_ *Report, _ *observation, audit *auditOutcome) { audit.result = unbalanced },
		"warning: The ledger is slow":                       func(r *Report, _ *observation, _ *auditOutcome) { r.Rates.LedgerLatencyP99Seconds = new(0.5) },
		"warning: Requests are slow":                        func(r *Report, _ *observation, _ *auditOutcome) { r.Rates.LatencyP99Seconds = new(0.5) },
		"warning: 40 requests a second":                     func(r *Report, _ *observation, _ *auditOutcome) { r.Rates.overloadsPerSecond = 40 },
		"warning: Players stall for 2.0%":                   func(r *Report, _ *observation, _ *auditOutcome) { r.Rates.RebufferShare = new(0.02) },
		"critical: Payments have stopped on 1 of 2 shards.": func(_ *Report, o *observation, _ *auditOutcome) { o.status.Shards[1].Serving = false },
		"warning: A certificate of edge1 is about to expire": func(r *Report, o *observation, _ *auditOutcome) {
			o.gateways[0].certificates = []*x509.Certificate{{NotBefore: r.Time.AddDate(0, 0, -80), NotAfter: r.Time.AddDate(0, 0, 10)}}
		},
		"ok: Everything": func(r *Report, o *observation, _ *auditOutcome) {
			o.pool = &probe{certificates: []*x509.Certificate{{NotBefore: r.Time.AddDate(0, 0, -65), NotAfter: r.Time.AddDate(0, 0, 25)}}}
		},
		"warning: Above 90% of the connection limit": func(_ *Report, o *observation, _ *auditOutcome) {
			o.gateways[0].metrics["edge1"].values[series{name: "chunkpay_gateway_connections"}] = 95
		},
	} {
		values := map[series]float64{{name: viewersMetric}: 1, {name: "chunkpay_gateway_connection_limit"}: 100}
		o := &observation{
			status:   &admin.Status{Serving: true, Shards: []admin.ShardStatus{{Serving: true}, {Serving: true}}},
			gateways: []*probe{{name: "edge1", metrics: scrape{"edge1": {values: values}}}},
		}
		report, audit := &Report{Level: OK, Time: time.Now()}, &auditOutcome{result: new(admin.Audit)}
		audit.result.Balanced = true
		change(report, o, audit)
		if report.evaluateCluster(o, audit); !strings.HasPrefix(string(report.Level)+": "+report.Summary(), expected) {
			t.Errorf("the report is %s: %s, expected %s", report.Level, report.Summary(), expected)
		}
	}
}

func TestLossOfAZoneIsProjectedFromTheTightestResource(t *testing.T) {
	var hosts []*probe
	for index, zone := range []string{"a", "a", "b", "c"} {
		hosts = append(hosts, &probe{name: fmt.Sprint("edge", index), address: "host", zone: zone, metrics: parseAt(0, fmt.Sprintf(
			"# TYPE chunkpay_utilization_ratio gauge\nchunkpay_utilization_ratio{resource=\"cpu\"} %g\nchunkpay_utilization_ratio{resource=\"memory\"} 0.2", 0.35+0.1*float64(index)))})
	}
	report := &Report{Level: OK}
	report.checkHeadroom(config.RoleGateway, measureHeadroom(hosts, "cpu", "memory"), "")
	testutil.RequireEqual(t, "state", report.Components[0].State, "65% of CPU on edge3; without zone a, 100% of CPU")
	testutil.RequireEqual(t, "summary", report.Summary(), "The loss of zone a would not fit: the other gateways would need 100% of CPU.")
	testutil.RequireEqual(t, "a rolling restart may go on", report.IsSettled(), true)

	report, hosts[0].zone = &Report{Level: OK}, "d"
	report.checkHeadroom(config.RoleGateway, measureHeadroom(hosts, "cpu", "memory"), "")
	testutil.RequireEqual(t, "level with four zones", report.Level, OK)

	report = &Report{Level: OK}
	hosts[1].metrics = parseAt(0, "# TYPE chunkpay_utilization_ratio gauge\nchunkpay_utilization_ratio{resource=\"cpu\"} 0\n"+
		"# TYPE chunkpay_gateway_lacks_login_keys gauge\nchunkpay_gateway_lacks_login_keys 1")
	report.checkHeadroom(config.RoleGateway, measureHeadroom(hosts[1:], "cpu"), "")
	testutil.RequireEqual(t, "summary with a host without login keys", report.Summary(), "The loss of zone b would not fit: the other gateways would need 120% of CPU.")
}

func TestMissingBrokersAreNoReasonToAddOne(t *testing.T) {
	for _, isServing := range []bool{false, true} {
		report := &Report{Rates: Rates{LedgerLatencyP99Seconds: new(1.0), overloadsPerSecond: 100}}
		report.evaluateCluster(&observation{status: &admin.Status{Serving: isServing, Brokers: []admin.BrokerStatus{{ID: 1}}}}, nil)
		if text := fmt.Sprint(report.Problems); strings.Contains(text, "add broker") || strings.Contains(text, "add a broker") {
			t.Errorf("with a broker down, the problems are %s", text)
		}
	}
}

func TestPoolWithoutAHostListIsJudgedByItsPublicAddress(t *testing.T) {
	refused := errors.New("connection refused")
	for _, poolErr := range []error{nil, refused} {
		var report Report
		report.evaluateCluster(&observation{statusErr: refused, pool: &probe{err: poolErr}}, nil)
		testutil.RequireEqual(t, "an outage of the gateways is reported", strings.Contains(fmt.Sprint(report.Problems), "No gateway is serving"), poolErr != nil)
		testutil.RequireEqual(t, "the hosts are shown as not checked", strings.Contains(fmt.Sprint(report.Components), "only a broker can list"), poolErr == nil)
	}
}

func TestRSACertificateIsNamed(t *testing.T) {
	for _, algorithm := range []x509.PublicKeyAlgorithm{x509.RSA, x509.ECDSA} {
		var report Report
		report.checkCertificates(&observation{pool: &probe{certificates: []*x509.Certificate{{PublicKeyAlgorithm: algorithm}}}})
		testutil.RequireEqual(t, "a component names RSA", strings.Contains(fmt.Sprint(report.Components), "is RSA"), algorithm == x509.RSA)
	}
}

func TestPeerShareNamesTheTimeThatItCovers(t *testing.T) {
	testutil.RequireEqual(t, "label", Rates{ReportSeconds: 1.1}.ListIndicators()[1].Label, "Peer share, last 1 s")
	testutil.RequireEqual(t, "label", Rates{ReportSeconds: 61}.ListIndicators()[1].Label, "Peer share, last minute")
}

func TestTextFromANodeCannotControlTheTerminal(t *testing.T) {
	testutil.RequireEqual(t, "text", removeControlCharacters("not\x1b[2J\nready\n"), "not [2J ready")
}

func TestScrapesThatEndTogetherGiveNoFalseRate(t *testing.T) {
	before, after := parseAt(5, "chunkpay_count 1000"), parseAt(5, "chunkpay_count 1600")
	after["host"] = processMetrics{time.Unix(5, 10e6), after["host"].values}
	testutil.RequireEqual(t, "rate", computeRates(before, after, time.Second).sumRates("chunkpay_count"), 600)
}
