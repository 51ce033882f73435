package gateway

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// frozenPage is the latest wire.FrozenPage of one number.
type frozenPage struct {
	readAtMillis int64
	accounts     map[payword.AccountID]struct{}
}

// arePeersEnabled reports whether the rollout includes id, and id is not frozen. Other
// accounts are in no swarm and get no ticket, but can still redeem.
func (h *hub) arePeersEnabled(id payword.AccountID) bool {
	return !h.isFrozen(id) && wire.IsInRollout(id, h.rolloutPercent)
}

func (h *hub) isFrozen(id payword.AccountID) bool {
	_, isFrozen := h.frozenPages[wire.FindFrozenPage(id, h.shardCount)].accounts[id]
	return isFrozen
}

// handleFrozenPage stores a page, and tells the viewers that it affects.
func (h *hub) handleFrozenPage(message protocol.RawMessage) error {
	var received wire.FrozenPage
	if err := codec.Decode(message.Body(), &received); err != nil {
		return fmt.Errorf("page of frozen accounts: %w", err)
	}
	previous, page := h.frozenPages[received.Number], frozenPage{readAtMillis: received.ReadAtMillis}
	if page.readAtMillis < previous.readAtMillis {
		return nil
	}
	if len(received.Accounts) > 0 {
		page.accounts = make(map[payword.AccountID]struct{}, len(received.Accounts))
	}
	affectsViewer := false
	for _, id := range received.Accounts {
		_, wasFrozen := previous.accounts[id]
		affectsViewer = affectsViewer || !wasFrozen && h.accounts.HasAccount(id)
		page.accounts[id] = struct{}{}
		delete(previous.accounts, id)
	}
	for id := range previous.accounts {
		affectsViewer = affectsViewer || h.accounts.HasAccount(id)
	}
	if h.frozenPages[received.Number] = page; affectsViewer && h.metadata != nil {
		h.updateWelcomes(false)
	}
	return nil
}
