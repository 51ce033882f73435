package adminserver

import (
	"net/http"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
)

// serveTargets lists the hosts of the gateway pool in the format of Prometheus's
// HTTP service discovery. Like /metrics, it needs no login.
func (s *Server) serveTargets(writer http.ResponseWriter, request *http.Request) {
	type targetGroup struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	groups := []targetGroup{}
	for _, host := range s.options.Backend.GetStatus(request.Context()).Gateways {
		if host.IsInPool() {
			groups = append(groups, targetGroup{[]string{host.AdminAddress}, map[string]string{"host": host.Name, "zone": host.Zone}})
		}
	}
	httpjson.WriteResponse(writer, groups, nil)
}
