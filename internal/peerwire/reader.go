package peerwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/novellastream/chunkpay/internal/wire"
)

// ErrViolation is wrapped by errors that only a faulty remote peer can cause.
var ErrViolation = errors.New("peer protocol violation")

// Reader decodes the messages of a stream. It never reads past a message, so
// the caller reads the bytes that follow a Piece from the stream itself.
type Reader struct {
	stream io.Reader
	buffer [wire.HeaderSize + MaxBodySize]byte
	// messages holds one reusable value for each type that has been read.
	messages [TypeGoodbye + 1]wire.Message
}

// NewReader returns a Reader of stream.
func NewReader(stream io.Reader) *Reader { return &Reader{stream: stream} }

// ReadMessage returns the next message, which is valid until the next call.
func (r *Reader) ReadMessage() (wire.Message, error) {
	if _, err := io.ReadFull(r.stream, r.buffer[:wire.HeaderSize]); err != nil {
		return nil, err
	}
	bodySize := int(binary.LittleEndian.Uint16(r.buffer[wire.HeaderSize-2:]))
	if bodySize > MaxBodySize {
		return nil, fmt.Errorf("%w: message body has %d bytes, maximum %d", ErrViolation, bodySize, MaxBodySize)
	}
	raw := wire.RawMessage(r.buffer[:wire.HeaderSize+bodySize])
	if raw.Type() < TypeInterest || raw.Type() > TypeGoodbye {
		return nil, fmt.Errorf("%w: message type %d is not defined", ErrViolation, raw.Type())
	}
	if _, err := io.ReadFull(r.stream, raw.Body()); err != nil {
		return nil, err
	}
	if r.messages[raw.Type()] == nil {
		r.messages[raw.Type()] = messageConstructors[raw.Type()]()
	}
	message := r.messages[raw.Type()]
	if err := raw.Decode(message); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrViolation, err)
	}
	return message, nil
}

var messageConstructors = [...]func() wire.Message{
	TypeInterest:   func() wire.Message { return new(Interest) },
	TypeRequest:    func() wire.Message { return new(Request) },
	TypeCommitment: func() wire.Message { return new(Commitment) },
	TypeToken:      func() wire.Message { return new(Token) },
	TypeSettled:    func() wire.Message { return new(Settled) },
	TypeHave:       func() wire.Message { return new(Have) },
	TypePiece:      func() wire.Message { return new(Piece) },
	TypeNotHeld:    func() wire.Message { return new(NotHeld) },
	TypeBusy:       func() wire.Message { return new(Busy) },
	TypeHandle:     func() wire.Message { return new(Handle) },
	TypeGoodbye:    func() wire.Message { return new(Goodbye) },
}
