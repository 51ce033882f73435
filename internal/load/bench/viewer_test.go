package bench

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

func TestLingeringViewerAnnouncesAStoppedPosition(t *testing.T) {
	start := time.Now()
	session := &harness.Session{Upload: workload.UploadClass{CacheMiB: 256}}
	v := &viewer{session: session, spareKbps: 5000, position: 100, positionAt: start}
	stoppedAt := start.Add(10 * time.Second)
	expected := v.buildAnnouncement(stoppedAt)
	testutil.RequireEqual(t, "Position", expected.Position, 100+10*workload.ChunksPerSecond)
	testutil.RequireEqual(t, "ChunksPerMinute", expected.ChunksPerMinute, 60*workload.ChunksPerSecond)
	heldAhead := time.Duration(expected.HeldAhead) * time.Second / workload.ChunksPerSecond
	testutil.RequireEqual(t, "play time of HeldAhead", heldAhead, peer.DefaultReadAhead)

	v.stopPlayback(stoppedAt)
	expected.ChunksPerMinute = 0
	testutil.RequireEqual(t, "announcement", v.buildAnnouncement(stoppedAt.Add(30*time.Second)), expected)
}

func TestViewerServesItsEarlierTitleWithinThePeersLimits(t *testing.T) {
	for _, testCase := range []struct {
		name                      string
		elapsed                   time.Duration
		hasDownloader, isExpected bool
	}{
		{"it has no downloader at the change", time.Second, false, false},
		{"no downloader remains", protocol.MaxTicketLifetime / 2, false, false},
		{"a downloader remains", protocol.MaxTicketLifetime / 2, true, true},
		{"its ticket has expired", protocol.MaxTicketLifetime, true, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			// A Ticket that no client has received measures its age from the zero time.
			var issuedAt time.Time
			earlier, ticket := newSwarm("earlier"), new(client.Ticket)
			ticket.Ticket.ExpiresAt = int64(protocol.MaxTicketLifetime.Seconds())
			v := &viewer{swarm: newSwarm("next"), earlierSwarm: earlier, servesEarlierTitle: true, earlierTicket: ticket}
			if testCase.hasDownloader {
				// A closed pair needs no planner or client.
				v.uploads = []*pair{{downloader: &viewer{swarm: earlier}, isClosed: true}}
			}
			v.limitEarlierTitle(issuedAt.Add(testCase.elapsed))
			testutil.RequireEqual(t, "servesEarlierTitle", v.servesEarlierTitle, testCase.isExpected)
		})
	}
}
