package tracker

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxScanCount bounds the ranges that a search compares in one list.
	maxScanCount = 4096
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

	t.scanTier(provenTier, 2*count)
	// New uploaders are always examined, in case the proven ones have little to spare.
	t.scanTier(trialTier, max(2*count-s.holderCount, count/3))
	t.scanTier(unresolvedTier, 2*count-s.holderCount)
	if s.holderCount < count {
		t.scanTier(lastTier, lastTierHolderCount)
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
			Peer:       uploader.Peer,
			Handle:     uploader.Handle,
			Position:   clampChunk(found.position),
			SpareKbps:  uploader.spareKbps,
			Transports: uploader.transports,
			HoldsNext:  found.rank.class != fillerClass,
			Standing:   standing,
		})
	}
	// Stale pointers would keep closed connections from being collected.
	clear(s.matches)
	s.requester = nil
	return output
}

// scanTier adds up to addedCount holders of one tier to the search, up to half of them from
// the requester's network.
func (t *Tracker) scanTier(selected tier, addedCount int) {
	requester, previousCount := t.search.requester, t.search.holderCount
	if list := requester.swarm.findNetworkList(requester.network, selected); list != nil {
		t.scanForHolders(list, previousCount+addedCount/2)
	}
	t.scanForHolders(&requester.swarm.uploaders[selected], previousCount+addedCount)
}

// scanForHolders examines the uploaders whose range suits the requester, from a random
// index of list, until the search has holderGoal holders or the scan reaches a bound.
func (t *Tracker) scanForHolders(list *uploaderList, holderGoal int) {
	if len(list.ranges) == 0 {
		return
	}
	s := &t.search
	position, nextChunk := clampChunk(s.position), clampChunk(s.nextChunk)
	remainingProbes := probesPerCandidate * holderGoal
	index, remainingRanges := t.random.IntN(len(list.ranges)), min(len(list.ranges), maxScanCount)
	for remainingRanges > 0 && remainingProbes > 0 && s.holderCount < holderGoal {
		// Each probe misses the cache, so as many as the goal needs are requested together.
		probes := s.probes[:0]
		for probeCount := min(remainingProbes, holderGoal-s.holderCount); remainingRanges > 0 && len(probes) < probeCount; remainingRanges-- {
			if held := list.ranges[index]; held.first <= nextChunk && position < held.end {
				probes = append(probes, list.members[index])
				prefetch.Value(list.members[index])
			}
			if index++; index == len(list.ranges) {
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
	uploader.account.lastSearch = s.number
	first, position, end := uploader.estimateRange(s.now)
	found := match{uploader: uploader, position: position}
	if first <= s.nextChunk && (s.nextChunk < end || position >= s.position+minLeadChunks) {
		s.holderCount++
		found.rank = rankHolder(uploader, s.requester, s.now)
	} else {
		found.rank = rank{fillerClass, -float64(max(first-s.nextChunk, s.nextChunk-end))}
	}
	s.matches = append(s.matches, found)
}
