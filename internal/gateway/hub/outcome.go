package hub

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// handleOutcomes passes valid outcomes to the tracker of v's title. Outside a swarm it drops
// them, since they may have waited for a frame while v left.
func (r *swarmRegistrar) handleOutcomes(v *viewer, message protocol.RawMessage) *protocol.Error {
	var storage [protocol.MaxOutcomes]protocol.Outcome
	report, decoder := protocol.Outcomes{Outcomes: storage[:0]}, codec.NewDecoder(message.Body())
	report.Transcode(&decoder)
	if refusal := protocol.ClassifyDecodeError(protocol.TypeOutcomes, decoder.Finish()); refusal != nil {
		return refusal
	}
	if r.syncMember(v); v.membership.Tracker != nil {
		r.hub.trackers.SendMessage(v.membership.Tracker, v.peer, message, false)
	}
	return nil
}
