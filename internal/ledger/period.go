package ledger

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
)

// ClosedPeriod is a shard's cutoff of one billing period.
type ClosedPeriod struct {
	// ClosedAtMillis is in Unix milliseconds.
	ClosedAtMillis int64
	// Totals are cumulative from the start of the shard.
	Totals Totals
}

func (s *state) openPeriod() uint32 { return uint32(len(s.closedPeriods)) + 1 }

func (e *accountExtension) readBill(period uint32) bill {
	if stored := e.bills[period%2]; stored.period == int64(period) {
		return stored
	}
	return bill{period: int64(period)}
}

func (e *accountExtension) editBill(period uint32) *bill {
	e.bills[period%2] = e.readBill(period)
	return &e.bills[period%2]
}

func (s *Shard) setBillAmount(op *operation, result *Result) wire.Code {
	period := s.openPeriod()
	result.Number = uint64(period)
	if op.amount < 0 || op.amount > MaxAmount {
		return wire.CodeInvalidArgument
	}
	if op.sequence != 0 && op.sequence != period {
		return wire.CodeConflict
	}
	_, row := s.ensureAccount(&op.account)
	s.ensureExtension(&row.value).editBill(period).amount = op.amount
	result.Balance = s.readBalance(&row.value)
	return wire.CodeOK
}

func (s *Shard) closePeriod(op *operation, result *Result) wire.Code {
	code := wire.CodeOK
	switch {
	case op.sequence == 0 || op.sequence > s.openPeriod():
		code = wire.CodeConflict
	case op.sequence < s.openPeriod():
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

// VisitBillCredits calls visit for each account that spent on its bill in
// period, in a repeatable order. Only the last closed period is available.
func (s *Snapshot) VisitBillCredits(period uint32, visit func(account payword.AccountID, amount int64)) error {
	if period == 0 || period != s.openPeriod()-1 {
		return fmt.Errorf("period %d is not the last closed period of shard %d, whose open period is %d", period, s.id, s.openPeriod())
	}
	for index := range s.accounts.rowCount {
		if row := s.accounts.readRow(index); row.value.extensionNumber != 0 {
			if spent := s.extensions.readRow(row.value.extensionNumber - 1).readBill(period).spent; spent > 0 {
				visit(row.key, spent)
			}
		}
	}
	return nil
}
