package peer

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
)

// A pair belongs to a title and not to a track. An uploader serves every rendition that it holds, and a
// downloader that switches asks its uploaders for the new one. An uploader that plays another rendition
// and holds nothing useful returns to standby as a mismatched pair, until the two play the same one again.

// hasSwitchedTrackLocked reports whether the sources were chosen for another track than the one being played.
func (d *downloader) hasSwitchedTrackLocked() bool {
	return d.env.window.length > 0 && slices.ContainsFunc(d.sources, func(s *source) bool {
		return s.state != pairDraining && s.track != d.env.window.cursor.Track
	})
}

// switchTrackLocked moves the sources to the track of the cursor.
func (d *downloader) switchTrackLocked(now time.Time) {
	d.planner.ForgetCandidates()
	for _, s := range d.sources {
		s.switchTrackLocked(d.env.window.cursor.Track, now)
	}
}

func (s *source) switchTrackLocked(track uint16, now time.Time) {
	s.track, s.have, s.isSwitching, s.awaitsNextTitle = track, peerwire.Have{}, true, false
	switch {
	case s.state == pairDraining, s.state == pairConnecting && s.plan.IsKept():
	case s.state == pairConnecting, !s.areTicketsSufficientLocked(now):
		s.markMismatchedLocked(now)
	case s.state == pairActive:
		s.usefulAt = now
		s.subscribeLocked()
	default:
		s.updateMatchLocked(now)
	}
}

// areTicketsSufficientLocked reports whether the tickets of both ends allow the source's track.
func (s *source) areTicketsSufficientLocked(now time.Time) bool {
	return !s.peer.title.Tracks()[s.track].Premium || s.peer.hasTicketLocked(now) && s.hasPremiumTicketLocked(now)
}

// updateMatchLocked follows each change of the tracks or of the chunks that the uploader holds.
func (s *source) updateMatchLocked(now time.Time) {
	playsOtherTrack := !s.statusAt.IsZero() && s.status.Track != s.track
	switch {
	case !s.isConnected(), s.state == pairActive && s.have.Bitmap == nil:
		return
	case s.plan.IsMismatched():
		if !playsOtherTrack && !s.awaitsNextTitle && s.areTicketsSufficientLocked(now) {
			s.peer.downloader.planner.MarkMatched(s.plan)
			s.usefulAt, s.staysEligible = now, false
		}
	case playsOtherTrack && (s.state == pairStandby || !s.holdsMissingChunkLocked()):
		s.markMismatchedLocked(now)
	}
	s.isSwitching = false
}

// markMismatchedLocked returns the source's slot. It ends a new pair whose uploader is unproven, since the
// chain of such a pair counts against the limit on escrow that the next uploaders need.
func (s *source) markMismatchedLocked(now time.Time) {
	s.staysEligible = s.staysEligible || s.isSwitching
	if !s.isProven() && !s.plan.IsKept() {
		if s.isSwitching {
			s.peer.downloader.planner.Disconnect(s.plan)
		}
		s.stopLocked(now)
		return
	}
	s.releaseSlotLocked(!s.isSwitching, now)
}

// releaseSlotLocked makes the source a mismatched standby source. See pairing.Planner.MarkMismatched for isChurn.
func (s *source) releaseSlotLocked(isChurn bool, now time.Time) {
	if !s.plan.IsMismatched() {
		s.usefulAt = now
	}
	s.peer.downloader.planner.MarkMismatched(s.plan, isChurn, now)
	if s.state == pairActive {
		s.state, s.stateSince, s.have = pairStandby, now, peerwire.Have{}
		s.sendLocked(&peerwire.ReleaseSlot{})
	}
}

// getStandbyTimeout returns how long a standby source may be unable to serve.
func (s *source) getStandbyTimeout() time.Duration {
	if s.plan.IsMismatched() {
		return pairing.MismatchTimeout
	}
	return unusableTimeout
}

// isWithdrawn reports whether a change of track or a ReleaseSlot has withdrawn the request for a chunk of track.
func (s *source) isWithdrawn(track uint16) bool {
	return s.state == pairStandby || track != s.track && s.peer.isMainTrack(track)
}

// canServeTrackLocked reports whether the downloader may have chunks of track, which may be outside the title.
// Both ends need an entitlement for a premium track, and the downloader's is that of its latest ticket.
func (s *sink) canServeTrackLocked(track uint16, now time.Time) bool {
	p := s.peer
	if int(track) >= len(p.title.Tracks()) || !p.isMainTrack(track) {
		return p.isSharedAudio(track)
	}
	return !p.title.Tracks()[track].Premium || s.hasPremiumTicketLocked(now) && p.credentials.isEntitledLocked(now)
}

// hasPremiumTicketLocked reports whether the remote viewer's last verified ticket allows premium tracks.
func (r *pair) hasPremiumTicketLocked(now time.Time) bool {
	return r.hasValidTicketLocked(now) && r.ticket.Premium
}

// hasTrackLocked reports whether the Peer plays track, or holds chunks of it.
func (p *Peer) hasTrackLocked(track uint16) bool {
	return track == p.window.cursor.Track || p.cache.chunkCounts[track] > 0 && p.isMainTrack(track)
}

// withdrawRequestsLocked answers NotHeld to the queued requests for chunks of the tracks that satisfy isWithdrawn.
func (s *sink) withdrawRequestsLocked(isWithdrawn func(track uint16) bool) {
	u := s.peer.uploader
	u.queue = slices.DeleteFunc(u.queue, func(request queuedRequest) bool {
		if request.sink != s || !isWithdrawn(peerwire.DecodeIndex(request.index).Track) {
			return false
		}
		s.queuedCount--
		s.sendLocked(&peerwire.NotHeld{Index: request.index})
		return true
	})
}

// releaseSlotLocked makes an active sink a standby sink.
func (s *sink) releaseSlotLocked(now time.Time) {
	u := s.peer.uploader
	if !s.isFunded {
		s.stopLocked(now) // Each change of state would otherwise restart fundingTimeout.
	}
	if s.state != pairActive {
		return
	}
	s.withdrawRequestsLocked(func(uint16) bool { return true })
	s.state, s.stateSince, s.have = pairStandby, now, peerwire.Have{}
	s.unpaidSlotTime = now.Sub(s.paidAt)
	u.sinks = slices.DeleteFunc(u.sinks, func(other *sink) bool { return other == s })
	u.standbySinks = append(u.standbySinks, s)
	s.peer.announcer.announceLocked(now)
}
