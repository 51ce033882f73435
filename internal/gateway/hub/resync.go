package hub

import (
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/router"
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
	rank     uint8
	// searchableAt is when the titles that have moved are expected to have uploaders.
	searchableAt time.Duration
}

// startResync moves the viewers whose title has another tracker after the addition or removal of changed.
func (r *swarmRegistrar) startResync(changed router.Tracker) {
	r.hub.searches.lastTrackerChange = trackerChange{changed.BrokerID(), changed.Rank(), r.hub.now + earlyResyncDuration}
	var early, late []protocol.PeerID
	earlyCounts := make(map[string]int)
	for _, v := range r.hub.viewers.slots {
		if v == nil {
			continue
		}
		switch announce := &v.membership.Announce; {
		case announce.Title == "" || r.hub.trackers.SelectTitleTracker(announce.Title) == v.membership.Tracker:
		case announce.SpareKbps > 0 && earlyCounts[announce.Title] < earlyUploaderCount:
			earlyCounts[announce.Title]++
			early = append(early, v.peer)
		default:
			late = append(late, v.peer)
		}
	}
	r.resyncViewers(r.hub.trackers.GetEpoch(), append(early, late...), max((len(early)+len(late))/resyncStepCount, minResyncStepSize))
}

// resyncViewers moves stepSize of peers and schedules the rest, unless a later resync has begun.
func (r *swarmRegistrar) resyncViewers(epoch uint32, peers []protocol.PeerID, stepSize int) {
	if epoch != r.hub.trackers.GetEpoch() {
		return
	}
	for _, peer := range peers[:min(stepSize, len(peers))] {
		if v := r.hub.viewers.findViewer(peer); v != nil {
			r.syncMember(v)
		}
	}
	if stepSize < len(peers) {
		time.AfterFunc(resyncStepInterval, func() { r.hub.Update(func() { r.resyncViewers(epoch, peers[stepSize:], stepSize) }) })
	}
}
