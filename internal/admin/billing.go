package admin

import (
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	PathPeriods = "/v1/periods/"
	// MaxBillCreditsPerPage keeps a page within the limit on a response.
	MaxBillCreditsPerPage = 10_000
)

// PeriodReport describes a closed billing period. A liability is what accounts
// hold: available credit, and escrow that no payee has redeemed.
type PeriodReport struct {
	Period uint32 `json:"period"`
	// ClosedAt is the cutoff of the shard that closed last.
	ClosedAt         time.Time           `json:"closed_at"`
	OpeningLiability ledger.ClassAmounts `json:"opening_liability"`
	Movements        ledger.Totals       `json:"movements"`
	ClosingLiability ledger.ClassAmounts `json:"closing_liability"`
}

// BillCreditQuery selects one page of the bill credits of one shard.
type BillCreditQuery struct {
	Shard          uint16
	Period, Offset uint32
}

// BillCreditPage answers a BillCreditQuery.
type BillCreditPage struct {
	Credits []ledger.BillCredit `json:"credits"`
	// NextOffset selects the shard's next page. It is 0 on the last one.
	NextOffset uint32 `json:"next_offset"`
}

// Escrow is an account's balance with the chains that make up its escrow.
type Escrow struct {
	ID      payword.AccountID  `json:"id"`
	Balance protocol.Balance   `json:"balance"`
	Chains  []ledger.OpenChain `json:"chains"`
}
