package ledger

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// Classes lists the credit classes in the order in which they pay for chunks.
var Classes = [...]payword.Class{payword.Allowance, payword.Promo, payword.Cash}

// ClassAmounts holds one amount of micro-credits for each credit class.
type ClassAmounts struct {
	Allowance int64 `json:"allowance"`
	Promo     int64 `json:"promo"`
	Cash      int64 `json:"cash"`
}

// Of returns the amount of class, which must be valid.
func (a *ClassAmounts) Of(class payword.Class) *int64 {
	switch class {
	case payword.Allowance:
		return &a.Allowance
	case payword.Promo:
		return &a.Promo
	default:
		return &a.Cash
	}
}

// Sum returns the total of all classes.
func (a ClassAmounts) Sum() int64 { return a.Allowance + a.Promo + a.Cash }

// Add adds other to a, class by class.
func (a *ClassAmounts) Add(other ClassAmounts) {
	a.Allowance += other.Allowance
	a.Promo += other.Promo
	a.Cash += other.Cash
}

func (a *ClassAmounts) subtract(other ClassAmounts) {
	a.Allowance -= other.Allowance
	a.Promo -= other.Promo
	a.Cash -= other.Cash
}

// Totals are the cumulative movements of a shard. No counter but RestoreWriteOff ever decreases.
type Totals struct {
	Deposited ClassAmounts `json:"deposited"`
	// ChargedBack is what chargebacks took from balances. The rest of each
	// chargeback is DebtIncurred.
	ChargedBack  ClassAmounts `json:"charged_back"`
	DebtIncurred int64        `json:"debt_incurred"`
	DebtRepaid   ClassAmounts `json:"debt_repaid"`
	// Redeemed is the price of the tokens that this shard credited, by the class
	// of the chain. It equals Earned plus Fees.
	Redeemed ClassAmounts `json:"redeemed"`
	// Earned is by the class that the payee received.
	Earned ClassAmounts `json:"earned"`
	Fees   int64        `json:"fees"`
	// Settled is the escrow of this shard's payers that settlement consumed.
	Settled      ClassAmounts `json:"settled"`
	SpentQuality int64        `json:"spent_quality"`
	SpentBill    int64        `json:"spent_bill"`

	// The remaining counters are 0 before op.Version2.
	AdjustedUp       ClassAmounts `json:"adjusted_up"`
	AdjustedDown     ClassAmounts `json:"adjusted_down"`
	PromoExpired     int64        `json:"promo_expired"`
	AllowanceLowered int64        `json:"allowance_lowered"`
	InvoicesPaid     int64        `json:"invoices_paid"`
	// Shortfall is what adjustments and lowered allowances could not take, because it had been spent.
	Shortfall             int64 `json:"shortfall"`
	GrantedQualitySeconds int64 `json:"granted_quality_s"`

	// RestoreWriteOff is the part of Redeemed that restores have left without a payer, less what payers have settled
	// for lost redemptions. Shard 0 holds it for the whole cluster. It is 0 before op.Version5.
	RestoreWriteOff ClassAmounts `json:"restore_write_off"`
}

func (t *Totals) listCounters(version uint16) []*int64 {
	counters := []*int64{&t.DebtIncurred, &t.Fees, &t.SpentQuality, &t.SpentBill}
	for _, amounts := range []*ClassAmounts{&t.Deposited, &t.ChargedBack, &t.DebtRepaid, &t.Redeemed, &t.Earned, &t.Settled} {
		counters = append(counters, &amounts.Allowance, &amounts.Promo, &amounts.Cash)
	}
	if version >= op.Version2 {
		counters = append(counters, &t.PromoExpired, &t.AllowanceLowered, &t.InvoicesPaid, &t.Shortfall, &t.GrantedQualitySeconds)
		for _, class := range Classes {
			counters = append(counters, t.AdjustedUp.Of(class), t.AdjustedDown.Of(class))
		}
	}
	if version >= op.Version5 {
		counters = append(counters, &t.RestoreWriteOff.Allowance, &t.RestoreWriteOff.Promo, &t.RestoreWriteOff.Cash)
	}
	return counters
}

func (t *Totals) transcode(c *codec.Codec, version uint16) {
	for _, counter := range t.listCounters(version) {
		c.Int64(counter)
	}
}

// Add adds each counter of other to t.
func (t *Totals) Add(other Totals) { t.addMultiple(other, 1) }

// Subtract subtracts each counter of other from t.
func (t *Totals) Subtract(other Totals) { t.addMultiple(other, -1) }

func (t *Totals) addMultiple(other Totals, factor int64) {
	otherCounters := other.listCounters(op.LatestVersion)
	for index, counter := range t.listCounters(op.LatestVersion) {
		*counter += factor * *otherCounters[index]
	}
}

// Liability returns, for the totals of all shards, what the ledger owes to
// accounts: available balances plus escrow that no payee has redeemed. A payment
// counts once, on the payee's shard, so the shards need no common cutoff.
func (t *Totals) Liability() ClassAmounts {
	payments := t.Redeemed
	payments.subtract(t.RestoreWriteOff)
	return t.subtractOutflows(payments)
}

// subtractOutflows returns all inflows minus all outflows, with payments as the
// outflow for chunks.
func (t *Totals) subtractOutflows(payments ClassAmounts) ClassAmounts {
	net := ClassAmounts{Allowance: -t.AllowanceLowered, Promo: -t.PromoExpired, Cash: -t.SpentQuality - t.SpentBill - t.InvoicesPaid}
	for _, class := range Classes {
		*net.Of(class) += *t.Deposited.Of(class) + *t.Earned.Of(class) + *t.AdjustedUp.Of(class) - *t.AdjustedDown.Of(class) -
			*t.ChargedBack.Of(class) - *t.DebtRepaid.Of(class) - *payments.Of(class)
	}
	return net
}
