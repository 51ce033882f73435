// Package budget limits what each account can make a gateway do. Input is charged before it is
// parsed and a message before its handler runs, so a new message type has a limit
// without any code of its own. journal/decisions/viewer-budgets.md explains the values.
package budget

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Resource selects one bucket of an account's budget. They are separate so that
// signalling, which other viewers can provoke, cannot block redemptions.
type Resource int

const (
	// InputResource is the gateway's CPU time and memory, in the units of the costs below.
	InputResource Resource = iota
	// LedgerResource bounds the brokers' work and the state that they store.
	LedgerResource
	SwarmResource
	// OfferResource bounds the viewers that an account can reach unasked.
	OfferResource
	// UnprovenResource bounds the sealed logins of an account. Anybody who has read one can repeat it, so they
	// use no other resource.
	UnprovenResource
	// reportResource is the playback time that an account may report, in milliseconds.
	reportResource
	resourceCount
)

var resourceUnits = [resourceCount]string{"bytes of input", "ledger requests", "swarm messages", "offers", "sealed logins", "ms of playback"}

// The costs of input, in bytes. Each byte that is read costs 1 as well.
const (
	// ParseCost is for each TLS record, WebSocket frame and message.
	ParseCost = 64
	ReadCost  = 512
	// ReplyCost is for a refusal or a WebSocket pong, which no other bucket covers.
	ReplyCost = 2 << 10
	// RequestAllowance is the input that comes with each permitted request. It is also
	// the cost of a login and of an HTTP request.
	RequestAllowance = 8 << 10
	// AnonymousAllowance is all the input of a WebSocket before its login.
	AnonymousAllowance = 8 * protocol.MaxFrameSize
)

const (
	// bytesPerLedgerToken makes a request with many operations count as several. The default
	// burst still takes all 4,096 chains that a client can hold, as when a busy uploader leaves.
	bytesPerLedgerToken = 4 << 10
	// SignatureCost is the number of swarm messages that making or checking a signature counts as.
	SignatureCost = 10
	// unprovenPerMinute and unprovenBurst cover the devices of a household. Further logins take a round trip more.
	unprovenPerMinute, unprovenBurst = 12, 8
)

// Account is the state that the connections and HTTP requests of an account share.
type Account struct {
	ID payword.AccountID
	// ConnectionCount counts WebSockets, and HttpConnectionCount the others.
	ConnectionCount, HttpConnectionCount int
	Buckets                              [resourceCount]ratelimit.Bucket
}

// Table enforces the budgets of accounts. An entry outlives the account's
// connections until its buckets are full, so reconnecting resets no limit.
type Table struct {
	limits   [resourceCount]ratelimit.Limit
	accounts map[payword.AccountID]*Account
	// unconnected holds the accounts without a WebSocket.
	unconnected map[*Account]struct{}
	now         time.Duration
	// CreatedCount counts new entries. An account that keeps reconnecting adds one in several seconds at most.
	CreatedCount int
}

// NewTable returns an empty table with the limits of settings.
func NewTable(settings *config.GatewaySettings) *Table {
	ledger, swarm := settings.LedgerRequests, settings.SwarmMessages
	reportedPerMinute := ReportingDeviceCount * time.Minute.Milliseconds()
	return &Table{
		limits: [resourceCount]ratelimit.Limit{
			InputResource:    ratelimit.NewLimit(RequestAllowance*int64(ledger.PerMinute+swarm.PerMinute), RequestAllowance*int64(ledger.Burst+swarm.Burst)),
			LedgerResource:   ledger.BuildLimit(),
			SwarmResource:    swarm.BuildLimit(),
			OfferResource:    settings.Offers.BuildLimit(),
			UnprovenResource: ratelimit.NewLimit(unprovenPerMinute, unprovenBurst),
			reportResource:   ratelimit.NewLimit(reportedPerMinute, reportedPerMinute),
		},
		accounts:    make(map[payword.AccountID]*Account),
		unconnected: make(map[*Account]struct{}),
	}
}

// FindAccount returns the entry of id, creating it if necessary.
func (t *Table) FindAccount(id payword.AccountID) *Account {
	entry := t.accounts[id]
	if entry == nil {
		entry = &Account{ID: id}
		t.accounts[id] = entry
		t.CreatedCount++
		t.unconnected[entry] = struct{}{}
	}
	return entry
}

// SetTime sets the monotonic time of the calls that follow.
func (t *Table) SetTime(now time.Duration) { t.now = now }

// HasAccount reports whether id has an entry.
func (t *Table) HasAccount(id payword.AccountID) bool { return t.accounts[id] != nil }

// CountConnectedAccounts returns the number of accounts with a WebSocket.
func (t *Table) CountConnectedAccounts() int { return len(t.accounts) - len(t.unconnected) }

// AddConnection counts a WebSocket of entry.
func (t *Table) AddConnection(entry *Account) {
	entry.ConnectionCount++
	delete(t.unconnected, entry)
}

// RemoveConnection undoes AddConnection.
func (t *Table) RemoveConnection(entry *Account) {
	entry.ConnectionCount--
	if entry.ConnectionCount == 0 {
		t.unconnected[entry] = struct{}{}
	}
}

// RemoveIdleAccounts drops the entries that a new entry would equal.
func (t *Table) RemoveIdleAccounts() {
	for entry := range t.unconnected {
		isIdle := entry.HttpConnectionCount == 0
		for _, bucket := range entry.Buckets {
			isIdle = isIdle && bucket.IsFull(t.now)
		}
		if isIdle {
			delete(t.unconnected, entry)
			delete(t.accounts, entry.ID)
		}
	}
}

// Charge removes cost tokens from a bucket of entry, or refuses and removes none.
func (t *Table) Charge(entry *Account, kind Resource, cost int) *protocol.Error {
	limit := &t.limits[kind]
	delay := limit.Take(&entry.Buckets[kind], int64(cost), t.now)
	if delay == 0 {
		return nil
	}
	refusal := protocol.Errorf(protocol.CodeRateLimited, "the account exceeded %d %s a minute with a burst of %d",
		limit.PerMinute, resourceUnits[kind], limit.Burst)
	refusal.RetryAfterMillis = uint32(delay.Milliseconds() + 1)
	return refusal
}

// ChargeMessage charges sender for a request of any type, over WebSocket or HTTP.
func (t *Table) ChargeMessage(sender *Account, message protocol.RawMessage) *protocol.Error {
	switch {
	case IsLedgerRequest(message):
		return t.Charge(sender, LedgerResource, 1+len(message)/bytesPerLedgerToken)
	case message.Type() == protocol.TypeHello, message.Type() == protocol.TypeIssueTicket,
		message.Type() == protocol.TypeIssueTitleTicket:
		return t.Charge(sender, SwarmResource, SignatureCost)
	case message.Type() == protocol.TypePong:
		return nil
	default:
		return t.Charge(sender, SwarmResource, 1)
	}
}

// IsLedgerRequest reports whether a broker answers message.
func IsLedgerRequest(message protocol.RawMessage) bool {
	return message.Type() >= protocol.TypeStartSession
}
