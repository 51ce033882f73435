package tracker

// addressIndex holds the listed uploaders of a swarm by their address. Most addresses have one, so a
// list for each would double the memory of a swarm.
type addressIndex struct {
	// sole holds the only uploader of each address, or nil if the address is in shared.
	sole   map[uint32]*Member
	shared map[uint32]*sharedAddress
}

// sharedAddress has at least two uploaders.
type sharedAddress struct {
	members []*Member
	// nextIndex, modulo the number of members, is where the next search begins.
	nextIndex int
}

func (a *sharedAddress) addMember(member *Member) {
	member.slots[addressList] = int32(len(a.members))
	a.members = append(a.members, member)
}

func (x *addressIndex) addUploader(member *Member) {
	address := member.locality.Labels.Address
	if address == 0 {
		return
	}
	if x.sole == nil {
		x.sole, x.shared = make(map[uint32]*Member), make(map[uint32]*sharedAddress)
	}
	other, isUsed := x.sole[address]
	if !isUsed {
		x.sole[address] = member
		return
	}
	if other != nil {
		x.sole[address], x.shared[address] = nil, new(sharedAddress)
		x.shared[address].addMember(other)
	}
	x.shared[address].addMember(member)
}

func (x *addressIndex) removeUploader(member *Member) {
	address := member.locality.Labels.Address
	shared := x.shared[address]
	if shared == nil {
		delete(x.sole, address)
		return
	}
	lastIndex, slot := len(shared.members)-1, member.slots[addressList]
	shared.members[slot] = shared.members[lastIndex]
	shared.members[slot].slots[addressList] = slot
	shared.members[lastIndex] = nil
	if shared.members = shared.members[:lastIndex]; lastIndex == 1 {
		x.sole[address] = shared.members[0]
		delete(x.shared, address)
	}
}

// takeUploaders appends up to count uploaders of address to output. The next call continues after them.
func (x *addressIndex) takeUploaders(output []*Member, address uint32, count int) []*Member {
	sole, isUsed := x.sole[address]
	if sole != nil {
		return append(output, sole)
	}
	if isUsed {
		shared := x.shared[address]
		for range min(count, len(shared.members)) {
			shared.nextIndex %= len(shared.members)
			output = append(output, shared.members[shared.nextIndex])
			shared.nextIndex++
		}
	}
	return output
}
