// Package rings finds groups of accounts that seem to pay each other for no video.
//
// A ring cannot take out more than it put in, so the report protects no balance.
// It shows who turns allowances or promo credit into earnings without serving
// viewers, and gives the evidence for a person to judge.
package rings

import (
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// maxPayees bounds the memory of a payer. Beyond it, a new payee replaces the
	// one that was paid least, so the value of an edge is a lower bound.
	maxPayees = 32
	// rateWindow is long against the delay of a redemption.
	rateWindow = 10 * time.Minute
)

// Graph accumulates who paid whom. The zero value is not usable; see NewGraph.
type Graph struct {
	indexes  map[payword.AccountID]int32
	accounts []account
	// payers holds the payer of each unsettled chain.
	payers map[payword.ChainID]int32
}

type account struct {
	id             payword.AccountID
	paid, received int64
	payees         []payment
	// windowPaid is what the account paid in the rate window with the number window.
	window, windowPaid, peakWindowPaid int64
	// minuteCount counts the minutes with a payment, and windowMinutes has a bit for each in the window.
	minuteCount   int64
	windowMinutes uint16
}

type payment struct {
	payee int32
	value ledger.ClassAmounts
}

// Payment is one redemption.
type Payment struct {
	Payer, Payee      payword.AccountID
	Value, TimeMillis int64
	Class             payword.Class
}

// NewPayment returns the payment of an EventEarned, which does not name the payer.
func NewPayment(event *ledger.Event) Payment {
	return Payment{Payee: event.Account, Value: event.Amount + event.Fee, TimeMillis: event.TimeMillis, Class: event.Class}
}

// FindRateWindow returns the number of the interval over which the payment's rate is measured.
func (p *Payment) FindRateWindow() int64 { return p.TimeMillis / rateWindow.Milliseconds() }

// NewGraph returns an empty Graph.
func NewGraph() *Graph {
	return &Graph{indexes: map[payword.AccountID]int32{}, payers: map[payword.ChainID]int32{}}
}

// AddEvent adds the next event, in causal order. It ignores the redemptions of a
// chain whose opening it has not seen.
func (g *Graph) AddEvent(event *ledger.Event) {
	switch event.Kind {
	case ledger.EventEscrowed:
		g.payers[event.Chain] = g.ensureAccount(event.Account)
	case ledger.EventSettled:
		delete(g.payers, event.Chain)
	case ledger.EventEarned:
		if payer, known := g.payers[event.Chain]; known {
			payment := NewPayment(event)
			g.addPayment(payer, &payment)
		}
	default:
	}
}

func (g *Graph) ensureAccount(id payword.AccountID) int32 {
	index, exists := g.indexes[id]
	if !exists {
		index = int32(len(g.accounts))
		g.indexes[id], g.accounts = index, append(g.accounts, account{id: id})
	}
	return index
}

// AddPayment adds the next payment, in order of FindRateWindow.
func (g *Graph) AddPayment(payment *Payment) { g.addPayment(g.ensureAccount(payment.Payer), payment) }

func (g *Graph) addPayment(payerIndex int32, payment *Payment) {
	payeeIndex := g.ensureAccount(payment.Payee)
	payer := &g.accounts[payerIndex]
	payer.paid += payment.Value
	g.accounts[payeeIndex].received += payment.Value
	// Events of different shards are only roughly in order of time.
	if window := payment.FindRateWindow(); window > payer.window {
		payer.window, payer.windowPaid, payer.windowMinutes = window, 0, 0
	}
	if minute := uint16(1) << (uint64(payment.TimeMillis) % uint64(rateWindow.Milliseconds()) / 60_000); payer.windowMinutes&minute == 0 {
		payer.windowMinutes, payer.minuteCount = payer.windowMinutes|minute, payer.minuteCount+1
	}
	payer.windowPaid += payment.Value
	payer.peakWindowPaid = max(payer.peakWindowPaid, payer.windowPaid)
	*payer.editPayment(payeeIndex).Of(payment.Class) += payment.Value
}

// editPayment returns the value of the edge to payee, which it adds if necessary.
func (a *account) editPayment(payee int32) *ledger.ClassAmounts {
	smallest := 0
	for index := range a.payees {
		if a.payees[index].payee == payee {
			return &a.payees[index].value
		}
		if a.payees[index].value.Sum() < a.payees[smallest].value.Sum() {
			smallest = index
		}
	}
	if len(a.payees) < maxPayees {
		smallest, a.payees = len(a.payees), append(a.payees, payment{})
	}
	a.payees[smallest] = payment{payee: payee}
	return &a.payees[smallest].value
}
