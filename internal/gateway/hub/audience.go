package hub

import (
	"iter"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/protocol"
)

// trackedAudience implements trackerclient.Audience.
type trackedAudience struct{ hub *Hub }

func (a trackedAudience) ListMemberships(firstSlot, stride int) iter.Seq2[protocol.PeerID, *trackerclient.Membership] {
	return func(yield func(protocol.PeerID, *trackerclient.Membership) bool) {
		slots := a.hub.viewers.slots
		for slot := firstSlot; slot < len(slots); slot += stride {
			if v := slots[slot]; v != nil && !yield(v.peer, &v.membership) {
				return
			}
		}
	}
}

func (a trackedAudience) SyncMembership(peer protocol.PeerID) {
	if v := a.hub.viewers.findViewer(peer); v != nil {
		a.hub.swarms.syncMember(v)
	}
}

func (a trackedAudience) Schedule(delay time.Duration, action func()) {
	if !a.hub.closed {
		time.AfterFunc(delay, func() { a.hub.Update(action) })
	}
}
