package peer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

// While it uploads, a Peer measures the round trips to its downloaders in turn. A
// probe is a Have with a request ID, which the downloader returns in an Echo. The
// part of a round trip above the pair's lowest is queueing delay.

const (
	probeInterval = 40 * time.Millisecond
	// maxPendingProbes is the number of a sink's latest probes whose echoes count.
	maxPendingProbes = 32
	// maxUnansweredProbes is the number of probes for a downloader that has never
	// answered one.
	maxUnansweredProbes = 3
	// A downloader with a round trip below localRoundTrip is likely in the same home,
	// so the path to it does not cross the uplink.
	localRoundTrip = 4 * time.Millisecond
)

// probeState is a sink's part of the measurement.
type probeState struct {
	pending []pendingProbe
	sentAt  time.Time
	// minRoundTrip is 0 before the first echo.
	minRoundTrip time.Duration
}

type pendingProbe struct {
	id     uint32
	sentAt time.Time
}

// rankForProbeLocked returns 0 if the sink cannot be probed, and otherwise more for a
// better measurement. On a connection that carries a chunk, the probe also waits
// for that connection's congestion window.
func (s *sink) rankForProbeLocked() int {
	if s.state != pairActive || s.have.Bitmap == nil || s.probes.minRoundTrip == 0 && len(s.probes.pending) >= maxUnansweredProbes {
		return 0
	}
	rank := 1
	if s.transfer == nil {
		rank++
	}
	if s.probes.minRoundTrip == 0 || s.probes.minRoundTrip >= localRoundTrip {
		rank += 2
	}
	return rank
}

// sendProbeLocked probes the best sink that has waited longest, if a probe is due.
func (u *uploader) sendProbeLocked(now time.Time) {
	if u.link.FixedRate || now.Sub(u.probedAt) < probeInterval {
		return
	}
	u.probedAt = now
	var best *sink
	bestRank := 0
	for _, s := range u.sinks {
		if rank := s.rankForProbeLocked(); rank > bestRank || best != nil && rank == bestRank && s.probes.sentAt.Before(best.probes.sentAt) {
			best, bestRank = s, rank
		}
	}
	if best == nil || len(best.outbox) > maxOutboxSize {
		return
	}
	// A random ID cannot be answered before it has arrived.
	probe, state := pendingProbe{rand.Uint32() | 1, now}, &best.probes
	state.pending, state.sentAt = append(state.pending[max(len(state.pending)+1-maxPendingProbes, 0):], probe), now
	best.outbox = protocol.AppendMessage(best.outbox, probe.id, &best.have)
	best.notifyWriter()
}

func (s *sink) recordEchoLocked(id uint32, now time.Time) {
	state := &s.probes
	position := slices.IndexFunc(state.pending, func(probe pendingProbe) bool { return probe.id == id })
	if position < 0 {
		return
	}
	roundTrip := max(now.Sub(state.pending[position].sentAt), 1)
	state.pending = slices.Delete(state.pending, 0, position+1)
	if state.minRoundTrip == 0 {
		state.minRoundTrip = roundTrip // The first echo has nothing to be compared with.
		return
	}
	state.minRoundTrip = min(state.minRoundTrip, roundTrip)
	s.peer.uploader.link.recordDelay(roundTrip-state.minRoundTrip, roundTrip, s.peer.settings.UploadBitsPerSecond, now)
}

func (s *source) sendEcho(id uint32) {
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	if s.state == pairActive {
		s.sendLocked(&peerwire.Echo{RequestID: id})
	}
}
