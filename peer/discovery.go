package peer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	candidateCount = 12
	// searchTimeout bounds the wait for the tracker's reply.
	searchTimeout = 2 * time.Second
	// The interval between searches doubles from minSearchInterval up to
	// maxSearchInterval for as long as the Peer needs sources.
	minSearchInterval = time.Second
	maxSearchInterval = 8 * time.Second
	// unfundedBackoff is the pause in offers after the ledger refused a chain.
	unfundedBackoff = 15 * time.Second
	// starvationTimeout is how long the sources have to raise a low buffer before
	// another is added, and bufferGrowthStep the rise that counts.
	starvationTimeout = 4 * time.Second
	bufferGrowthStep  = 500 * time.Millisecond
	// surplusTimeout is how long the buffer stays full before a source above
	// Policy.MinSources is dropped.
	surplusTimeout = 20 * time.Second
	// recentDecay is applied to source.recentBytes at each tick.
	recentDecay = 0.97
	// usefulSpareKbps is the least spare capacity that is worth an additional pair.
	usefulSpareKbps = 500
	// saturatedKbps is announced by an uploader with a free slot but no spare capacity.
	saturatedKbps = 1
	// newSinkKbps is the load expected of a sink until the usage average includes it.
	newSinkKbps = 2000
	// A changed state is announced after minAnnounceInterval, and any state after
	// maxAnnounceInterval.
	minAnnounceInterval = 2 * time.Second
	maxAnnounceInterval = 15 * time.Second
	// maxPositionLead is how far an uploader may read ahead of its announced
	// position before it corrects that at the cost of a frame.
	maxPositionLead = 6 * time.Second
)

// discovery is the state of the exchange with the tracker.
type discovery struct {
	announced                          client.Announce
	announcedAt                        time.Time
	reportedPeerKiB, reportedOriginKiB uint32
	// searching is true from a request for candidates, at searchedAt, to its reply.
	searching      bool
	searchedAt     time.Time
	searchInterval time.Duration
	unfundedUntil  time.Time
	// seeding is true while the Peer fills its read-ahead from the origin.
	seeding bool
	// inCrowd is true if the last candidates included a neighbour that can upload the stream.
	inCrowd bool
	// bufferLowAt is the last time that the buffer was low or a surplus source was dropped.
	bufferLowAt time.Time
	// progressAt is the last time that the buffer was not low, or rose by
	// bufferGrowthStep above bufferMark without the origin, or a source was added.
	progressAt time.Time
	bufferMark time.Duration
}

// trackBufferLocked updates the record of the buffer, and reports whether it is low.
func (p *Peer) trackBufferLocked(now time.Time) (bufferLow bool) {
	d, buffered := &p.discovery, p.measureBufferLocked(now)
	if bufferLow = p.isBufferLowLocked(now); bufferLow {
		d.bufferLowAt = now
	}
	if !bufferLow || buffered >= d.bufferMark+bufferGrowthStep && now.Sub(p.origin.fetchedAt) > starvationTimeout/2 {
		d.progressAt, d.bufferMark = now, buffered
	}
	d.bufferMark = min(d.bufferMark, buffered)
	return bufferLow
}

// isStarved reports whether the current sources have failed to raise a low buffer.
func (d *discovery) isStarved(now time.Time) bool { return now.Sub(d.progressAt) > starvationTimeout }

// restart makes the next announcement and search immediate.
func (d *discovery) restart() {
	d.announcedAt, d.searchedAt, d.searching, d.searchInterval = time.Time{}, time.Time{}, false, 0
}

func (p *Peer) handleWelcome(welcome client.Welcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peersEnabled = welcome.PeersEnabled
	if !p.discovery.searching {
		p.discovery.restart()
	}
}

// announceLocked tells the tracker of a change that affects its matching.
func (p *Peer) announceLocked(now time.Time) {
	d := &p.discovery
	if !p.canShareLocked() {
		if d.announced.Title != "" {
			d.announced, d.announcedAt = client.Announce{}, time.Time{}
			p.sendAnnounceLocked()
		}
		return
	}
	spareKbps, elapsed := p.computeSpareKbpsLocked(now), now.Sub(d.announcedAt)
	previous := d.announced.SpareKbps
	changed := max(spareKbps, previous) > 2*min(spareKbps, previous)
	drifted := spareKbps >= usefulSpareKbps && p.hasPositionDriftedLocked(now)
	if elapsed < maxAnnounceInterval && (!changed && !drifted || elapsed < minAnnounceInterval && spareKbps > 0) {
		return
	}
	cursor := p.window.cursor
	announce := client.Announce{Title: p.swarm, Rendition: cursor.Track, Position: cursor.Index, SpareKbps: spareKbps, Network: p.network}
	announce.HeldBehind, announce.HeldAhead = p.cache.measureRun(cursor)
	if announce.HeldBehind == cursor.Index {
		// The tracker moves the start of the range along with the position. A cache
		// that holds the title's start keeps it until it is full, so the range is
		// announced as if it extended that far before chunk 0.
		announce.HeldBehind += uint32(min(max(p.getCacheSizeLocked()-p.cache.size, 0)/manifest.ChunkSize, math.MaxInt32))
	}
	if p.window.isPlaying(now) {
		announce.ChunksPerMinute = uint16(min(time.Minute/p.window.chunkDuration, math.MaxUint16))
	}
	if p.getTrackLocked().Premium {
		announce.Premium, announce.Entitlement = true, *p.entitlement
	}
	for _, transport := range p.transports {
		announce.Transports |= uint8(transport.Kind())
	}
	d.announced, d.announcedAt = announce, now
	p.sendAnnounceLocked()
	// Other changes wait for a frame that leaves anyway. An idle uploader sends
	// none, and would earn nothing until the tracker learns of its capacity.
	if drifted || changed && spareKbps > previous && spareKbps >= usefulSpareKbps {
		p.client.FlushAnnounce()
	}
}

// hasPositionDriftedLocked reports whether the tracker's extrapolation of the last
// announcement is wrong, as it is after a player has filled its buffer or paused.
func (p *Peer) hasPositionDriftedLocked(now time.Time) bool {
	d := &p.discovery
	if d.announcedAt.IsZero() {
		return false
	}
	expected := float64(d.announced.Position) + now.Sub(d.announcedAt).Minutes()*float64(d.announced.ChunksPerMinute)
	lead := time.Duration((float64(p.window.cursor.Index) - expected) * float64(p.window.chunkDuration))
	return lead > maxPositionLead || d.announced.ChunksPerMinute > 0 && !p.window.isPlaying(now)
}

// sendAnnounceLocked passes the announcement to the client, together with the
// bytes received since the previous one.
func (p *Peer) sendAnnounceLocked() {
	d := &p.discovery
	peerKiB, originKiB := uint32(p.statistics.PeerBytes>>10), uint32(p.statistics.OriginBytes>>10)
	p.client.Report(client.Report{PeerKiB: peerKiB - d.reportedPeerKiB, OriginKiB: originKiB - d.reportedOriginKiB})
	d.reportedPeerKiB, d.reportedOriginKiB = peerKiB, originKiB
	if err := p.client.Announce(d.announced); err != nil {
		p.logger.Warn("announcement failed", "error", err)
	}
}

// computeSpareKbpsLocked returns the value of Announce.SpareKbps.
func (p *Peer) computeSpareKbpsLocked(now time.Time) uint32 {
	if len(p.sinks) >= p.getMaxSinksLocked() {
		return 0
	}
	capacityKbps := float64(p.getUploadRateLocked()) / 1000
	spareKbps := float64(p.getSpareUploadLocked(now)) / 1000
	for _, s := range p.sinks {
		if s.state != pairDraining && now.Sub(s.stateSince) < usageTimeConstant {
			spareKbps -= newSinkKbps
		}
	}
	// The usage of a saturated link varies by one chunk around its capacity.
	if spareKbps < capacityKbps/8 {
		return saturatedKbps
	}
	return uint32(min(max(spareKbps, saturatedKbps), math.MaxUint32))
}

// countSourcesLocked returns the number of sources that are not draining, and
// the number of those that are connected or still likely to connect.
func (p *Peer) countSourcesLocked(now time.Time) (liveCount, usableCount int) {
	for _, s := range p.sources {
		if s.state != pairDraining {
			liveCount++
		}
		if s.state == pairActive || s.state == pairConnecting && now.Sub(s.stateSince) < 2*minSearchInterval {
			usableCount++
		}
	}
	return liveCount, usableCount
}

// canOfferLocked reports whether a new source could be used and paid.
func (p *Peer) canOfferLocked(now time.Time) bool {
	_, incomplete := p.findFirstMissingLocked()
	return incomplete && p.canDownloadLocked() && p.window.isPlaying(now) && !now.Before(p.discovery.unfundedUntil)
}

// canDownloadLocked reports whether the settings allow buying another chunk.
func (p *Peer) canDownloadLocked() bool {
	limit := p.settings.SpendingLimit
	return p.canShareLocked() && (limit == 0 || uint64(p.client.Stats().CreditPaid)+uint64(p.client.Parameters().Price) <= limit)
}

// searchLocked asks the tracker for candidates if the Peer needs a source, and
// drops a source that it has not needed for a while.
func (p *Peer) searchLocked(now time.Time) {
	d := &p.discovery
	d.searching = d.searching && now.Sub(d.searchedAt) < searchTimeout
	if d.searching || !p.canOfferLocked(now) {
		return
	}
	_, sourceCount := p.countSourcesLocked(now)
	if !d.isStarved(now) && sourceCount >= p.policy.MinSources {
		d.searchInterval = 0
		if sourceCount > p.policy.MinSources && now.Sub(d.bufferLowAt) > surplusTimeout {
			d.bufferLowAt = now
			p.dropSlowestSourceLocked(now)
		}
		return
	}
	if now.Sub(d.searchedAt) >= d.searchInterval {
		d.searching, d.searchedAt = true, now
		d.searchInterval = min(max(2*d.searchInterval, minSearchInterval), maxSearchInterval)
		p.client.FindPeers(candidateCount)
	}
}

// dropSlowestSourceLocked stops the established source that has delivered least,
// and reports whether there was one.
func (p *Peer) dropSlowestSourceLocked(now time.Time) bool {
	established := slices.DeleteFunc(slices.Clone(p.sources), func(s *source) bool {
		return s.state != pairActive || now.Sub(s.stateSince) < p.policy.IdleTimeout
	})
	if len(established) > 0 {
		slices.MinFunc(established, func(a, b *source) int { return cmp.Compare(a.recentBytes, b.recentBytes) }).stopLocked(now)
	}
	return len(established) > 0
}

// handleCandidates offers pairs to the best candidates: to any of them up to
// Policy.MinSources, and beyond that, if the Peer is starved, to one with spare
// capacity.
func (p *Peer) handleCandidates(candidates []client.Candidate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.discovery.searching = false
	defer p.scheduleLocked(now)
	if !p.canOfferLocked(now) {
		return
	}
	p.electSeederLocked(candidates, now)
	liveCount, sourceCount := p.countSourcesLocked(now)
	targetCount := p.policy.MinSources
	if p.discovery.isStarved(now) {
		targetCount = max(targetCount, sourceCount+1)
	}
	for _, candidate := range candidates {
		account, transport := candidate.Handle.Account, p.findTransport(candidate.Transports)
		// In a crowd, the tracker cannot tell which neighbour will hold a chunk first.
		mayHoldNext := candidate.HoldsNext || p.discovery.inCrowd && isNeighbour(client.Candidate{Position: p.window.cursor.Index}, candidate, p.window.length)
		if !mayHoldNext || transport == nil || p.exclusions.contains(account, now) ||
			slices.ContainsFunc(p.sources, func(s *source) bool { return s.account == account }) ||
			sourceCount >= p.policy.MinSources && candidate.SpareKbps < usefulSpareKbps {
			continue
		}
		if sourceCount >= targetCount {
			return
		}
		// A replacement costs the service a pair, so it waits until the origin is needed.
		if liveCount >= p.policy.MaxSources && (!p.origin.isInUse(now) || !p.dropSlowestSourceLocked(now)) {
			return
		}
		p.startSourceLocked(candidate, transport, now)
		p.discovery.progressAt = now
		liveCount, sourceCount = p.countSourcesLocked(now)
	}
}
