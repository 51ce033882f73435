package ledger

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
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
