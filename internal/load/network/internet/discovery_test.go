package internet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/protocol"
)

func TestHostLearnsOnlyWhatABrowserCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for kind, expected := range map[workload.NATKind]protocol.NATKind{
			workload.NATOpen: protocol.NATEndpointIndependent, workload.NATPortRestricted: protocol.NATEndpointIndependent,
			workload.NATSymmetric: protocol.NATSymmetric, workload.NATUDPBlocked: protocol.NATUnknown,
		} {
			host := &DiscoveringHost{Host: &Host{Profile: Profile{NAT: kind}}}
			testutil.RequireEqual(t, "reachability at the start", host.Reachability(), protocol.Reachability{})
			time.Sleep(ipv4DiscoveryDelay)
			testutil.RequireEqual(t, "kind after the discovery", host.Reachability().NAT, expected)
			for range blockedFailureCount {
				_, _ = host.recordResult(nil, errUnreachable)
			}
			testutil.RequireEqual(t, "blocked after failures", host.Reachability().NAT == protocol.NATBlocked, kind == workload.NATUDPBlocked)
		}
	})
}
