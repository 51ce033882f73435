package verify

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// maxCancellationDelay bounds the time from a payer's exit to its gateway's one attempt
// to cancel the released chains. That attempt is due after 3 s.
const maxCancellationDelay = 30 * time.Second

// exit is the span in which a viewer leaves its swarm in order, as offsets from Book.epoch.
type exit struct{ start, end time.Duration }

// RecordRelease records that the payer has given up the unused chain with terms.
func (b *Book) RecordRelease(terms payword.Terms) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.getChainLocked(b.findChainIndexLocked(terms.Chain)).isReleased = true
}

// isCancellableByGateway reports whether a gateway may have cancelled unused, a chain that the account pays, without a reply
// to any client. That takes the exit of the payee's session which had its handle. The payee's gateway then cancels a
// chain whose release it holds, and the payer's gateway any chain of a session that has left by then.
func (a *Account) isCancellableByGateway(unused *Chain) bool {
	payee := a.book.accountList[unused.payee]
	index := slices.IndexFunc(a.exits, func(payerExit exit) bool { return payerExit.end >= unused.openedAt })
	if payee == nil {
		return false
	}
	// A retired handle accepts no token, so its session ended after each open whose chain it accepted.
	var handleActiveAt time.Duration
	for earning := range a.book.iterateChainsLocked(payee.payeeChains) {
		if earning.nonce == unused.nonce && earning.acceptedIndex > 0 {
			handleActiveAt = max(handleActiveAt, earning.openedAt)
		}
	}
	return slices.ContainsFunc(payee.exits, func(payeeExit exit) bool {
		isBeforePayersAttempt := index >= 0 && payeeExit.start <= a.exits[index].end+maxCancellationDelay
		meetsRelease := unused.isReleased && payeeExit.end >= unused.openedAt
		return payeeExit.end >= handleActiveAt && (isBeforePayersAttempt || meetsRelease)
	})
}
