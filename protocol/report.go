package protocol

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// TypePackedReport is the type of PackedReport.
const TypePackedReport Type = 27

// Platform is the kind of player that a Report describes.
type Platform uint8

// The values of Platform.
const (
	// PlatformOther covers a custom adapter or program, a viewer of release 0.5.0, and any value that is not defined.
	PlatformOther Platform = iota
	PlatformHLSJS
	PlatformShaka
	PlatformDashJS
	PlatformVideoJS
	PlatformWatch
	PlatformAndroid
	PlatformIOS
	// PlatformCount is the number of platforms.
	PlatformCount = iota
)

var platformNames = [PlatformCount]string{"other", "hls.js", "shaka", "dash.js", "video.js", "watch", "android", "ios"}

// String returns the label of p in metrics and in the savings report.
func (p Platform) String() string {
	if p >= PlatformCount {
		p = PlatformOther
	}
	return platformNames[p]
}

// LowBufferSeconds is the buffered play time below which playback counts in Report.LowBufferMillis.
const LowBufferSeconds = 6

// Report carries a player's statistics since its previous Report. It has no reply. Nothing can
// verify the values, so they affect no balance. As a message it has only the first five
// fields, and PackedReport has all.
type Report struct {
	PeerKiB, OriginKiB         uint32
	PlayMillis, RebufferMillis uint32
	// StartupMillis is the delay of a start or seek in the period, or 0.
	StartupMillis uint32

	Platform Platform
	// PlayedKiB is PlayMillis times the mean bit rates of the renditions that were on screen.
	PlayedKiB uint32
	// LowBufferMillis is the part of PlayMillis with less than LowBufferSeconds buffered, before the title's end.
	LowBufferMillis uint32
	// StallCount is the number of interruptions that have begun. RebufferMillis is their time.
	StallCount uint32
	// TURNKiB is the part of PeerKiB that a TURN server has relayed, and LocalKiB the part that came
	// directly from the viewer's own network.
	LocalKiB, TURNKiB uint32
	// These count the viewer's offers that were accepted, by the result of the attempt to connect.
	DirectPairCount, TURNPairCount, FailedPairCount uint32
}

// Type implements Message.
func (*Report) Type() Type { return TypeReport }

// Transcode implements Message.
func (m *Report) Transcode(c *codec.Codec) {
	c.Uint32(&m.PeerKiB)
	c.Uint32(&m.OriginKiB)
	c.Uint32(&m.PlayMillis)
	c.Uint32(&m.RebufferMillis)
	c.Uint32(&m.StartupMillis)
}

// ListSums returns the fields of m that add up over periods, in the order of PackedReport.
func (m *Report) ListSums() [12]*uint32 {
	return [...]*uint32{
		&m.PeerKiB, &m.OriginKiB, &m.PlayMillis, &m.RebufferMillis, &m.PlayedKiB, &m.LowBufferMillis, &m.StallCount,
		&m.LocalKiB, &m.TURNKiB, &m.DirectPairCount, &m.TURNPairCount, &m.FailedPairCount,
	}
}

// Add extends m by the period of later.
func (m *Report) Add(later *Report) {
	sums := m.ListSums()
	for index, value := range later.ListSums() {
		*sums[index] += min(*value, math.MaxUint32-*sums[index])
	}
	m.StartupMillis = max(m.StartupMillis, later.StartupMillis)
	if later.Platform != PlatformOther {
		m.Platform = later.Platform
	}
}

// PackedReport is a whole Report in few bytes: Platform, and then StartupMillis and the
// fields of ListSums as varints.
type PackedReport Report

// Type implements Message.
func (*PackedReport) Type() Type { return TypePackedReport }

// Transcode implements Message.
func (m *PackedReport) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&m.Platform))
	codec.Uvarint(c, &m.StartupMillis)
	for _, value := range (*Report)(m).ListSums() {
		codec.Uvarint(c, value)
	}
}
