package gateway

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// This file holds every charge for what a viewer sends. Input is charged before it is
// parsed and a message before its handler runs, so a new message type has a limit
// without any code of its own. journal/viewer-budgets.md explains the values.

// resource selects one bucket of an account's budget. They are separate so that
// signalling, which other viewers can provoke, cannot block redemptions.
type resource int

const (
	// inputResource is the gateway's CPU time and memory, in the units of the costs below.
	inputResource resource = iota
	// ledgerResource bounds the brokers' work and the state that they store.
	ledgerResource
	swarmResource
	// offerResource bounds the viewers that an account can reach unasked.
	offerResource
	// reportResource is the playback time that an account may report, in milliseconds.
	reportResource
	resourceCount
)

var resourceUnits = [resourceCount]string{"bytes of input", "ledger requests", "swarm messages", "offers", "ms of playback"}

// The costs of input, in bytes. Each byte that is read costs 1 as well.
const (
	// parseCost is for each TLS record, WebSocket frame and message.
	parseCost = 64
	readCost  = 512
	// replyCost is for a refusal or a WebSocket pong, which no other bucket covers.
	replyCost = 2 << 10
	// requestAllowance is the input that comes with each permitted request. It is also
	// the cost of a login and of an HTTP request.
	requestAllowance = 8 << 10
	// anonymousAllowance is all the input of a WebSocket before its login.
	anonymousAllowance = 8 * protocol.MaxFrameSize
)

const (
	// bytesPerLedgerToken makes a request with many operations count as several. The default
	// burst still takes all 4,096 chains that a client can hold, as when a busy uploader leaves.
	bytesPerLedgerToken = 4 << 10
	// signatureCost is the number of swarm messages that making or checking a signature counts as.
	signatureCost = 10
	// reportingDeviceCount is the number of an account's devices whose reports count in full.
	reportingDeviceCount = 4
	// maxReportedKiBPerSecond is 100 Mbit/s.
	maxReportedKiBPerSecond = 12_500
)

// account is the state that the connections and HTTP requests of an account share.
type account struct {
	id payword.AccountID
	// connectionCount counts WebSockets, and httpConnectionCount the others.
	connectionCount, httpConnectionCount int
	buckets                              [resourceCount]ratelimit.Bucket
}

// accountTable enforces the budgets of accounts. An entry outlives the account's
// connections until its buckets are full, so reconnecting resets no limit.
type accountTable struct {
	limits   [resourceCount]ratelimit.Limit
	accounts map[payword.AccountID]*account
	// unconnected holds the accounts without a WebSocket.
	unconnected map[*account]struct{}
	// frozenPages is keyed by wire.FrozenPage.Number.
	frozenPages map[uint32]frozenPage
}

func newAccountTable(settings *config.GatewaySettings) *accountTable {
	ledger, swarm := settings.LedgerRequests, settings.SwarmMessages
	reportedPerMinute := reportingDeviceCount * time.Minute.Milliseconds()
	return &accountTable{
		limits: [resourceCount]ratelimit.Limit{
			inputResource:  ratelimit.NewLimit(requestAllowance*int64(ledger.PerMinute+swarm.PerMinute), requestAllowance*int64(ledger.Burst+swarm.Burst)),
			ledgerResource: newLimit(ledger),
			swarmResource:  newLimit(swarm),
			offerResource:  newLimit(settings.Offers),
			reportResource: ratelimit.NewLimit(reportedPerMinute, reportedPerMinute),
		},
		accounts:    make(map[payword.AccountID]*account),
		frozenPages: make(map[uint32]frozenPage),
		unconnected: make(map[*account]struct{}),
	}
}

func newLimit(rate config.Rate) ratelimit.Limit {
	return ratelimit.NewLimit(int64(rate.PerMinute), int64(rate.Burst))
}

// findAccount returns the entry of id, creating it if necessary.
func (t *accountTable) findAccount(id payword.AccountID) *account {
	entry := t.accounts[id]
	if entry == nil {
		entry = &account{id: id}
		t.accounts[id] = entry
		t.unconnected[entry] = struct{}{}
	}
	return entry
}

func (t *accountTable) addConnection(entry *account) {
	entry.connectionCount++
	delete(t.unconnected, entry)
}

func (t *accountTable) removeConnection(entry *account) {
	entry.connectionCount--
	if entry.connectionCount == 0 {
		t.unconnected[entry] = struct{}{}
	}
}

// removeIdleAccounts drops the entries that a new entry would equal.
func (t *accountTable) removeIdleAccounts(now time.Duration) {
	for entry := range t.unconnected {
		isIdle := entry.httpConnectionCount == 0
		for _, bucket := range entry.buckets {
			isIdle = isIdle && bucket.IsFull(now)
		}
		if isIdle {
			delete(t.unconnected, entry)
			delete(t.accounts, entry.id)
		}
	}
}

// charge removes cost tokens from a bucket of entry, or refuses and removes none.
func (h *hub) charge(entry *account, kind resource, cost int) *protocol.Error {
	limit := &h.accounts.limits[kind]
	delay := limit.Take(&entry.buckets[kind], int64(cost), h.now)
	if delay == 0 {
		return nil
	}
	refusal := protocol.Errorf(protocol.CodeRateLimited, "the account exceeded %d %s a minute with a burst of %d",
		limit.PerMinute, resourceUnits[kind], limit.Burst)
	refusal.RetryAfterMillis = uint32(delay.Milliseconds() + 1)
	return refusal
}

// chargeInput charges for work that v has caused, and reports whether v is still open.
// Work that has been done cannot be refused, so an excess ends the connection.
func (h *hub) chargeInput(v *viewer, cost int) bool {
	var refusal *protocol.Error
	if v.account != nil {
		refusal = h.charge(v.account, inputResource, cost)
	} else if v.anonymousCost += int32(cost); v.anonymousCost > anonymousAllowance {
		refusal = protocol.Errorf(protocol.CodeTooLarge, "more than %d bytes of input precede the login", anonymousAllowance)
	}
	if refusal != nil && !v.closed {
		h.rejectViewer(v, 0, refusal)
	}
	return !v.closed
}

// chargeMessage charges sender for a request of any type, over WebSocket or HTTP.
func (h *hub) chargeMessage(sender *account, message protocol.RawMessage) *protocol.Error {
	switch {
	case isLedgerRequest(message):
		return h.charge(sender, ledgerResource, 1+len(message)/bytesPerLedgerToken)
	case message.Type() == protocol.TypeHello, message.Type() == protocol.TypeIssueTicket:
		return h.charge(sender, swarmResource, signatureCost)
	case message.Type() == protocol.TypePong:
		return nil
	default:
		return h.charge(sender, swarmResource, 1)
	}
}

func isLedgerRequest(message protocol.RawMessage) bool {
	return message.Type() >= protocol.TypeStartSession
}

// chargeReport scales report down to the playback that sender has had the time for.
func (h *hub) chargeReport(sender *account, report *protocol.Report) {
	claimedMillis := max(
		int64(report.PlayMillis)+int64(report.RebufferMillis)+int64(report.StartupMillis),
		(int64(report.PeerKiB)+int64(report.OriginKiB))*1000/maxReportedKiBPerSecond,
	)
	if report.StartupMillis > 0 {
		// Each start-up is one sample of a histogram, however short it is.
		claimedMillis = max(claimedMillis, 1000)
	}
	grantedMillis := h.accounts.limits[reportResource].TakeUpTo(&sender.buckets[reportResource], claimedMillis, h.now)
	if grantedMillis < claimedMillis {
		report.StartupMillis = 0
		for _, field := range []*uint32{&report.PeerKiB, &report.OriginKiB, &report.PlayMillis, &report.RebufferMillis} {
			*field = uint32(int64(*field) * grantedMillis / claimedMillis)
		}
	}
}
