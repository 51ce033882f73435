package router

import (
	"errors"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func (c *trackerChannel) Rank() uint8 { return uint8(c.link.trackerRank.Load()) }

// handleTrackerRank takes the channel of the connection, which may be nil. To the handler, a tracker with
// a new rank is a new tracker, so the searches that wait for a slow broker are repeated elsewhere.
func (l *link) handleTrackerRank(c *trackerChannel, payload []byte) error {
	if len(payload) == 0 {
		return errors.New("broker sent a tracker rank of 0 bytes, expected 1")
	}
	if c != nil {
		c.markUnavailable()
		defer c.recordPacket()
	}
	l.trackerRank.Store(uint32(payload[0]))
	return nil
}

// handleDelayReport ignores the fields that a later release has appended to payload.
func (l *link) handleDelayReport(payload []byte) error {
	var report wire.DelayReport
	decoder := codec.NewDecoder(payload)
	report.Transcode(&decoder)
	if receive := l.router.options.OnDelayReport; receive != nil && decoder.Err() == nil {
		receive(report)
	}
	return decoder.Err()
}
