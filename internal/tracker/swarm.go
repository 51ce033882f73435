package tracker

type swarmKey struct {
	title     string
	rendition uint16
	premium   bool
}

// bucketKey selects the uploaders whose held range ends in one bucket. Network
// 0 selects all of them, and any other value those with that label.
type bucketKey struct{ network, bucket uint32 }

// listKind names one of the lists that an uploader is in.
type listKind int

const (
	swarmList listKind = iota
	positionList
	networkList
	listKindCount
)

// swarm indexes the uploaders of one rendition. The lists are unordered, so
// that insertion, removal and random sampling take constant time.
type swarm struct {
	key swarmKey
	// memberCount includes the members that do not upload.
	memberCount int
	uploaders   []*Member
	// Invariant: no list is empty.
	buckets map[bucketKey][]*Member
}

func (s *swarm) addUploader(member *Member, bucket uint32) {
	member.listed = true
	s.uploaders = appendMember(s.uploaders, swarmList, member)
	s.addToBuckets(member, bucket)
}

func (s *swarm) removeUploader(member *Member) {
	member.listed = false
	s.uploaders = removeMember(s.uploaders, swarmList, member)
	s.removeFromBuckets(member)
}

func (s *swarm) addToBuckets(member *Member, bucket uint32) {
	member.bucket = bucket
	s.updateBuckets(member, appendMember)
}

func (s *swarm) removeFromBuckets(member *Member) { s.updateBuckets(member, removeMember) }

// updateBuckets applies update to the position list of member, and to its
// network list if it has a label. A saturated member is in neither.
func (s *swarm) updateBuckets(member *Member, update func([]*Member, listKind, *Member) []*Member) {
	if member.isSaturated() {
		return
	}
	key := bucketKey{bucket: member.bucket}
	s.storeBucket(key, update(s.buckets[key], positionList, member))
	if member.network != 0 {
		key.network = member.network
		s.storeBucket(key, update(s.buckets[key], networkList, member))
	}
}

func (s *swarm) storeBucket(key bucketKey, list []*Member) {
	if len(list) == 0 {
		delete(s.buckets, key)
	} else {
		s.buckets[key] = list
	}
}

func appendMember(list []*Member, kind listKind, member *Member) []*Member {
	member.slots[kind] = int32(len(list))
	return append(list, member)
}

// removeMember moves the last element of list into the slot of member.
func removeMember(list []*Member, kind listKind, member *Member) []*Member {
	lastIndex, slot := len(list)-1, member.slots[kind]
	list[slot] = list[lastIndex]
	list[slot].slots[kind] = slot
	list[lastIndex] = nil
	return list[:lastIndex]
}
