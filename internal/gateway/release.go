package gateway

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A page that closes sends one last frame, and cannot act on a reply or a timer. The
// gateway does for it what it would have done, with no more authority than it had.

// cancellationDelay lets the protocol.RetireHandles of a payee arrive that left while a
// release was on its way to it.
const cancellationDelay = 3 * time.Second

// gatewayTag is the router's tag of a request that the gateway makes for an account.
const gatewayTag = 0

// requestKey identifies a request at the brokers, also after its viewer has left.
type requestKey struct {
	peer      protocol.PeerID
	requestID uint32
}

// handleReleaseOpen repeats an Open, whose commitments releaseOpened then releases.
func (h *hub) handleReleaseOpen(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.ReleaseOpen
	if refusal := message.Decode(&request); refusal != nil {
		return refusal
	}
	if len(request.Peers) == 0 {
		return protocol.Errorf(protocol.CodeNotFound, "the request names no peer for its %d chains", len(request.Open.Chains))
	}
	open := protocol.AppendMessage(nil, message.RequestID(), &request.Open)
	refusal := h.accounts.ChargeMessage(v.account, open)
	if refusal == nil {
		refusal = h.accounts.Charge(v.account, budget.SwarmResource, len(request.Peers))
	}
	if refusal == nil {
		refusal = h.forwardLedgerRequest(v, open)
	}
	if refusal == nil {
		h.releasedOpens[requestKey{v.peer, message.RequestID()}] = request.Peers
	}
	return refusal
}

// releaseOpened releases the commitments in reply, if it answers a protocol.ReleaseOpen of payer.
func (h *hub) releaseOpened(payer protocol.PeerID, reply protocol.RawMessage) {
	key := requestKey{payer, reply.RequestID()}
	payees, found := h.releasedOpens[key]
	delete(h.releasedOpens, key)
	var opened protocol.Opened
	if found && reply.Decode(&opened) == nil {
		h.releaseCommitments(payer, payees, opened.Results)
	}
}

// releaseCommitments sends the commitment of each result to the payee with the same index.
func (h *hub) releaseCommitments(payer protocol.PeerID, payees []protocol.PeerID, results []protocol.OpenResult) {
	for index, result := range results[:min(len(results), len(payees))] {
		if result.Code != protocol.CodeOK {
			continue
		}
		account := result.Commitment.Terms.Payer
		if tracker := h.trackers.SelectTracker(account[:]); tracker != nil {
			signal := protocol.Signal{Peer: payer, Account: account, Kind: protocol.SignalRelease, Payload: codec.Append(nil, &result.Commitment)}
			h.trackers.SendRelay(tracker, payees[index], &wire.Relay{Signal: signal})
		}
		h.scheduleCancellation(&result.Commitment)
	}
}

// cancelAfterLeaving schedules the cancellation of the chain that v releases, if v has left its swarm.
func (h *hub) cancelAfterLeaving(v *viewer, release *protocol.Signal) {
	var commitment payword.Commitment
	if v.membership.Announce.Title == "" && codec.Decode(release.Payload, &commitment) == nil {
		h.scheduleCancellation(&commitment)
	}
}

// scheduleCancellation arranges one attempt to finalize an unused chain as its payer. The
// ledger refuses that unless the payee has given the chain up.
func (h *hub) scheduleCancellation(commitment *payword.Commitment) {
	terms := commitment.Terms
	if terms.Chain.PayeeShard >= h.shardCount {
		return
	}
	redeem := protocol.AppendMessage(nil, 0, &protocol.Redeem{Shard: terms.Chain.PayeeShard, Redemptions: []payword.Redemption{
		{Terms: terms, Anchor: commitment.Anchor, Token: commitment.Anchor.Token, Final: true},
	}})
	time.AfterFunc(cancellationDelay, func() {
		h.update(func() {
			// After a refusal, the escrow waits for the seal.
			_ = h.submitForAccount(terms.Payer, terms.Chain.PayeeShard, redeem)
		})
	})
}

// submitForAccount sends a ledger request with gatewayTag, and charges account for it.
func (h *hub) submitForAccount(account payword.AccountID, shard uint16, message protocol.RawMessage) *protocol.Error {
	if h.closed {
		return protocol.Errorf(protocol.CodeUnavailable, "the gateway is stopping")
	}
	if refusal := h.accounts.ChargeMessage(h.accounts.FindAccount(account), message); refusal != nil {
		return refusal
	}
	return h.submitRequest(shard, account, message, gatewayTag)
}
