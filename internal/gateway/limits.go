package gateway

import (
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// limitKind selects one of the rate limits of an account. They are separate so
// that signalling, which other viewers can provoke, cannot block redemptions.
type limitKind int

const (
	ledgerLimit limitKind = iota
	swarmLimit
	offerLimit
	limitKindCount
)

var limitNames = [limitKindCount]string{"ledger requests", "swarm messages", "offers"}

// signatureCost is the number of swarm messages that a signature check counts as.
const signatureCost = 10

// account is the state that the connections and HTTP requests of an account share.
type account struct {
	id              payword.AccountID
	connectionCount int
	// fullAt is the time at which each token bucket is full again. One such time
	// is the whole state of a bucket (the generic cell rate algorithm).
	fullAt [limitKindCount]time.Duration
}

// accountTable enforces the limits of accounts. An entry outlives the account's
// connections until its buckets are full, so reconnecting resets no limit.
type accountTable struct {
	rates    [limitKindCount]config.Rate
	accounts map[payword.AccountID]*account
	// unconnected holds the accounts without a connection.
	unconnected map[*account]struct{}
}

func newAccountTable(settings *config.GatewaySettings) *accountTable {
	return &accountTable{
		rates:       [limitKindCount]config.Rate{settings.LedgerRequests, settings.SwarmMessages, settings.Offers},
		accounts:    make(map[payword.AccountID]*account),
		unconnected: make(map[*account]struct{}),
	}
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
		if max(entry.fullAt[ledgerLimit], entry.fullAt[swarmLimit], entry.fullAt[offerLimit]) <= now {
			delete(t.unconnected, entry)
			delete(t.accounts, entry.id)
		}
	}
}

// takeTokens removes cost tokens from a bucket of entry, or refuses and removes none.
func (t *accountTable) takeTokens(entry *account, kind limitKind, cost int, now time.Duration) *protocol.Error {
	rate := t.rates[kind]
	interval := time.Minute / time.Duration(rate.PerMinute)
	fullAt := max(entry.fullAt[kind], now) + interval*time.Duration(min(cost, rate.Burst))
	if excess := fullAt - now - interval*time.Duration(rate.Burst); excess > 0 {
		refusal := protocol.Errorf(protocol.CodeRateLimited, "the account exceeded %d %s a minute with a burst of %d",
			rate.PerMinute, limitNames[kind], rate.Burst)
		refusal.RetryAfterMillis = uint32(excess.Milliseconds() + 1)
		return refusal
	}
	entry.fullAt[kind] = fullAt
	return nil
}
