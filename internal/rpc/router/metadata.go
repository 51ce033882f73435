package router

import (
	"reflect"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// The highest revision of the metadata wins. Its upper 32 bits are the generation, which each restore raises.
//
// Within one generation, a rollback of all disks, or a second restore that has chosen the same generation,
// repeats revisions. So metadata that no connected broker has yields to that of the leader after orphanTimeout.

const (
	// settingsShard stores the metadata.
	settingsShard = 0
	// metadataPollInterval is how soon a change of the configuration or of the leaders affects the choice.
	metadataPollInterval = time.Second
	// orphanTimeout exceeds the time in which a broker reads a change of the settings, or a deposed leader steps down.
	orphanTimeout = 5 * time.Second
)

func getGeneration(metadata *wire.Metadata) uint64 { return metadata.Revision >> 32 }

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

// selectMetadata returns the highest revision, of the current one and the connected brokers', or nil.
func (r *Router) selectMetadata() (selected *wire.Metadata) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	candidates := []*wire.Metadata{r.metadata.Load()}
	if r.options.followRestore != nil {
		// Only a gateway outlasts the brokers' histories, and only it polls.
		candidates[0] = r.findCurrentLocked()
	}
	for _, l := range r.links {
		candidates = append(candidates, l.metadata)
	}
	for _, candidate := range candidates {
		if candidate != nil && (selected == nil || candidate.Revision > selected.Revision) {
			selected = candidate
		}
	}
	return selected
}

// handleMetadata ignores the fields that a later release has appended to payload.
func (l *link) handleMetadata(payload []byte) error {
	metadata, decoder := new(wire.Metadata), codec.NewDecoder(payload)
	metadata.Transcode(&decoder)
	if err := decoder.Err(); err != nil {
		return err
	}
	l.router.mutex.Lock()
	l.metadata = metadata
	l.router.mutex.Unlock()
	l.router.updateMetadata()
	return nil
}

func (r *Router) pollMetadata() {
	for sleep.For(r.lifetime, metadataPollInterval) == nil {
		r.updateMetadata()
	}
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
