package router

import (
	"maps"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// An account has precedence for precedenceCount requests of up to maxPrecedenceBytes in each minute.
	precedenceCount    = 6
	maxPrecedenceBytes = 1 << 10
)

var precedenceLimit = ratelimit.NewLimit(precedenceCount, precedenceCount)

// precedenceTable limits how often each account passes held requests, since a viewer can mark any open as urgent.
type precedenceTable struct {
	startTime time.Time
	// buckets holds the accounts whose bucket was not full at prunedAt, and those charged since.
	buckets  map[payword.AccountID]ratelimit.Bucket
	prunedAt time.Duration
}

func newPrecedenceTable() *precedenceTable {
	return &precedenceTable{startTime: time.Now(), buckets: make(map[payword.AccountID]ratelimit.Bucket)}
}

// grantPrecedence reports whether message may pass held requests, and if so charges account.
func (t *precedenceTable) grantPrecedence(account payword.AccountID, message protocol.RawMessage) bool {
	if !wire.IsUrgent(message) || len(message) > maxPrecedenceBytes {
		return false
	}
	now := time.Since(t.startTime)
	if now-t.prunedAt >= time.Minute/precedenceCount {
		t.prunedAt = now
		maps.DeleteFunc(t.buckets, func(_ payword.AccountID, bucket ratelimit.Bucket) bool { return bucket.IsFull(now) })
	}
	bucket := t.buckets[account]
	if precedenceLimit.Take(&bucket, 1, now) > 0 {
		return false
	}
	t.buckets[account] = bucket
	return true
}
