package pipeline

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	rateSlotCount = 1 << 14
	// requestsPerWrite derives the limits on chains and on unpaid writes from the
	// one on requests. By default, each is then 2 a second; a viewer needs 0.4.
	requestsPerWrite = 250
	// writesPerUnprovenJoin makes the default limit on those joins 12 a minute, as at one gateway.
	writesPerUnprovenJoin = 10
)

// accountLimits holds each account's budget of CPU time and of log space. Each
// broker counts for the shards that it serves.
type accountLimits struct {
	// slots is guarded by mutex. It comes first, so that each slot is one cache line.
	slots [rateSlotCount]struct{ requests, failures, chains, unpaidWrites ratelimit.Slot }
	// unprovenSlots is guarded by mutex too, and has the same indexes.
	unprovenSlots [rateSlotCount]ratelimit.Slot

	seed  maphash.Seed
	start time.Time
	// unpaidWrites counts the operations that enter the log without crediting a token or closing a chain.
	requests, failures, chains, unpaidWrites rateLimit
	// unprovenJoins replaces chains for a wire.OpenUnproven, whose copies would otherwise keep the account from opening any.
	unprovenJoins rateLimit

	// mutex is taken once for a whole proposal. Atomic stores instead would
	// serialize the cache misses.
	mutex sync.Mutex
}

func newAccountLimits(settings config.BrokerSettings) *accountLimits {
	writeRate := float64(settings.AccountRequestRate) / requestsPerWrite
	return &accountLimits{
		seed: maphash.MakeSeed(), start: time.Now(),
		requests:      newRateLimit("requests", float64(settings.AccountRequestRate), 4*time.Second),
		failures:      newRateLimit("failed verifications", float64(settings.AccountFailureRate), time.Minute),
		chains:        newRateLimit("chains", writeRate, 2*time.Minute),
		unpaidWrites:  newRateLimit("writes that credit nothing", writeRate, 5*time.Minute),
		unprovenJoins: newRateLimit("unproven joins", writeRate/writesPerUnprovenJoin, 2*time.Minute),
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

func (l *accountLimits) admitLocked(r *request, clock time.Duration) (refusal *protocol.Error) {
	key := r.limitKey
	slot := &l.slots[key%rateSlotCount]
	if refusal = l.requests.check(&slot.requests, key, clock); refusal != nil {
		return refusal
	}
	switch r.definition {
	case nil:
	case openDefinition, openAssignedDefinition:
		limit, limitSlot, cost := &l.chains, &slot.chains, int(r.count)
		if r.messageType == wire.TypeOpenUnproven {
			limit, limitSlot, cost = &l.unprovenJoins, &l.unprovenSlots[key%rateSlotCount], 1
		}
		if refusal = limit.check(limitSlot, key, clock); refusal == nil {
			limit.ChargeSlot(limitSlot, key, cost, clock)
		}
	case redeemDefinition:
		// A redemption that credits tokens or closes a chain is never refused for the others.
		r.isOverBudget = l.unpaidWrites.FindSlotDelay(&slot.unpaidWrites, key, clock) > 0
		refusal = l.failures.check(&slot.failures, key, clock)
	default:
		refusal = l.unpaidWrites.check(&slot.unpaidWrites, key, clock)
	}
	if refusal == nil {
		l.requests.ChargeSlot(&slot.requests, key, int(r.cost), clock)
	}
	return refusal
}

func (l *accountLimits) recordFailure(account *payword.AccountID, now time.Time) {
	key := maphash.Comparable(l.seed, *account)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failures.ChargeSlot(&l.slots[key%rateSlotCount].failures, key, 1, now.Sub(l.start))
}

func (l *accountLimits) recordUnpaidWrites(key uint64, count int, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unpaidWrites.ChargeSlot(&l.slots[key%rateSlotCount].unpaidWrites, key, count, now.Sub(l.start))
}

// rateLimit is a limit with the subject and the rate that its refusals name.
type rateLimit struct {
	ratelimit.Limit
	subject string
	rate    float64
}

func newRateLimit(subject string, rate float64, refillTime time.Duration) rateLimit {
	return rateLimit{ratelimit.NewLimitPerSecond(rate, refillTime), subject, rate}
}

// check returns a refusal if key must wait.
func (l *rateLimit) check(slot *ratelimit.Slot, key uint64, now time.Duration) *protocol.Error {
	if delay := l.FindSlotDelay(slot, key, now); delay > 0 {
		return l.buildRefusal(delay)
	}
	return nil
}

func (l *rateLimit) buildRefusal(delay time.Duration) *protocol.Error {
	refusal := protocol.Errorf(protocol.CodeRateLimited, "the account exceeded %g %s a second", l.rate, l.subject)
	refusal.RetryAfterMillis = uint32(delay.Milliseconds() + 1)
	return refusal
}
