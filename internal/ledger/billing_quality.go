package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// EventQualityGranted extends the entitlement by Seconds.
const EventQualityGranted EventKind = "quality_granted"

func init() { registerBillingHandler(billing.grantQuality) }

func (b billing) grantQuality(grant *op.GrantQuality, result *Result) protocol.Code {
	record := depositRecord{requested: grant.Seconds}
	if code, isRepeat := b.checkRepeat(grant, &record, result); isRepeat {
		return code
	}
	accountIndex, row := b.ensureAccount(&grant.Account)
	if !b.extendQuality(b.ensureExtension(&row.value), grant.Seconds) {
		return protocol.CodeInvalidArgument
	}
	b.storeRecord(grant, accountIndex, record)
	b.totals.GrantedQualitySeconds += grant.Seconds
	b.emitOperation(Event{Kind: EventQualityGranted, Seconds: grant.Seconds}, grant)
	return protocol.CodeOK
}
