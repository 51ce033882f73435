package tracker

import (
	"time"
	"unsafe"

	"github.com/novellastream/chunkpay/payword"
)

// account is the state that the members of one account share. It outlives them by at
// least voteLifetime, so neither a rejoin nor a further connection resets it.
type account struct {
	reputation
	// introducedUntil and unresolvedUntil are leaky buckets. Each recent introduction moves
	// the first introductionDecay further past the present, and each one whose outcome is
	// unknown moves the second by unresolvedDecay.
	introducedUntil, unresolvedUntil time.Duration
	// lastSearch is the number of the last search that examined a member.
	lastSearch uint32
	// listedCount members are in the lists of a swarm, and preferredCount of them not in lastTier.
	listedCount, preferredCount uint8
	// isQueued is true while the account is in accountTable.expiryQueue.
	isQueued bool
	// nextCandidateIndex is the element of candidates that the next introduction overwrites.
	nextCandidateIndex uint8
	// addressLabel is that of its last announcement.
	addressLabel uint32
	memberCount  int32
	// idleSince is when memberCount last became 0.
	idleSince time.Duration
	// demand is what its reports add to the demand of all swarms, and seeded what its ranges subtract.
	demand, seeded decayingRate
	id             payword.AccountID
	candidates     candidateLog
}

// Accounts take most of a tracker's memory, and the allocator's next size is 256.
const _ = 240 - unsafe.Sizeof(account{})

// computeActiveTime returns the time for which the account has had members, less the time
// for which it has had none.
func (a *account) computeActiveTime(now time.Duration) time.Duration {
	if a.memberCount == 0 {
		now = a.idleSince - (now - a.idleSince)
	}
	return max(now-a.presentSince, 0)
}

type accountTable struct {
	accounts map[payword.AccountID]*account
	// expiryQueue holds every account without members, and may hold others. It is in order of checkAt.
	expiryQueue []queuedAccount
	// now is the time of the last call of Tracker.ExpireAccounts.
	now time.Duration
}

type queuedAccount struct {
	account *account
	checkAt time.Duration
}

// acquireAccount returns the state of id, which is kept until releaseAccount.
func (t *accountTable) acquireAccount(id payword.AccountID) *account {
	a := t.accounts[id]
	if a == nil {
		a = &account{id: id, reputation: reputation{presentSince: t.now}}
		t.accounts[id] = a
	} else if a.memberCount == 0 {
		a.presentSince = t.now - a.computeActiveTime(t.now)
	}
	a.memberCount++
	return a
}

func (t *accountTable) releaseAccount(a *account) {
	if a.memberCount--; a.memberCount > 0 {
		return
	}
	if a.idleSince = t.now; !a.isQueued {
		t.queueExpiry(a)
	}
}

func (t *accountTable) queueExpiry(a *account) {
	a.isQueued, t.expiryQueue = true, append(t.expiryQueue, queuedAccount{a, t.now + voteLifetime})
}

// ExpireAccounts drops the accounts that have had no member for voteLifetime. The caller
// calls it about once a second.
func (t *Tracker) ExpireAccounts(now time.Duration) {
	table := &t.accountTable
	for table.now = now; len(table.expiryQueue) > 0 && table.expiryQueue[0].checkAt <= now; {
		a := table.expiryQueue[0].account
		table.expiryQueue[0].account, table.expiryQueue, a.isQueued = nil, table.expiryQueue[1:], false
		switch {
		case a.memberCount > 0:
		case now-a.idleSince < voteLifetime:
			table.queueExpiry(a)
		default:
			a.removeVotes(func(vote) bool { return true })
			delete(table.accounts, a.id)
			delete(t.suspects, a)
		}
	}
}
