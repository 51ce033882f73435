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
	// audienceCount leaves out those of an account beyond maxAudienceMembers.
	memberCount, audienceCount int
	uploaders                  [tierCount]uploaderList
	demand                     demand
	// networks lists again the uploaders that have a label. Invariant: no list is empty.
	networks map[networkKey]*uploaderList
}

type networkKey struct {
	network uint32
	tier    tier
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

func (s *swarm) addUploader(member *Member, selected tier) {
	member.listed, member.tier = true, selected
	if member.account.listedCount++; selected != lastTier {
		member.account.preferredCount++
	}
	s.uploaders[selected].addMember(member, swarmList)
	if member.network == 0 {
		return
	}
	key := networkKey{member.network, selected}
	if s.networks[key] == nil {
		s.networks[key] = new(uploaderList)
	}
	s.networks[key].addMember(member, networkList)
}

func (s *swarm) removeUploader(member *Member) {
	member.listed = false
	if member.account.listedCount--; member.tier != lastTier {
		member.account.preferredCount--
	}
	s.uploaders[member.tier].removeMember(member, swarmList)
	if list := s.findNetworkList(member.network, member.tier); list != nil {
		if list.removeMember(member, networkList); len(list.members) == 0 {
			delete(s.networks, networkKey{member.network, member.tier})
		}
	}
}

// findNetworkList returns nil if no uploader of the tier has the label network.
func (s *swarm) findNetworkList(network uint32, selected tier) *uploaderList {
	if network == 0 {
		return nil
	}
	return s.networks[networkKey{network, selected}]
}

func (s *swarm) setRange(member *Member, held chunkRange) {
	s.uploaders[member.tier].ranges[member.slots[swarmList]] = held
	if list := s.findNetworkList(member.network, member.tier); list != nil {
		list.ranges[member.slots[networkList]] = held
	}
}
