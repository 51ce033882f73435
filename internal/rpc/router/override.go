package router

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/config"
)

// The disks that an override has given up can elect a leader until they hear from the overridden broker, and its
// writes are then lost. So a router that knows of the override ignores the claims of a lower generation.

// RequireGenerations keeps all requests from leaders below generations, until release is called. It
// returns an error if such a leader is the only one of its shard now. The caller must call release in any case.
func (r *Router) RequireGenerations(generations config.ShardGenerations) (release func(), err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requiredGenerations = append(r.requiredGenerations, &generations)
	for _, l := range r.links {
		for index, generation := range l.generations {
			if shard := uint16(index); l.claims[shard] != 0 && !l.suspected && generation < generations.Get(shard) && r.findLeaderLocked(shard) == nil {
				err = config.DescribeGivenUpLeader(shard, generation, generations.Get(shard))
			}
		}
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.requiredGenerations = slices.DeleteFunc(r.requiredGenerations, func(other *config.ShardGenerations) bool { return other == &generations })
	}, err
}

// isGivenUpLocked reports whether the claim of l to shard is from a disk that an override has given up.
func (l *link) isGivenUpLocked(shard uint16) bool {
	if len(l.generations) == 0 {
		return false
	}
	generation := l.generations[shard]
	return generation < l.router.minGenerations.Get(shard) ||
		slices.ContainsFunc(l.router.requiredGenerations, func(required *config.ShardGenerations) bool { return generation < required.Get(shard) })
}

// GetMinGeneration returns the generation of the last override of shard in the node's configuration, or 0.
func (r *Router) GetMinGeneration(shard uint16) uint16 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.minGenerations.Get(shard)
}

// followMinGenerations applies the overrides of a changed configuration file.
func (r *Router) followMinGenerations(generations config.ShardGenerations) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.minGenerations = generations
}
