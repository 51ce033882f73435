package gateway

import (
	"github.com/novellastream/chunkpay/protocol"
)

// handleFindSeedRange names a range to seed, if the viewer's login lists its title.
func (h *hub) handleFindSeedRange(v *viewer, message protocol.RawMessage) *protocol.Error {
	var offer protocol.FindSeedRange
	if refusal := message.Decode(&offer); refusal != nil {
		return refusal
	}
	if !v.peersEnabled {
		return protocol.NewError(protocol.CodeDisabled)
	}
	assigned := h.tracker.AssignSeedRange(&offer, h.now)
	if !v.allowsTitle(assigned.Title) {
		assigned = protocol.SeedRange{}
	}
	h.sendMessage(v, message.RequestID(), &assigned)
	return nil
}
