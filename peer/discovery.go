package peer

import (
	"math"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	// starvationTimeout is how long the sources have to raise a low buffer before
	// another is added, and bufferGrowthStep the rise that counts.
	starvationTimeout = 4 * time.Second
	bufferGrowthStep  = 500 * time.Millisecond
	// recentDecay is applied to source.recentBytes at each tick.
	recentDecay = 0.97
	// usefulSpareKbps is the least spare capacity that is worth an additional pair.
	usefulSpareKbps = pairing.UsefulSpareKbps
	// urgentSpareKbps is the least spare capacity whose announcement is worth a frame.
	urgentSpareKbps = 6000
	// saturatedKbps is announced by an uploader with a free slot but no spare capacity.
	saturatedKbps = 1
	// newSinkKbps is the load expected of a sink until the usage average includes it.
	newSinkKbps = 2000
	// A changed state is announced after minAnnounceInterval, and any state after
	// maxAnnounceInterval.
	minAnnounceInterval = 2 * time.Second
	maxAnnounceInterval = 15 * time.Second
	// maxPositionLead is how far an uploader may read ahead of its announced
	// position before it corrects that.
	maxPositionLead = 6 * time.Second
)

// discovery is what the Peer has announced, and the record of its buffer.
type discovery struct {
	announced                          client.Announce
	announcedAt                        time.Time
	reportedPeerKiB, reportedOriginKiB uint32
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

func (p *Peer) handleWelcome(welcome client.Welcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peersEnabled = welcome.PeersEnabled
	p.discovery.announcedAt = time.Time{}
	p.planner.ResetSearch()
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
	p.broadcastStatusLocked(now)
	// Capacity that has become free is worth a frame if upload may be scarce, which a Peer rules
	// out while other viewers keep its own buffer filled. Other changes wait for the periodic frame.
	isSupplied := p.window.isPlaying(now) && now.Sub(p.origin.fetchedAt) > maxAnnounceInterval
	if changed && spareKbps > previous && spareKbps >= urgentSpareKbps && !isSupplied {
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
