// Package protocol defines the messages between a viewer and a gateway, and the
// stable outcome codes.
//
// A frame is one binary WebSocket message that holds any number of messages:
//
//	type        1 byte
//	request ID  4 bytes, little-endian; a reply repeats it; 0 if no reply is due
//	body size   2 bytes, little-endian
//	body
//
// The type selects the range: 1 is Error, 2 to 31 are handled by the gateway,
// 32 to 63 are a viewer's ledger requests and their replies, which the gateway
// forwards undecoded, and 64 to 127 pass between services only. Bit 7 of the type
// byte marks a body that is followed by an extension; see [ExtendedMessage].
package protocol

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

const (
	// Version is the version of the viewer protocol.
	Version = 1
	// HeaderSize is the size of a message without its body.
	HeaderSize = 7
	// MaxFrameSize is the limit on a frame to or from a viewer, in bytes.
	MaxFrameSize = 32 << 10
	// MaxBodySize is the largest body size that a header can express.
	MaxBodySize = math.MaxUint16
)

// Type identifies the body of a message.
type Type uint8

// TypeError is the type of Error.
const TypeError Type = 1

// Message is a message body.
type Message interface {
	codec.Value
	Type() Type
}

// AppendMessage appends message to frame, or an Error if its body exceeds MaxBodySize.
func AppendMessage(frame []byte, requestID uint32, message Message) []byte {
	start := len(frame)
	encoder := codec.NewEncoder(BeginMessage(frame, message.Type(), requestID))
	message.Transcode(&encoder)
	extensionStart := len(encoder.Buffer())
	if extended, isExtended := message.(ExtendedMessage); isExtended {
		extended.TranscodeExtension(&encoder)
	}
	return FinishExtendedMessage(encoder.Buffer(), start, extensionStart)
}

// BeginMessage appends a header to frame. The caller appends the body and then
// calls FinishMessage, which unlike AppendMessage allocates nothing.
func BeginMessage(frame []byte, messageType Type, requestID uint32) []byte {
	return append(binary.LittleEndian.AppendUint32(append(frame, byte(messageType)), requestID), 0, 0)
}

// FinishMessage sets the body size of the message that begins at frame[start]. If the
// body exceeds MaxBodySize, it replaces the message with an Error that has CodeTooLarge
// and the same request ID, so the result is always exactly one message.
func FinishMessage(frame []byte, start int) []byte {
	bodySize := len(frame) - start - HeaderSize
	if bodySize > MaxBodySize {
		return replaceOversizeMessage(frame, start)
	}
	binary.LittleEndian.PutUint16(frame[start+5:], uint16(bodySize))
	return frame
}

func replaceOversizeMessage(frame []byte, start int) []byte {
	message := RawMessage(frame[start:])
	refusal := Errorf(CodeTooLarge, "message of type %d has a body of %d bytes, maximum %d", message.Type(), len(message)-HeaderSize, MaxBodySize)
	return append(frame[:start], AppendMessage(nil, message.RequestID(), refusal)...)
}

// RawMessage is one encoded message with a complete header.
type RawMessage []byte

// SplitMessage returns the first message of frame and the bytes after it.
func SplitMessage(frame []byte) (message RawMessage, rest []byte, err *Error) {
	size := HeaderSize
	if len(frame) >= HeaderSize {
		size += int(binary.LittleEndian.Uint16(frame[5:]))
	}
	if len(frame) < size {
		return nil, nil, Errorf(CodeMalformed, "message needs %d bytes, but the frame has %d left", size, len(frame))
	}
	return frame[:size:size], frame[size:], nil
}

// Type returns the type of the body.
func (m RawMessage) Type() Type {
	if m.isExtended() {
		return Type(m[0] &^ extendedFlag)
	}
	return Type(m[0])
}

// RequestID returns the ID that relates a reply to its request.
func (m RawMessage) RequestID() uint32 { return binary.LittleEndian.Uint32(m[1:]) }

// Body returns the encoded body, without the extension.
func (m RawMessage) Body() []byte {
	if m.isExtended() {
		return m[HeaderSize:m.findExtensionStart()]
	}
	return m[HeaderSize:]
}

// CheckRequest returns nil if m is exactly one message and not an Error. A sender thus
// learns that FinishMessage has replaced its request.
func (m RawMessage) CheckRequest() *Error {
	if _, rest, refusal := SplitMessage(m); refusal != nil || len(rest) > 0 {
		return Errorf(CodeTooLarge, "message has %d bytes, which differs from the size in its header", len(m))
	}
	if m.Type() != TypeError {
		return nil
	}
	refusal := new(Error)
	return cmp.Or(m.Decode(refusal), refusal)
}

// Decode decodes m into message. If m is an Error and message is not,
// Decode returns that Error. Byte slices in message alias m.
func (m RawMessage) Decode(message Message) *Error {
	switch m.Type() {
	case message.Type():
		return ClassifyDecodeError(m.Type(), m.decodeFields(message))
	case TypeError:
		refusal := new(Error)
		if err := m.Decode(refusal); err != nil {
			return err
		}
		return refusal
	default:
		return Errorf(CodeMalformed, "message has type %d, expected %d", m.Type(), message.Type())
	}
}

// ClassifyDecodeError converts an error from package codec, or nil, to a refusal.
func ClassifyDecodeError(messageType Type, err error) *Error {
	if err == nil {
		return nil
	}
	code := CodeMalformed
	if errors.Is(err, codec.ErrLimit) {
		code = CodeTooLarge
	}
	return Errorf(code, "message of type %d: %v", messageType, err)
}

// transcodeFormatByte encodes the byte 1, with which a request asks for the current format of its reply.
func transcodeFormatByte(c *codec.Codec) {
	format := uint8(1)
	c.Uint8(&format)
	if format != 1 {
		c.Fail(fmt.Errorf("%w: format byte is %d, expected 1", codec.ErrInvalid, format))
	}
}
