package hub

import (
	"bytes"
	"fmt"
	"maps"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// frozenPage is the latest wire.FrozenPage of one number.
type frozenPage struct {
	readAtMillis int64
	// position is zero for a broker of release 0.4.
	position wire.FrozenPosition
	accounts map[payword.AccountID]struct{}
}

// precedes reports whether p comes from a former leader. The date alone does not tell, because a clock may be wrong.
// Nor does the position, which a rollback of all disks lowers.
func (p *frozenPage) precedes(other *frozenPage) bool {
	order, limitMillis := bytes.Compare(p.position[:], other.position[:]), other.readAtMillis
	if order < 0 && p.position.SharesGeneration(other.position) {
		limitMillis += wire.MaxFormerLeaderLead.Milliseconds()
	}
	return order <= 0 && p.readAtMillis < limitMillis
}

// continuationKey holds the fields of a wire.FrozenPage that continues another.
type continuationKey struct {
	number       uint32
	readAtMillis int64
}

// accessPolicy decides which accounts may use peers.
type accessPolicy struct {
	hub *Hub
	// frozenPages is keyed by wire.FrozenPage.Number.
	frozenPages map[uint32]frozenPage
	// continuations wait for their page.
	continuations map[continuationKey][]payword.AccountID
	// firstMetadataAt is on the clock of Hub.now.
	firstMetadataAt time.Duration
	hostState       hoststate.State
	// rolloutPercent is that of metadata, or lower under an order in hostState.
	rolloutPercent uint8
}

// arePeersEnabled reports whether the rollout includes id, and id is not frozen. Other
// accounts are in no swarm and get no ticket, but can still redeem.
func (a *accessPolicy) arePeersEnabled(id payword.AccountID) bool {
	return !a.isFrozen(id) && wire.IsInRollout(id, a.rolloutPercent)
}

func (a *accessPolicy) isFrozen(id payword.AccountID) bool {
	_, isFrozen := a.frozenPages[wire.FindFrozenPage(id, a.hub.ShardCount)].accounts[id]
	return isFrozen
}

func (a *accessPolicy) hasFrozenPage(id payword.AccountID) bool {
	_, hasPage := a.frozenPages[wire.FindFrozenPage(id, a.hub.ShardCount)]
	return hasPage
}

// awaitsFrozenPage reports whether the gateway has just started, and cannot tell yet whether id is frozen.
func (a *accessPolicy) awaitsFrozenPage(id payword.AccountID) bool {
	return a.hub.now-a.firstMetadataAt < a.hub.FrozenPageTimeout && !a.hasFrozenPage(id)
}

// joinContinuations adds the continuations that have preceded page to its accounts.
func (a *accessPolicy) joinContinuations(page *wire.FrozenPage) {
	for number := page.Number + wire.FrozenContinuationStep; ; number += wire.FrozenContinuationStep {
		accounts, exists := a.continuations[continuationKey{number, page.ReadAtMillis}]
		if !exists {
			break
		}
		page.Accounts = append(page.Accounts, accounts...)
	}
	maps.DeleteFunc(a.continuations, func(key continuationKey, _ []payword.AccountID) bool {
		return key.number%wire.FrozenContinuationStep == page.Number && key.readAtMillis <= page.ReadAtMillis
	})
}

// handleFrozenPage stores a page, and tells the viewers that it affects.
func (a *accessPolicy) handleFrozenPage(message protocol.RawMessage) error {
	var received wire.FrozenPage
	if err := codec.Decode(message.Body(), &received); err != nil {
		return fmt.Errorf("page of frozen accounts: %w", err)
	}
	if received.Number >= wire.FrozenContinuationStep {
		a.continuations[continuationKey{received.Number, received.ReadAtMillis}] = received.Accounts
		return nil
	}
	previous, page := a.frozenPages[received.Number], frozenPage{readAtMillis: received.ReadAtMillis}
	if positions := a.continuations[continuationKey{received.Number + wire.FrozenPositionStep, received.ReadAtMillis}]; len(positions) == 1 {
		page.position = wire.FrozenPosition(positions[0])
	}
	if a.joinContinuations(&received); page.precedes(&previous) {
		return nil
	}
	if len(received.Accounts) > 0 {
		page.accounts = make(map[payword.AccountID]struct{}, len(received.Accounts))
	}
	affectsViewer := false
	for _, id := range received.Accounts {
		_, wasFrozen := previous.accounts[id]
		affectsViewer = affectsViewer || !wasFrozen && a.hub.Accounts.HasAccount(id)
		page.accounts[id] = struct{}{}
		delete(previous.accounts, id)
	}
	for id := range previous.accounts {
		affectsViewer = affectsViewer || a.hub.Accounts.HasAccount(id)
	}
	if a.frozenPages[received.Number] = page; affectsViewer && a.hub.metadata != nil {
		a.updateWelcomes(false)
	}
	// A leader sends all pages of its shard together.
	if len(a.frozenPages)%wire.FrozenPagesPerShard == 0 {
		a.hub.tickets.retryDeferredRequests()
	}
	return nil
}

// ApplyHostState installs the latest rollout order.
func (h *Hub) ApplyHostState(state hoststate.State) {
	if h.access.hostState = state; h.metadata != nil && h.access.updateRollout() {
		h.access.updateWelcomes(false)
	}
}

// ArePeersEnabled reports whether id may use peers.
func (h *Hub) ArePeersEnabled(id payword.AccountID) bool { return h.access.arePeersEnabled(id) }

// updateRollout reports whether rolloutPercent has changed. It needs metadata.
func (a *accessPolicy) updateRollout() bool {
	previous := a.rolloutPercent
	a.rolloutPercent = min(a.hub.metadata.RolloutPercent, a.hostState.FindRolloutLimit(a.hub.metadata.Revision))
	return a.rolloutPercent != previous
}

// updateWelcomes sends a Welcome to each viewer whose access to peers has changed, or to all
// if parametersChanged.
func (a *accessPolicy) updateWelcomes(parametersChanged bool) {
	for _, v := range a.hub.viewers.slots {
		if v == nil || v.account == nil {
			continue
		}
		enabled := a.arePeersEnabled(v.account.ID)
		if !enabled {
			a.hub.swarms.leaveSwarm(v)
		}
		if parametersChanged || enabled != v.peersEnabled {
			v.peersEnabled = enabled
			a.hub.logins.sendWelcome(v, 0)
			// Writing at once keeps a buffer from being held for every viewer.
			a.hub.outbox.writeOutput(v)
		}
	}
}

// ApplyMetadata installs new cluster settings and tells the viewers that they
// affect. It takes the mutex.
func (h *Hub) ApplyMetadata(metadata *wire.Metadata) {
	h.Update(func() {
		parametersChanged := h.metadata == nil ||
			!bytes.Equal(codec.Append(nil, &h.metadata.Parameters), codec.Append(nil, &metadata.Parameters))
		if h.metadata == nil {
			h.access.firstMetadataAt = h.now
		}
		h.metadata = metadata
		h.access.updateRollout()
		h.access.updateWelcomes(parametersChanged)
	})
}
