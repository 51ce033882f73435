package hub

import (
	"bytes"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// accessPolicy decides which accounts may use peers.
type accessPolicy struct {
	hub *Hub
	// frozenLists has, for each shard whose list has arrived, its frozen accounts in ascending order.
	frozenLists map[uint16][]payword.AccountID
	// firstMetadataAt is on the clock of Hub.now.
	firstMetadataAt time.Duration
	hostState       hoststate.State
	// rolloutPercent is that of metadata, or lower under an order in hostState.
	rolloutPercent uint8
	localities     *locality.Table
}

// arePeersEnabled reports whether the rollout includes id, and id is not frozen. Other
// accounts are in no swarm and get no ticket, but can still redeem.
func (a *accessPolicy) arePeersEnabled(id payword.AccountID) bool {
	return !a.isFrozen(id) && wire.IsInRollout(id, a.rolloutPercent)
}

// canUsePeers is arePeersEnabled with the policy of the viewer's network.
func (a *accessPolicy) canUsePeers(v *viewer) bool {
	return v.locality.Policy != protocol.PolicyOff && a.arePeersEnabled(v.account.ID)
}

func (a *accessPolicy) isFrozen(id payword.AccountID) bool {
	_, isFrozen := slices.BinarySearchFunc(a.frozenLists[id.Shard(a.hub.ShardCount)], id, payword.AccountID.Compare)
	return isFrozen
}

func (a *accessPolicy) hasFrozenList(id payword.AccountID) bool {
	_, hasList := a.frozenLists[id.Shard(a.hub.ShardCount)]
	return hasList
}

// awaitsFrozenList reports whether the gateway has just started, and cannot tell yet whether id is frozen.
func (a *accessPolicy) awaitsFrozenList(id payword.AccountID) bool {
	return a.hub.now-a.firstMetadataAt < a.hub.FrozenListTimeout && !a.hasFrozenList(id)
}

// ApplyFrozenList replaces the frozen accounts of shard, and tells the viewers that this affects.
// accounts is in ascending order, and is not modified afterwards. It takes the mutex.
func (h *Hub) ApplyFrozenList(shard uint16, accounts []payword.AccountID) {
	h.Update(func() {
		previous := h.access.frozenLists[shard]
		h.access.frozenLists[shard] = accounts
		if h.metadata != nil && h.access.differInViewer(previous, accounts) {
			h.access.updateWelcomes(false)
		}
		h.tickets.retryDeferredRequests()
	})
}

// differInViewer reports whether an account that the gateway knows is in only one of two ascending lists.
func (a *accessPolicy) differInViewer(first, second []payword.AccountID) bool {
	for len(first) > 0 && len(second) > 0 {
		order := first[0].Compare(second[0])
		if order > 0 {
			first, second = second, first
		}
		if order == 0 {
			second = second[1:]
		} else if a.hub.Accounts.HasAccount(first[0]) {
			return true
		}
		first = first[1:]
	}
	return slices.ContainsFunc(first, a.hub.Accounts.HasAccount) || slices.ContainsFunc(second, a.hub.Accounts.HasAccount)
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
		if v != nil && v.account != nil {
			a.updateWelcome(v, parametersChanged)
		}
	}
}

func (a *accessPolicy) updateWelcome(v *viewer, parametersChanged bool) {
	enabled := a.canUsePeers(v)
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

// ApplyLocalities installs a new table. The sweep applies it to the connected viewers. It takes the mutex.
func (h *Hub) ApplyLocalities(table *locality.Table) {
	h.Lock()
	defer h.Unlock()
	h.access.localities = table
}

// updateLocality applies the latest table to v, which has logged in.
func (a *accessPolicy) updateLocality(v *viewer) {
	if v.locality.Update(a.localities) {
		a.updateWelcome(v, false)
		v.membership.Changed = true
		a.hub.swarms.syncMember(v)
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
