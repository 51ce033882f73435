package playback

import (
	"sync"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	lowBuffer = protocol.LowBufferSeconds * time.Second
	// A player that reads nothing for minIdleTime has all the buffer that it asks for.
	minIdleTime = time.Second
	// A read that is more than maxReadGap outside the buffer is a seek. Players overlap the reads of two segments.
	maxReadGap = 15 * time.Second
	// playheadLifetime is the time for which a playhead replaces the clock.
	playheadLifetime = 3 * time.Second
	// A player whose playhead stands still may have stalled with up to maxStalledBuffer left.
	maxStalledBuffer = time.Second
)

// Monitor estimates the playback of a player that only reads files. Its buffer is what it has read, less what it
// has played by the clock or by SetPlayhead, and it stalls if that is empty while a read waits. It is safe for concurrent use.
type Monitor struct {
	title  *manifest.Title
	report func(client.Report)

	mutex sync.Mutex
	// The buffer is the play time from position to the end of the last of spans, which is empty before playback starts.
	position time.Duration
	spans    []span
	// fullBuffer is the largest buffer with which the player has resumed its reads after being idle.
	fullBuffer time.Duration
	// measuredAt is the time of position, and while spans is empty that of the first read.
	measuredAt, playheadAt time.Time
	pendingCount           int
	isStalled              bool
}

// span is a part of the buffer that one track fills.
type span struct {
	end   time.Duration
	track *manifest.Track
}

// NewMonitor returns a Monitor that passes each period to report, which must not block.
func NewMonitor(title *manifest.Title, report func(client.Report)) *Monitor {
	return &Monitor{title: title, report: report}
}

// SetPlayhead gives the play time on screen. Calls about once a second make pauses and the buffer exact.
func (m *Monitor) SetPlayhead(playTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.playheadAt = now; len(m.spans) == 0 {
		return
	}
	// No player is this fast, so it has skipped within its buffer.
	if step := playTime - m.position; step < 0 || step > 4*now.Sub(m.measuredAt) {
		m.position, m.measuredAt = min(playTime, m.getEnd()), now
	}
	m.advanceTo(playTime, now)
}

// Flush reports the time since the last read. It precedes the end of the title.
func (m *Monitor) Flush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceByClock(0, time.Now())
}

// beginRead records that the player waits for chunk, and returns the function that ends the wait.
func (m *Monitor) beginRead(chunk *manifest.Chunk) (finishRead func(isDelivered bool)) {
	if m == nil || !m.title.IsMainTrack(chunk.ID.Track) {
		return func(bool) {}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if len(m.spans) > 0 && (chunk.Start > m.getEnd()+maxReadGap || chunk.Start < m.position-maxReadGap) {
		m.advanceByClock(0, now)
		m.spans, m.measuredAt, m.isStalled = nil, now, false
	}
	m.advanceByClock(m.findIdleBuffer(now), now)
	if m.measuredAt.IsZero() {
		m.measuredAt = now
	}
	m.pendingCount++
	return func(isDelivered bool) { m.finishRead(chunk, isDelivered) }
}

// findIdleBuffer returns the least buffer of a player that begins a read. The clock cannot tell a pause from
// playback, but a player that has been idle by choice resumes at the same buffer after both.
func (m *Monitor) findIdleBuffer(now time.Time) time.Duration {
	idleTime := now.Sub(m.measuredAt)
	if len(m.spans) == 0 || m.pendingCount > 0 || idleTime < minIdleTime {
		return 0
	}
	buffer := m.getEnd() - m.position
	if m.fullBuffer = max(m.fullBuffer, buffer-idleTime); m.fullBuffer == 0 {
		return buffer // Its first idle time was a pause.
	}
	return m.fullBuffer
}

func (m *Monitor) finishRead(chunk *manifest.Chunk, isDelivered bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.advanceByClock(0, now)
	if m.pendingCount--; !isDelivered {
		return
	}
	// A manifest has no play time for a part of a segment, so the segment counts from its first chunk on.
	added := span{chunk.Start + chunk.Duration, &m.title.Tracks()[chunk.ID.Track]}
	if len(m.spans) == 0 {
		m.report(client.Report{StartupMillis: max(convertToMillis(now.Sub(m.measuredAt)), 1)})
		m.position, m.spans, m.measuredAt = chunk.Start, []span{added}, now
	} else if last := &m.spans[len(m.spans)-1]; last.track == added.track {
		last.end = max(last.end, added.end)
	} else if added.end > last.end {
		m.spans = append(m.spans, added)
	}
}

func (m *Monitor) getEnd() time.Duration { return m.spans[len(m.spans)-1].end }

// advanceByClock plays until now, but leaves minBuffer. It has no effect while SetPlayhead is being called.
func (m *Monitor) advanceByClock(minBuffer time.Duration, now time.Time) {
	if len(m.spans) > 0 && now.Sub(m.playheadAt) > playheadLifetime {
		m.advanceTo(min(m.position+now.Sub(m.measuredAt), m.getEnd()-minBuffer), now)
	}
}

// advanceTo reports the period in which the player has reached position.
func (m *Monitor) advanceTo(position time.Duration, now time.Time) {
	start, end := m.position, m.getEnd()
	position = min(max(position, start), end)
	report := client.Report{PlayMillis: countUnits(start, position, 1000)}
	for {
		current := m.spans[0]
		kibPerSecond := float64(current.track.ByteCount) / 1024 / max(current.track.Duration, time.Millisecond).Seconds()
		report.PlayedKiB += countUnits(m.position, min(position, current.end), kibPerSecond)
		if position <= current.end {
			break
		}
		m.position, m.spans = max(m.position, current.end), m.spans[1:]
	}
	if end < m.spans[0].track.Duration {
		report.LowBufferMillis = countUnits(max(start, end-lowBuffer), position, 1000)
	}
	elapsed, played := now.Sub(m.measuredAt), position-start
	// A playhead is not exact, so it counts as stopped only if it has covered less than half of the time.
	hasStopped := position == end && played < elapsed || end-position < maxStalledBuffer && played < elapsed/2
	if hasStopped && m.pendingCount > 0 {
		report.RebufferMillis = convertToMillis(elapsed - played)
		if !m.isStalled {
			report.StallCount, m.isStalled = 1, true
		}
	} else if end-position >= maxStalledBuffer && played > 0 {
		m.isStalled = false
	}
	m.position, m.measuredAt = position, now
	m.report(report)
}

// countUnits returns the units from start to end at unitsPerSecond, rounded so that consecutive periods add up exactly.
func countUnits(start, end time.Duration, unitsPerSecond float64) uint32 {
	return uint32(max(int64(end.Seconds()*unitsPerSecond+0.5)-int64(start.Seconds()*unitsPerSecond+0.5), 0))
}

func convertToMillis(duration time.Duration) uint32 { return uint32(duration.Milliseconds()) }
