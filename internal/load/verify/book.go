// Package verify keeps the viewers' own record of every account and chain, and
// checks the ledger's answers against it. It shares no code with the ledger.
//
// A request whose reply was lost may or may not have taken effect, so the
// record gives a lower and an upper bound for each figure. The bounds are equal
// for accounts whose counterparties all learned every outcome.
package verify

import (
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Book is the record of one generator. Both ends of each chain must be in the
// same Book, unless AllowRemoteParties is called. Its methods, and those of its
// accounts, are safe for concurrent use.
type Book struct {
	recorder *measure.Recorder
	// spendWindow is the age from which the ledger may close a chain unasked.
	spendWindow time.Duration
	// epoch is the origin of the offsets in the records, which keeps them small.
	epoch            time.Time
	hasRemoteParties bool

	mutex        sync.Mutex
	accounts     map[payword.AccountID]*Account
	accountList  []*Account
	chainIndexes map[payword.ChainID]uint32
	chainBlocks  []*[chainsPerBlock]Chain
	// An entry of tokenTimes holds, in milliseconds, when each unacknowledged token of one
	// chain was accepted, up to its acceptedIndex. freeTimesIndexes lists the unused entries.
	tokenTimes       [][]uint32
	freeTimesIndexes []uint32
}

// Account is the record of one account.
type Account struct {
	book     *Book
	id       payword.AccountID
	behavior workload.Behavior
	ring     int32
	// index is that in Book.accountList.
	index uint32
	// deposited is the sum of all deposits, of which promoDeposited is a part.
	deposited, promoDeposited int64
	// spent was acknowledged, and spentUnknown has no known outcome.
	spent, spentUnknown int64
	// payerChains and payeeChains index the chains that the account pays and earns.
	payerChains, payeeChains []uint32
	// Invariant: observations increases strictly in earned, and is in order of time.
	observations []observation
	// isUncertain is set once a request of the account may have lost its reply.
	isUncertain bool
	// exits lists the account's orderly exits.
	exits []exit
	// walletCount is the number of redemptions that the last session left in the wallet.
	walletCount int
	// offlineUntil is the end of the account's last scheduled outage or absence.
	offlineUntil time.Duration
}

// observation is a value of Balance.Earned and when a reply first showed it.
type observation struct {
	at     time.Duration
	earned int64
}

// NewBook returns an empty Book that reports to recorder.
func NewBook(recorder *measure.Recorder, spendWindow time.Duration) *Book {
	return &Book{
		recorder: recorder, spendWindow: spendWindow, epoch: time.Now(),
		accounts: map[payword.AccountID]*Account{}, chainIndexes: map[payword.ChainID]uint32{},
		accountList: []*Account{noAccount: nil}, tokenTimes: [][]uint32{noTimes: nil},
	}
}

// AddAccount starts the record of an account whose only deposit is amount of
// class, allowance or promo. The value of ring matters only if behavior is workload.Ring.
func (b *Book) AddAccount(id payword.AccountID, behavior workload.Behavior, ring int32, class payword.Class, amount int64) *Account {
	account := &Account{book: b, id: id, behavior: behavior, ring: ring, deposited: amount}
	if class == payword.Promo {
		account.promoDeposited = amount
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	account.index = uint32(len(b.accountList))
	b.accounts[id], b.accountList = account, append(b.accountList, account)
	return account
}

// IsHonest reports whether the Book has the account, and it is no cheater.
func (b *Book) IsHonest(id payword.AccountID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.accounts[id] != nil && b.accounts[id].behavior == workload.Honest
}

// ID returns the account's ID.
func (a *Account) ID() payword.AccountID { return a.id }

// CountAcceptedPayments returns the number of tokens that the account has accepted so far.
func (a *Account) CountAcceptedPayments() (count int64) {
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	for earning := range a.book.iterateChainsLocked(a.payeeChains) {
		count += int64(earning.acceptedIndex)
	}
	return count
}

// RecordOpened records the terms of a genuine commitment. It may be repeated.
func (b *Book) RecordOpened(terms *payword.Terms) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := b.findChainIndexLocked(terms.Chain)
	opened := b.getChainLocked(index)
	if opened.length != 0 {
		if opened.salt != terms.Salt || opened.length != terms.Length {
			b.recorder.AddViolation(measure.Lost, "chain %v was committed twice, with salts %x and %x and lengths %d and %d",
				terms.Chain, opened.salt, terms.Salt, opened.length, terms.Length)
		}
		return
	}
	opened.salt, opened.length, opened.price, opened.fee, opened.class = terms.Salt, terms.Length, terms.Price, terms.Fee, terms.Class
	opened.nonce = terms.Payee.Nonce
	if payer := b.accounts[terms.Payer]; payer != nil {
		opened.payer, payer.payerChains = payer.index, append(payer.payerChains, index)
	}
	if payee := b.accounts[terms.Payee.Account]; payee != nil {
		opened.payee, payee.payeeChains = payee.index, append(payee.payeeChains, index)
	}
}

// Redemption is a redemption with its known outcome.
type Redemption struct {
	Chain payword.ChainID
	Index uint16
	Final bool
	// IsValid marks a redemption that an unmodified client submitted, and FromPayer one that it submitted as the payer.
	IsValid, FromPayer bool
	Code               protocol.Code
	CreditedCount      uint16
}

// isPermittedPayerRefusal reports a refusal that a correct ledger may give a payer: the payee has
// closed the chain, has no account, or has not retired its handle.
func (r *Redemption) isPermittedPayerRefusal() bool {
	return r.FromPayer && (r.Code == protocol.CodeAlreadyFinal || r.Code == protocol.CodeNotFound || r.Code == protocol.CodeForbidden && r.Final)
}

// RecordRefusedOpen checks the code with which a chain of an unmodified client was refused.
func (a *Account) RecordRefusedOpen(code protocol.Code) {
	if isDefined := code.Description() != ""; !isDefined || code == protocol.CodeMalformed || code == protocol.CodeInvalidArgument || code == protocol.CodeOverflow {
		a.book.recorder.AddViolation(measure.ValidRefused, "an open of account %v was refused with %v", a.id, code)
	}
}

// RecordRedemption records an acknowledgement or a refusal.
func (b *Book) RecordRedemption(redemption Redemption) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	redeemed := b.getChainLocked(b.findChainIndexLocked(redemption.Chain))
	switch {
	case redemption.Code.Retryable():
	case redemption.Code == protocol.CodeOK:
		redeemed.creditedCount += uint32(redemption.CreditedCount)
		b.acknowledgeLocked(redeemed, redemption.Index, redemption.Final)
	case redemption.Code == protocol.CodeAlreadyFinal && redeemed.sentIndex == 0:
		// An earlier copy of a cancellation took effect, and its reply was lost.
		redeemed.isClosed = true
	case !redemption.IsValid, redemption.isPermittedPayerRefusal():
	case redemption.Code == protocol.CodeAlreadyFinal:
		// The payee's own final redemption took effect, and its reply was lost. If
		// the token was not credited, the account's final check finds it lost.
		b.acknowledgeLocked(redeemed, redemption.Index, true)
	case redemption.Code != protocol.CodeExpired || redemption.Index > redeemed.acknowledgedIndex:
		redeemed.isLossExpected = redeemed.isLossExpected || !redemption.FromPayer
		b.recorder.AddViolation(measure.ValidRefused, "token %d of chain %v was refused with %v", redemption.Index, redeemed.id, redemption.Code)
	}
}

func (b *Book) acknowledgeLocked(redeemed *Chain, index uint16, isFinal bool) {
	now := time.Now()
	redeemed.isClosed = redeemed.isClosed || isFinal
	redeemed.acknowledgedIndex = max(redeemed.acknowledgedIndex, index)
	remainingCount := max(int(redeemed.acceptedIndex)-int(redeemed.acknowledgedIndex), 0)
	times, payee := b.tokenTimes[redeemed.timesIndex], b.accountList[redeemed.payee]
	acknowledgedCount := len(times) - remainingCount
	ages := make([]time.Duration, 0, 2*initialTokenCapacity)
	for _, millis := range times[:acknowledgedCount] {
		if acceptedAt := time.Duration(millis) * time.Millisecond; payee != nil && acceptedAt+time.Millisecond > payee.offlineUntil {
			ages = append(ages, now.Sub(b.epoch)-acceptedAt)
		}
	}
	b.recorder.AddSamples(now, measure.UnredeemedAge, ages...)
	b.tokenTimes[redeemed.timesIndex] = slices.Delete(times, 0, acknowledgedCount)
	if redeemed.isClosed && remainingCount == 0 && redeemed.timesIndex != noTimes {
		b.freeTimesIndexes, redeemed.timesIndex = append(b.freeTimesIndexes, redeemed.timesIndex), noTimes
	}
}

// RecordBalance checks and records the balance in a reply to a request that was
// first sent at requestedAt. isRead distinguishes a read from a write's reply.
func (a *Account) RecordBalance(balance protocol.Balance, requestedAt time.Time, isRead bool) {
	b := a.book
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if hasNegativePart(balance) {
		b.recorder.AddViolation(measure.Overdrafts, "account %v has balance %+v", a.id, balance)
	}
	if floor := a.findEarnedFloor(requestedAt.Sub(b.epoch)); balance.Earned < floor {
		violation := measure.Reversed
		if isRead {
			violation = measure.StaleReads
		}
		b.recorder.AddViolation(violation, "account %v was told that it earned %d, and by a later request %d", a.id, floor, balance.Earned)
	}
	if now := time.Since(b.epoch); balance.Earned > a.findEarnedFloor(now+1) {
		a.observations = append(a.observations, observation{at: now, earned: balance.Earned})
	}
}

// findEarnedFloor returns the highest earnings that a reply showed before limit.
func (a *Account) findEarnedFloor(limit time.Duration) int64 {
	for index := len(a.observations) - 1; index >= 0; index-- {
		if a.observations[index].at < limit {
			return a.observations[index].earned
		}
	}
	return 0
}

func hasNegativePart(balance protocol.Balance) bool {
	return min(balance.Cash, balance.Allowance, balance.Promo, balance.Escrow) < 0
}

// RecordSpend records a spend that was acknowledged, or whose outcome is unknown.
func (a *Account) RecordSpend(amount int64, isAcknowledged bool) {
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	if isAcknowledged {
		a.spent += amount
	} else {
		a.spentUnknown += amount
	}
}

// RecordUnknownOutcome records that a redemption by the account got no answer.
func (a *Account) RecordUnknownOutcome() {
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	a.isUncertain = true
}

// RecordOutage excludes the tokens that the account accepts before end from the
// unredeemed age, which is defined for connected uploaders.
func (a *Account) RecordOutage(end time.Time) {
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	a.offlineUntil = max(a.offlineUntil, end.Sub(a.book.epoch))
}

// RecordCrash records an abrupt exit, which may lose replies and unsaved tokens.
func (a *Account) RecordCrash() {
	a.RecordOutage(time.Now())
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	a.isUncertain = true
	for earning := range a.book.iterateChainsLocked(a.payeeChains) {
		earning.isLossExpected = true
	}
}

// RecordExit records an orderly exit that began at startedAt, and left walletCount redemptions in the wallet.
func (a *Account) RecordExit(startedAt time.Time, walletCount int) {
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	a.walletCount, a.exits = walletCount, append(a.exits, exit{start: startedAt.Sub(a.book.epoch), end: time.Since(a.book.epoch)})
	a.isUncertain = a.isUncertain || walletCount > 0
}
