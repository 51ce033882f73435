package tracker

import (
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// swarm holds the uploaders of one rendition.
type swarm struct {
	key wire.SwarmKey
	// memberCount includes the members that do not upload.
	// audienceCount leaves out those of an account beyond maxAudienceMembers.
	memberCount, audienceCount int
	uploaders                  [tierCount]uploaderList
	// demands holds the demand of the members by their scope.
	demands map[demandScope]*demand
	// networks lists again the uploaders that have a network. Invariant: no list is empty.
	networks  map[networkKey]*uploaderList
	addresses addressIndex
}

func newSwarm(key wire.SwarmKey) *swarm {
	return &swarm{key: key, networks: make(map[networkKey]*uploaderList)}
}

type networkKey struct {
	// network is Member.claimedNetwork if isClaimed is 1, and otherwise the gateway's label. The fields
	// leave no padding, so the map hashes the key as one word.
	network         uint32
	tier, isClaimed uint16
}

// getNetworkKey returns a key with network 0 if m has none.
func (m *Member) getNetworkKey(selected tier) networkKey {
	network, isClaimed := wire.SelectNetwork(m.claimedNetwork, m.locality)
	if isClaimed {
		return networkKey{network, uint16(selected), 1}
	}
	return networkKey{network, uint16(selected), 0}
}

// listKind names one of the lists that an uploader is in.
type listKind int

const (
	swarmList listKind = iota
	networkList
	addressList
	listKindCount
)

// chunkRange contains every chunk that an uploader may hold before its next refresh.
type chunkRange struct{ first, end uint32 }

// indexEntry is what a scan knows of an uploader.
type indexEntry struct {
	chunkRange
	// regionTag is the low half of the region's label.
	regionTag uint16
	class     routeClass
}

// uploaderList is unordered, so that insertion, removal and random sampling take
// constant time. The entries are stored apart from the members: a search scans five
// per cache line, and follows only the pointers of likely holders.
type uploaderList struct {
	members []*Member
	// Invariant: entries[i] belongs to members[i].
	entries []indexEntry
	// openSet has a bit for each index, which is set if the class of its entry is in openClasses. Many viewers
	// can use only those few entries.
	openSet []uint64
}

func (l *uploaderList) setEntry(slot int32, entry indexEntry) {
	l.entries[slot] = entry
	if word, bit := &l.openSet[slot/64], uint64(1)<<(slot%64); openClasses.contains(entry.class) {
		*word |= bit
	} else {
		*word &^= bit
	}
}

func (l *uploaderList) addMember(member *Member, kind listKind) {
	member.slots[kind] = int32(len(l.members))
	l.members, l.entries = append(l.members, member), append(l.entries, indexEntry{})
	if len(l.entries) > 64*len(l.openSet) {
		l.openSet = append(l.openSet, 0)
	}
}

// removeMember moves the last element into the slot of member.
func (l *uploaderList) removeMember(member *Member, kind listKind) {
	lastIndex, slot := len(l.members)-1, member.slots[kind]
	l.members[slot] = l.members[lastIndex]
	l.members[slot].slots[kind] = slot
	l.setEntry(slot, l.entries[lastIndex])
	l.members[lastIndex] = nil
	l.setEntry(int32(lastIndex), indexEntry{})
	l.members, l.entries = l.members[:lastIndex], l.entries[:lastIndex]
}

func (s *swarm) addUploader(member *Member, selected tier) {
	member.listed, member.tier = true, selected
	if member.account.listedCount++; selected != lastTier {
		member.account.preferredCount++
	}
	s.uploaders[selected].addMember(member, swarmList)
	s.addresses.addUploader(member)
	key := member.getNetworkKey(selected)
	if key.network == 0 {
		return
	}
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
	s.addresses.removeUploader(member)
	if list := s.findNetworkList(member, member.tier); list != nil {
		if list.removeMember(member, networkList); len(list.members) == 0 {
			delete(s.networks, member.getNetworkKey(member.tier))
		}
	}
}

// findNetworkList returns nil if no uploader of the tier is in the network of member.
func (s *swarm) findNetworkList(member *Member, selected tier) *uploaderList {
	key := member.getNetworkKey(selected)
	if key.network == 0 {
		return nil
	}
	return s.networks[key]
}

func (s *swarm) setEntry(member *Member, entry indexEntry) {
	if list := s.findNetworkList(member, member.tier); list != nil {
		list.setEntry(member.slots[networkList], entry)
	}
	if member.locality.Policy == protocol.PolicyRequire {
		entry = indexEntry{}
	}
	s.uploaders[member.tier].setEntry(member.slots[swarmList], entry)
}
