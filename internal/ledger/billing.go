package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// billing applies the operations that add credit to a shard or take it back: deposits, corrections, expiries and
// invoices. It implements billingHooks.
type billing struct{ *Shard }

// chargebacks applies the reversal of a deposit.
type chargebacks struct{ billing }

// billingState is the part of a shard's state that only billing and chargebacks change.
type billingState struct {
	funds         keyedTable[funds]
	lots          keyedTable[lot]
	expiries      expiryQueue
	expiryAnchors expiryAnchors
	// operators holds the operators that lots refer to. It is append-only.
	operators []string

	// These tables are empty before op.Version3.
	correctionLists keyedTable[correctionList]
	corrections     table[correction]
	topUpLists      keyedTable[topUpList]
	// From op.Version4, assumedAllowances also has, by the Reference of a correction, its part that a top-up may have assumed.
	assumedAllowances keyedTable[int64]

	// These tables are empty before op.Version4.
	billingHistories keyedTable[billingHistory]
	billingRecords   table[billingRecord]
	// freeBillingRecordNumber starts the list of unused records.
	freeBillingRecordNumber uint32
	// timelines is keyed by account ID. A snapshot shares its elements.
	timelines map[[16]byte]*timeline

	// These are empty before op.Version5. batchRows has the rows since the last spill.
	issuance  Issuance
	batches   keyedTable[depositBatch]
	batchRows table[batchRow]
}

// registerBillingHandler is registerHandler for a method of billing.
func registerBillingHandler[Pointer op.Operation](handle func(billing, Pointer, *Result) protocol.Code) {
	registerHandler(func(s *Shard, operation Pointer, result *Result) protocol.Code {
		return handle(billing{s}, operation, result)
	})
}

// registerChargebackHandler is registerHandler for a method of chargebacks.
func registerChargebackHandler[Pointer op.Operation](handle func(chargebacks, Pointer, *Result) protocol.Code) {
	registerBillingHandler(func(b billing, operation Pointer, result *Result) protocol.Code {
		return handle(chargebacks{b}, operation, result)
	})
}
