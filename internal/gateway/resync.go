package gateway

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// When the available trackers change, the viewers move in resyncStepCount steps, so
	// that the announcements of all gateways do not delay a failover of the ledger.
	resyncStepCount    = 20
	resyncStepInterval = 50 * time.Millisecond
	minResyncStepSize  = 256
	// earlyUploaderCount uploaders of each title move before all other viewers, so that a
	// small swarm can be searched as soon as a large one.
	earlyUploaderCount = 4
	// earlyResyncDuration is the time that those take, as about 30% of a full gateway.
	earlyResyncDuration = 6 * resyncStepInterval
)

// trackerChange is the addition or removal of one broker's tracker.
type trackerChange struct {
	brokerID uint16
	// searchableAt is when the titles that have moved are expected to have uploaders.
	searchableAt time.Duration
}

// startResync moves the viewers whose title has another tracker after a change of that of brokerID.
func (h *hub) startResync(brokerID uint16) {
	h.lastTrackerChange = trackerChange{brokerID, h.now + earlyResyncDuration}
	var early, late []protocol.PeerID
	earlyCounts := make(map[string]int)
	for _, v := range h.viewers.slots {
		if v == nil {
			continue
		}
		switch announce := &v.membership.Announce; {
		case announce.Title == "" || h.trackers.SelectTitleTracker(announce.Title) == v.membership.Tracker:
		case announce.SpareKbps > 0 && earlyCounts[announce.Title] < earlyUploaderCount:
			earlyCounts[announce.Title]++
			early = append(early, v.peer)
		default:
			late = append(late, v.peer)
		}
	}
	h.resyncViewers(h.trackers.GetEpoch(), append(early, late...), max((len(early)+len(late))/resyncStepCount, minResyncStepSize))
}

// resyncViewers moves stepSize of peers and schedules the rest, unless a later resync has begun.
func (h *hub) resyncViewers(epoch uint32, peers []protocol.PeerID, stepSize int) {
	if epoch != h.trackers.GetEpoch() {
		return
	}
	for _, peer := range peers[:min(stepSize, len(peers))] {
		if v := h.viewers.findViewer(peer); v != nil {
			h.syncMember(v)
		}
	}
	if stepSize < len(peers) {
		time.AfterFunc(resyncStepInterval, func() { h.update(func() { h.resyncViewers(epoch, peers[stepSize:], stepSize) }) })
	}
}

// postponeFirstSearch reports whether reply gives a joiner no payee while its title is still
// moving to tracker. It then repeats the search after the next step, whereas the viewer
// would do so only seconds later.
func (h *hub) postponeFirstSearch(v *viewer, tracker *trackerclient.Link, search trackerclient.Request, reply protocol.RawMessage) bool {
	change := h.lastTrackerChange
	if findJoin(search) == nil || h.now >= change.searchableAt {
		return false
	}
	var peers protocol.Peers
	if reply.Decode(&peers) != nil || slices.ContainsFunc(peers.Candidates, holdsNext) {
		return false
	}
	if title := []byte(v.membership.Announce.Title); trackerclient.ComputeScore(title, change.brokerID) < trackerclient.ComputeScore(title, tracker.BrokerID()) {
		return false // The title has not moved.
	}
	// The search stays pending, which limits the timers of one viewer.
	v.pendingCount++
	time.AfterFunc(resyncStepInterval, func() {
		h.update(func() {
			if v := h.viewers.findViewer(search.Peer); v != nil {
				v.pendingCount--
				h.sendSearch(v, search)
			}
		})
	})
	return true
}
