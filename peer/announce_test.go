package peer

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestAnnouncementFollowsSettingsAndSuspension(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader := s.startUploader("uploader", 8, Config{})
		readAnnounce := func() (announce client.Announce) {
			time.Sleep(client.ExchangeInterval + maxAnnounceInterval)
			s.Update(func() { announce = s.Conns[len(s.Conns)-1].Announce })
			return announce
		}
		testutil.RequireEqual(t, "position", readAnnounce().Position, 7)
		testutil.RequireEqual(t, "initial SpareKbps", readAnnounce().SpareKbps, initialRate/1000)
		uploader.setUploadCap(0)
		testutil.RequireEqual(t, "SpareKbps without uploads", readAnnounce().SpareKbps, 0)
		uploader.Suspend()
		testutil.RequireEqual(t, "title after Suspend", readAnnounce().Title, "")
		uploader.Resume()
		testutil.RequireEqual(t, "title after Resume", readAnnounce().Title, uploader.Title().Name())
	})
}
