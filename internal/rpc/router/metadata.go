package router

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// The highest revision of the metadata wins, and its upper 32 bits are the generation. But the disks to which an operator
// returns from a restore have a lower generation for good. So a generation counts as abandoned if the configuration of the node, or of
// a serving leader, allows that, and the brokers show it. Either alone would let a broker of an earlier history revert the settings.
//
// Within one generation, a rollback of all disks, or a second restore or override that has chosen the same generation,
// repeats revisions. So metadata that no connected broker has yields to that of the leader after orphanTimeout.

const (
	// settingsShard stores the metadata.
	settingsShard = 0
	// metadataPollInterval is how soon a change of the configuration or of the leaders affects the choice.
	metadataPollInterval = time.Second
	// orphanTimeout exceeds the time in which a broker reads a change of the settings, or a deposed leader steps down.
	orphanTimeout = 5 * time.Second
	// overrideQueryTimeout limits the time for which a hung leader delays the next poll.
	overrideQueryTimeout = 2 * time.Second
)

func getGeneration(metadata *wire.Metadata) uint64 { return metadata.Revision >> 32 }

// updateServingGenerationLocked takes the generation of the leader of settingsShard, if most connected brokers have no higher
// one. It keeps the previous value during an election, and never stays below that of a broker that serves a shard.
func (r *Router) updateServingGenerationLocked() {
	if leader := r.findLeaderLocked(settingsShard); leader != nil && leader.metadata != nil {
		generation, voteMargin := getGeneration(leader.metadata), 0
		for _, l := range r.links {
			if l.metadata != nil && getGeneration(l.metadata) > generation {
				voteMargin--
			} else if l.metadata != nil {
				voteMargin++
			}
		}
		if voteMargin > 0 {
			r.servingGeneration, r.hasServingGeneration = generation, true
		}
	}
	for _, l := range r.links {
		if l.metadata != nil && slices.Max(l.claims) != 0 {
			r.servingGeneration = max(r.servingGeneration, getGeneration(l.metadata))
		}
	}
}

// findCurrentLocked returns the current metadata. It returns nil instead if, for orphanTimeout, no connected
// broker has had it, while the leader of settingsShard has had other metadata of its generation.
func (r *Router) findCurrentLocked() *wire.Metadata {
	current, leader := r.metadata.Load(), r.findLeaderLocked(settingsShard)
	isOrphaned := current != nil && leader != nil && leader.metadata != nil && getGeneration(leader.metadata) == getGeneration(current) &&
		!slices.ContainsFunc(r.links, func(l *link) bool { return reflect.DeepEqual(l.metadata, current) })
	switch {
	case !isOrphaned:
		r.orphanedSince = time.Time{}
	case r.orphanedSince.IsZero():
		r.orphanedSince = time.Now()
	case time.Since(r.orphanedSince) >= orphanTimeout:
		r.orphanedSince = time.Time{}
		return nil
	}
	return current
}

// selectMetadata returns the highest revision, of the current one and the connected brokers', that is not abandoned, or nil.
func (r *Router) selectMetadata() (selected *wire.Metadata) {
	var restoreGeneration, overrideGeneration uint16
	if r.options.getGenerations != nil {
		restoreGeneration, overrideGeneration = r.options.getGenerations()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateServingGenerationLocked()
	candidates := []*wire.Metadata{r.metadata.Load()}
	if r.options.getGenerations != nil {
		// Only a gateway outlasts the brokers' histories, and only it polls.
		candidates[0] = r.findCurrentLocked()
	}
	for _, l := range r.links {
		candidates = append(candidates, l.metadata)
	}
	for _, candidate := range candidates {
		if candidate == nil {
			continue
		}
		generation := getGeneration(candidate)
		isAbandoned := r.hasServingGeneration && generation > max(r.servingGeneration, uint64(restoreGeneration)) && generation <= uint64(max(overrideGeneration, r.leaderOverrideGeneration))
		if !isAbandoned && (selected == nil || candidate.Revision > selected.Revision) {
			selected = candidate
		}
	}
	return selected
}

func (l *link) handleMetadata(metadata *wire.Metadata) {
	l.router.mutex.Lock()
	l.metadata = metadata
	l.router.mutex.Unlock()
	l.router.updateMetadata()
}

func (r *Router) pollMetadata() {
	for sleep.For(r.lifetime, metadataPollInterval) == nil {
		r.updateMetadata()
		r.queryLeaderBehindMetadata()
	}
}

// queryLeaderBehindMetadata asks the leader of settingsShard which generations are abandoned, if it serves a lower one than
// the current metadata has. A host that has only missed a restore has no record of it.
func (r *Router) queryLeaderBehindMetadata() {
	r.mutex.Lock()
	current, leader := r.metadata.Load(), r.findLeaderLocked(settingsShard)
	isBehind := current != nil && leader != nil && r.hasServingGeneration && getGeneration(current) > r.servingGeneration
	r.mutex.Unlock()
	if !isBehind || r.options.readOverrideGeneration == nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.lifetime, overrideQueryTimeout)
	defer cancel()
	generation := r.options.readOverrideGeneration(ctx, leader.address)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leaderOverrideGeneration = max(r.leaderOverrideGeneration, generation)
}

func (r *Router) updateMetadata() {
	r.metadataMutex.Lock()
	defer r.metadataMutex.Unlock()
	if r.options.followRestore != nil {
		r.options.followRestore(r)
	}
	metadata := r.selectMetadata()
	if metadata == nil || metadata == r.metadata.Load() {
		return
	}
	r.metadata.Store(metadata)
	if r.options.followBrokers != nil {
		r.options.followBrokers(r, metadata.Brokers)
	}
	if r.options.OnMetadata != nil {
		r.options.OnMetadata(metadata)
	}
}
