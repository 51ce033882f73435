package protocol

import (
	"encoding/binary"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// The layout of a body is fixed, because the decoders of release 0.5.0 refuse trailing bytes.
// New fields therefore go into the extension of a message, which any hop can remove without
// decoding the body. If the type byte has extendedFlag, the body size in the header also covers:
//
//	extension       the new fields, in the order in which they were added
//	extension size  2 bytes, little-endian
//
// A receiver ignores the bytes after the fields that it knows, and must work without any of them.
const (
	extendedFlag      = 0x80
	extensionSizeSize = 2
)

// ExtendedMessage is a Message that has fields in its extension.
type ExtendedMessage interface {
	Message
	// TranscodeExtension follows Transcode. The input of a decoder may be empty, or end before any
	// field, so it codes a field only if c.HasSuffix reports it, and otherwise sets it to zero.
	TranscodeExtension(c *codec.Codec)
}

// TypeAcceptExtensions is the type of AcceptExtensions.
const TypeAcceptExtensions Type = 17

// AcceptExtensions tells the gateway that it need not remove the extensions of the messages to this
// connection. It has no reply. In the frame of the first Hello, it also applies to the Welcome.
type AcceptExtensions struct {
	// PackedReplies, in the extension, permits PackedOpened and PackedJoined in place of Opened and Joined.
	PackedReplies bool
	// SilentReleases, in the extension, lets an undelivered SignalRelease from this connection go without a SignalGone.
	SilentReleases bool
}

// Type implements Message.
func (*AcceptExtensions) Type() Type { return TypeAcceptExtensions }

// Transcode implements Message.
func (*AcceptExtensions) Transcode(*codec.Codec) {}

// TranscodeExtension implements ExtendedMessage.
func (m *AcceptExtensions) TranscodeExtension(c *codec.Codec) {
	if !c.HasSuffix(*m != AcceptExtensions{}) {
		*m = AcceptExtensions{}
		return
	}
	c.Bool(&m.PackedReplies)
	c.Bool(&m.SilentReleases)
}

// FinishExtendedMessage is FinishMessage for a message whose extension is frame[extensionStart:].
// An empty extension adds nothing to the message.
func FinishExtendedMessage(frame []byte, start, extensionStart int) []byte {
	if size := len(frame) - extensionStart; size > 0 {
		frame[start] |= extendedFlag
		frame = binary.LittleEndian.AppendUint16(frame, uint16(size))
	}
	return FinishMessage(frame, start)
}

// RemoveExtension returns frame without the extension of its last message, which begins at frame[start].
func RemoveExtension(frame []byte, start int) []byte {
	message := RawMessage(frame[start:])
	if !message.isExtended() {
		return frame
	}
	end := start + message.findExtensionStart()
	frame[start] &^= extendedFlag
	return FinishMessage(frame[:end], start)
}

// isExtended is false if the extension does not fit the message. Its type is then one that nobody defines.
func (m RawMessage) isExtended() bool {
	return m[0]&extendedFlag != 0 && m.findExtensionStart() >= HeaderSize
}

// findExtensionStart reads the last 2 bytes of m as the size of an extension.
func (m RawMessage) findExtensionStart() int {
	sizeOffset := len(m) - extensionSizeSize
	return sizeOffset - int(binary.LittleEndian.Uint16(m[sizeOffset:]))
}

// Extension returns the encoded extension, which is empty if m has none.
func (m RawMessage) Extension() []byte {
	if !m.isExtended() {
		return nil
	}
	return m[m.findExtensionStart() : len(m)-extensionSizeSize]
}

// decodeFields decodes the body of m into message, and the fields of the extension that message has.
func (m RawMessage) decodeFields(message Message) error {
	decoder := codec.NewDecoder(m.Body())
	message.Transcode(&decoder)
	extended, isExtended := message.(ExtendedMessage)
	if err := decoder.Finish(); err != nil || !isExtended {
		return err
	}
	decoder = codec.NewDecoder(m.Extension())
	extended.TranscodeExtension(&decoder)
	return decoder.Err()
}
