package ledger

import (
	"encoding/binary"
	"math"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// depositRecord is kept for good, keyed by its Reference.
type depositRecord struct {
	// credited is less than requested for an allowance that was not used up.
	requested, credited int64
	accountIndex        uint32
	class               payword.Class
	flags               uint8
	_                   uint16
}

const (
	flagDisputable = 1 << iota
	flagChargedBack
)

// referenceClaim is a fingerprint of the account that a Reference belongs to.
// Account IDs are uniformly distributed, and billing is not an adversary.
type referenceClaim uint32

func (s *Shard) claimReference(op *operation, result *Result) protocol.Code {
	if Reference(op.digest).Shard(s.shardCount) != s.id {
		return protocol.CodeInvalidArgument
	}
	claim := referenceClaim(binary.LittleEndian.Uint32(op.account[4:]))
	index, found := s.claims.findRow(&op.digest)
	if !found {
		s.claims.editRow(&s.versions, s.claims.insertRow(&s.versions, &op.digest)).value = claim
	} else if s.claims.readRow(index).value != claim {
		return protocol.CodeConflict
	}
	result.Duplicate = found
	return protocol.CodeOK
}

func (s *Shard) depositCredit(op *operation, result *Result) protocol.Code {
	if op.amount <= 0 || !op.class.Valid() || op.flag && op.class == payword.Promo {
		return protocol.CodeInvalidArgument
	}
	if index, found := s.deposits.findRow(&op.digest); found {
		record := &s.deposits.readRow(index).value
		row := s.accounts.readRow(record.accountIndex)
		if row.key != op.account || record.requested != op.amount || record.class != op.class ||
			(record.flags&flagDisputable != 0) != op.flag {
			return protocol.CodeConflict
		}
		result.Duplicate, result.Amount, result.Balance = true, record.credited, s.readBalance(&row.value)
		return protocol.CodeOK
	}
	// All credit comes from deposits, so this keeps every balance and every sum
	// of balances in range.
	if op.amount > MaxAmount || op.amount > math.MaxInt64/2/int64(s.shardCount)-s.totals.Deposited.Sum() {
		return protocol.CodeOverflow
	}
	accountIndex, row := s.ensureAccount(&op.account)
	record := depositRecord{requested: op.amount, credited: op.amount, accountIndex: accountIndex, class: op.class}
	if op.class == payword.Allowance {
		// Escrow counts, or an allowance could be carried over inside open chains.
		record.credited = max(0, op.amount-row.value.available.Allowance-row.value.allowanceEscrow)
	}
	if op.flag {
		if !s.reserveDisputable(s.ensureExtension(&row.value), record.credited) {
			return protocol.CodeDisputeLimit
		}
		record.flags = flagDisputable
	}
	s.deposits.editRow(&s.versions, s.deposits.insertRow(&s.versions, &op.digest)).value = record
	*s.totals.Deposited.Of(op.class) += record.credited
	s.emitMovement(EventDeposited, row, op.class, record.credited)
	s.addCredit(row, op.class, record.credited)
	result.Amount, result.Balance = record.credited, s.readBalance(&row.value)
	return protocol.CodeOK
}

// reserveDisputable counts amount towards the dispute limit, and reports whether it fits.
func (s *Shard) reserveDisputable(extension *accountExtension, amount int64) bool {
	window := s.policy.DisputeWindow.Milliseconds()
	switch age := s.entry.wallMillis - extension.disputeWindowStart; {
	case age >= 2*window:
		extension.disputable, extension.disputeWindowStart = [2]int64{}, s.entry.wallMillis
	case age >= window:
		extension.disputable = [2]int64{0, extension.disputable[0]}
		extension.disputeWindowStart += window
	}
	if amount > s.policy.DisputeLimit-extension.disputable[0]-extension.disputable[1] {
		return false
	}
	extension.disputable[0] += amount
	return true
}

func (s *Shard) chargeBackDeposit(op *operation, result *Result) protocol.Code {
	index, found := s.deposits.findRow(&op.digest)
	if !found {
		return protocol.CodeNotFound
	}
	record := &s.deposits.editRow(&s.versions, index).value
	row := s.accounts.editRow(&s.versions, record.accountIndex)
	switch {
	case row.key != op.account:
		return protocol.CodeNotFound
	case record.flags&flagDisputable == 0:
		return protocol.CodeForbidden
	case record.flags&flagChargedBack != 0:
		result.Duplicate = true
	default:
		record.flags |= flagChargedBack
		s.takeCredit(row, record.class, record.credited)
	}
	result.Amount, result.Balance = record.credited, s.readBalance(&row.value)
	return protocol.CodeOK
}

// takeCredit takes amount from firstClass, then from cash and allowance, and
// records the rest as debt. It leaves escrow alone, so payees lose nothing.
func (s *Shard) takeCredit(row *accountRow, firstClass payword.Class, amount int64) {
	account := &row.value
	for _, class := range [...]payword.Class{firstClass, payword.Cash, payword.Allowance} {
		taken := min(amount, *account.available.Of(class))
		amount -= taken
		*account.available.Of(class) -= taken
		*s.totals.ChargedBack.Of(class) += taken
		s.emitMovement(EventChargedBack, row, class, taken)
	}
	if amount > 0 {
		s.ensureExtension(account).debt += amount
		account.flags |= flagInDebt
		s.totals.DebtIncurred += amount
		s.emitMovement(EventDebtIncurred, row, firstClass, amount)
	}
}
