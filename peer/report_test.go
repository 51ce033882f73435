package peer

import (
	"context"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// relayedTransport offers connections that say that they use TURN.
type relayedTransport struct{ pipeTransport }

type relayedConn struct{ Conn }

func (relayedConn) UsesTURN() bool { return true }

func (t relayedTransport) Offer(ctx context.Context) ([]byte, func([]byte) (Conn, error), error) {
	offer, connect, err := t.pipeTransport.Offer(ctx)
	return offer, func(answer []byte) (Conn, error) {
		conn, err := connect(answer)
		return relayedConn{conn}, err
	}, err
}

// closeAndSumReports returns the sum of the reports that the gateway has received from v.
func (v *viewer) closeAndSumReports() (sum client.Report) {
	v.closePeer()
	time.Sleep(time.Second)
	var frames []fakeservice.Frame
	v.swarm.Update(func() { frames = v.swarm.Frames })
	for _, frame := range frames {
		for _, message := range frame.Messages {
			report := new(protocol.PackedReport)
			if frame.Account == fakeservice.DeriveAccount(v.name) && message.Decode(report) == nil {
				sum.Add((*client.Report)(report))
			}
		}
	}
	return sum
}

func TestReportHasTheRouteOfEachPeerByte(t *testing.T) {
	for name, testCase := range map[string]struct{ isLocal, isRelayed bool }{
		"external": {}, "local": {isLocal: true}, "relayed within one network": {isLocal: true, isRelayed: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				config, expected := Config{Platform: protocol.PlatformWatch}, client.Report{Platform: protocol.PlatformWatch, RebufferMillis: 1}
				if testCase.isLocal {
					s.setNetwork("uploader", 1, protocol.PolicyPrefer)
					s.setNetwork("downloader", 1, protocol.PolicyPrefer)
				}
				if testCase.isRelayed {
					config.Transports = []Transport{relayedTransport{pipeTransport{swarm: s}}}
				}
				s.startUploader("uploader", heldCount, Config{})
				downloader := s.startViewer("downloader", config)
				downloader.waitForPeerChunks(0, protocol.ProofChunkCount)
				downloader.ReportPlayback(client.Report{RebufferMillis: 1}) // A stall is worth a last frame.
				report, statistics := downloader.closeAndSumReports(), downloader.Statistics()
				expected.PeerKiB, expected.OriginKiB = uint32(statistics.PeerBytes>>10), uint32(statistics.OriginBytes>>10)
				switch {
				case testCase.isRelayed:
					expected.TURNKiB, expected.TURNPairCount = expected.PeerKiB, 1
				case testCase.isLocal:
					expected.LocalKiB, expected.DirectPairCount = expected.PeerKiB, 1
				default:
					expected.DirectPairCount = 1
				}
				testutil.RequireEqual(t, "sum of the reports", report, expected)
			})
		})
	}
}

func TestReportCountsAFailedOfferButNotAWithdrawnOne(t *testing.T) {
	for playTime, expectedCount := range map[time.Duration]uint32{2 * time.Second: 0, 12 * time.Second: 1} {
		t.Run(playTime.String(), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				s.startUploader("uploader", heldCount, Config{})
				downloader := s.startViewer("downloader", s.buildNATConfig(protocol.Reachability{}, true))
				downloader.startSlowPlayback(1)
				for downloader.Statistics().OfferCount == 0 {
					time.Sleep(tickInterval)
				}
				time.Sleep(playTime)
				downloader.ReportPlayback(client.Report{RebufferMillis: 1})
				testutil.RequireEqual(t, "FailedPairCount", downloader.closeAndSumReports().FailedPairCount, expectedCount)
			})
		})
	}
}

func TestViewerWithoutPeersReportsItsPlaybackWhenItCloses(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		alone := s.startViewer("alone", Config{Settings: Settings{OriginOnly: true}})
		alone.playChunks(0, 4)
		time.Sleep(time.Second)
		frameCount := alone.Client().Stats().FramesSent
		alone.ReportPlayback(client.Report{PlayMillis: 1000, StallCount: 1})
		time.Sleep(40 * time.Second)
		testutil.RequireEqual(t, "frames while playing", alone.Client().Stats().FramesSent, frameCount)
		report := alone.closeAndSumReports()
		expected := client.Report{PlayMillis: 1000, StallCount: 1, OriginKiB: uint32(alone.Statistics().OriginBytes >> 10)}
		testutil.RequireEqual(t, "sum of the reports", report, expected)
		testutil.RequireEqual(t, "frames in all", alone.Client().Stats().FramesSent, frameCount+1)
		if report.OriginKiB < 4*manifest.ChunkSize>>10 {
			t.Errorf("OriginKiB is %d, expected at least 4 chunks", report.OriginKiB)
		}
	})
}
