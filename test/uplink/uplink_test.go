package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// forger sends what a lying downloader makes of echo. It is told the queueing delay of the
// uploader's uplink, which a real liar has to estimate.
type forger func(echo peerwire.Echo, queueDelay time.Duration, send func(peerwire.Echo))

// lyingConn passes each echo that a downloader sends to forge.
type lyingConn struct {
	peer.DatagramConn
	forge        forger
	uploaderHome *internet.Host
}

func (c lyingConn) SendDatagram(datagram []byte) {
	echo := testutil.Must(peerwire.DecodeDatagram(datagram)).(*peerwire.Echo)
	c.forge(*echo, c.uploaderHome.MeasureUplinkQueue(), func(forged peerwire.Echo) {
		c.DatagramConn.SendDatagram(protocol.AppendMessage(nil, 0, &forged))
	})
}

func sendHonestEcho(echo peerwire.Echo, _ time.Duration, send func(peerwire.Echo)) { send(echo) }

func forgeTimestamp(echo peerwire.Echo, queueDelay time.Duration, send func(peerwire.Echo)) {
	echo.ReceivedMicros -= uint32(queueDelay.Microseconds())
	send(echo)
}

func withholdDelayedEchoes(echo peerwire.Echo, queueDelay time.Duration, send func(peerwire.Echo)) {
	if queueDelay < 10*time.Millisecond {
		send(echo)
	}
}

// padRoundTrip holds each echo so that the round trip is constant for any queue up to padding.
func padRoundTrip(padding time.Duration) forger {
	return func(echo peerwire.Echo, queueDelay time.Duration, send func(peerwire.Echo)) {
		time.AfterFunc(padding-queueDelay, func() { send(echo) })
	}
}

var ordinaryAccess = workload.Access{RoundTrip: 10}

// The uplink has 10 Mbit/s and a queue of 300 ms.
func TestUploaderYieldsToItsHousehold(t *testing.T) {
	for name, testCase := range map[string]struct {
		downloaders []forger
		// maxDelayMillis limits the delay that the uploads add, and minMbps their rate on the idle uplink.
		maxDelayMillis int64
		minMbps        float64
	}{
		"one honest downloader":            {[]forger{sendHonestEcho}, 40, 7},
		"three honest downloaders":         {[]forger{sendHonestEcho, sendHonestEcho, sendHonestEcho}, 100, 7},
		"false timestamps":                 {[]forger{forgeTimestamp}, 40, 7},
		"false timestamps and honest ones": {[]forger{forgeTimestamp, sendHonestEcho, sendHonestEcho}, 100, 7},
		"false timestamps of two accounts": {[]forger{forgeTimestamp, forgeTimestamp}, 160, 7},
		"withheld echoes":                  {[]forger{withholdDelayedEchoes}, 160, 0},
		"padded echoes":                    {[]forger{padRoundTrip(400 * time.Millisecond)}, 40, 0},
		"padded echoes and honest ones":    {[]forger{padRoundTrip(100 * time.Millisecond), sendHonestEcho}, 100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, setup{queue: 300, streamMbps: 12, home: link{uploadMbps: 10, Access: ordinaryAccess}}, func(t *testing.T, n *network) {
				for _, forge := range testCase.downloaders {
					n.startDownloader(link{Access: ordinaryAccess}, func(conn peer.DatagramConn) (peer.Conn, error) {
						return lyingConn{conn, forge, n.home}, nil
					})
				}
				time.Sleep(15 * time.Second)
				var delay time.Duration
				idleMbps := n.measureUpload(func() { delay = n.measureHouseholdDelay(20 * time.Second) })
				stopHousehold := n.startHouseholdUpload()
				time.Sleep(5 * time.Second)
				yieldingMbps := n.measureUpload(func() { time.Sleep(15 * time.Second) })
				householdMbps := stopHousehold()
				t.Logf("idle uplink: %.1f Mbit/s, delay p95 %v; beside %.1f Mbit/s of the household: %.1f Mbit/s", idleMbps, delay, householdMbps, yieldingMbps)
				if idleMbps < testCase.minMbps || delay.Milliseconds() > testCase.maxDelayMillis || yieldingMbps > 1.5 {
					t.Errorf("expected at least %v Mbit/s with at most %d ms, and then at most 1.5 Mbit/s", testCase.minMbps, testCase.maxDelayMillis)
				}
			})
		})
	}
}

// Each downloader's own loads from the origin fill the queue of its downlink.
func TestNarrowDownlinksDoNotSlowTheUplink(t *testing.T) {
	for _, downloaderCount := range []int{1, 2} {
		t.Run(fmt.Sprint(downloaderCount), func(t *testing.T) {
			runNetwork(t, setup{queue: 50, streamMbps: 5, home: link{uploadMbps: 50, Access: ordinaryAccess}}, func(t *testing.T, n *network) {
				for range downloaderCount {
					n.startDownloader(link{downloadMbps: 12, Access: ordinaryAccess}, nil)
				}
				time.Sleep(30 * time.Second)
				mbps := n.measureUpload(func() { time.Sleep(40 * time.Second) })
				if t.Logf("%.1f Mbit/s", mbps); mbps < 0.95*5*float64(downloaderCount) {
					t.Error("expected 95% of each stream")
				}
			})
		})
	}
}

func TestJitterDoesNotSlowTheUplink(t *testing.T) {
	for _, downloaderCount := range []int{1, 3} {
		t.Run(fmt.Sprint(downloaderCount), func(t *testing.T) {
			access := workload.Access{RoundTrip: 20, Jitter: 10}
			runNetwork(t, setup{queue: 50, streamMbps: 12, home: link{uploadMbps: 10, Access: access}}, func(t *testing.T, n *network) {
				for range downloaderCount {
					n.startDownloader(link{Access: access}, nil)
				}
				time.Sleep(15 * time.Second)
				mbps := n.measureUpload(func() { time.Sleep(60 * time.Second) })
				if t.Logf("%.1f Mbit/s", mbps); mbps < 6 {
					t.Error("expected at least 6 Mbit/s")
				}
			})
		})
	}
}
