package ratelimit_test

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestBucketGrantsItsBurstAndThenItsRate(t *testing.T) {
	limit, now := ratelimit.NewLimit(60, 10), time.Hour
	var bucket ratelimit.Bucket
	testutil.RequireEqual(t, "delay within the burst", limit.Take(&bucket, 8, now), 0)
	testutil.RequireEqual(t, "delay beyond the burst", limit.Take(&bucket, 5, now), 3*time.Second)
	testutil.RequireEqual(t, "remaining tokens", limit.TakeUpTo(&bucket, 5, now), 2)
	testutil.RequireEqual(t, "tokens after 4.5 s", limit.TakeUpTo(&bucket, 1<<60, now+4500*time.Millisecond), 4)
	testutil.RequireEqual(t, "full after 13 s", bucket.IsFull(now+13*time.Second), false)
	testutil.RequireEqual(t, "delay of a cost above the burst", limit.Take(&bucket, 99, now+14*time.Second), 0)
}

func TestKeysThatShareASlotAreNotChargedForEachOther(t *testing.T) {
	const busyKey, otherKey = 1, 2
	limit, now := ratelimit.NewLimitPerSecond(0.5, 10*time.Second), time.Hour
	var slot ratelimit.Slot
	limit.ChargeSlot(&slot, busyKey, 8, now)
	limit.ChargeSlot(&slot, otherKey, 1, now)
	testutil.RequireEqual(t, "delay of the busy key", limit.FindSlotDelay(&slot, busyKey, now), 6*time.Second)
	testutil.RequireEqual(t, "delay of the other key", limit.FindSlotDelay(&slot, otherKey, now), 0)
	limit.ChargeSlot(&slot, otherKey, 9, now)
	testutil.RequireEqual(t, "delay after a takeover", limit.FindSlotDelay(&slot, otherKey, now), 8*time.Second)
}
