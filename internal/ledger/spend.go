package ledger

import (
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	secondsPerHour = 3600
	// maxQualitySeconds is the longest entitlement that an account can hold.
	maxQualitySeconds = 10 * 366 * 24 * secondsPerHour
)

func (s *Shard) spendCash(op *operation, result *Result) protocol.Code {
	session, row, code := s.beginRequest(op, result)
	if code != protocol.CodeOK {
		return code
	}
	if !result.Duplicate {
		session.outcomes[0], session.code = s.debitCash(row, op.purpose, op.amount)
	}
	result.ExpiresAt, result.Balance = session.outcomes[0], s.readBalance(&row.value)
	return session.code
}

// debitCash returns the expiry of the entitlement if purpose is quality.
func (s *Shard) debitCash(row *accountRow, purpose protocol.Purpose, amount int64) (expiresAt int64, code protocol.Code) {
	account := &row.value
	if amount <= 0 || amount > MaxAmount || purpose != protocol.PurposeQuality && purpose != protocol.PurposeBill {
		return 0, protocol.CodeInvalidArgument
	}
	if code := account.checkStanding(); code != protocol.CodeOK {
		return 0, code
	}
	if amount > account.available.Cash {
		return 0, protocol.CodeInsufficientFunds
	}
	extension := s.ensureExtension(account)
	if purpose == protocol.PurposeBill {
		if billAmount, spent := s.readBill(extension); amount > billAmount-spent {
			return 0, protocol.CodeBillLimit
		}
		s.addBillCredit(account, amount)
		s.totals.SpentBill += amount
		s.emitMovement(EventSpentBill, row, payword.Cash, amount)
	} else {
		now, seconds := s.entry.wallMillis/1000, amount*secondsPerHour/int64(s.entry.tariff.QualityPrice)
		expiresAt = max(now, extension.qualityExpiresAt) + seconds
		if seconds == 0 || expiresAt-now > maxQualitySeconds {
			return 0, protocol.CodeInvalidArgument
		}
		extension.qualityExpiresAt = expiresAt
		s.totals.SpentQuality += amount
		s.emitMovement(EventSpentQuality, row, payword.Cash, amount)
	}
	account.available.Cash -= amount
	return expiresAt, protocol.CodeOK
}
