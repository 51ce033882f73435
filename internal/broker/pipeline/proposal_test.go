package pipeline

import (
	"bytes"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// applyOperations applies one entry to the only shard of p.
func applyOperations(t *testing.T, p *Pipeline, operations ...op.Operation) {
	t.Helper()
	batch := ledger.NewBatch(1)
	for _, operation := range operations {
		batch.Append(operation)
	}
	testutil.RequireNoError(t, p.shards[0].Ledger.Apply(batch.Finish(time.Now(), ledger.DefaultTariff()), nil))
}

func TestOnlyANewShardGetsTheLatestVersionWhileAMemberIsAbsent(t *testing.T) {
	p := newOfflinePipeline(createCluster(t))
	next := newProposal(p)
	next.shard = p.shards[0]
	testutil.RequireEqual(t, "version of a new shard", next.selectVersion(), op.LatestVersion)
	applyOperations(t, p, &op.Tick{})
	testutil.RequireEqual(t, "version of a shard with an entry", next.selectVersion(), op.MinSupportedVersion)
}

func TestUndeclaredConnectionCannotDepositAtAnyVersion(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	for version := op.Version1; version <= op.LatestVersion; version++ {
		applyOperations(t, owner, &op.Upgrade{Version: version})
		batch := testutil.Must(parseBatch(&connection{pipeline: owner, kind: kindUndeclared}, encodeRequests(&op.Request{Operation: &op.Deposit{}})))
		if failure := decodeBatch(owner, batch, 0).requests[0].failure; failure == nil || failure.Reason != protocol.CodeForbidden {
			t.Errorf("a deposit at version %d has failure %v, expected %v", version, failure, protocol.CodeForbidden)
		}
	}
}

func TestNotFoundForAPayeeComesFromConfirmedState(t *testing.T) {
	owner, payee := newOfflinePipeline(createCluster(t)), payword.AccountID{1}
	redeem := &protocol.Redeem{Redemptions: []payword.Redemption{{Terms: payword.Terms{Payee: payword.Handle{Account: payee}}}}}
	p := decodeBatch(owner, testutil.Must(parseBatch(&connection{pipeline: owner}, encodeRequests(redeem))), 0)
	proposeRedeem(p, &p.requests[0])
	testutil.RequireEqual(t, "code from the local state", p.redeemResults[0].Code, protocol.CodeNotFound)
	testutil.RequireEqual(t, "need of a read index", p.needsReadIndex(), true)

	applyOperations(t, owner, &op.StartSession{Account: payee})
	testutil.RequireEqual(t, "failure", encodeRedeemed(newWorker(owner), p, &p.requests[0], nil, new(codec.NewEncoder(nil))), nil)
	testutil.RequireEqual(t, "code once the payee turns out to exist", p.redeemResults[0].Code, protocol.CodeUnavailable)
}

func TestUnconfirmedClockDatesNoBillingAndNoEntryBackwards(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	owner.Clock = clusterclock.New(func() time.Time { return time.Now().Add(-100 * 24 * time.Hour) })
	applyOperations(t, owner, &op.Tick{})
	p := newProposal(owner)
	p.shard = owner.shards[0]
	for _, operation := range []op.Operation{&op.ChargeBack{}, &op.Adjust{}, &op.LowerAllowance{}, &op.PayInvoice{}, &op.Erase{}} {
		p.requests = append(p.requests, request{handler: requestHandlers[op.TypeRequest]})
		p.addOperation(&p.requests[len(p.requests)-1], op.Request{Operation: operation})
	}
	p.buildEntry()
	for _, r := range p.requests {
		if r.failure == nil || r.failure.Reason != protocol.CodeUnavailable {
			t.Errorf("%s has failure %v, expected %v", r.definition.Name, r.failure, protocol.CodeUnavailable)
		}
	}
	testutil.RequireEqual(t, "age of the entry", time.Since(time.UnixMilli(testutil.Must(ledger.ReadEntryTime(p.entry)))).Round(time.Hour), 0)
}

func TestServingTimeCountsOnlyWhileAGatewayIsConnected(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	owner.AcceptGateways()
	now, gateway := time.Now().Add(time.Minute), &connection{kind: kindGateway, requestsTracker: true}
	owner.connections[&connection{kind: kindPrivileged}] = struct{}{}
	testutil.RequireEqual(t, "reachable with only a broker", owner.isReachableByViewers(now), false)
	owner.connections[gateway] = struct{}{}
	gateway.receivedAt.Store(int64(now.Sub(processStart)))
	testutil.RequireEqual(t, "reachable with a gateway", owner.isReachableByViewers(now.Add(time.Second)), true)
	testutil.RequireEqual(t, "reachable with a silent gateway", owner.isReachableByViewers(now.Add(2*maxGatewaySilence)), false)
}

func TestRepeatedWriteLeavesItsNoteOutOfTheLog(t *testing.T) {
	owner, account, reference := newOfflinePipeline(createCluster(t)), payword.AccountID{1}, op.Reference{1}
	for _, operation := range []op.Operation{
		&op.Deposit{Account: account, Reference: reference, Amount: 5, Class: payword.Cash, Disputable: true}, &op.ChargeBack{Account: account, Reference: reference},
		&op.SetBillAmount{Account: account, Name: []byte("personal")},
	} {
		for _, isFirst := range []bool{true, false} {
			p := newProposal(owner)
			p.shard, p.requests = owner.shards[0], []request{{handler: requestHandlers[op.TypeRequest]}}
			p.addOperation(&p.requests[0], op.Request{Operation: operation, Note: []byte("personal"), WriteID: op.WriteID{Group: reference}})
			p.buildEntry()
			testutil.RequireEqual(t, "note in the entry of "+operation.Definition().Name, bytes.Contains(p.entry, []byte("personal")), isFirst)
			testutil.RequireNoError(t, p.shard.Ledger.Apply(p.entry, nil))
		}
	}
}

func TestServingTimeStopsWhileNoViewerCanReachARunningGateway(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	owner.AcceptGateways()
	// The gateway sends its heartbeats throughout.
	now, gateway := time.Now(), &connection{kind: kindGateway, requestsTracker: true}
	owner.connections[gateway] = struct{}{}
	isReachableAfter := func(duration time.Duration) bool {
		now = now.Add(duration)
		gateway.receivedAt.Store(int64(now.Sub(processStart)))
		return owner.isReachableByViewers(now)
	}
	receiveRequest := func(sender *connection, message protocol.Message) {
		p := newProposal(owner)
		p.shard = owner.shards[0]
		p.batches = []*inboundBatch{{connection: sender, arrival: now, requests: encodeRequests(message)}}
		p.decode(owner.limits, now)
	}
	testutil.RequireEqual(t, "reachable after a long silence", isReachableAfter(2*maxViewerSilence), false)
	receiveRequest(gateway, &op.Request{Operation: &op.GetMetadata{}})
	receiveRequest(&connection{kind: kindPrivileged, trusted: true}, &protocol.GetBalance{})
	testutil.RequireEqual(t, "reachable after a request of a service", isReachableAfter(time.Second), false)
	receiveRequest(gateway, &protocol.GetBalance{})
	testutil.RequireEqual(t, "reachable after a request of a viewer", isReachableAfter(time.Second), true)
	// An outage in front of the gateways looks like a time without viewers, so its start counts as serving time.
	testutil.RequireEqual(t, "reachable at the start of an outage", isReachableAfter(maxViewerSilence/2), true)
	testutil.RequireEqual(t, "reachable after maxViewerSilence", isReachableAfter(maxViewerSilence/2), false)
}

func TestUnconfirmedClockDatesNoEntryForwards(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	owner.Clock = clusterclock.New(func() time.Time { return time.Now().Add(100 * 24 * time.Hour) })
	applyOperations(t, owner, &op.Tick{})
	p := newProposal(owner)
	p.shard = owner.shards[0]
	p.requests = append(p.requests, request{handler: requestHandlers[op.TypeRequest]})
	p.addOperation(&p.requests[0], op.Request{Operation: &op.Tick{}})
	p.buildEntry()
	testutil.RequireEqual(t, "age of the entry", time.Since(time.UnixMilli(testutil.Must(ledger.ReadEntryTime(p.entry)))).Round(time.Hour), 0)
}

func TestUnconfirmedClockDecidesNoExpiryOfPromo(t *testing.T) {
	owner, expiring, lasting := newOfflinePipeline(createCluster(t)), payword.AccountID{1}, payword.AccountID{2}
	owner.Clock = clusterclock.New(func() time.Time { return time.Now().Add(48 * time.Hour) })
	applyOperations(t, owner, &op.Upgrade{Version: op.LatestVersion},
		&op.DepositExpiring{Account: expiring, Reference: op.Reference{1}, Amount: 1000, ExpiresAt: time.Now().Add(24 * time.Hour).Unix()},
		&op.DepositExpiring{Account: lasting, Reference: op.Reference{2}, Amount: 1000, ExpiresAt: time.Now().Add(72 * time.Hour).Unix()})
	isRefused := func(account payword.AccountID) bool {
		p := newProposal(owner)
		// The offline pipeline has no tariff.
		handler := *requestHandlers[protocol.TypeOpen]
		handler.needsTariff = false
		p.shard, p.requests = owner.shards[0], []request{{account: account, handler: &handler, definition: openDefinition}}
		p.buildEntry()
		return p.requests[0].failure != nil && p.requests[0].failure.Reason == protocol.CodeUnavailable
	}
	testutil.RequireEqual(t, "refusal with promo that may have expired", isRefused(expiring), true)
	testutil.RequireEqual(t, "refusal with promo that is valid by either time", isRefused(lasting), false)
	owner.Clock.RecordOffsets([]time.Duration{0}, 2, 3)
	testutil.RequireEqual(t, "refusal with an agreed time", isRefused(expiring), false)
}
