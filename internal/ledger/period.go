package ledger

import (
	"fmt"
	"sort"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ClosedPeriod is a shard's cutoff of one billing period.
type ClosedPeriod struct {
	// ClosedAtMillis is in Unix milliseconds.
	ClosedAtMillis int64
	// Totals are cumulative from the start of the shard.
	Totals Totals
}

func (s *state) openPeriod() uint32 { return uint32(len(s.closedPeriods)) + 1 }

// bill is what an account may spend on its bill in one period.
type bill struct {
	amount int64
	period uint32
	// creditNumber is the index of the period's billCreditRow plus 1, or 0.
	creditNumber uint32
}

// billCreditRow is what one account spent on its bill in one period. Rows are
// never deleted, are in order of period, and change only while their period is open.
type billCreditRow struct {
	spent                  int64
	period, extensionIndex uint32
}

// readBill returns the bill amount of the open period, and the part that is spent.
func (s *state) readBill(extension *accountExtension) (amount, spent int64) {
	if extension.bill.period != s.openPeriod() {
		return 0, 0
	}
	if extension.bill.creditNumber != 0 {
		spent = s.billCredits.readRow(extension.bill.creditNumber - 1).spent
	}
	return extension.bill.amount, spent
}

// addBillCredit records a spend of account, which has a bill in the open period.
func (s *Shard) addBillCredit(account *account, amount int64) {
	bill := &s.ensureExtension(account).bill
	if bill.creditNumber == 0 {
		bill.creditNumber = s.billCredits.appendRow(&s.versions) + 1
	}
	row := s.billCredits.editRow(&s.versions, bill.creditNumber-1)
	*row = billCreditRow{spent: row.spent + amount, period: bill.period, extensionIndex: account.extensionNumber - 1}
}

func init() {
	registerHandler((*Shard).setBillAmount)
	registerHandler((*Shard).closePeriod)
}

func (s *Shard) setBillAmount(change *op.SetBillAmount, result *Result) protocol.Code {
	period := s.openPeriod()
	result.Number = uint64(period)
	if change.Amount < 0 || change.Amount > MaxAmount || len(change.Name) > MaxNameLength {
		return protocol.CodeInvalidArgument
	}
	if change.Period != 0 && change.Period != period {
		return protocol.CodeConflict
	}
	_, row := s.ensureAccount(&change.Account)
	extension := s.ensureExtension(&row.value)
	if extension.bill.period != period {
		extension.bill = bill{period: period}
	}
	extension.bill.amount = change.Amount
	s.storeName(&row.value, change.Name)
	result.Balance = s.readBalance(&row.value)
	return protocol.CodeOK
}

func (s *Shard) closePeriod(request *op.ClosePeriod, result *Result) protocol.Code {
	code := protocol.CodeOK
	switch {
	case request.Period == 0 || request.Period > s.openPeriod():
		code = protocol.CodeConflict
	case request.Period < s.openPeriod():
		result.Duplicate = true
	default:
		s.closedPeriods = append(s.closedPeriods, ClosedPeriod{ClosedAtMillis: s.entry.wallMillis, Totals: s.totals})
	}
	result.Number = uint64(s.openPeriod())
	return code
}

// ClosedPeriods returns the cutoffs of the closed periods, from period 1 on. The
// caller must not modify them.
func (s *Snapshot) ClosedPeriods() []ClosedPeriod { return s.closedPeriods }

// BillCredit is what one account spent on its bill in one period.
type BillCredit struct {
	// Account is the name from an op.SetBillAmount. If the shard no longer has it, it is "id:" and the account ID.
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// ListBillCredits returns at most limit bill credits of the closed period from
// offset on, and the offset of the next call, or 0 after the last. The first
// offset is 0. The list is the same in every later snapshot.
func (s *Snapshot) ListBillCredits(period, offset uint32, limit int) (credits []BillCredit, nextOffset uint32, err error) {
	if period == 0 || period >= s.openPeriod() {
		return nil, 0, fmt.Errorf("period %d is not closed: the open period of shard %d is %d", period, s.id, s.openPeriod())
	}
	start := sort.Search(int(s.billCredits.rowCount), func(index int) bool { return s.billCredits.readRow(uint32(index)).period >= period })
	// unnamed maps an extension number to the index of a credit without a name.
	unnamed := map[uint32]int{}
	for index := max(offset, uint32(start)); index < s.billCredits.rowCount; index++ {
		row := s.billCredits.readRow(index)
		if row.period != period {
			break
		}
		if len(credits) == limit {
			nextOffset = index
			break
		}
		name := s.readName(s.extensions.readRow(row.extensionIndex))
		if len(name) == 0 {
			unnamed[row.extensionIndex+1] = len(credits)
		}
		credits = append(credits, BillCredit{Account: string(name), Amount: row.spent})
	}
	for index := uint32(0); len(unnamed) > 0 && index < s.accounts.rowCount; index++ {
		row := s.accounts.readRow(index)
		if creditIndex, isUnnamed := unnamed[row.value.extensionNumber]; isUnnamed {
			credits[creditIndex].Account = "id:" + payword.AccountID(row.key).String()
		}
	}
	return credits, nextOffset, nil
}
