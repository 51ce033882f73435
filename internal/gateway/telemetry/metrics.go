// Package telemetry defines the metrics that the layers of a gateway share.
package telemetry

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/novellastream/chunkpay/protocol"
)

var (
	signalKindNames = map[protocol.SignalKind]string{
		protocol.SignalOffer: "offer", protocol.SignalAnswer: "answer", protocol.SignalDecline: "decline",
		protocol.SignalRelease: "release", protocol.SignalGone: "gone",
	}
	requestTypeNames = map[protocol.Type]string{
		protocol.TypeHello: "hello", protocol.TypeAnnounce: "announce", protocol.TypeFindPeers: "find_peers",
		protocol.TypeSignal: "signal", protocol.TypePong: "pong", protocol.TypeReport: "report", protocol.TypeIssueTicket: "issue_ticket",
		protocol.TypeOutcomes: "outcomes", protocol.TypePackedRedeem: "redeem", protocol.TypeIssueTitleTicket: "issue_ticket",
		protocol.TypeStartSession: "start_session", protocol.TypeOpen: "open", protocol.TypeRedeem: "redeem",
		protocol.TypeGetBalance: "get_balance", protocol.TypeSpend: "spend",
		protocol.TypeGetEntitlement: "get_entitlement", protocol.TypePurchase: "purchase", protocol.TypeRetireHandles: "retire_handles",
		protocol.TypeReleaseOpen: "release_open", protocol.TypeJoin: "join", protocol.TypeGetDirectory: "get_directory",
		protocol.TypeShortRedeem: "redeem", protocol.TypeGetPollTime: "get_poll_time",
		protocol.TypePackedReport: "report",
		protocol.TypeProof:        "proof",
	}
)

// Metrics holds the gateway's collectors. The labels of hot paths are resolved
// once, so that counting is one atomic addition.
type Metrics struct {
	factory promauto.Factory

	ReceivedFrames, SentFrames, Candidates prometheus.Counter
	DelayedJoins                           prometheus.Counter
	RefusedConnections                     prometheus.Counter
	FullHandshakes, ResumedHandshakes      prometheus.Counter
	Messages                               [256]prometheus.Counter
	Signals                                [protocol.SignalGone + 1]prometheus.Counter
	SealedLogins                           [sealOutcomeCount]prometheus.Counter
	UnprovenCloses                         prometheus.Counter
	Closes                                 *prometheus.CounterVec
	refusals                               *prometheus.CounterVec

	PeerBytes, OriginBytes, PlaySeconds, RebufferSeconds prometheus.Counter
	StartupSeconds                                       prometheus.Histogram
}

const MetricPrefix = "chunkpay_gateway_"

// NewMetrics registers the counters with registerer.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	m := &Metrics{factory: promauto.With(registerer)}
	newCounter := func(name, help string) prometheus.Counter {
		return m.factory.NewCounter(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help})
	}
	newVector := func(name, label, help string) *prometheus.CounterVec {
		return m.factory.NewCounterVec(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help}, []string{label})
	}

	frames := newVector("frames_total", "direction", "WebSocket frames.")
	m.ReceivedFrames, m.SentFrames = frames.WithLabelValues("received"), frames.WithLabelValues("sent")
	handshakes := newVector("handshakes_total", "kind", "TLS handshakes of WebSocket connections.")
	m.FullHandshakes, m.ResumedHandshakes = handshakes.WithLabelValues("full"), handshakes.WithLabelValues("resumed")
	m.DelayedJoins = newCounter("delayed_joins_total", "Joiners that were told to pair later, because of a surge.")
	m.Candidates = newCounter("candidates_total", "Uploaders returned by the tracker.")
	m.RefusedConnections = newCounter("refused_connections_total", "Connections closed before their handshake, at the connection limit or in overload.")
	m.refusals = newVector("refusals_total", "code", "Error messages sent to viewers.")

	m.UnprovenCloses = newCounter("unproven_closes_total", "Connections with a sealed login that ended before their proof.")
	sealedLogins := newVector("sealed_logins_total", "outcome", "Logins in upgrade requests.")
	for outcome, name := range sealOutcomeNames {
		m.SealedLogins[outcome] = sealedLogins.WithLabelValues(name)
	}

	messages := newVector("messages_total", "type", "Messages received from viewers.")
	for messageType := range m.Messages {
		name, isRequest := requestTypeNames[protocol.Type(messageType)]
		if !isRequest {
			name = "invalid"
		}
		m.Messages[messageType] = messages.WithLabelValues(name)
	}
	signals := newVector("signals_total", "kind", "Signals sent to viewers.")
	for kind, name := range signalKindNames {
		m.Signals[kind] = signals.WithLabelValues(name)
	}
	m.Closes = newVector("closes_total", "cause", "WebSocket connections that ended.")

	played := newVector("reported_bytes_total", "source", "Bytes that players report to have fetched.")
	m.PeerBytes, m.OriginBytes = played.WithLabelValues("peer"), played.WithLabelValues("origin")
	m.PlaySeconds = newCounter("reported_play_seconds_total", "Watch time that players report.")
	m.RebufferSeconds = newCounter("reported_rebuffer_seconds_total", "Stall time that players report.")
	m.StartupSeconds = m.factory.NewHistogram(prometheus.HistogramOpts{
		Name: MetricPrefix + "reported_startup_seconds", Help: "Start-up delay that players report.",
		Buckets: prometheus.ExponentialBuckets(0.125, 2, 8),
	})
	return m
}

// AddGauge exports the result of read, which is called on each scrape.
func (m *Metrics) AddGauge(name, help string, read func() int) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: MetricPrefix + name, Help: help}, func() float64 { return float64(read()) })
}

// CountRefusal counts one error message with code.
func (m *Metrics) CountRefusal(code protocol.Code) { m.refusals.WithLabelValues(code.String()).Inc() }

// RecordReport adds a player's report to the counters.
func (m *Metrics) RecordReport(report *protocol.Report) {
	m.PeerBytes.Add(float64(report.PeerKiB) * 1024)
	m.OriginBytes.Add(float64(report.OriginKiB) * 1024)
	m.PlaySeconds.Add(float64(report.PlayMillis) / 1000)
	m.RebufferSeconds.Add(float64(report.RebufferMillis) / 1000)
	if report.StartupMillis > 0 {
		m.StartupSeconds.Observe(float64(report.StartupMillis) / 1000)
	}
}
