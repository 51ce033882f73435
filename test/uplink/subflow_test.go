package uplink

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/peer"
)

// With a loss of 0.1%, one saturated data channel carries 4.6 Mbit/s at a round trip of 80 ms, and 2.4 at 150 ms.
func TestSubflowsFillLossyPaths(t *testing.T) {
	const maxConnectionCount = 1 + peerwire.MaxSubflows
	for name, testCase := range map[string]struct {
		roundTrip    workload.Millis
		lossFraction float64
		// connectableCount is the number of the downloader's attempts that succeed.
		connectableCount, maxAttemptCount int32
		minMbps                           float64
	}{
		"80 ms":              {80, 0.001, maxConnectionCount, maxConnectionCount, 9},
		"150 ms":             {150, 0.001, maxConnectionCount, maxConnectionCount, 5},
		"subflows that fail": {80, 0.001, 1, maxConnectionCount, 3},
		"no loss":            {40, 0, maxConnectionCount, 1, 11},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, setup{queue: 50, streamMbps: 12, home: link{uploadMbps: 200, Access: ordinaryAccess}}, func(t *testing.T, n *network) {
				// The uploader's access link and the core have 30 ms of the round trip.
				access := workload.Access{RoundTrip: testCase.roundTrip - 30, LossFraction: testCase.lossFraction}
				var attemptCount atomic.Int32
				downloader := n.startDownloader(link{downloadMbps: 1000, Access: access}, func(conn peer.DatagramConn) (peer.Conn, error) {
					if attemptCount.Add(1) > testCase.connectableCount {
						return nil, errors.Join(errors.New("no route"), conn.Close())
					}
					return conn, nil
				})
				time.Sleep(15 * time.Second)
				mbps := n.measureUpload(func() { time.Sleep(time.Minute) })
				statistics := downloader.Statistics()
				t.Logf("%.1f Mbit/s, %d connection attempts, %d pairs", mbps, attemptCount.Load(), statistics.PairCount)
				if mbps < testCase.minMbps || attemptCount.Load() > testCase.maxAttemptCount || statistics.PairCount != 1 {
					t.Errorf("expected at least %v Mbit/s, at most %d attempts, and 1 pair", testCase.minMbps, testCase.maxAttemptCount)
				}
			})
		})
	}
}
