package ledger

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// account is the part of an account that payments use. With its ID it takes 80 bytes.
type account struct {
	// Invariant: no element of available is negative.
	available ClassAmounts
	// Invariant: escrow is the full value of the account's unsettled chains,
	// and allowanceEscrow is the part of it in that class.
	escrow, allowanceEscrow int64
	earned                  int64
	// payeeCounters holds payeeBucketCount counters of 4 bits: the unsettled
	// chains to the payees in each bucket.
	payeeCounters uint64
	// extensionNumber is the index of the accountExtension plus 1, or 0.
	extensionNumber uint32
	// recentChainCount estimates the unsettled chains that were opened in the
	// spend window whose number, modulo 256, is spendWindow.
	recentChainCount uint16
	spendWindow      uint8
	flags            uint8
}

const (
	flagFrozen = 1 << iota
	// Invariant: flagInDebt is set exactly if the debt is positive, and then
	// the available cash and allowance are zero unless the account has a timeline.
	flagInDebt
	// flagHasFunds is set if the account has a row of funds, and flagHasLots if that lists a lot.
	flagHasFunds
	flagHasLots
	// flagErased is set from an op.Erase until billing sends the name again.
	flagErased
	// flagHasTimeline is set if state.timelines has the account.
	flagHasTimeline
)

// accountExtension holds the fields that only billing and spending use.
type accountExtension struct {
	debt             int64
	qualityExpiresAt int64
	// disputable holds the disputable deposits of the dispute window that began
	// at disputeWindowStart, in Unix milliseconds, and of the one before.
	disputable         [2]int64
	disputeWindowStart int64
	// bill is that of the last period for which billing set an amount.
	bill bill
	// The account's name starts at row nameIndex of the names.
	nameIndex, nameLength uint32
}

func init() {
	registerHandler((*Shard).getAccount)
	registerHandler((*Shard).setFrozen)
}

// Account returns the state of the account id.
func (s *Shard) Account(id payword.AccountID) op.AccountState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := s.readAccountByID(&id)
	if s.version >= op.Version3 {
		account.BillPeriod = s.openPeriod()
	}
	return account
}

func (s *Shard) getAccount(read *op.GetAccount, result *Result) protocol.Code {
	result.Record = codec.Append(nil, new(s.readAccountByID(&read.Account)))
	return protocol.CodeOK
}

func (s *state) readAccountByID(id *payword.AccountID) op.AccountState {
	index, found := s.accounts.findRow((*[16]byte)(id))
	if !found {
		return op.AccountState{}
	}
	return s.readAccount(&s.accounts.readRow(index).value)
}

func (s *state) readAccount(account *account) op.AccountState {
	result := op.AccountState{Balance: s.readBalance(account), Exists: true, Frozen: account.flags&flagFrozen != 0}
	if account.extensionNumber != 0 {
		extension := s.extensions.readRow(account.extensionNumber - 1)
		result.QualityExpiresAt = extension.qualityExpiresAt
		result.BillAmount, result.BillSpent = s.readBill(extension)
	}
	return result
}

// Balance returns the balance of the account id, which is zero if it does not exist.
func (s *Shard) Balance(id payword.AccountID) protocol.Balance { return s.Account(id).Balance }

func (s *state) readBalance(account *account) (balance protocol.Balance) {
	s.copyBalance(&balance, account)
	return balance
}

// copyBalance fills a zero balance in place. Copying a struct that was just written
// field by field stalls the processor until those writes complete.
func (s *state) copyBalance(balance *protocol.Balance, account *account) {
	balance.Allowance = account.available.Allowance
	balance.Promo = account.available.Promo
	balance.Cash = account.available.Cash
	balance.Escrow = account.escrow
	balance.Earned = account.earned
	balance.Debt = s.readDebt(account)
}

func (s *state) readDebt(account *account) int64 {
	if account.flags&flagInDebt == 0 {
		return 0
	}
	return s.extensions.readRow(account.extensionNumber - 1).debt
}

// accountRow is an account with its ID as the key.
type accountRow = keyedRow[account]

// ensureAccount returns the account id for writing, and creates it if necessary.
func (s *Shard) ensureAccount(id *payword.AccountID) (index uint32, row *accountRow) {
	index, found := s.accounts.findRow((*[16]byte)(id))
	if !found {
		index = s.accounts.insertRow(&s.versions, (*[16]byte)(id))
		s.sessionIndex.heads.Extend(s.accounts.rowCount)
	}
	return index, s.accounts.editRow(&s.versions, index)
}

// ensureExtension returns the extension of account for writing, and creates it
// if necessary.
func (s *Shard) ensureExtension(account *account) *accountExtension {
	if account.extensionNumber == 0 {
		account.extensionNumber = s.extensions.appendRow(&s.versions) + 1
	}
	return s.extensions.editRow(&s.versions, account.extensionNumber-1)
}

// checkStanding returns the code that keeps the account from opening and
// spending, or protocol.CodeOK.
func (a *account) checkStanding() protocol.Code {
	switch {
	case a.flags&flagFrozen != 0:
		return protocol.CodeFrozen
	case a.flags&flagInDebt != 0:
		return protocol.CodeInDebt
	}
	return protocol.CodeOK
}

func (s *Shard) setFrozen(freeze *op.SetFrozen, result *Result) protocol.Code {
	_, row := s.ensureAccount(&freeze.Account)
	if wasFrozen := row.value.flags&flagFrozen != 0; wasFrozen != freeze.Frozen {
		s.frozen.recordChange(freeze.Account, freeze.Frozen)
	}
	row.value.flags &^= flagFrozen
	if freeze.Frozen {
		row.value.flags |= flagFrozen
	}
	s.emitFreeze(freeze)
	result.Balance = s.readBalance(&row.value)
	return protocol.CodeOK
}
