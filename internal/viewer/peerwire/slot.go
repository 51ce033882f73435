package peerwire

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// TypeReleaseSlot is the message type of ReleaseSlot.
const TypeReleaseSlot protocol.Type = 40

// ReleaseSlot from the downloader returns its upload slot, and makes the pair a standby pair until
// the next Interest. The uploader answers NotHeld to the requests that have not started.
type ReleaseSlot struct{}

// Type implements protocol.Message.
func (*ReleaseSlot) Type() protocol.Type { return TypeReleaseSlot }

// Transcode implements protocol.Message.
func (*ReleaseSlot) Transcode(*codec.Codec) {}
