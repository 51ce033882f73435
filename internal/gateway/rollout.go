package gateway

import "github.com/novellastream/chunkpay/internal/gateway/hoststate"

// applyHostState installs the latest rollout order.
func (h *hub) applyHostState(state hoststate.State) {
	if h.hostState = state; h.metadata != nil && h.updateRollout() {
		h.updateWelcomes(false)
	}
}

// updateRollout reports whether rolloutPercent has changed. It needs metadata.
func (h *hub) updateRollout() bool {
	previous := h.rolloutPercent
	h.rolloutPercent = min(h.metadata.RolloutPercent, h.hostState.FindRolloutLimit(h.metadata.Revision))
	return h.rolloutPercent != previous
}
