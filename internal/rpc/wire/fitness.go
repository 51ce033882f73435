package wire

import "github.com/novellastream/chunkpay/internal/base/codec"

// A router of release 0.5.0 ends its connection at an unknown kind, so these need HelloAcceptsExtensions.
const (
	// PacketTrackerRank holds the rank of the broker's tracker in 1 byte. Gateways use the available trackers
	// of the lowest rank. A broker sends it before PacketTrackerReady, and after every change. The default is 0.
	PacketTrackerRank PacketKind = 33
	// PacketDelayReport holds a DelayReport. A broker sends it periodically to routers with HelloPrivileged.
	PacketDelayReport PacketKind = 34
)

// DelayReport lets brokers compare how long their work waits for CPU time.
type DelayReport struct {
	BrokerID    uint16
	DelayMillis uint32
	// IsYielding is true while the broker leaves its shards and titles to others.
	IsYielding bool
}

// Transcode implements the binary encoding.
func (r *DelayReport) Transcode(c *codec.Codec) {
	c.Uint16(&r.BrokerID)
	c.Uint32(&r.DelayMillis)
	c.Bool(&r.IsYielding)
}
