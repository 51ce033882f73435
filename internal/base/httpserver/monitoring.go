package httpserver

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// AddMonitoringRoutes adds /metrics, /healthz and /readyz to mux. The body of
// /readyz is the result of checkReadiness: its text, or its error with status 503.
func AddMonitoringRoutes(mux *http.ServeMux, metrics prometheus.Gatherer, checkReadiness func() (string, error)) {
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if text, err := checkReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(writer, text)
		}
	})
}
