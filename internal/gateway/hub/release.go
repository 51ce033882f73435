package hub

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A page that closes sends one last frame, and cannot act on a reply or a timer. So the gateway
// releases its unused commitments, using only requests that the page's account may make.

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

// releaser returns the unused commitments of viewers that have left.
type releaser struct {
	hub *Hub
	// releasedOpens holds the payees of each protocol.ReleaseOpen that the brokers have not answered.
	releasedOpens map[requestKey][]protocol.PeerID
}

// handleReleaseOpen repeats an Open, whose commitments releaseOpened then releases.
func (r *releaser) handleReleaseOpen(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.ReleaseOpen
	if refusal := message.Decode(&request); refusal != nil {
		return refusal
	}
	if len(request.Peers) == 0 {
		return protocol.Errorf(protocol.CodeNotFound, "the request names no peer for its %d chains", len(request.Open.Chains))
	}
	open := protocol.AppendMessage(nil, message.RequestID(), &request.Open)
	refusal := r.hub.Accounts.ChargeMessage(v.account, open)
	if refusal == nil {
		refusal = r.hub.Accounts.Charge(v.account, budget.SwarmResource, len(request.Peers))
	}
	if refusal == nil {
		refusal = r.hub.forwardLedgerRequest(v, open)
	}
	if refusal == nil {
		r.releasedOpens[requestKey{v.peer, message.RequestID()}] = request.Peers
	}
	return refusal
}

// releaseOpened releases the commitments in reply, if it answers a protocol.ReleaseOpen of payer.
func (r *releaser) releaseOpened(payer protocol.PeerID, reply protocol.RawMessage) {
	key := requestKey{payer, reply.RequestID()}
	payees, found := r.releasedOpens[key]
	delete(r.releasedOpens, key)
	var opened protocol.Opened
	if found && reply.Decode(&opened) == nil {
		r.releaseCommitments(payer, payees, opened.Results)
	}
}

// releaseCommitments sends the commitment of each result to the payee with the same index.
func (r *releaser) releaseCommitments(payer protocol.PeerID, payees []protocol.PeerID, results []protocol.OpenResult) {
	for index, result := range results[:min(len(results), len(payees))] {
		if result.Code != protocol.CodeOK {
			continue
		}
		r.sendRelease(payer, payees[index], &result.Commitment)
		r.scheduleCancellation(&result.Commitment)
	}
}

func (r *releaser) sendRelease(payer, payee protocol.PeerID, commitment *payword.Commitment) {
	account := commitment.Terms.Payer
	if tracker := r.hub.trackers.SelectTracker(account[:]); tracker != nil {
		signal := protocol.Signal{Peer: payer, Account: account, Kind: protocol.SignalRelease, Payload: codec.Append(nil, commitment)}
		r.hub.trackers.SendRelay(tracker, payee, &wire.Relay{Signal: signal})
	}
}

// recoveredReleaseDelays cover the reconnection of the viewers of a failed gateway, also under overload.
var recoveredReleaseDelays = [...]time.Duration{5 * time.Second, 20 * time.Second, 90 * time.Second}

// releaseRecovered releases the commitments of a join that another connection has made. If its
// gateway has failed, so have the peer IDs of the payees on it, so these releases go by account.
func (r *releaser) releaseRecovered(payer protocol.PeerID, results []protocol.OpenResult) {
	for _, delay := range recoveredReleaseDelays {
		time.AfterFunc(delay, func() {
			r.hub.Update(func() {
				for index := range results {
					if results[index].Code == protocol.CodeOK && !r.hub.closed {
						r.sendRelease(payer, wire.PayeeOfRelease, &results[index].Commitment)
					}
				}
			})
		})
	}
}

// cancelAfterLeaving schedules the cancellation of the chain that v releases, if v has left its swarm.
func (r *releaser) cancelAfterLeaving(v *viewer, release *protocol.Signal) {
	var commitment payword.Commitment
	if v.membership.Announce.Title == "" && codec.Decode(release.Payload, &commitment) == nil {
		r.scheduleCancellation(&commitment)
	}
}

// scheduleCancellation arranges one attempt to finalize an unused chain as its payer. The
// ledger refuses that unless the payee has given the chain up.
func (r *releaser) scheduleCancellation(commitment *payword.Commitment) {
	terms := commitment.Terms
	if terms.Chain.PayeeShard >= r.hub.ShardCount {
		return
	}
	redeem := protocol.AppendMessage(nil, 0, &protocol.Redeem{Shard: terms.Chain.PayeeShard, Redemptions: []payword.Redemption{
		{Terms: terms, Anchor: commitment.Anchor, Token: commitment.Anchor.Token, Final: true},
	}})
	time.AfterFunc(cancellationDelay, func() {
		r.hub.Update(func() {
			// After a refusal, the escrow waits for the seal.
			_ = r.hub.submitForAccount(terms.Payer, terms.Chain.PayeeShard, redeem)
		})
	})
}
