package shardstate

import "time"

// maxUnconfirmedStep is how far a clock that no other broker has confirmed can move a shard's date with one entry.
const maxUnconfirmedStep = time.Minute

// FindLastEntryTime returns the latest date of shards, and false if none has an entry.
func FindLastEntryTime(shards ...*Shard) (last time.Time, exists bool) {
	last = time.UnixMilli(0)
	for _, shard := range shards {
		last = shard.Ledger.ClampTime(last)
	}
	return last, last.UnixMilli() != 0
}

// SelectUnconfirmedTime returns now if it is plausible, and otherwise the latest date of shards.
func SelectUnconfirmedTime(now time.Time, shards ...*Shard) time.Time {
	if last, exists := FindLastEntryTime(shards...); exists && (now.Before(last) || now.Sub(last) > maxUnconfirmedStep) {
		return last
	}
	return now
}
