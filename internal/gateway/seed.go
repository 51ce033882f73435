package gateway

import (
	"math/rand/v2"

	"github.com/novellastream/chunkpay/protocol"
)

// handleFindSeedRange asks a tracker for a range to seed.
func (h *hub) handleFindSeedRange(v *viewer, message protocol.RawMessage) *protocol.Error {
	var offer protocol.FindSeedRange
	if refusal := message.Decode(&offer); refusal != nil {
		return refusal
	}
	if !v.peersEnabled {
		return protocol.NewError(protocol.CodeDisabled)
	}
	// Each tracker knows the demand of its own titles.
	var tracker *trackerLink
	if len(h.trackers) > 0 {
		tracker = h.trackers[rand.N(len(h.trackers))]
	}
	return h.forwardTrackerRequest(v, tracker, message, false)
}

// filterSeedRange returns reply, or an empty range if the login of v does not list its title.
func filterSeedRange(v *viewer, reply protocol.RawMessage) protocol.RawMessage {
	var assigned protocol.SeedRange
	if reply.Decode(&assigned) == nil && v.allowsTitle(assigned.Title) {
		return reply
	}
	return protocol.AppendMessage(nil, reply.RequestID(), &protocol.SeedRange{})
}
