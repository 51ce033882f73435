package peer

import (
	"cmp"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// A viewer that waits for peers until a chunk is nearly due has no buffer left for an outage. So the play time
// ahead of the playhead has two parts. Below the buffer floor, Policy.UrgentWindow, the origin serves at once.
// From there to Settings.ReadAhead, peers serve. journal/decisions/buffer-floor.md has the measurements.

const (
	// minPeerSpan is the least play time beyond the buffer floor on which peers may work, however small the cache is.
	minPeerSpan = 10 * time.Second
	// A buffer that is less than lowBufferMargin above its floor is low.
	lowBufferMargin = 5 * time.Second
	// maxCursorLead is how far the Peer buys ahead of a player whose own buffer exceeds the read-ahead.
	maxCursorLead = 6500 * time.Millisecond
	// maxGrace is how long a request may stay unanswered once its chunk is below the buffer floor.
	maxGrace = time.Second
	// neighbourhood is the distance between two play positions up to which the viewers need the same chunks.
	neighbourhood = 26 * time.Second
)

// getReadAheadLocked returns the play time ahead of the playhead within which chunks are bought. A seek, a switch or
// an exit wastes them, and only an uploader can pass them on to the viewers who started before it.
func (e *environment) getReadAheadLocked() time.Duration {
	readAhead := DefaultReadAhead
	if e.settings.UploadBitsPerSecond == 0 {
		readAhead = DefaultReadAheadWithoutUpload
	}
	return max(cmp.Or(e.settings.ReadAhead, readAhead), e.policy.UrgentWindow)
}

// getMinReadAhead returns the play time after the cursor that the cache holds under any limit.
func (e *environment) getMinReadAhead() time.Duration { return e.policy.UrgentWindow + minPeerSpan }

func (e *environment) getCursorLeadLocked() time.Duration {
	return min(cmp.Or(e.settings.ReadAhead, DefaultReadAhead)/2, maxCursorLead)
}

// getReadAheadEndLocked returns the play time at which the read-ahead ends. It stays ahead
// of a player that itself reads further than Settings.ReadAhead.
func (e *environment) getReadAheadEndLocked(cursor *manifest.Chunk, playhead time.Duration) time.Duration {
	return max(playhead+e.getReadAheadLocked(), cursor.Start+cursor.Duration+e.getCursorLeadLocked())
}

// getLowBufferLocked returns the buffer below which the sources count as insufficient.
func (e *environment) getLowBufferLocked() time.Duration {
	return e.policy.UrgentWindow + min((e.getReadAheadLocked()-e.policy.UrgentWindow)/2, lowBufferMargin)
}

// computeWindowLengthLocked returns the number of chunks of track that the scheduler considers. They are exempt
// from eviction, so they may fill only half of the cache, unless that would leave peers less than minPeerSpan.
func (c *chunkCache) computeWindowLengthLocked(track *manifest.Track) uint32 {
	chunkDuration := computeChunkDuration(track)
	countChunks := func(playTime time.Duration) int64 { return int64(playTime/chunkDuration) + 2 }
	memoryLimit := max(c.getCapacityLocked()/2/manifest.ChunkSize, countChunks(c.env.getMinReadAhead()))
	// The factor 2 allows for passages whose bit rate is above the mean.
	return uint32(min(countChunks(2*c.env.getReadAheadLocked()), memoryLimit, maxWindowLength))
}
