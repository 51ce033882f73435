package tracker

type swarmKey struct {
	title     string
	rendition uint16
	premium   bool
}

// swarm holds the uploaders of one rendition.
type swarm struct {
	key swarmKey
	// memberCount includes the members that do not upload.
	memberCount int
	uploaders   uploaderList
	demand      demand
	// networks lists again the uploaders that have a label. Invariant: no list is empty.
	networks map[uint32]*uploaderList
}

// listKind names one of the lists that an uploader is in.
type listKind int

const (
	swarmList listKind = iota
	networkList
	listKindCount
)

// chunkRange contains every chunk that an uploader may hold before its next refresh.
type chunkRange struct{ first, end uint32 }

// uploaderList is unordered, so that insertion, removal and random sampling take
// constant time. The ranges are stored apart from the members: a search scans eight
// per cache line, and follows only the pointers of likely holders.
type uploaderList struct {
	members []*Member
	// Invariant: ranges[i] belongs to members[i].
	ranges []chunkRange
}

func (l *uploaderList) addMember(member *Member, kind listKind) {
	member.slots[kind] = int32(len(l.members))
	l.members, l.ranges = append(l.members, member), append(l.ranges, chunkRange{})
}

// removeMember moves the last element into the slot of member.
func (l *uploaderList) removeMember(member *Member, kind listKind) {
	lastIndex, slot := len(l.members)-1, member.slots[kind]
	l.members[slot], l.ranges[slot] = l.members[lastIndex], l.ranges[lastIndex]
	l.members[slot].slots[kind] = slot
	l.members[lastIndex] = nil
	l.members, l.ranges = l.members[:lastIndex], l.ranges[:lastIndex]
}

func (s *swarm) addUploader(member *Member) {
	member.listed = true
	s.uploaders.addMember(member, swarmList)
	if member.network == 0 {
		return
	}
	if s.networks[member.network] == nil {
		s.networks[member.network] = new(uploaderList)
	}
	s.networks[member.network].addMember(member, networkList)
}

func (s *swarm) removeUploader(member *Member) {
	member.listed = false
	s.uploaders.removeMember(member, swarmList)
	if list := s.networks[member.network]; list != nil {
		if list.removeMember(member, networkList); len(list.members) == 0 {
			delete(s.networks, member.network)
		}
	}
}

func (s *swarm) setRange(member *Member, held chunkRange) {
	s.uploaders.ranges[member.slots[swarmList]] = held
	if list := s.networks[member.network]; list != nil {
		list.ranges[member.slots[networkList]] = held
	}
}
