package archive

import (
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/protocol"
)

// Movements sums the events of one account, in micro-credits.
type Movements struct {
	Deposited int64 `json:"deposited"`
	// Paid is what settled chains consumed, and Refunded is the rest of them,
	// which returned from escrow and so does not change the total.
	Paid     int64 `json:"paid"`
	Refunded int64 `json:"refunded"`
	// Earned is net of Fees.
	Earned       int64 `json:"earned"`
	Fees         int64 `json:"fees"`
	SpentQuality int64 `json:"spent_quality"`
	SpentBill    int64 `json:"spent_bill"`
	// ChargedBack includes the part that became debt.
	ChargedBack int64 `json:"charged_back"`
	// Unitemized is the net change across gaps in the archive.
	Unitemized int64 `json:"unitemized"`
}

func (m *Movements) listAmounts() [9]*int64 {
	return [...]*int64{&m.Deposited, &m.Paid, &m.Refunded, &m.Earned, &m.Fees, &m.SpentQuality, &m.SpentBill, &m.ChargedBack, &m.Unitemized}
}

func (m *Movements) add(other Movements) {
	otherAmounts := other.listAmounts()
	for index, amount := range m.listAmounts() {
		*amount += *otherAmounts[index]
	}
}

func (m *Movements) addEvent(event *ledger.Event) {
	switch event.Kind {
	case ledger.EventDeposited:
		m.Deposited += event.Amount
	case ledger.EventSettled:
		m.Paid += event.Amount
		m.Refunded += event.Refund
	case ledger.EventEarned:
		m.Earned += event.Amount
		m.Fees += event.Fee
	case ledger.EventSpentQuality:
		m.SpentQuality += event.Amount
	case ledger.EventSpentBill:
		m.SpentBill += event.Amount
	case ledger.EventChargedBack, ledger.EventDebtIncurred:
		m.ChargedBack += event.Amount
	case ledger.EventEscrowed, ledger.EventDebtRepaid:
		// These move credit within the account's total.
	}
}

// sumChange returns the change of the account's total.
func (m *Movements) sumChange() int64 {
	return m.Deposited + m.Earned + m.Unitemized - m.Paid - m.SpentQuality - m.SpentBill - m.ChargedBack
}

// SumBalance returns an account's total: all classes plus escrow, less debt.
func SumBalance(balance protocol.Balance) int64 {
	return balance.Cash + balance.Allowance + balance.Promo + balance.Escrow - balance.Debt
}

// Statement explains an account's total, as SumBalance defines it.
type Statement struct {
	OpeningTotal int64 `json:"opening_total"`
	// Days omits the days without movements.
	Days         []Day `json:"days"`
	ClosingTotal int64 `json:"closing_total"`
}

// Day is one UTC day of a Statement.
type Day struct {
	Date string `json:"date"`
	Movements
	ClosingTotal int64 `json:"closing_total"`
}
