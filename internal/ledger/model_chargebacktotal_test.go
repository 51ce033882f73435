package ledger

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// modelStatedTotal follows the totals that billing has stated for one chargeback.
type modelStatedTotal struct {
	// raised is the sum of what they added to the chargeback.
	raised int64
	// shortfall is the most that the chargeback could have reported without them.
	shortfall int64
}

func decodeReclaim(result Result) (reclaim op.Reclaim) {
	_ = codec.Decode(result.Record, &reclaim) // Without a record, it stays zero.
	return reclaim
}

// stepRaiseChargeback states a random total for an earlier chargeback, and repeats the request.
func (s *simulation) stepRaiseChargeback() {
	var chargebacks []*op.ChargeBack
	for _, operation := range s.finance.reclaims {
		if chargeback, isChargeback := operation.(*op.ChargeBack); isChargeback && s.isSupported(chargeback.Account, &op.RaiseChargeback{}) {
			chargebacks = append(chargebacks, chargeback)
		}
	}
	if len(chargebacks) == 0 {
		return
	}
	chargeback := drawElement(s.random, chargebacks)
	requested := s.finance.requestedAmounts[chargeback.Reference]
	if adjust := s.batches.adjustments[chargeback.Reference]; adjust != nil {
		requested += adjust.Amount + decodeReclaim(s.applyRequest(op.Request{Operation: adjust})).Shortfall
	}
	excessive := s.applyRequest(op.Request{Operation: buildRaise(chargeback, requested+1)})
	expectEqual(s.t, "code of a total above the deposit", excessive.Code, protocol.CodeInvalidArgument)

	before := s.applyRequest(op.Request{Operation: chargeback})
	earlier, raise := decodeReclaim(before), buildRaise(chargeback, s.random.Int64N(requested+1))
	if s.finance.statedTotals[chargeback.Reference] == nil {
		s.finance.statedTotals[chargeback.Reference] = &modelStatedTotal{shortfall: earlier.Shortfall + earlier.Pending}
	}
	s.finance.statedTotals[chargeback.Reference].raised += max(0, raise.Total-before.Amount-earlier.Pending)
	result := s.applyRequest(op.Request{Operation: raise})
	expectEqual(s.t, "code of a raise", result.Code, protocol.CodeOK)
	expectEqual(s.t, "shortfall after a raise", decodeReclaim(result).Shortfall, 0)
	expectEqual(s.t, "amount plus pending after a raise", result.Amount+decodeReclaim(result).Pending, max(raise.Total, before.Amount+earlier.Pending))
	s.expectNoEffect(op.Request{Operation: raise}, true)
}

// recordCashAdjustment follows the cash other than disputable deposits that corrections can take. added is what
// adjust has credited. From op.Version4, a correction takes nothing that was added after it.
func (s *simulation) recordCashAdjustment(adjust *op.Adjust, added int64) {
	if adjust.Class != payword.Cash {
		return
	}
	model := s.accounts[adjust.Account]
	model.cashAdjustedUp += added
	if adjust.Amount < 0 || s.shards[s.findShard(adjust.Account)].version < op.Version4 {
		model.correctableCash = model.cashAdjustedUp
	}
}

// stateTrueTotal acts as a billing system whose records show that all of the chargeback's shortfall is owed. That
// is the true total of a deposit from op.Version4, whose history is complete. It returns what the chargeback has
// then taken, without what stepRaiseChargeback has added.
func (s *simulation) stateTrueTotal(chargeback *op.ChargeBack) int64 {
	var raised int64
	if stated := s.finance.statedTotals[chargeback.Reference]; stated != nil {
		raised = stated.raised
	}
	result := s.applyRequest(op.Request{Operation: chargeback})
	if !s.finance.precedesVersion4[chargeback.Reference] && s.batches.adjustments[chargeback.Reference] == nil {
		total := result.Amount - raised + decodeReclaim(result).Shortfall
		result = s.applyRequest(op.Request{Operation: buildRaise(chargeback, total)})
		expectEqual(s.t, "code of a true total", result.Code, protocol.CodeOK)
		expectEqual(s.t, "amount after a true total", result.Amount, total+raised)
	}
	return result.Amount - raised
}

// stateTrueTotals checks that true totals take no amount twice: with the corrections, they take no more cash than
// was deposited. Every disputable deposit must have been charged back, and no escrow may be left.
func (s *simulation) stateTrueTotals() {
	taken, deposited := map[payword.AccountID]int64{}, map[payword.AccountID]int64{}
	// Before op.Version3, a chargeback took its deposit whatever corrections had taken.
	earlyChargebacks, earlyCorrections := map[payword.AccountID]int64{}, map[payword.AccountID]int64{}
	for _, operation := range s.finance.reclaims {
		var amount int64
		id, early := *operation.RoutingKey(), earlyCorrections
		switch operation := operation.(type) {
		case *op.ChargeBack:
			total := s.stateTrueTotal(operation)
			if deposit := s.finance.cashDeposits[operation.Reference]; deposit != nil {
				amount, early = total, earlyChargebacks
				deposited[id] += deposit.amount
			}
		case *op.Adjust:
			if operation.Class == payword.Cash {
				amount = -s.applyRequest(op.Request{Operation: operation}).Amount
			}
		}
		taken[id] += amount
		if s.finance.versions[operation] < op.Version3 {
			early[id] += amount
		}
	}
	for id, model := range s.accounts {
		excess := s.finance.exchanged[model] + min(earlyChargebacks[id], earlyCorrections[id])
		if maximum := deposited[id] + model.correctableCash + excess; taken[id] > maximum {
			s.t.Errorf("corrections and true totals took %d of cash from %s, expected at most %d", taken[id], id, maximum)
		}
	}
}
