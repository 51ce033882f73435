package peer

import (
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// maxExclusions limits the accounts that a Peer remembers.
	maxExclusions = 4096
	// banDuration exceeds any playback session.
	banDuration = 24 * time.Hour
	// avoidDuration is how long the account of an ended source gets no new offer.
	avoidDuration = 20 * time.Second
	// faultAvoidDuration replaces it for a source that was unreachable or too slow.
	faultAvoidDuration = 2 * time.Minute
	// firstFaultAvoidDuration replaces both after the first failure of an account. One failure says little, since a
	// stall of either end causes one too.
	firstFaultAvoidDuration = 10 * time.Second
	// maxAvoidDoublings limits the growth of avoidDuration and faultAvoidDuration.
	maxAvoidDoublings = 8
)

// exclusionList holds the accounts to which the Peer sends no offer.
type exclusionList map[payword.AccountID]exclusion

type exclusion struct {
	until time.Time
	// unusedPairCount is the number of consecutive pairs that ended unproven.
	unusedPairCount int
	// hasFailed is set by a pair that did not end in order, and cleared only by a proven pair that did.
	hasFailed bool
	// failedAt is the end of the last pair if that was not orderly, and otherwise zero.
	failedAt time.Time
	// brokenAddress is 0 unless the network broke the last proven pair, and all since have failed. It is then the
	// uploader's address at the gateway. Another address shows that the uploader is back, and ends the exclusion.
	brokenAddress client.PeerID
	// banned also refuses the account's own offers.
	banned bool
}

func (l exclusionList) ban(account payword.AccountID, now time.Time) {
	l.store(account, exclusion{until: now.Add(banDuration), banned: true})
}

// recordPairEnd excludes the account of an ended source. Each offer escrows a
// chain that only the payee can release early, so the duration doubles with every
// pair that ended before protocol.ProofChunkCount chunks.
func (l exclusionList) recordPairEnd(account payword.AccountID, orderly, delivered bool, now time.Time) {
	if l.isBanned(account, now) {
		return
	}
	previous := l[account]
	entry := exclusion{hasFailed: !orderly || previous.hasFailed && !delivered}
	duration := avoidDuration
	if !orderly {
		duration, entry.failedAt = faultAvoidDuration, now
	}
	if !orderly && !delivered {
		entry.brokenAddress = previous.brokenAddress // The uploader may still be offline.
	}
	if !delivered {
		duration <<= min(previous.unusedPairCount, maxAvoidDoublings)
		entry.unusedPairCount = previous.unusedPairCount + 1
	}
	if !orderly && !previous.hasFailed {
		duration = firstFaultAvoidDuration
	}
	entry.until = now.Add(duration)
	l.store(account, entry)
}

// recordBrokenAddress follows recordPairEnd, for a pair that the network has broken.
func (l exclusionList) recordBrokenAddress(account payword.AccountID, address client.PeerID) {
	if entry, isListed := l[account]; isListed && !entry.banned {
		entry.brokenAddress = address
		l[account] = entry
	}
}

// recordAddress receives the address at which the tracker has named account, and reports whether the uploader is back.
func (l exclusionList) recordAddress(account payword.AccountID, address client.PeerID) (hasReturned bool) {
	broken := l[account].brokenAddress
	if broken == 0 || broken == address {
		return false
	}
	delete(l, account)
	return true
}

// forgiveFailures ends the exclusions of the pairs that have failed since start. It keeps their counts, so the
// next failure of an uploader that never serves still doubles its exclusion.
func (l exclusionList) forgiveFailures(start time.Time) {
	for account, entry := range l {
		if entry.failedAt.After(start) {
			l[account] = exclusion{unusedPairCount: entry.unusedPairCount, hasFailed: entry.hasFailed}
		}
	}
}

// store sets the entry of account. A full list drops the entry that ends first.
func (l exclusionList) store(account payword.AccountID, entry exclusion) {
	if l[account] = entry; len(l) <= maxExclusions {
		return
	}
	for other, otherEntry := range l {
		if otherEntry.until.Before(entry.until) {
			account, entry = other, otherEntry
		}
	}
	delete(l, account)
}

func (l exclusionList) contains(account payword.AccountID, now time.Time) bool {
	return now.Before(l[account].until)
}

func (l exclusionList) isBanned(account payword.AccountID, now time.Time) bool {
	return l[account].banned && l.contains(account, now)
}
