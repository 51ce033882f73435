package process_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
)

func TestLeakedAdminConnectionsDoNotExhaustABroker(t *testing.T) {
	const fileLimit = 256
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 1, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount, settings.ReplicaCount = 1, 1 }})
	script := filepath.Join(t.TempDir(), "chunkpay")
	testutil.RequireNoError(t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", fileLimit, clustertest.BuildExecutable(t)), 0o700))
	h.restartInTurn(script, h.ListRole(config.RoleBroker))
	for index := range 2 * fileLimit {
		connection, err := tls.DialWithDialer(&net.Dialer{Timeout: 20 * time.Second}, "tcp", h.Config.Brokers[0].AdminAddress, h.viewerTLS)
		if err != nil {
			t.Fatalf("connection %d: %v", index, err)
		}
		t.Cleanup(func() { connection.Close() })
		testutil.Must(fmt.Fprint(connection, "GET /healthz HTTP/1.1\r\nHost: broker\r\n\r\n"))
	}
	h.requireOutput("deposit alice 5", true, "Credited")
	// An erasure makes the broker create new files.
	h.requireOutput("erase alice", true, "erased on every broker")
}
