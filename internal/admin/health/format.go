package health

import (
	"fmt"
	"strconv"
)

// Indicator is one of Rates, prepared for display.
type Indicator struct {
	// Key is a stable identifier.
	Key, Label string
	// Value is nil if it is not known. Text is then a dash.
	Value *float64
	Text  string
}

// ListIndicators returns the same indicators, in the same order, for any rates.
func (r Rates) ListIndicators() []Indicator {
	build := func(key, label string, value *float64, format func(float64) string) Indicator {
		if value == nil {
			return Indicator{key, label, nil, "–"}
		}
		return Indicator{key, label, value, format(*value)}
	}
	buildLoad := func(key, label string, tightest *Utilization) Indicator {
		if tightest == nil {
			return build(key, label, nil, nil)
		}
		return Indicator{key, label, &tightest.Ratio, tightest.format()}
	}
	period := "minute"
	if r.ReportSeconds > 0 && r.ReportSeconds < reportWindow.Seconds() {
		period = fmt.Sprintf("%.0f s", max(r.ReportSeconds, 1))
	}
	return []Indicator{
		build("viewers", "Viewers", r.ViewerCount, formatNumber),
		build("peer-share", "Peer share, last "+period, r.PeerShare, func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }),
		build("requests", "Opens and redemptions a second", r.RequestsPerSecond, formatNumber),
		build("refusals", "Refusals a second", r.RefusalsPerSecond, formatNumber),
		build("tokens", "Tokens credited a second", r.TokensPerSecond, formatNumber),
		buildLoad("gateway-load", "Fullest gateway", r.GatewayHeadroom.Tightest),
		buildLoad("broker-load", "Fullest broker", r.BrokerHeadroom.Tightest),
		build("latency", "Latency at the gateways, p99", r.LatencyP99Seconds, func(seconds float64) string {
			if r.LatencyIsAbove {
				return "> " + formatNumber(1000*seconds) + " ms"
			}
			return "≤ " + formatNumber(1000*seconds) + " ms"
		}),
	}
}

// formatNumber groups thousands, and keeps one decimal of a small rate.
func formatNumber(value float64) string {
	if value < 10 && value != float64(int(value)) {
		return strconv.FormatFloat(value, 'f', 1, 64)
	}
	text := strconv.FormatFloat(value, 'f', 0, 64)
	for index := len(text) - 3; index > 0; index -= 3 {
		text = text[:index] + "," + text[index:]
	}
	return text
}
