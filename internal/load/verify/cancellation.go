package verify

import (
	"slices"
	"time"
)

// maxCancellationDelay bounds the time from a payer's exit to its gateway's one attempt
// to cancel the released chains. That attempt is due after 3 s.
const maxCancellationDelay = 30 * time.Second

// exit is the span in which a viewer leaves its swarm in order, as offsets from Book.epoch.
type exit struct{ start, end time.Duration }

// isCancellableByGateway reports whether a gateway may have cancelled unused, a chain that the account pays, without a reply
// to any client. That takes the exit of the session that opened it, and by then that of the payee's session which had its handle.
func (a *Account) isCancellableByGateway(unused *Chain) bool {
	payee := a.book.accountList[unused.payee]
	index := slices.IndexFunc(a.exits, func(payerExit exit) bool { return payerExit.end >= unused.openedAt })
	if payee == nil || index < 0 {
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
		return payeeExit.end >= handleActiveAt && payeeExit.start <= a.exits[index].end+maxCancellationDelay
	})
}
