package admin

import (
	"fmt"
	"slices"
)

// DescribeLosslessRecovery returns how to resume the waiting shards without the disks of
// the unreachable brokers, or "" if some shard has no majority of other disks.
func (s *Status) DescribeLosslessRecovery() string {
	var unreachableIDs []uint16
	for _, shard := range s.Shards {
		if shard.Serving {
			continue
		}
		if shard.Leader != 0 {
			return "" // Its disks are full or stalled, and so may be those of the majority.
		}
		intactCount := 0
		for _, replica := range shard.Replicas {
			switch replica.Role {
			case "unreachable":
				unreachableIDs = append(unreachableIDs, replica.Broker)
			case "leader", "follower", "candidate", "recovering":
				intactCount++
			}
		}
		if 2*intactCount <= len(shard.Replicas) {
			return ""
		}
	}
	if slices.Sort(unreachableIDs); len(unreachableIDs) == 0 {
		return ""
	}
	return fmt.Sprintf("Start brokers %v, on new hosts if necessary. If a disk is lost, start its broker with an empty data directory: "+
		"each shard has a majority of other disks, so nothing is lost and no restore is needed.", slices.Compact(unreachableIDs))
}
