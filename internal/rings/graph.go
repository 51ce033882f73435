// Package rings finds groups of accounts that seem to pay each other for no video.
//
// A ring cannot take out more than it put in, so the report protects no balance.
// It shows who turns allowances or promo credit into earnings without serving
// viewers, and gives the evidence for a person to judge.
package rings

import (
	"cmp"
	"slices"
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
}

type payment struct {
	payee int32
	value ledger.ClassAmounts
}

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
			g.addPayment(payer, g.ensureAccount(event.Account), event)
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

func (g *Graph) addPayment(payerIndex, payeeIndex int32, event *ledger.Event) {
	payer, value := &g.accounts[payerIndex], event.Amount+event.Fee
	payer.paid += value
	g.accounts[payeeIndex].received += value
	// Events of different shards are only roughly in order of time.
	if window := event.TimeMillis / rateWindow.Milliseconds(); window > payer.window {
		payer.window, payer.windowPaid = window, 0
	}
	payer.windowPaid += value
	payer.peakWindowPaid = max(payer.peakWindowPaid, payer.windowPaid)

	index := slices.IndexFunc(payer.payees, func(p payment) bool { return p.payee == payeeIndex })
	if index < 0 {
		if len(payer.payees) == maxPayees {
			smallest := slices.MinFunc(payer.payees, func(a, b payment) int { return cmp.Compare(a.value.Sum(), b.value.Sum()) })
			payer.payees = slices.DeleteFunc(payer.payees, func(p payment) bool { return p == smallest })
		}
		index, payer.payees = len(payer.payees), append(payer.payees, payment{payee: payeeIndex})
	}
	*payer.payees[index].value.Of(event.Class) += value
}
