package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/novellastream/chunkpay/protocol"
)

// closeCause is the reason why a WebSocket ended.
type closeCause int

const (
	causeDisconnected closeCause = iota
	causeRefused
	causeIdle
	causeWriteFailed
	causeShutdown
	closeCauseCount
)

var (
	closeCauseNames = [closeCauseCount]string{"disconnected", "refused", "idle", "write_failed", "shutdown"}
	signalKindNames = map[protocol.SignalKind]string{
		protocol.SignalOffer: "offer", protocol.SignalAnswer: "answer", protocol.SignalDecline: "decline",
		protocol.SignalRelease: "release", protocol.SignalGone: "gone",
	}
	requestTypeNames = map[protocol.Type]string{
		protocol.TypeHello: "hello", protocol.TypeAnnounce: "announce", protocol.TypeFindPeers: "find_peers",
		protocol.TypeSignal: "signal", protocol.TypePong: "pong", protocol.TypeReport: "report", protocol.TypeIssueTicket: "issue_ticket",
		protocol.TypeOutcomes: "outcomes", protocol.TypePackedRedeem: "redeem",
		protocol.TypeStartSession: "start_session", protocol.TypeOpen: "open", protocol.TypeRedeem: "redeem",
		protocol.TypeGetBalance: "get_balance", protocol.TypeSpend: "spend",
		protocol.TypeGetEntitlement: "get_entitlement", protocol.TypePurchase: "purchase", protocol.TypeRetireHandles: "retire_handles",
		protocol.TypeReleaseOpen: "release_open", protocol.TypeJoin: "join",
	}
)

// metrics holds the gateway's collectors. The labels of hot paths are resolved
// once, so that counting is one atomic addition.
type metrics struct {
	factory promauto.Factory

	receivedFrames, sentFrames, candidates prometheus.Counter
	refusedConnections                     prometheus.Counter
	fullHandshakes, resumedHandshakes      prometheus.Counter
	messages                               [256]prometheus.Counter
	signals                                [protocol.SignalGone + 1]prometheus.Counter
	closes                                 [closeCauseCount]prometheus.Counter
	refusals                               *prometheus.CounterVec

	peerBytes, originBytes, playSeconds, rebufferSeconds prometheus.Counter
	startupSeconds                                       prometheus.Histogram
}

const metricPrefix = "chunkpay_gateway_"

func newMetrics(registerer prometheus.Registerer) *metrics {
	m := &metrics{factory: promauto.With(registerer)}
	newCounter := func(name, help string) prometheus.Counter {
		return m.factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	newVector := func(name, label, help string) *prometheus.CounterVec {
		return m.factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, []string{label})
	}

	frames := newVector("frames_total", "direction", "WebSocket frames.")
	m.receivedFrames, m.sentFrames = frames.WithLabelValues("received"), frames.WithLabelValues("sent")
	handshakes := newVector("handshakes_total", "kind", "TLS handshakes of WebSocket connections.")
	m.fullHandshakes, m.resumedHandshakes = handshakes.WithLabelValues("full"), handshakes.WithLabelValues("resumed")
	m.candidates = newCounter("candidates_total", "Uploaders returned by the tracker.")
	m.refusedConnections = newCounter("refused_connections_total", "Connections closed before their handshake, at the connection limit or in overload.")
	m.refusals = newVector("refusals_total", "code", "Error messages sent to viewers.")

	messages := newVector("messages_total", "type", "Messages received from viewers.")
	for messageType := range m.messages {
		name, isRequest := requestTypeNames[protocol.Type(messageType)]
		if !isRequest {
			name = "invalid"
		}
		m.messages[messageType] = messages.WithLabelValues(name)
	}
	signals := newVector("signals_total", "kind", "Signals sent to viewers.")
	for kind, name := range signalKindNames {
		m.signals[kind] = signals.WithLabelValues(name)
	}
	closes := newVector("closes_total", "cause", "WebSocket connections that ended.")
	for cause, name := range closeCauseNames {
		m.closes[cause] = closes.WithLabelValues(name)
	}

	played := newVector("reported_bytes_total", "source", "Bytes that players report to have fetched.")
	m.peerBytes, m.originBytes = played.WithLabelValues("peer"), played.WithLabelValues("origin")
	m.playSeconds = newCounter("reported_play_seconds_total", "Watch time that players report.")
	m.rebufferSeconds = newCounter("reported_rebuffer_seconds_total", "Stall time that players report.")
	m.startupSeconds = m.factory.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "reported_startup_seconds", Help: "Start-up delay that players report.",
		Buckets: prometheus.ExponentialBuckets(0.125, 2, 8),
	})
	return m
}

// addGauge exports the result of read, which is called on each scrape.
func (m *metrics) addGauge(name, help string, read func() int) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(read()) })
}

func (m *metrics) countRefusal(code protocol.Code) { m.refusals.WithLabelValues(code.String()).Inc() }

func (m *metrics) recordReport(report *protocol.Report) {
	m.peerBytes.Add(float64(report.PeerKiB) * 1024)
	m.originBytes.Add(float64(report.OriginKiB) * 1024)
	m.playSeconds.Add(float64(report.PlayMillis) / 1000)
	m.rebufferSeconds.Add(float64(report.RebufferMillis) / 1000)
	if report.StartupMillis > 0 {
		m.startupSeconds.Observe(float64(report.StartupMillis) / 1000)
	}
}
