package ledger

import (
	"encoding/binary"
	"math"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Billing repeats a request whose outcome it does not know, at any later time. A depositRecord makes an op.Referenced
// take effect once. It is keyed by its Reference, and never deleted.
type depositRecord struct {
	// credited is less than requested for an allowance that was not used up.
	requested, credited int64
	accountIndex        uint32
	class               payword.Class
	flags               uint8
	// kind is that of the operation, or 0 for an op.Deposit.
	kind op.Kind
	// correctionCount is the account's correctionList.count at a disputable deposit, modulo 256.
	correctionCount uint8
}

const (
	flagDisputable = 1 << iota
	flagChargedBack
	// flagInBillingHistory marks a disputable deposit from op.Version4, whose billingRecord may have been dropped since.
	flagInBillingHistory
	// flagReversed marks a deposit that the reversal of its batch has processed.
	flagReversed
)

// referenceClaim is a fingerprint of the account that a Reference belongs to.
// Account IDs are uniformly distributed, and billing is not an adversary.
type referenceClaim uint32

func init() {
	registerBillingHandler(billing.claimReference)
	registerBillingHandler(billing.checkUnusedReference)
	registerBillingHandler(billing.depositCredit)
}

func newReferenceClaim(account payword.AccountID) referenceClaim {
	return referenceClaim(binary.LittleEndian.Uint32(account[4:]))
}

func (b billing) claimReference(request *op.ClaimReference, result *Result) protocol.Code {
	claim := newReferenceClaim(request.Account)
	stored, found, code := b.claims.findRow(b.Shard, op.ReferenceKey{Table: op.TableClaims, Reference: request.Reference})
	switch {
	case code != protocol.CodeOK:
		return code
	case !found:
		b.claims.setRow(&b.versions, request.Reference, claim)
	case stored != claim:
		return protocol.CodeConflict
	}
	result.Duplicate = found
	return protocol.CodeOK
}

func (b billing) checkUnusedReference(check *op.CheckUnusedReference, _ *Result) protocol.Code {
	record, found, code := b.deposits.findRow(b.Shard, op.ReferenceKey{Table: op.TableDeposits, Reference: check.Reference})
	if found && b.accounts.readRow(record.accountIndex).key == check.Account {
		return protocol.CodeConflict
	}
	return code
}

// checkRepeat reports whether the reference of operation has been used. If so, it
// compares the record with expected, and returns the code of the repeat. It also
// returns true, with protocol.CodeUnavailable, if it cannot tell.
func (b billing) checkRepeat(operation op.Referenced, expected *depositRecord, result *Result) (code protocol.Code, isRepeat bool) {
	if _, isDeposit := operation.(*op.Deposit); !isDeposit {
		expected.kind = operation.Definition().Kind
	}
	record, found, code := b.deposits.findRow(b.Shard, op.ReferenceKey{Table: op.TableDeposits, Reference: operation.GetReference()})
	if !found {
		return code, code != protocol.CodeOK
	}
	row := b.accounts.readRow(record.accountIndex)
	if row.key != *operation.RoutingKey() || record.kind != expected.kind || record.requested != expected.requested ||
		record.class != expected.class || record.flags&flagDisputable != expected.flags {
		return protocol.CodeConflict, true
	}
	if record.flags&flagReversed != 0 && !b.isWriteRecorded() {
		// A corrected file may repeat this row, and must not be told that the account has its credit.
		return protocol.CodeReversed, true
	}
	result.Duplicate, result.Amount, result.Balance = !b.isWriteRecorded(), record.credited, b.readBalance(&row.value)
	return protocol.CodeOK, true
}

// IsKnownRepeat reports whether request can have no effect, because its outcome is stored, or its reference
// has been used or charged back. A later state does not undo that, so a stale one is enough.
func (s *Shard) IsKnownRepeat(request *op.Request) bool {
	s.lockWithScratch()
	defer s.unlockWithScratch()
	if s.hasStoredOutcome(request) {
		return true
	}
	key, hasKey := op.FindReferenceKey(request.Operation)
	_, isRaise := request.Operation.(*op.RaiseChargeback)
	if !hasKey || key.Table != op.TableDeposits || isRaise {
		return false
	}
	s.lookup = request.SpillLookup
	record, found, _ := s.deposits.findRow(s, key)
	_, isChargeback := request.Operation.(*op.ChargeBack)
	return found && (!isChargeback || record.flags&flagChargedBack != 0)
}

// storeRecord stores the record that checkRepeat did not find.
func (b billing) storeRecord(operation op.Referenced, accountIndex uint32, record depositRecord) {
	record.accountIndex = accountIndex
	b.deposits.setRow(&b.versions, operation.GetReference(), record)
	b.recordWrite()
}

// maxOrdinaryAmount is far above any subscription or payment, and far below one in the wrong unit.
const maxOrdinaryAmount = 10_000_000_000

// No correction lowers a cumulative counter, so one amount in the wrong unit could fill it and block all later
// deposits. exceedsCounter therefore holds large amounts to the shard's part of half the range, and from op.Version4
// lets ordinary amounts use the other half. It reports whether amount is too large for a counter with value.
func (s *state) exceedsCounter(value, amount int64) bool {
	limit := math.MaxInt64 / 2 / int64(s.shardCount)
	if s.version >= op.Version4 && amount <= maxOrdinaryAmount {
		limit *= 2
	}
	return amount > limit-value
}

// wouldOverflow keeps every balance and every sum of balances in range, because
// all credit comes from deposits and adjustments.
func (s *state) wouldOverflow(amount int64) bool {
	totals := &s.totals
	added := totals.Deposited.Sum() + totals.AdjustedUp.Sum()
	takenBack := totals.AdjustedDown.Sum() + totals.AllowanceLowered + totals.PromoExpired + totals.ChargedBack.Sum() + totals.DebtRepaid.Sum()
	return amount > MaxAmount || s.exceedsCounter(added, amount) || amount > math.MaxInt64/2/int64(s.shardCount)-max(0, added-takenBack)
}

func (b billing) depositCredit(deposit *op.Deposit, result *Result) protocol.Code {
	if deposit.Amount <= 0 || !deposit.Class.Valid() || deposit.Disputable && deposit.Class == payword.Promo {
		return protocol.CodeInvalidArgument
	}
	record := depositRecord{requested: deposit.Amount, credited: deposit.Amount, class: deposit.Class}
	if deposit.Disputable {
		record.flags = flagDisputable
	}
	if code, isRepeat := b.checkRepeat(deposit, &record, result); isRepeat {
		return code
	}
	if b.wouldOverflow(deposit.Amount) {
		return protocol.CodeOverflow
	}
	var allowance int64
	if deposit.Class == payword.Allowance {
		allowance = b.computeCountedAllowance(&deposit.Account)
		record.credited = max(0, deposit.Amount-allowance)
	}
	if code := b.checkIssuance(deposit.Amount, record.credited); code != protocol.CodeOK {
		return code
	}
	accountIndex, row := b.ensureAccount(&deposit.Account)
	followsDisputable := b.hasDisputableDeposit(&row.value)
	if deposit.Disputable {
		if !b.reserveDisputable(b.ensureExtension(&row.value), record.credited) {
			return protocol.CodeDisputeLimit
		}
		record.correctionCount = uint8(b.readCorrectionList(row).count)
	}
	if deposit.Disputable && b.version >= op.Version4 {
		record.flags |= flagInBillingHistory
	}
	step := timelineStep{kind: stepDeposit, class: deposit.Class, amount: record.credited, fingerprint: computeFingerprint(deposit.Reference)}
	if deposit.Class == payword.Allowance {
		step.kind = stepTopUp
		step.level = deposit.Amount
		step.found = allowance
		if followsDisputable && b.version == op.Version3 {
			chargebacks{b}.recordTopUp(row, deposit.Reference, deposit.Amount, allowance)
		}
	}
	b.storeRecord(deposit, accountIndex, record)
	b.recordIssuance(deposit.Amount, record.credited)
	*b.totals.Deposited.Of(deposit.Class) += record.credited
	event := Event{Kind: EventDeposited, Class: deposit.Class, Amount: record.credited}
	if deposit.Class == payword.Allowance {
		event.Level = deposit.Amount
	}
	b.emitBilling(event, deposit)
	b.addDeposit(accountIndex, step)
	result.Amount, result.Balance = record.credited, b.readBalance(&row.value)
	return protocol.CodeOK
}

// computeCountedAllowance returns what a top-up of account counts towards its level. It creates no account.
func (b billing) computeCountedAllowance(account *payword.AccountID) int64 {
	accountIndex, exists := b.accounts.findRow((*[16]byte)(account))
	if !exists {
		return 0
	}
	row := b.accounts.editRow(&b.versions, accountIndex)
	// Escrow counts, or an allowance could be carried over inside open chains.
	allowance := b.computeRetainedAllowance(row)
	if b.version == op.Version3 {
		// The refunds of a debtor repay its debt.
		return max(0, allowance-b.readDebt(&row.value))
	}
	return allowance
}

// computeRetainedAllowance returns the allowance with its escrow, less what lots are about to take.
func (b billing) computeRetainedAllowance(row *accountRow) int64 {
	if row.value.flags&flagHasTimeline != 0 {
		return b.replayTimeline(row, b.timelines[row.key], nil).account.deposits.Allowance
	}
	allowance := row.value.available.Allowance + row.value.allowanceEscrow
	if row.value.flags&flagHasLots != 0 {
		allowance -= b.sumDueLots(b.editFunds(row), payword.Allowance)
	}
	return allowance
}

func (s *state) hasDisputableDeposit(account *account) bool {
	return account.extensionNumber != 0 && s.extensions.readRow(account.extensionNumber-1).disputeWindowStart != 0
}

// reserveDisputable counts amount towards the dispute limit, and reports whether it fits.
func (b billing) reserveDisputable(extension *accountExtension, amount int64) bool {
	window := b.policy.DisputeWindow.Milliseconds()
	switch age := b.entry.wallMillis - extension.disputeWindowStart; {
	case age >= 2*window:
		extension.disputable = [2]int64{}
		extension.disputeWindowStart = b.entry.wallMillis
	case age >= window:
		extension.disputable = [2]int64{0, extension.disputable[0]}
		extension.disputeWindowStart += window
	}
	if amount > b.policy.DisputeLimit-extension.disputable[0]-extension.disputable[1] {
		return false
	}
	extension.disputable[0] += amount
	return true
}
