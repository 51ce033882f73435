package mobile

import (
	"context"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const ledgerTimeout = 15 * time.Second

// Balance is the state of the account. Amounts are in micro-credits.
type Balance struct {
	Cash      int64
	Allowance int64
	Promo     int64
	Escrow    int64
	Debt      int64
	Earned    int64
	// QualityPrice is the price of one hour of premium quality.
	QualityPrice int64
	// QualityExpiresAt is the end of premium quality in Unix seconds, or 0.
	QualityExpiresAt int64
	// BillRemaining is what the account may still spend on its bill in this period.
	BillRemaining int64
	// SpendPending is true if a spend has an unknown outcome. Call ResumeSpend.
	SpendPending bool

	state protocol.EntitlementState
}

// callLedger calls operation with the Session's client.
func (s *Session) callLedger(operation func(context.Context, *client.Client) error) error {
	connection, err := s.getConnection()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, ledgerTimeout)
	defer cancel()
	return operation(ctx, connection.Client())
}

// GetBalance reads the account from the ledger. It blocks for at most 15 s.
func (s *Session) GetBalance() (balance *Balance, err error) {
	err = s.callLedger(func(ctx context.Context, holder *client.Client) error {
		state, err := holder.GetEntitlement(ctx)
		if err != nil {
			return err
		}
		s.applyEntitlement(state.Entitlement)
		_, _, isPending := holder.PendingSpend()
		amounts := state.Balance
		balance = &Balance{
			amounts.Cash, amounts.Allowance, amounts.Promo, amounts.Escrow, amounts.Debt, amounts.Earned,
			int64(state.QualityPrice), state.ExpiresAt, max(0, state.BillAmount-state.BillSpent), isPending, state,
		}
		return nil
	})
	return balance, err
}

// Spend pays amount of cash for purpose, "quality" or "bill". shown is the result
// of GetBalance that the viewer saw. If its price no longer holds, or it has already
// been used for this purpose on any device, nothing is charged.
func (s *Session) Spend(shown *Balance, purpose string, amount int64) error {
	var parsed protocol.Purpose
	if err := parsed.UnmarshalText([]byte(purpose)); err != nil {
		return err
	}
	if shown == nil {
		return errors.New("shown is required; it is a result of GetBalance")
	}
	return s.callLedger(func(ctx context.Context, holder *client.Client) error {
		spent, err := holder.Purchase(ctx, shown.state.BuildPurchase(parsed, amount))
		s.applyEntitlement(spent.Entitlement)
		return err
	})
}

// ResumeSpend completes a spend whose outcome is unknown. It is charged at most once.
func (s *Session) ResumeSpend() error {
	return s.callLedger(func(ctx context.Context, holder *client.Client) error {
		spent, err := holder.ResumeSpend(ctx)
		s.applyEntitlement(spent.Entitlement)
		return err
	})
}

// applyEntitlement unlocks premium renditions of this title and of later ones.
func (s *Session) applyEntitlement(entitlement payword.Entitlement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// At an equal expiry, the ledger's replaces one whose key has been retired.
	if entitlement.ExpiresAt >= s.entitlement.ExpiresAt {
		if s.entitlement = entitlement; s.viewer != nil {
			s.viewer.SetEntitlement(entitlement)
		}
	}
}

// FindErrorCode returns the code of the service's refusal, such as
// "insufficient_funds" or "price_changed", or "" for any other error.
func FindErrorCode(err error) string {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Reason.String()
	}
	return ""
}
