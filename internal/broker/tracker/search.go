package tracker

import (
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxScanCount bounds the entries that a search compares in one list, and maxRegionScanCount
	// those that it first compares for the requester's region.
	maxScanCount, maxRegionScanCount = 4096, 256
	// addressProbeCount bounds the uploaders that a search examines for the requester's address.
	addressProbeCount = 4
	// minFillerSample is the least number of uploaders from which a short reply is filled.
	minFillerSample = 24
	// minLeadChunks is how far ahead an uploader must play to be expected to
	// fetch chunks before the requester does.
	minLeadChunks = 2
	// probesPerCandidate bounds the uploaders that a scan examines.
	probesPerCandidate = 4
	// lastTierHolderCount is the number of holders that a search takes from lastTier. It
	// leaves room for fillers, by which viewers in a crowd find their neighbours.
	lastTierHolderCount = 4
)

// match is an uploader that a search found acceptable.
type match struct {
	uploader *Member
	position int64
	route    route
	// The score of a filler falls with the distance of its range from the requester's next chunk.
	rank rank
}

// search is the state of one FindCandidates call.
type search struct {
	number    uint32
	requester *Member
	now       time.Duration
	// The requester plays chunk position, and nextChunk is the first that it lacks.
	position, nextChunk int64
	matches             []match
	holderCount         int
	// usable is set by scanTiers.
	usable usableClasses
	// probes is reused between scans.
	probes []*Member
}

// FindCandidates appends up to count uploaders for requester to output, best first.
//
// Uploaders that hold the requester's next chunk come first, in the order of rankHolder, and
// at most one of each account. The rest are the nearest others of a sample. Sampling
// and the introduction count spread a flash crowd over all uploaders.
func (t *Tracker) FindCandidates(output []protocol.Candidate, requester *Member, count int, now time.Duration) []protocol.Candidate {
	if requester.swarm == nil {
		return output
	}
	s := &t.search
	*s = search{number: s.number + 1, requester: requester, now: now, matches: s.matches[:0], probes: s.probes}
	_, s.position, s.nextChunk = requester.estimateRange(now)

	t.examineAddress()
	t.scanTiers(protocol.ConnectivityLikely, count)
	if s.holderCount < count {
		t.scanTiers(protocol.ConnectivityUnlikely, count)
	}
	if s.holderCount < count {
		t.sampleFillers(requester.swarm, count)
	}

	slices.SortFunc(s.matches, func(a, b match) int { return compareRanks(b.rank, a.rank) })
	isCounted := requester.account.recordSearch(now)
	for index, found := range s.matches[:min(count, len(s.matches))] {
		uploader, standing := found.uploader, found.uploader.account.standing
		if found.rank.class == negativeWeightClass {
			standing = protocol.StandingSuspect
		}
		if requester.account.candidates.addAccount(uploader.Handle.Account); isCounted {
			uploader.account.recordIntroduction(index < offeredCandidateCount && found.rank.class != fillerClass, now)
		}
		output = append(output, protocol.Candidate{
			Peer:         uploader.Peer,
			Handle:       uploader.Handle,
			Position:     clampChunk(found.position),
			SpareKbps:    found.route.spareKbps,
			Transports:   uploader.transports,
			HoldsNext:    found.rank.class != fillerClass,
			Standing:     standing,
			Reachability: found.route.reachability,
			Proximity:    found.route.proximity,
		})
	}
	// Stale pointers would keep closed connections from being collected.
	clear(s.matches)
	s.requester = nil
	return output
}

// examineAddress examines some uploaders behind the requester's address. The next search continues after them.
func (t *Tracker) examineAddress() {
	s, address := t.search.requester.swarm, t.search.requester.locality.Labels.Address
	first := s.addresses[address]
	if first == nil {
		return
	}
	uploader := first
	for range addressProbeCount {
		t.search.examineUploader(uploader)
		if uploader = uploader.ring.next; uploader == first {
			return
		}
	}
	s.addresses[address] = uploader
}

// scanTiers adds the holders that connect to the requester with the given connectivity.
func (t *Tracker) scanTiers(connectivity protocol.Connectivity, count int) {
	s := &t.search
	s.usable = usableClassTable[classifyReachability(s.requester.reachability)][connectivity]
	if s.usable.local == 0 {
		return
	}
	t.scanTier(provenTier, 2*count-s.holderCount)
	// New uploaders are always examined, in case the proven ones have little to spare.
	t.scanTier(trialTier, max(2*count-s.holderCount, count/3))
	t.scanTier(unresolvedTier, 2*count-s.holderCount)
	if s.holderCount < count {
		t.scanTier(lastTier, lastTierHolderCount)
	}
}

// scanTier adds up to addedCount holders of one tier to the search, the nearest first. A quarter stays
// for other networks, since the near uploaders may have little to spare.
func (t *Tracker) scanTier(selected tier, addedCount int) {
	s := &t.search
	requester, previousCount := s.requester, s.holderCount
	all := &requester.swarm.uploaders[selected]
	if addedCount <= 0 || len(all.entries) == 0 {
		return
	}
	local := requester.swarm.findNetworkList(requester, selected)
	if requester.locality.Policy == protocol.PolicyRequire {
		t.scanRegionFirst(local, s.usable.local, previousCount+addedCount)
		return
	}
	t.scanRegionFirst(local, s.usable.local, previousCount+addedCount-addedCount/4)
	t.scanRegionFirst(all, s.usable.external, previousCount+addedCount)
}

// scanRegionFirst is scanForHolders with up to half of the added holders from the requester's region. list may be nil.
func (t *Tracker) scanRegionFirst(list *uploaderList, classes classSet, holderGoal int) {
	s := &t.search
	if list == nil {
		return
	}
	if region := s.requester.locality.Labels.Region; region != 0 && len(list.entries) > holderGoal-s.holderCount {
		filter := scanFilter{classes: classes, regionMask: math.MaxUint16, regionTag: uint16(region)}
		t.scanForHolders(list, filter, maxRegionScanCount, (s.holderCount+holderGoal)/2)
	}
	t.scanForHolders(list, scanFilter{classes: classes}, maxScanCount, holderGoal)
}

// scanFilter selects entries by their route.
type scanFilter struct {
	classes classSet
	// With 0 in both, it selects every region.
	regionMask, regionTag uint16
}

// scanForHolders examines the uploaders whose entry suits the requester, from a random
// index of list, until the search has holderGoal holders or the scan reaches a bound.
func (t *Tracker) scanForHolders(list *uploaderList, filter scanFilter, maxEntryCount, holderGoal int) {
	s := &t.search
	position, nextChunk := clampChunk(s.position), clampChunk(s.nextChunk)
	remainingProbes := probesPerCandidate * holderGoal
	index, remainingEntries := t.random.IntN(len(list.entries)), min(len(list.entries), maxEntryCount)
	for remainingEntries > 0 && remainingProbes > 0 && s.holderCount < holderGoal {
		// Each probe misses the cache, so as many as the goal needs are requested together.
		probes := s.probes[:0]
		for probeCount := min(remainingProbes, holderGoal-s.holderCount); remainingEntries > 0 && len(probes) < probeCount; remainingEntries-- {
			// The sign bits combine the three comparisons into one branch, which is rarely taken.
			entry := &list.entries[index]
			mismatch := (int64(nextChunk) - int64(entry.first)) | (int64(entry.end) - int64(position) - 1) |
				-int64(entry.regionTag&filter.regionMask^filter.regionTag)
			if mismatch >= 0 && filter.classes.contains(entry.class) {
				probes = append(probes, list.members[index])
				prefetch.Value(list.members[index])
			}
			if index++; index == len(list.entries) {
				index = 0
			}
		}
		for _, uploader := range probes {
			prefetch.Value(&uploader.account.reputation)
		}
		for _, uploader := range probes {
			s.examineUploader(uploader)
		}
		remainingProbes -= len(probes)
		clear(probes)
		s.probes = probes
	}
}

// sampleFillers examines consecutive members from a random index of each tier, whatever they
// hold. The other tiers share the sample in proportion to their sizes, and lastTier gets the rest.
func (t *Tracker) sampleFillers(s *swarm, count int) {
	sampleSize, uploaderCount := max(minFillerSample, 2*count), 0
	for selected := range lastTier {
		uploaderCount += len(s.uploaders[selected].members)
	}
	for selected := range tierCount {
		members := s.uploaders[selected].members
		if len(members) == 0 {
			continue
		}
		tierSampleSize := min(sampleSize-uploaderCount, lastTierHolderCount)
		if selected != lastTier {
			tierSampleSize = (sampleSize*len(members) + uploaderCount - 1) / uploaderCount
		}
		start := t.random.IntN(len(members))
		for offset := range min(tierSampleSize, len(members)) {
			prefetch.Value(members[(start+offset)%len(members)])
		}
		for offset := range min(tierSampleSize, len(members)) {
			t.search.examineUploader(members[(start+offset)%len(members)])
		}
	}
}

// examineUploader adds uploader to the matches if the requester can use it, unless they hold
// its account already.
func (s *search) examineUploader(uploader *Member) {
	if uploader.account.lastSearch == s.number || uploader.transports&s.requester.transports == 0 ||
		uploader.account == s.requester.account || uploader.session != nil && uploader.session.isSilent() {
		return
	}
	path := findRoute(uploader, s.requester)
	if path.connectivity == protocol.ConnectivityNone || path.spareKbps == 0 {
		return
	}
	uploader.account.lastSearch = s.number
	first, position, end := uploader.estimateRange(s.now)
	found := match{uploader: uploader, position: position, route: path}
	if first <= s.nextChunk && (s.nextChunk < end || position >= s.position+minLeadChunks) {
		s.holderCount++
		found.rank = rankHolder(uploader, s.requester, path, s.now)
	} else {
		found.rank = rank{fillerClass, -float64(max(first-s.nextChunk, s.nextChunk-end))}
	}
	s.matches = append(s.matches, found)
}
