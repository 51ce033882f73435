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

	mutex    sync.Mutex
	accounts map[payword.AccountID]*Account
	chains   map[payword.ChainID]*Chain
}

// Account is the record of one account.
type Account struct {
	book     *Book
	id       payword.AccountID
	behavior workload.Behavior
	ring     int32
	// deposited is the sum of all deposits, of which promoDeposited is a part.
	deposited, promoDeposited int64
	// spent was acknowledged, and spentUnknown has no known outcome.
	spent, spentUnknown int64
	// payerChains and payeeChains are the chains that the account pays and earns.
	payerChains, payeeChains []*Chain
	// Invariant: observations increases strictly in earned, and is in order of time.
	observations []observation
	// isUncertain is set once a request of the account may have lost its reply.
	isUncertain bool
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

// Chain is the record of one chain.
//
// Invariant in a correct system: creditedCount <= acknowledgedIndex <= sentIndex <= length.
type Chain struct {
	id payword.ChainID
	// payee is nil if the account is not in the Book.
	payer, payee *Account
	salt         payword.Salt
	openedAt     time.Duration
	// acceptedAt holds the time of each accepted token that is not yet acknowledged,
	// for the indexes up to acceptedIndex, in milliseconds.
	acceptedAt    []uint32
	price, fee    uint32
	creditedCount uint32
	length        uint16
	// sentIndex, acceptedIndex and acknowledgedIndex are the highest token that the
	// payer revealed, that the payee accepted and that the ledger acknowledged.
	sentIndex, acceptedIndex, acknowledgedIndex uint16
	class                                       payword.Class
	// isClosed is set once the ledger has acknowledged a final redemption.
	isClosed bool
	// isExcused is set if the payee was refused for good or crashed, so that its
	// unacknowledged tokens are not silently dropped ones.
	isExcused bool
}

// NewBook returns an empty Book that reports to recorder.
func NewBook(recorder *measure.Recorder, spendWindow time.Duration) *Book {
	return &Book{
		recorder: recorder, spendWindow: spendWindow, epoch: time.Now(),
		accounts: map[payword.AccountID]*Account{}, chains: map[payword.ChainID]*Chain{},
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
	b.accounts[id] = account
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
	for _, earning := range a.payeeChains {
		count += int64(earning.acceptedIndex)
	}
	return count
}

// findChainLocked returns the record of a chain, whose length is 0 until
// RecordOpened supplies its terms.
func (b *Book) findChainLocked(id payword.ChainID) *Chain {
	found := b.chains[id]
	if found == nil {
		found = &Chain{id: id, openedAt: time.Since(b.epoch)}
		b.chains[id] = found
	}
	return found
}

// RecordOpened records the terms of a genuine commitment. It may be repeated.
func (b *Book) RecordOpened(terms *payword.Terms) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	opened := b.findChainLocked(terms.Chain)
	if opened.length != 0 {
		if opened.salt != terms.Salt || opened.length != terms.Length {
			b.recorder.AddViolation(measure.Lost, "chain %v was committed twice, with salts %x and %x and lengths %d and %d",
				terms.Chain, opened.salt, terms.Salt, opened.length, terms.Length)
		}
		return
	}
	opened.payer, opened.payee = b.accounts[terms.Payer], b.accounts[terms.Payee.Account]
	opened.salt, opened.length, opened.price, opened.fee, opened.class = terms.Salt, terms.Length, terms.Price, terms.Fee, terms.Class
	if opened.payer != nil {
		opened.payer.payerChains = append(opened.payer.payerChains, opened)
	}
	if opened.payee != nil {
		opened.payee.payeeChains = append(opened.payee.payeeChains, opened)
	}
}

// Redemption is a redemption with its known outcome.
type Redemption struct {
	Chain payword.ChainID
	Index uint16
	Final bool
	// IsValid marks a token that the payee's unmodified client submitted.
	IsValid       bool
	Code          protocol.Code
	CreditedCount uint16
}

// RecordRedemption records an acknowledgement or a refusal.
func (b *Book) RecordRedemption(redemption Redemption) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	redeemed := b.findChainLocked(redemption.Chain)
	switch {
	case redemption.Code.Retryable():
	case redemption.Code == protocol.CodeOK:
		redeemed.creditedCount += uint32(redemption.CreditedCount)
		b.acknowledgeLocked(redeemed, redemption.Index, redemption.Final)
	case redemption.Code == protocol.CodeAlreadyFinal && redeemed.sentIndex == 0:
		// An earlier copy of a cancellation took effect, and its reply was lost.
		redeemed.isClosed = true
	case !redemption.IsValid:
	case redemption.Code == protocol.CodeAlreadyFinal:
		// The payee's own final redemption took effect, and its reply was lost. If
		// the token was not credited, the account's final check finds it lost.
		b.acknowledgeLocked(redeemed, redemption.Index, true)
	case redemption.Index > redeemed.acknowledgedIndex:
		redeemed.isExcused = true
		b.recorder.AddViolation(measure.ValidRefused, "token %d of chain %v was refused with %v", redemption.Index, redeemed.id, redemption.Code)
	}
}

func (b *Book) acknowledgeLocked(redeemed *Chain, index uint16, isFinal bool) {
	now := time.Now()
	redeemed.isClosed = redeemed.isClosed || isFinal
	redeemed.acknowledgedIndex = max(redeemed.acknowledgedIndex, index)
	remainingCount := max(int(redeemed.acceptedIndex)-int(redeemed.acknowledgedIndex), 0)
	acknowledgedCount := len(redeemed.acceptedAt) - remainingCount
	ages := make([]time.Duration, 0, 2*initialTokenCapacity)
	for _, millis := range redeemed.acceptedAt[:acknowledgedCount] {
		if acceptedAt := time.Duration(millis) * time.Millisecond; redeemed.payee != nil && acceptedAt+time.Millisecond > redeemed.payee.offlineUntil {
			ages = append(ages, now.Sub(b.epoch)-acceptedAt)
		}
	}
	b.recorder.AddSamples(now, measure.UnredeemedAge, ages...)
	if redeemed.acceptedAt = slices.Delete(redeemed.acceptedAt, 0, acknowledgedCount); redeemed.isClosed && remainingCount == 0 {
		redeemed.acceptedAt = nil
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
	for _, earning := range a.payeeChains {
		earning.isExcused = true
	}
}

// RecordExit records an orderly exit that left walletCount redemptions in the wallet.
func (a *Account) RecordExit(walletCount int) {
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	a.walletCount = walletCount
	a.isUncertain = a.isUncertain || walletCount > 0
}
