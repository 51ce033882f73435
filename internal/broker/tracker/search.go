package tracker

import (
	"cmp"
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
	// fetch chunks before the asker does.
	minLeadChunks = 2
	// probesPerCandidate bounds the uploaders that a scan examines.
	probesPerCandidate = 4
	// introductionDecay is how long one introduction lowers an uploader's score.
	introductionDecay = 2 * time.Second
	// maxIntroductionBacklog bounds how long a past burst lowers the score.
	maxIntroductionBacklog = 15 * introductionDecay
	// maxSpareKbps bounds the benefit of announcing more capacity than is real.
	maxSpareKbps = 50_000
	// sameNetworkFactor multiplies the score of an uploader with the asker's label.
	sameNetworkFactor = 8
)

// match is an uploader that a search found acceptable.
type match struct {
	uploader *Member
	position int64
	// score is positive if the uploader holds, or will hold, the asker's next chunk.
	// Otherwise it is not, and falls with the distance of the uploader's range from that chunk.
	score float64
}

// search is the state of one FindCandidates call.
type search struct {
	number uint32
	asker  *Member
	now    time.Duration
	// The asker plays chunk position, and nextChunk is the first that it lacks.
	position, nextChunk int64
	matches             []match
	holderCount         int
	// probes is reused between scans.
	probes []*Member
}

// FindCandidates appends up to count uploaders for asker to output, best first.
//
// Uploaders that hold the asker's next chunk come first, by spare capacity per
// recent introduction, with a preference for the asker's network. The rest are
// the nearest others of a sample. Sampling and the introduction count spread a
// flash crowd over all uploaders.
func (t *Tracker) FindCandidates(output []protocol.Candidate, asker *Member, count int, now time.Duration) []protocol.Candidate {
	if asker.swarm == nil {
		return output
	}
	s := &t.search
	*s = search{number: s.number + 1, asker: asker, now: now, matches: s.matches[:0], probes: s.probes}
	_, s.position, s.nextChunk = asker.estimateRange(now)

	if list := asker.swarm.networks[asker.network]; list != nil {
		t.scanForHolders(list, count)
	}
	t.scanForHolders(&asker.swarm.uploaders, 2*count)
	if s.holderCount < count {
		t.sampleFillers(asker.swarm.uploaders.members, count)
	}

	slices.SortFunc(s.matches, func(a, b match) int { return cmp.Compare(b.score, a.score) })
	for _, found := range s.matches[:min(count, len(s.matches))] {
		uploader := found.uploader
		uploader.introducedUntil = min(max(uploader.introducedUntil, now)+introductionDecay, now+maxIntroductionBacklog)
		output = append(output, protocol.Candidate{
			Peer:       uploader.Peer,
			Handle:     uploader.Handle,
			Position:   clampChunk(found.position),
			SpareKbps:  uploader.spareKbps,
			Transports: uploader.transports,
			HoldsNext:  found.score > 0,
		})
	}
	// Stale pointers would keep closed connections from being collected.
	clear(s.matches)
	s.asker = nil
	return output
}

// scanForHolders examines the uploaders whose range suits the asker, from a random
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
			s.examineUploader(uploader)
		}
		remainingProbes -= len(probes)
		clear(probes)
		s.probes = probes
	}
}

// sampleFillers examines consecutive members from a random index, whatever they hold.
func (t *Tracker) sampleFillers(members []*Member, count int) {
	if len(members) == 0 {
		return
	}
	start, sampleSize := t.random.IntN(len(members)), min(len(members), max(minFillerSample, 2*count))
	for offset := range sampleSize {
		prefetch.Value(members[(start+offset)%len(members)])
	}
	for offset := range sampleSize {
		t.search.examineUploader(members[(start+offset)%len(members)])
	}
}

// examineUploader adds uploader to the matches, once, if the asker can use it.
func (s *search) examineUploader(uploader *Member) {
	if uploader.lastSearch == s.number || uploader.transports&s.asker.transports == 0 ||
		uploader.Handle.Account == s.asker.Handle.Account {
		return
	}
	uploader.lastSearch = s.number
	first, position, end := uploader.estimateRange(s.now)
	found := match{uploader: uploader, position: position}
	if first <= s.nextChunk && (s.nextChunk < end || position >= s.position+minLeadChunks) {
		s.holderCount++
		introductionCount := float64(max(uploader.introducedUntil-s.now, 0)) / float64(introductionDecay)
		found.score = float64(min(uploader.spareKbps, maxSpareKbps)) / (1 + introductionCount)
		if uploader.network != 0 && uploader.network == s.asker.network {
			found.score *= sameNetworkFactor
		}
	} else {
		found.score = -float64(max(first-s.nextChunk, s.nextChunk-end))
	}
	s.matches = append(s.matches, found)
}
