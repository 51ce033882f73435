package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	secondsPerHour = 3600
	// MaxQualitySeconds is the longest entitlement that an account can hold.
	MaxQualitySeconds = 10 * 366 * 24 * secondsPerHour
)

func init() {
	registerHandler((*Shard).spendCash)
	registerHandler((*Shard).makePurchase)
	registerHandler((*Shard).makePurchaseInPeriod)
}

func (s *Shard) spendCash(spend *op.Spend, result *Result) protocol.Code {
	return s.executeSpend(spend, result, func(*account) protocol.Code { return protocol.CodeOK })
}

func (s *Shard) makePurchase(purchase *op.Purchase, result *Result) protocol.Code {
	if purchase.Purpose == protocol.PurposeBill && s.version >= op.Version4 {
		// The quotes of two periods can be equal but for the period. A retry still gets its first outcome.
		return s.executeSpend(&purchase.Spend, result, func(*account) protocol.Code { return protocol.CodeInvalidArgument })
	}
	return s.executePurchase(purchase, s.openPeriod(), result)
}

func (s *Shard) makePurchaseInPeriod(purchase *op.PurchaseInPeriod, result *Result) protocol.Code {
	return s.executePurchase(&purchase.Purchase, purchase.BillPeriod, result)
}

// executePurchase takes the period of purchase.BillSpent, which starts at 0 in each.
func (s *Shard) executePurchase(purchase *op.Purchase, billPeriod uint32, result *Result) protocol.Code {
	return s.executeSpend(&purchase.Spend, result, func(account *account) protocol.Code {
		state, isQuality := s.readAccount(account), purchase.Purpose == protocol.PurposeQuality
		switch {
		case isQuality && purchase.ExpiresAt != state.QualityExpiresAt,
			!isQuality && (purchase.BillSpent != state.BillSpent || billPeriod != s.openPeriod()):
			return protocol.CodeAlreadyPurchased
		case isQuality && purchase.QualityPrice != s.entry.tariff.QualityPrice:
			return protocol.CodePriceChanged
		}
		return protocol.CodeOK
	})
}

// executeSpend debits the account once, if checkConditions allows it, and records the outcome for retries.
func (s *Shard) executeSpend(spend *op.Spend, result *Result, checkConditions func(*account) protocol.Code) protocol.Code {
	// A delayed open can start such a session again after it has ended, and a copy of spend would then be new.
	if spend.Session.IsClientSession() {
		return protocol.CodeUnknownSession
	}
	session, row, code := s.beginRequest(&spend.RequestIdentity, result)
	if code != protocol.CodeOK {
		return code
	}
	if !result.Duplicate {
		session.outcomes[0], session.code = 0, checkConditions(&row.value)
		if session.code == protocol.CodeOK {
			session.outcomes[0], session.code = s.debitCash(row, spend.Purpose, spend.Amount)
		}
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
	if amount > account.available.Cash-s.getBillingHooks().readReserved(row).Cash {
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
		if !s.extendQuality(extension, amount*secondsPerHour/int64(s.entry.tariff.QualityPrice)) {
			return 0, protocol.CodeInvalidArgument
		}
		expiresAt = extension.qualityExpiresAt
		s.totals.SpentQuality += amount
		s.emitMovement(EventSpentQuality, row, payword.Cash, amount)
	}
	s.getBillingHooks().debitAvailable(row, payword.Cash, amount)
	return expiresAt, protocol.CodeOK
}

// extendQuality adds seconds to the entitlement, and reports whether that is within the limits.
func (s *Shard) extendQuality(extension *accountExtension, seconds int64) bool {
	now := s.entry.wallMillis / 1000
	expiresAt := max(now, extension.qualityExpiresAt) + seconds
	if seconds <= 0 || seconds > MaxQualitySeconds || expiresAt-now > MaxQualitySeconds {
		return false
	}
	extension.qualityExpiresAt = expiresAt
	return true
}
