package ledger

// FindEntryShard returns the shard to which the operations of entry were routed.
// found is false if entry is malformed, or none of its operations has a routing key.
func FindEntryShard(entry []byte, shardCount uint16) (id uint16, found bool) {
	var decoded decodedEntry
	if decoded.decode(entry) != nil {
		return 0, false
	}
	for _, operation := range decoded.operations {
		if key := operation.RoutingKey(); key != nil {
			return key.Shard(shardCount), true
		}
	}
	return 0, false
}
