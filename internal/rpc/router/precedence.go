package router

import (
	"hash/maphash"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// An account has precedence for precedenceCount requests of up to maxPrecedenceBytes in each minute.
	precedenceCount     = 6
	maxPrecedenceBytes  = 1 << 10
	precedenceSlotCount = 4096
)

// A slot admits one request more than its burst.
var precedenceLimit = ratelimit.NewLimit(precedenceCount, precedenceCount-1)

// precedenceTable limits how often each account passes held requests, since a viewer can mark any open as urgent.
type precedenceTable struct {
	seed      maphash.Seed
	startTime time.Time
	slots     [precedenceSlotCount]ratelimit.Slot
}

func newPrecedenceTable() *precedenceTable {
	return &precedenceTable{seed: maphash.MakeSeed(), startTime: time.Now()}
}

// grantPrecedence reports whether message may pass held requests, and if so charges account.
func (t *precedenceTable) grantPrecedence(account payword.AccountID, message protocol.RawMessage) bool {
	if !isUrgent(message) || len(message) > maxPrecedenceBytes {
		return false
	}
	key, now := maphash.Comparable(t.seed, account), time.Since(t.startTime)
	slot := &t.slots[key%precedenceSlotCount]
	if precedenceLimit.FindSlotDelay(slot, key, now) > 0 {
		return false
	}
	precedenceLimit.ChargeSlot(slot, key, 1, now)
	return true
}

func isUrgent(message protocol.RawMessage) bool {
	// protocol.Open.Urgent follows the session, the sequence and UseCash.
	const urgentOffset = 17
	body, isOpen := message.Body(), message.Type() == protocol.TypeOpen || message.Type() == wire.TypeOpenAssigned
	return message.Type() == protocol.TypeStartSession || isOpen && len(body) > urgentOffset && body[urgentOffset] != 0
}
