package tracker

import (
	"slices"
	"time"
	"unsafe"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// addressProbeCount bounds the uploaders that a search examines for the requester's address.
	addressProbeCount = 4
	// minFillerSample is the least number of uploaders from which a short reply is filled.
	minFillerSample = 24
	// minLeadChunks is how far ahead an uploader must play to be expected to
	// fetch chunks before the requester does.
	minLeadChunks = 2
	// A viewer that lacks supply searches once in upcomingTime, and plays through a seeded range in about that time.
	// So a range that stays in place is named that much earlier, by at most maxUpcomingChunks, unless it is shorter
	// than minUpcomingLength. journal/decisions/idle-upload.md has the gain.
	upcomingTime                         = 55 * time.Second
	maxUpcomingChunks, minUpcomingLength = 256, 64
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
	sortKeys            []uint64
	holderCount         int
	// usable is set by scanTiers.
	usable usableClasses
	// scan and probes are reused between scans.
	scan   entryScan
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
	s.number++
	s.requester, s.now = requester, now
	s.matches, s.sortKeys, s.holderCount = s.matches[:0], s.sortKeys[:0], 0
	_, s.position, s.nextChunk = requester.estimateRange(now)

	t.examineAddress()
	t.scanTiers(protocol.ConnectivityLikely, count)
	if s.holderCount < count {
		t.scanTiers(protocol.ConnectivityUnlikely, count)
	}
	if s.holderCount < count {
		t.sampleFillers(requester.swarm, count)
	}

	for index := range s.matches {
		s.sortKeys = append(s.sortKeys, s.matches[index].rank.encodeSortKey(index))
	}
	slices.Sort(s.sortKeys)
	isCounted := requester.account.recordSearch(now)
	for index, key := range s.sortKeys[:min(count, len(s.sortKeys))] {
		found := &s.matches[uint16(key)]
		uploader, standing := found.uploader, found.uploader.account.standing
		if found.rank.class == negativeWeightClass {
			standing = protocol.StandingSuspect
		}
		requester.account.recordCandidate(uploader.Handle.Account)
		if isCounted {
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
	s.requester, s.scan.list = nil, nil
	return output
}

// examineAddress examines some uploaders behind the requester's address.
func (t *Tracker) examineAddress() {
	var storage [addressProbeCount]*Member
	requester := t.search.requester
	for _, uploader := range requester.swarm.addresses.takeUploaders(storage[:0], requester.locality.Labels.Address, addressProbeCount) {
		t.search.examineUploader(uploader)
	}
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
	holderGoal, externalCount := previousCount+addedCount, addedCount/4
	if requester.locality.Policy == protocol.PolicyRequire {
		externalCount = 0
	}
	if local := requester.swarm.findNetworkList(requester, selected); local != nil {
		t.scanForHolders(local, s.usable.local, holderGoal-externalCount, true)
	}
	if requester.locality.Policy != protocol.PolicyRequire {
		// The region is worth a longer scan only if the reply will name other networks.
		t.scanForHolders(all, s.usable.external, holderGoal, s.holderCount-previousCount < addedCount/2)
	}
}

// scanForHolders examines the uploaders whose entry suits the requester, from a random
// index of list, until the search has holderGoal holders or the scan reaches a bound.
func (t *Tracker) scanForHolders(list *uploaderList, classes classSet, holderGoal int, prefersRegion bool) {
	s, scan := &t.search, &t.search.scan
	scan.start(list, t.random.IntN(len(list.entries)), entryFilter{
		position: clampChunk(s.position), nextChunk: clampChunk(s.nextChunk), classes: classes,
		regionTag: uint16(s.requester.locality.Labels.Region), prefersRegion: prefersRegion && s.requester.locality.Labels.Region != 0,
	})
	for remainingProbes := probesPerCandidate * holderGoal; remainingProbes > 0 && s.holderCount < holderGoal; {
		// Each probe misses the cache, so as many as the goal needs are requested together.
		probes := scan.takeMembers(s.probes[:0], min(remainingProbes, holderGoal-s.holderCount))
		if len(probes) == 0 {
			return
		}
		for _, uploader := range probes {
			prefetch.Value(uploader)
		}
		for _, uploader := range probes {
			// A search reads the fields of an account up to memberCount.
			prefetch.Memory(unsafe.Pointer(uploader.account), unsafe.Offsetof(uploader.account.memberCount))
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
	switch {
	case first <= s.nextChunk && (s.nextChunk < end || position >= s.position+minLeadChunks):
		s.holderCount++
		found.rank = rankHolder(uploader, s.requester, path, s.now)
	case uploader.chunksPerMinute == 0 && s.isUpcoming(first, end):
		// It does not count as a holder, so that it cannot end the scan for those that can serve now.
		found.rank = rankHolder(uploader, s.requester, path, s.now)
		found.rank.class = min(found.rank.class, limitedClass)
	default:
		found.rank = rank{fillerClass, -float64(max(first-s.nextChunk, s.nextChunk-end))}
	}
	s.matches = append(s.matches, found)
}

// isUpcoming reports whether the requester will reach the range [first, end) before its next search.
func (s *search) isUpcoming(first, end int64) bool {
	lead := min(int64(time.Duration(s.requester.chunksPerMinute)*upcomingTime/time.Minute), maxUpcomingChunks)
	return s.nextChunk < first && first <= s.nextChunk+lead && end-first >= minUpcomingLength
}
