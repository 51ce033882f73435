package tracker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/wire"
)

const (
	// smallSwarmSize is the largest uploader count that a search examines in full.
	smallSwarmSize = 48
	// searchBuckets is how far ahead of the asker a search looks: 4,096 chunks, or
	// 1 GiB. It is a power of two, so that every odd stride visits all buckets.
	searchBuckets = 128
	// minLeadChunks is how far ahead an uploader must play to be expected to
	// fetch chunks before the asker does.
	minLeadChunks = 2
	// probesPerCandidate bounds the uploaders that one pass over an index examines.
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
}

// FindCandidates appends up to count uploaders for asker to output, best first.
//
// Uploaders that hold the asker's next chunk come first, by spare capacity per
// recent introduction, with a preference for the asker's network. The rest are
// the nearest others of a sample. Sampling and the introduction count spread a
// flash crowd over all uploaders.
func (t *Tracker) FindCandidates(output []wire.Candidate, asker *Member, count int, now time.Duration) []wire.Candidate {
	if asker.swarm == nil {
		return output
	}
	s := &t.search
	*s = search{number: s.number + 1, asker: asker, now: now, matches: s.matches[:0]}
	_, s.position, s.nextChunk = asker.estimateRange(now)

	if uploaders := asker.swarm.uploaders; len(uploaders) <= smallSwarmSize {
		t.sampleList(uploaders, smallSwarmSize)
	} else {
		if asker.network != 0 {
			t.sampleBuckets(asker.network, count)
		}
		t.sampleBuckets(0, 2*count)
		if s.holderCount < 2*count {
			t.sampleList(uploaders, max(smallSwarmSize, 2*count))
		}
	}

	slices.SortFunc(s.matches, func(a, b match) int { return cmp.Compare(b.score, a.score) })
	for _, found := range s.matches[:min(count, len(s.matches))] {
		uploader := found.uploader
		uploader.introducedUntil = min(max(uploader.introducedUntil, now)+introductionDecay, now+maxIntroductionBacklog)
		output = append(output, wire.Candidate{
			Peer:       uploader.Peer,
			Handle:     uploader.Handle,
			Position:   uint32(min(found.position, math.MaxUint32)),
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

// sampleBuckets examines the buckets of network ahead of the asker, in random
// order, until the search has holderGoal holders or the pass has used its probes.
func (t *Tracker) sampleBuckets(network uint32, holderGoal int) {
	s := &t.search
	remainingProbes := probesPerCandidate * holderGoal
	first := uint32(s.position / bucketChunks)
	offset, stride := t.random.Uint32(), t.random.Uint32()|1
	for visitCount := 0; visitCount < searchBuckets && remainingProbes > 0 && s.holderCount < holderGoal; visitCount++ {
		offset += stride
		// One bucket supplies at most half of the goal. In a flash crowd the first
		// is full of other joiners, which hold nothing yet.
		list := s.asker.swarm.buckets[bucketKey{network, first + offset%searchBuckets}]
		remainingProbes -= t.sampleList(list, (holderGoal+1)/2)
	}
}

// sampleList examines up to limit consecutive uploaders of list, from a random
// index, and returns their number.
func (t *Tracker) sampleList(list []*Member, limit int) int {
	if len(list) == 0 {
		return 0
	}
	index := t.random.IntN(len(list))
	limit = min(limit, len(list))
	for range limit {
		t.search.examineUploader(list[index])
		if index++; index == len(list) {
			index = 0
		}
	}
	return limit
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
