package broker

import (
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
)

// maxQueueDelay is the age at which a queued batch is refused undecoded. It
// leaves time for the refusal to reach the router before that times out.
const maxQueueDelay = 700 * time.Millisecond

// priority decides how long a request may wait in a queue before it is refused.
// The delay of a queue grows until it refuses enough requests to be stable, so a
// priority loses nothing while the load of it and the higher ones fits.
type priority uint8

const (
	// priorityDeferrable is for interim redemptions, whose tokens stay in a wallet.
	priorityDeferrable priority = iota
	priorityNormal
	// priorityUrgent is for sessions, first commitments and settlement.
	priorityUrgent
	priorityCount
)

func (p priority) maxQueueDelay() time.Duration {
	return [...]time.Duration{200 * time.Millisecond, 400 * time.Millisecond, maxQueueDelay}[p]
}

// overloadRefusals holds, for each priority, refusals with retry delays spread
// over a factor of two. Sharing them keeps a refusal free of allocation.
var overloadRefusals = func() (refusals [priorityCount][16]wire.Error) {
	for p, minMillis := range [priorityCount]int{2000, 500, 250} {
		for step := range refusals[p] {
			refusals[p][step] = *wire.NewError(wire.CodeOverloaded)
			refusals[p][step].RetryAfterMillis = uint32(minMillis + minMillis*step/len(refusals[p]))
		}
	}
	return refusals
}()

func (p priority) selectRefusal() *wire.Error {
	return &overloadRefusals[p][rand.N(len(overloadRefusals[p]))]
}

// accountLimits holds the limits on each account's requests and failed
// verifications. Each broker counts for the shards that it serves.
type accountLimits struct {
	seed               maphash.Seed
	start              time.Time
	requests, failures *rateTable
}

func newAccountLimits(settings config.BrokerSettings) *accountLimits {
	return &accountLimits{
		seed: maphash.MakeSeed(), start: time.Now(),
		requests: newRateTable(settings.AccountRequestRate, 4*time.Second),
		failures: newRateTable(settings.AccountFailureRate, time.Minute),
	}
}

// admit charges account for a request, or returns the refusal.
func (l *accountLimits) admit(account *payword.AccountID, cost int, needsVerification bool, now time.Time) *wire.Error {
	key, clock := maphash.Comparable(l.seed, *account), now.Sub(l.start)
	if needsVerification {
		if delay := l.failures.measureDelay(key, clock); delay > 0 {
			return newRateRefusal("failed verifications", l.failures.rate, delay)
		}
	}
	if delay := l.requests.measureDelay(key, clock); delay > 0 {
		return newRateRefusal("requests", l.requests.rate, delay)
	}
	l.requests.charge(key, cost, clock)
	return nil
}

func (l *accountLimits) recordFailure(account *payword.AccountID, now time.Time) {
	l.failures.charge(maphash.Comparable(l.seed, *account), 1, now.Sub(l.start))
}

func newRateRefusal(subject string, rate int, delay time.Duration) *wire.Error {
	refusal := wire.Errorf(wire.CodeRateLimited, "the account exceeded %d %s a second", rate, subject)
	refusal.RetryAfterMillis = uint32(delay.Milliseconds() + 1)
	return refusal
}

const rateSlotCount = 1 << 14

// rateTable limits rates by the generic cell rate algorithm, in fixed memory.
//
// Keys that share a slot are not charged for each other: a key takes over the
// slot unless its holder has used a quarter of its burst, and otherwise goes
// uncounted. Concurrent charges may be lost. Both errors admit too much, never
// too little.
type rateTable struct {
	rate     int
	interval time.Duration
	burst    time.Duration
	slots    [rateSlotCount]rateSlot
}

type rateSlot struct {
	key atomic.Uint64
	// paidUntil is the time at which the key's past requests are within the rate.
	paidUntil atomic.Int64
}

func newRateTable(rate int, burst time.Duration) *rateTable {
	return &rateTable{rate: rate, interval: time.Second / time.Duration(rate), burst: burst}
}

// measureDelay returns how long key must wait; a value of 0 or less admits it.
func (t *rateTable) measureDelay(key uint64, now time.Duration) time.Duration {
	slot := &t.slots[key%rateSlotCount]
	if slot.key.Load() != key {
		return 0
	}
	return time.Duration(slot.paidUntil.Load()) - now - t.burst
}

func (t *rateTable) charge(key uint64, cost int, now time.Duration) {
	slot := &t.slots[key%rateSlotCount]
	paidUntil := max(time.Duration(slot.paidUntil.Load()), now)
	if slot.key.Load() != key {
		if paidUntil-now > t.burst/4 {
			return
		}
		slot.key.Store(key)
		paidUntil = now
	}
	slot.paidUntil.Store(int64(paidUntil + time.Duration(cost)*t.interval))
}
