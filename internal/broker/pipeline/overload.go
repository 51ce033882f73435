package pipeline

import (
	"math/rand/v2"
	"time"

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
