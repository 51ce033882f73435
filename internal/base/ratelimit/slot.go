package ratelimit

import "time"

// Slot is a bucket for all keys with one index in a table of fixed size.
//
// Keys that share a slot are not charged for each other: a key takes over the slot if its
// cost is at least the tokens that the bucket lacks, and is otherwise not counted. A key above
// the rate therefore keeps its slot, and a collision admits too much, never too little.
type Slot struct {
	key    uint64
	bucket Bucket
}

// FindSlotDelay returns how long key must wait. A value of 0 or less admits it.
func (l *Limit) FindSlotDelay(slot *Slot, key uint64, now time.Duration) time.Duration {
	if slot.key != key {
		return 0
	}
	return l.findDelay(slot.bucket, now)
}

// ChargeSlot removes cost tokens from the bucket of key, even if it holds fewer.
func (l *Limit) ChargeSlot(slot *Slot, key uint64, cost int, now time.Duration) {
	if slot.key != key {
		if slot.bucket > l.subtractTokens(0, int64(cost), now) {
			return
		}
		*slot = Slot{key: key}
	}
	slot.bucket = l.subtractTokens(slot.bucket, int64(cost), now)
}
