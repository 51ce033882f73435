package peer

import (
	"math"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	// usefulSpareKbps is the least spare capacity that is worth an additional pair.
	usefulSpareKbps = pairing.UsefulSpareKbps
	// urgentSpareKbps is the least spare capacity whose announcement is worth a frame.
	urgentSpareKbps = 6000
	// A changed state is announced after minAnnounceInterval, and any state after
	// maxAnnounceInterval.
	minAnnounceInterval = 2 * time.Second
	maxAnnounceInterval = 15 * time.Second
	// maxPositionLead is how far an uploader may read ahead of its announced
	// position before it corrects that.
	maxPositionLead = 6 * time.Second
)

// announcer tells the tracker and the neighbours what the Peer holds and can upload.
type announcer struct {
	env                   *environment
	cache                 *chunkCache
	origin                *originFetcher
	uploader              *uploader
	downloader            *downloader
	broadcastStatusLocked func(now time.Time)
	swarm                 string
	network               uint32

	announced client.Announce
	// A zero announcedAt makes the next announcement immediate.
	announcedAt time.Time
	// playbackStart is when chunk 0 was due, by the first announcement after a join or a seek.
	// A lead over that schedule of more than leadLimit is worth a frame.
	playbackStart time.Time
	leadLimit     time.Duration
	// isLeaving is set from Linger until playback resumes. No announcement is worth a frame meanwhile.
	isLeaving bool
	// Until quietUntil no announcement is worth a frame either, since a whole audience may have changed its title.
	quietUntil time.Time
}

// announceLocked tells the tracker of a change that affects its matching.
func (a *announcer) announceLocked(now time.Time) {
	a.isLeaving = a.isLeaving && !a.env.window.isPlaying(now)
	if !a.env.canShareLocked() {
		if a.announced.Title != "" {
			a.announced, a.announcedAt = client.Announce{}, time.Time{}
			a.sendAnnounceLocked()
		}
		a.env.sendReportLocked() // A viewer without peers has no announcement that could take it.
		return
	}
	spareKbps, elapsed := a.uploader.computeSpareKbpsLocked(now), now.Sub(a.announcedAt)
	previous := a.announced.SpareKbps
	changed := max(spareKbps, previous) > 2*min(spareKbps, previous)
	reachability := a.env.getReachabilityLocked(now)
	drifted := spareKbps >= usefulSpareKbps && a.hasPositionDriftedLocked(now)
	hasUnknownLead := a.recordLeadLocked(spareKbps, now)
	isDue := hasUnknownLead || reachability != a.announced.Reachability
	if !isDue && elapsed < maxAnnounceInterval && (!changed && !drifted || elapsed < minAnnounceInterval && spareKbps > 0) {
		return
	}
	cursor := a.env.window.cursor
	announce := client.Announce{Title: a.swarm, Rendition: cursor.Track, Position: cursor.Index, SpareKbps: spareKbps, Network: a.network}
	announce.Reachability, announce.ReclaimableKbps = reachability, a.uploader.computeReclaimableKbpsLocked(now)
	announce.HeldBehind, announce.HeldAhead = a.cache.measureRun(cursor)
	if announce.HeldBehind == cursor.Index {
		// The tracker moves the start of the range along with the position. A cache
		// that holds the title's start keeps it until it is full, so the range is
		// announced as if it extended that far before chunk 0.
		announce.HeldBehind += uint32(min(max(a.cache.getCapacityLocked()-a.cache.size, 0)/manifest.ChunkSize, math.MaxInt32))
	}
	if a.env.window.isPlaying(now) {
		announce.ChunksPerMinute = uint16(min(time.Minute/a.env.window.chunkDuration, math.MaxUint16))
	}
	if a.env.getTrackLocked().Premium {
		announce.Premium, announce.Entitlement = true, *a.env.credentials.entitlement
	}
	for _, transport := range a.env.transports {
		announce.Transports |= uint8(transport.Kind())
	}
	a.announced, a.announcedAt = announce, now
	a.sendAnnounceLocked()
	a.broadcastStatusLocked(now)
	// Capacity that has become free is worth a frame if upload may be scarce, which a Peer rules
	// out while other viewers keep its own buffer filled. Other changes wait for the periodic frame.
	isSupplied := a.env.window.isPlaying(now) && now.Sub(a.origin.fetchedAt) > maxAnnounceInterval
	isUrgent := hasUnknownLead || changed && spareKbps > previous && spareKbps >= urgentSpareKbps && !isSupplied
	if isUrgent && !a.isLeaving && !now.Before(a.quietUntil) {
		a.env.client.FlushAnnounce()
	}
}

// recordLeadLocked reports whether a Peer without sources has read far ahead of what the tracker
// extrapolates. It may be the only holder of those chunks, and its next frame a minute away.
// Each report doubles leadLimit, so a lead of any length costs few frames.
func (a *announcer) recordLeadLocked(spareKbps uint32, now time.Time) bool {
	playbackStart := now.Add(-time.Duration(a.env.window.cursor.Index) * a.env.window.chunkDuration)
	if a.announcedAt.IsZero() {
		a.playbackStart, a.leadLimit = playbackStart, maxPositionLead
	}
	lead := a.playbackStart.Sub(playbackStart)
	if lead <= a.leadLimit || spareKbps < usefulSpareKbps || len(a.downloader.sources) > 0 || a.downloader.isSearchingLocked(now) {
		return false
	}
	a.leadLimit = 2 * lead
	return true
}

// hasPositionDriftedLocked reports whether the tracker's extrapolation of the last
// announcement is wrong, as it is after a player has filled its buffer or paused.
func (a *announcer) hasPositionDriftedLocked(now time.Time) bool {
	if a.announcedAt.IsZero() {
		return false
	}
	expected := float64(a.announced.Position) + now.Sub(a.announcedAt).Minutes()*float64(a.announced.ChunksPerMinute)
	lead := time.Duration((float64(a.env.window.cursor.Index) - expected) * float64(a.env.window.chunkDuration))
	return lead > maxPositionLead || a.announced.ChunksPerMinute > 0 && !a.env.window.isPlaying(now)
}

// sendAnnounceLocked passes the announcement to the client, together with the
// report on the time since the previous one.
func (a *announcer) sendAnnounceLocked() {
	if a.env.handedOver {
		return // The next Peer speaks for the connection.
	}
	a.env.sendReportLocked()
	if err := a.env.client.Announce(a.announced); err != nil {
		a.env.logger.Warn("announcement failed", "error", err)
	}
}
