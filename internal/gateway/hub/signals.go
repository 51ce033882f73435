package hub

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// MaxSignalBacklog is the unsent output above which a viewer receives no signals.
// It is far below MaxQueuedBytes, so other viewers cannot get a slow one disconnected.
const MaxSignalBacklog = 2 * protocol.MaxFrameSize

// signalRelay passes signals between viewers and trackers. Its state is the signalLog of each viewer.
type signalRelay struct {
	hub *Hub
}

// handleSignal passes a signal, under the sender's authenticated identity, to a tracker,
// which passes it to the receiver's gateway. If any of them refuses it, the sender
// receives SignalGone, which does not reveal the cause.
func (r *signalRelay) handleSignal(v *viewer, message protocol.RawMessage) *protocol.Error {
	var relay wire.Relay
	signal, decoder := &relay.Signal, codec.NewDecoder(message.Body())
	signal.Transcode(&decoder)
	if refusal := protocol.ClassifyDecodeError(protocol.TypeSignal, decoder.Finish()); refusal != nil {
		return refusal
	}
	if signal.Kind < protocol.SignalOffer || signal.Kind >= protocol.SignalGone {
		return protocol.Errorf(protocol.CodeInvalidArgument, "signal kind is %d, expected %d to %d", signal.Kind, protocol.SignalOffer, protocol.SignalGone-1)
	}
	if signal.Kind != protocol.SignalRelease {
		v.awaitsGoneUntil = r.hub.now + signalLifetime
	}
	receiver := signal.Peer
	signal.Peer, signal.Account = v.peer, v.account.ID
	// Choosing by account spreads the signals of a popular title over all brokers.
	tracker := r.hub.trackers.SelectTracker(v.account.ID[:])
	admitted := tracker != nil && receiver != v.peer && receiver != wire.PayeeOfRelease
	var refusal *protocol.Error
	var title [protocol.MaxTitleLength]byte
	switch announce := &v.membership.Announce; {
	case !admitted:
	case signal.Kind == protocol.SignalOffer:
		// An offer starts new work, so it is the first thing that congestion refuses.
		if admitted = announce.Title != "" && !tracker.IsCongested(); admitted {
			refusal = r.hub.Accounts.Charge(v.account, budget.OfferResource, 1)
		}
		relay.Title, relay.Premium = append(title[:0], announce.Title...), announce.Premium
	case signal.Kind == protocol.SignalRelease:
		if _, admitted = findReleasePayee(signal); admitted {
			r.hub.releases.cancelAfterLeaving(v, signal)
		}
	default:
		admitted = v.signals.takeOffer(receiver)
	}
	if admitted && refusal == nil {
		if r.hub.trackers.SendRelay(tracker, receiver, &relay); signal.Kind == protocol.SignalOffer {
			v.unansweredOfferCount++
		}
	} else {
		r.sendSignal(v, &wire.BuildGone(receiver).Signal)
	}
	return refusal
}

// findReleasePayee reports whether signal carries a commitment of its sender, and to
// whom. The payee checks the signature.
func findReleasePayee(signal *protocol.Signal) (payee payword.AccountID, valid bool) {
	var commitment payword.Commitment
	valid = codec.Decode(signal.Payload, &commitment) == nil && commitment.Terms.Payer == signal.Account
	return commitment.Terms.Payee.Account, valid
}

// deliverSignal handles a signal that tracker has passed on.
func (r *signalRelay) deliverSignal(tracker *trackerclient.Link, receiver protocol.PeerID, relay *wire.Relay) {
	if receiver == wire.PayeeOfRelease {
		r.deliverToPayee(relay)
	} else if v := r.hub.viewers.findViewer(receiver); v != nil && r.admitSignal(v, relay) {
		if relay.Signal.Kind != protocol.SignalOffer && relay.Signal.Kind != protocol.SignalRelease {
			r.holdForOtherAnswers(v)
		}
		r.sendSignal(v, &relay.Signal)
	} else if relay.Signal.Kind != protocol.SignalGone {
		r.hub.trackers.SendRelay(tracker, relay.Signal.Peer, wire.BuildGone(receiver))
	}
}

// deliverToPayee passes a release to each connection of its payee. Only the gateways of that account scan their viewers.
func (r *signalRelay) deliverToPayee(relay *wire.Relay) {
	payee, _ := findReleasePayee(&relay.Signal)
	if relay.Signal.Kind != protocol.SignalRelease || !r.hub.Accounts.HasAccount(payee) {
		return
	}
	for _, v := range r.hub.viewers.slots {
		if v != nil && v.account != nil && v.account.ID == payee && r.admitSignal(v, relay) {
			r.sendSignal(v, &relay.Signal)
		}
	}
}

// holdForOtherAnswers precedes an answer to v. The answers to the offers of one frame return
// together, if they arrive within HoldTime of the first.
func (r *signalRelay) holdForOtherAnswers(v *viewer) {
	if v.unansweredOfferCount == 0 {
		return
	}
	if v.unansweredOfferCount--; v.output == nil {
		v.holdUntil = r.hub.now + r.hub.HoldTime
	}
}

// admitSignal applies the rules and the budget of the receiver.
func (r *signalRelay) admitSignal(receiver *viewer, relay *wire.Relay) bool {
	if !receiver.isLoggedIn() || r.hub.hasLoginExpired(receiver) || len(receiver.output)+receiver.link.CountQueuedBytes() > MaxSignalBacklog {
		return false
	}
	switch signal, announce := &relay.Signal, &receiver.membership.Announce; signal.Kind {
	case protocol.SignalOffer:
		if !receiver.locality.Policy.AllowsUpload() {
			return false
		}
		if announce.Title != string(relay.Title) || announce.Premium && !relay.Premium || !receiver.signals.admitSignal(signal, r.hub.now) {
			return false
		}
		if receiver.offeredAt == 0 {
			receiver.offeredAt = r.hub.now
		}
	case protocol.SignalRelease:
		payee, _ := findReleasePayee(signal)
		return payee == receiver.account.ID && receiver.signals.admitSignal(signal, r.hub.now)
	default:
		// Any other kind follows one signal of the receiver.
	}
	return true
}

// sendSignal is sendMessage without its allocations. It omits a protocol.SignalGone that v does not need.
func (r *signalRelay) sendSignal(v *viewer, signal *protocol.Signal) {
	r.hub.Metrics.Signals[min(signal.Kind, protocol.SignalGone)].Inc()
	if v.preferences.SilentReleases && signal.Kind == protocol.SignalGone && r.hub.now >= v.awaitsGoneUntil {
		return // It concerns a release, whose payer cancels the chain in any case.
	}
	encoder := codec.NewEncoder(protocol.BeginMessage(r.hub.outbox.beginOutput(v), protocol.TypeSignal, 0))
	signal.Transcode(&encoder)
	r.hub.outbox.commitOutput(v, protocol.FinishMessage(encoder.Buffer(), len(v.output)))
}
