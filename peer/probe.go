package peer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

// While it uploads, a Peer measures the round trips of its pairs. Every pair is a path across
// its uplink, whichever end uploads and whether or not it is active. The Uplink combines the samples.

const (
	probeInterval = 40 * time.Millisecond
	// While the uplink is clear, only every rotationInterval-th round of probes has a second path.
	rotationInterval = 4
	// Probes continue for probeLinger after the last request or piece. While the rate is cut for a
	// queue that has not ended, few requests arrive, so they continue for yieldingProbeLinger.
	probeLinger, yieldingProbeLinger = 300 * time.Millisecond, 10 * time.Second
	// maxPendingProbes is the number of a pair's latest probes whose echoes count.
	maxPendingProbes = 32
	// A viewer with a round trip below localRoundTrip is likely in the same home,
	// so the path to it does not cross the uplink.
	localRoundTrip = 4 * time.Millisecond
	// The jitter is a mean of about jitterSampleCount differences, of which larger ones than maxJitterStep are
	// queues. The pieces themselves cause burstJitter. The rest raises the baseline by up to maxJitterAllowance.
	jitterSampleCount                              = 16
	maxJitterStep, burstJitter, maxJitterAllowance = 12 * time.Millisecond, 2 * time.Millisecond, 15 * time.Millisecond
	pathJitterStep                                 = 10 * time.Microsecond
	// clockDriftRatio is the inverse of the largest expected difference between two clocks' speeds.
	clockDriftRatio = 5000
)

// probeState is a pair's part of the measurement.
type probeState struct {
	// datagrams is nil if the transport has none, and probes then wait in the stream.
	datagrams DatagramConn
	// clockOrigin is the origin of this end's Echo.ReceivedMicros.
	clockOrigin time.Time

	pending          []pendingProbe
	sentAt, echoedAt time.Time
	// minRoundTrip is 0 before the first echo.
	minRoundTrip, lastRoundTrip time.Duration
	// jitter is the mean difference between consecutive round trips. The uploads raise it while they fill the
	// link, so pathJitter follows its decreases at once and its increases slowly.
	jitter, pathJitter time.Duration
	// minReturnMicros is the lowest time that an echo has needed, plus the offset between the clocks.
	minReturnMicros uint32
}

type pendingProbe struct {
	id     uint32
	sentAt time.Time
}

func (s *probeState) readClockMicros(now time.Time) uint32 {
	return uint32(now.Sub(s.clockOrigin).Microseconds())
}

func (s *probeState) isLocal() bool { return s.minRoundTrip > 0 && s.minRoundTrip < localRoundTrip }

// getBaseline returns the path's round trip without a queue. With jitter, the lowest is far below the usual one.
func (s *probeState) getBaseline() time.Duration {
	return s.minRoundTrip + min(max(3*(s.pathJitter-burstJitter), 0), maxJitterAllowance)
}

// isClear reports whether the path's last sample had no queueing delay, and its echoes still arrive.
func (s *probeState) isClear() bool {
	isAnswering := len(s.pending) == 0 || s.sentAt.Sub(s.pending[0].sentAt) <= s.minRoundTrip+probeInterval
	return s.minRoundTrip > 0 && s.lastRoundTrip-s.getBaseline() <= targetDelay && isAnswering
}

// addProbe returns a new probe, whose echo will count.
func (s *probeState) addProbe(now time.Time) *peerwire.Probe {
	probe := pendingProbe{rand.Uint32(), now}
	s.pending = append(s.pending[max(len(s.pending)+1-maxPendingProbes, 0):], probe)
	s.sentAt = now
	return &peerwire.Probe{ID: probe.id}
}

// addEcho returns the measurement of echo. The first echo has nothing to be compared with, and gives none.
func (s *probeState) addEcho(echo *peerwire.Echo, now time.Time) (sample pathSample, isValid bool) {
	index := slices.IndexFunc(s.pending, func(probe pendingProbe) bool { return probe.id == echo.ID })
	if index < 0 {
		return pathSample{}, false
	}
	previousRoundTrip := s.lastRoundTrip
	s.lastRoundTrip = max(now.Sub(s.pending[index].sentAt), 1)
	s.pending = slices.Delete(s.pending, 0, index+1)
	returnMicros := s.readClockMicros(now) - echo.ReceivedMicros
	if s.minRoundTrip == 0 {
		s.minRoundTrip, s.minReturnMicros, s.echoedAt = s.lastRoundTrip, returnMicros, now
		s.jitter, s.pathJitter = maxJitterStep/2, maxJitterStep/2
		return pathSample{}, false
	}
	// The minimum rises as fast as the clocks can drift apart, so drift does not look like a queue.
	s.minReturnMicros += uint32(now.Sub(s.echoedAt).Microseconds() / clockDriftRatio)
	if int32(returnMicros-s.minReturnMicros) < 0 {
		s.minReturnMicros = returnMicros
	}
	s.minRoundTrip, s.echoedAt = min(s.minRoundTrip, s.lastRoundTrip), now
	s.jitter += (min((s.lastRoundTrip-previousRoundTrip).Abs(), maxJitterStep) - s.jitter) / jitterSampleCount
	s.pathJitter = min(s.jitter, s.pathJitter+pathJitterStep)
	returnDelay := time.Duration(returnMicros-s.minReturnMicros) * time.Microsecond
	return pathSample{roundTrip: s.lastRoundTrip, baseline: s.getBaseline(), returnDelay: returnDelay, takenAt: now}, true
}

// prober sends a Peer's probes.
type prober struct {
	// demandAt is the time of the last request or piece.
	demandAt time.Time
	// timer starts the next round, if isRunning is set.
	timer      *time.Timer
	isRunning  bool
	roundCount int
	// paths is the result of the last listPathsLocked.
	paths []*pair
}

// recordUploadDemandLocked starts or extends the measurement of the uplink.
func (p *Peer) recordUploadDemandLocked(now time.Time) {
	prober := &p.uploader.prober
	prober.demandAt = now
	if prober.isRunning || p.uploader.link.FixedRate {
		return
	}
	prober.isRunning = true
	prober.timer = time.AfterFunc(0, p.runProbeRound)
}

// runProbeRound probes the path that is most likely to be clear. One clear path shows that the uplink
// has no queue, so the other paths get a probe in turn only to keep their baselines, or to find such a path.
func (p *Peer) runProbeRound() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	prober, link, now := &p.uploader.prober, p.uploader.link, time.Now()
	linger := probeLinger
	if link.isYielding() {
		linger = yieldingProbeLinger
	}
	paths := p.listPathsLocked()
	if len(paths) == 0 || now.Sub(prober.demandAt) > linger {
		prober.isRunning = false
		return
	}
	prober.timer.Reset(probeInterval)
	prober.roundCount++
	link.recordProbe(p.settings.UploadBitsPerSecond, now)

	var clearest *pair
	for _, path := range paths {
		if path.probes.isClear() && (clearest == nil || path.probes.lastRoundTrip < clearest.probes.lastRoundTrip) {
			clearest = path
		}
	}
	rotatedCount := 2
	if clearest != nil {
		clearest.sendProbeLocked(now)
		rotatedCount = 0
		if prober.roundCount%rotationInterval == 0 {
			rotatedCount = 1
		}
	}
	for range rotatedCount {
		slices.MinFunc(paths, func(a, b *pair) int { return a.probes.sentAt.Compare(b.probes.sentAt) }).sendProbeLocked(now)
	}
}

// listPathsLocked returns the pairs that cross the same link as the uploads. They are those outside
// the home, unless every downloader is inside it. The result is valid until the next call.
func (p *Peer) listPathsLocked() []*pair {
	paths, hasRemoteSink := p.uploader.prober.paths[:0], false
	for _, s := range p.uploader.sinks {
		hasRemoteSink = hasRemoteSink || s.state >= pairActive && !s.probes.isLocal()
		paths = append(paths, &s.pair)
	}
	if hasRemoteSink {
		for _, s := range p.uploader.standbySinks {
			paths = append(paths, &s.pair)
		}
		for _, s := range p.downloader.sources {
			paths = append(paths, &s.pair)
		}
	}
	p.uploader.prober.paths = slices.DeleteFunc(paths, func(path *pair) bool {
		return !path.isConnected() || path.probes.isLocal() == hasRemoteSink
	})
	return p.uploader.prober.paths
}

// sendProbeLocked sends at most one probe for each value of now.
func (r *pair) sendProbeLocked(now time.Time) {
	switch {
	case r.probes.sentAt.Equal(now):
	case r.probes.datagrams != nil:
		r.probes.datagrams.SendDatagram(protocol.AppendMessage(nil, 0, r.probes.addProbe(now)))
	case len(r.outbox) < maxOutboxSize/2:
		r.sendLocked(r.probes.addProbe(now))
	}
}

// answerProbeLocked answers a probe that has arrived in the stream.
func (r *pair) answerProbeLocked(probe *peerwire.Probe, now time.Time) {
	if r.isConnected() {
		r.sendLocked(&peerwire.Echo{ID: probe.ID, ReceivedMicros: r.probes.readClockMicros(now)})
	}
}

func (r *pair) recordEchoLocked(echo *peerwire.Echo, now time.Time) {
	if sample, isValid := r.probes.addEcho(echo, now); isValid {
		sample.account = r.account
		r.peer.uploader.link.recordSample(sample, r.peer.settings.UploadBitsPerSecond)
	}
}

// readDatagrams handles the probes and echoes of conn until the pair ends.
func (r *pair) readDatagrams(conn DatagramConn) error {
	for {
		datagram, err := conn.ReceiveDatagram(r.ctx)
		if err != nil {
			return err
		}
		now := time.Now()
		if !r.controlLimiter.AllowN(now, 1) {
			continue
		}
		message, err := peerwire.DecodeDatagram(datagram)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *peerwire.Probe:
			echo := peerwire.Echo{ID: message.ID, ReceivedMicros: r.probes.readClockMicros(now)}
			conn.SendDatagram(protocol.AppendMessage(nil, 0, &echo))
		case *peerwire.Echo:
			r.peer.mutex.Lock()
			r.recordEchoLocked(message, now)
			r.peer.mutex.Unlock()
		}
	}
}
