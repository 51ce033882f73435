package op

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// maxPlaybackSum keeps false reports from overflowing a sum.
const maxPlaybackSum = math.MaxInt64 / 2

// Audience is the viewers whose reports are summed together.
type Audience struct {
	// IsControl is set for the accounts outside the rollout.
	IsControl bool
	Platform  protocol.Platform
	// Network is one of gateway.reported_networks, or empty for all others.
	Network string
}

// PlaybackSums holds the sums of the fields of protocol.Report.
type PlaybackSums struct {
	PlayMillis     int64 `json:"play_ms"`
	RebufferMillis int64 `json:"rebuffer_ms"`
	StartupMillis  int64 `json:"startup_ms"`
	StartupCount   int64 `json:"startup_count"`
	// MeasuredMillis is the part of PlayMillis that the next three fields cover. Viewers of release 0.5.0 lack them.
	MeasuredMillis  int64 `json:"measured_ms"`
	PlayedBytes     int64 `json:"played_bytes"`
	LowBufferMillis int64 `json:"low_buffer_ms"`
	StallCount      int64 `json:"stall_count"`
	OriginBytes     int64 `json:"origin_bytes"`
	PeerBytes       int64 `json:"peer_bytes"`
	LocalBytes      int64 `json:"local_bytes"`
	TURNBytes       int64 `json:"turn_bytes"`
	DirectPairCount int64 `json:"direct_pair_count"`
	TURNPairCount   int64 `json:"turn_pair_count"`
	FailedPairCount int64 `json:"failed_pair_count"`
}

// ListFields returns the fields of s, in the order of their declaration and their encoding.
func (s *PlaybackSums) ListFields() [15]*int64 {
	return [...]*int64{
		&s.PlayMillis, &s.RebufferMillis, &s.StartupMillis, &s.StartupCount,
		&s.MeasuredMillis, &s.PlayedBytes, &s.LowBufferMillis, &s.StallCount,
		&s.OriginBytes, &s.PeerBytes, &s.LocalBytes, &s.TURNBytes,
		&s.DirectPairCount, &s.TURNPairCount, &s.FailedPairCount,
	}
}

// Add adds each positive field of other to that of s, up to a limit that no honest sum reaches.
func (s *PlaybackSums) Add(other *PlaybackSums) {
	sums := s.ListFields()
	for index, value := range other.ListFields() {
		*sums[index] += min(max(*value, 0), maxPlaybackSum-*sums[index])
	}
}

// Playback is what one Audience has reported.
type Playback struct {
	Audience
	PlaybackSums
}

// TranscodePlayback implements the binary encoding of a list.
func TranscodePlayback(c *codec.Codec, rows *[]Playback) {
	for index := range codec.List(c, "playback rows", rows, math.MaxInt32) {
		row := &(*rows)[index]
		c.Bool(&row.IsControl)
		c.Uint8((*uint8)(&row.Platform))
		c.String("network", &row.Network, math.MaxInt32)
		for _, field := range row.ListFields() {
			c.Varint(field)
		}
	}
}
