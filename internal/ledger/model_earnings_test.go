package ledger

import (
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// movement is a change of an account's available credit plus escrow.
type movement struct {
	kind   EventKind
	class  payword.Class
	amount int64
}

// movementList orders the events of an account by the rule of docs/finance.md, and never reads the ledger's state. From op.Version4, tokens are
// placed at their chain's open, and what a correction or an expiry takes at its request or date. What the upgrade finds open is placed there.
type movementList struct {
	movements []*movement
	// chains and corrections have the place of the later events of each. earlierCorrections is in the order of the first events.
	chains             map[payword.ChainID]*movement
	corrections        map[Reference]*movement
	earlierCorrections []Reference
	// gifts have not reached their date.
	gifts      []*op.DepositExpiring
	isUpgraded bool
}

func newMovementList() *movementList {
	return &movementList{chains: map[payword.ChainID]*movement{}, corrections: map[Reference]*movement{}}
}

func (l *movementList) appendMovement(kind EventKind, class payword.Class, amount int64) *movement {
	l.movements = append(l.movements, &movement{kind, class, amount})
	return l.movements[len(l.movements)-1]
}

func (l *movementList) addGift(deposit *op.DepositExpiring) { l.gifts = append(l.gifts, deposit) }

func (l *movementList) appendCorrection(reference Reference, class payword.Class) {
	if l.corrections[reference] = l.appendMovement(EventAdjusted, class, 0); !l.isUpgraded {
		l.earlierCorrections = append(l.earlierCorrections, reference)
	}
}

func (l *movementList) addEvent(event *Event, class payword.Class, amount int64, isUpgraded bool) {
	if isUpgraded && !l.isUpgraded {
		l.isUpgraded = true
		for id, opened := range l.chains {
			l.chains[id] = l.appendMovement(EventSettled, opened.class, 0)
		}
		for _, reference := range l.earlierCorrections {
			l.appendCorrection(reference, l.corrections[reference].class)
		}
	}
	l.gifts = slices.DeleteFunc(l.gifts, func(gift *op.DepositExpiring) bool {
		isDue := gift.ExpiresAt <= event.TimeMillis/1000
		if isDue {
			l.appendCorrection(gift.Reference, payword.Promo)
		}
		return isDue
	})
	isCorrection := event.Kind == EventAdjusted && amount <= 0 || event.Kind == EventPromoExpired || event.Kind == EventAllowanceLowered
	if isCorrection && l.corrections[event.Reference] == nil {
		l.appendCorrection(event.Reference, class)
	}
	switch opened := l.chains[event.Chain]; {
	case event.Kind == EventEscrowed:
		l.chains[event.Chain] = l.appendMovement(EventSettled, class, 0)
	case event.Kind == EventSettled && opened != nil && isUpgraded:
		opened.amount += amount
	case isCorrection && isUpgraded:
		l.corrections[event.Reference].amount += amount
	case isCorrection:
		l.appendMovement(EventAdjusted, class, amount)
	default:
		l.appendMovement(event.Kind, class, amount)
	}
	if event.Kind == EventSettled {
		delete(l.chains, event.Chain)
	}
}

// checkEarnings follows a lower bound of the earnings, and fails if a correction or an expiry goes below it.
func (l *movementList) checkEarnings() error {
	var allHoldings, allEarnings ClassAmounts
	for index, next := range l.movements {
		holdings, earnings := allHoldings.Of(next.class), allEarnings.Of(next.class)
		switch *holdings += next.amount; next.kind {
		case EventEarned:
			*earnings += next.amount
		case EventSettled:
			*earnings = min(*earnings, *holdings)
		case EventAdjusted:
		default:
			*earnings = max(0, *earnings+min(next.amount, 0))
		}
		if *holdings < max(0, *earnings) {
			return fmt.Errorf("movement %d, %+v, leaves %d, but %d is earnings", index, *next, *holdings, *earnings)
		}
	}
	return nil
}
