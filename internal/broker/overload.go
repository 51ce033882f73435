package broker

import (
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/sys/prefetch"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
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
var overloadRefusals = func() (refusals [priorityCount][16]protocol.Error) {
	for p, minMillis := range [priorityCount]int{2000, 500, 250} {
		for step := range refusals[p] {
			refusals[p][step] = *protocol.NewError(protocol.CodeOverloaded)
			refusals[p][step].RetryAfterMillis = uint32(minMillis + minMillis*step/len(refusals[p]))
		}
	}
	return refusals
}()

func (p priority) selectRefusal() *protocol.Error {
	return &overloadRefusals[p][rand.N(len(overloadRefusals[p]))]
}

// accountLimits holds the limits on each account's requests and failed
// verifications. Each broker counts for the shards that it serves.
type accountLimits struct {
	seed               maphash.Seed
	start              time.Time
	requests, failures rateLimit

	// mutex is taken once for a whole proposal. Atomic stores instead would
	// serialize the cache misses.
	mutex sync.Mutex
	slots [rateSlotCount]struct{ requests, failures rateSlot }
}

func newAccountLimits(settings config.BrokerSettings) *accountLimits {
	return &accountLimits{
		seed: maphash.MakeSeed(), start: time.Now(),
		requests: newRateLimit(settings.AccountRequestRate, 4*time.Second),
		failures: newRateLimit(settings.AccountFailureRate, time.Minute),
	}
}

// prepareCharge marks r for admitRequests, and prefetches the account's slot.
func (l *accountLimits) prepareCharge(r *request, cost int) {
	r.cost, r.limitKey = int32(cost), maphash.Comparable(l.seed, r.account)
	prefetch.Value(&l.slots[r.limitKey%rateSlotCount])
}

// admitRequests charges the account of each request that has a cost, or sets its failure.
func (l *accountLimits) admitRequests(requests []request, now time.Time) {
	clock := now.Sub(l.start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range requests {
		if r := &requests[index]; r.cost > 0 {
			r.failure = l.admitLocked(r, clock)
		}
	}
}

func (l *accountLimits) admitLocked(r *request, clock time.Duration) *protocol.Error {
	key := r.limitKey
	slot := &l.slots[key%rateSlotCount]
	if r.kind == protocol.TypeRedeem {
		if delay := l.failures.measureDelay(&slot.failures, key, clock); delay > 0 {
			return newRateRefusal("failed verifications", l.failures.rate, delay)
		}
	}
	if delay := l.requests.measureDelay(&slot.requests, key, clock); delay > 0 {
		return newRateRefusal("requests", l.requests.rate, delay)
	}
	l.requests.charge(&slot.requests, key, int(r.cost), clock)
	return nil
}

func (l *accountLimits) recordFailure(account *payword.AccountID, now time.Time) {
	key := maphash.Comparable(l.seed, *account)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failures.charge(&l.slots[key%rateSlotCount].failures, key, 1, now.Sub(l.start))
}

func newRateRefusal(subject string, rate int, delay time.Duration) *protocol.Error {
	refusal := protocol.Errorf(protocol.CodeRateLimited, "the account exceeded %d %s a second", rate, subject)
	refusal.RetryAfterMillis = uint32(delay.Milliseconds() + 1)
	return refusal
}

const rateSlotCount = 1 << 14

// rateLimit limits rates by the generic cell rate algorithm, in fixed memory.
//
// Keys that share a slot are not charged for each other: a key takes over the
// slot unless its holder has used a quarter of its burst, and otherwise goes
// uncounted. That error admits too much, never too little.
type rateLimit struct {
	rate     int
	interval time.Duration
	burst    time.Duration
}

type rateSlot struct {
	key uint64
	// paidUntil is the time at which the key's past requests are within the rate.
	paidUntil time.Duration
}

func newRateLimit(rate int, burst time.Duration) rateLimit {
	return rateLimit{rate: rate, interval: time.Second / time.Duration(rate), burst: burst}
}

// measureDelay returns how long key must wait; a value of 0 or less admits it.
func (l *rateLimit) measureDelay(slot *rateSlot, key uint64, now time.Duration) time.Duration {
	if slot.key != key {
		return 0
	}
	return slot.paidUntil - now - l.burst
}

func (l *rateLimit) charge(slot *rateSlot, key uint64, cost int, now time.Duration) {
	if slot.key != key {
		if slot.paidUntil-now > l.burst/4 {
			return
		}
		*slot = rateSlot{key: key}
	}
	slot.paidUntil = max(slot.paidUntil, now) + time.Duration(cost)*l.interval
}
