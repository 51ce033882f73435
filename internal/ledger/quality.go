package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// EventQualityGranted extends the entitlement by Seconds.
const EventQualityGranted EventKind = "quality_granted"

func init() { registerHandler((*Shard).grantQuality) }

func (s *Shard) grantQuality(grant *op.GrantQuality, result *Result) protocol.Code {
	record := depositRecord{requested: grant.Seconds}
	if code, isRepeat := s.checkRepeat(grant, &record, result); isRepeat {
		return code
	}
	accountIndex, row := s.ensureAccount(&grant.Account)
	if !s.extendQuality(s.ensureExtension(&row.value), grant.Seconds) {
		return protocol.CodeInvalidArgument
	}
	s.storeRecord(grant, accountIndex, record)
	s.totals.GrantedQualitySeconds += grant.Seconds
	s.emitOperation(Event{Kind: EventQualityGranted, Seconds: grant.Seconds}, grant)
	return protocol.CodeOK
}
