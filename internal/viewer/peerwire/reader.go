package peerwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/novellastream/chunkpay/protocol"
)

// ErrViolation is wrapped by errors that only a faulty remote peer can cause.
var ErrViolation = errors.New("peer protocol violation")

// Reader decodes the messages of a stream. It never reads past a message, so
// the caller reads the bytes that follow a Piece from the stream itself.
type Reader struct {
	stream io.Reader
	// buffer grows to the largest message, which on most pairs is far below the limit.
	buffer []byte
	// messages holds one reusable value for each type that has been read.
	messages [len(messageConstructors)]protocol.Message
}

// NewReader returns a Reader of stream.
func NewReader(stream io.Reader) *Reader {
	return &Reader{stream: stream, buffer: make([]byte, protocol.HeaderSize, 512)}
}

// ReadMessage returns the next message, which is valid until the next call.
func (r *Reader) ReadMessage() (protocol.Message, error) {
	if _, err := io.ReadFull(r.stream, r.buffer[:protocol.HeaderSize]); err != nil {
		return nil, err
	}
	bodySize := int(binary.LittleEndian.Uint16(r.buffer[protocol.HeaderSize-2:]))
	if bodySize > MaxBodySize {
		return nil, fmt.Errorf("%w: message body has %d bytes, maximum %d", ErrViolation, bodySize, MaxBodySize)
	}
	r.buffer = slices.Grow(r.buffer, bodySize)
	raw := protocol.RawMessage(r.buffer[:protocol.HeaderSize+bodySize])
	if _, err := io.ReadFull(r.stream, raw[protocol.HeaderSize:]); err != nil {
		return nil, err
	}
	if int(raw.Type()) >= len(messageConstructors) || messageConstructors[raw.Type()] == nil {
		return nil, fmt.Errorf("%w: message type %d is not defined", ErrViolation, raw.Type())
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

var messageConstructors = [...]func() protocol.Message{
	TypeInterest:       func() protocol.Message { return new(Interest) },
	TypeRequest:        func() protocol.Message { return new(Request) },
	TypeCommitment:     func() protocol.Message { return new(Commitment) },
	TypeToken:          func() protocol.Message { return new(Token) },
	TypeSettled:        func() protocol.Message { return new(Settled) },
	TypeHave:           func() protocol.Message { return new(Have) },
	TypePiece:          func() protocol.Message { return new(Piece) },
	TypeNotHeld:        func() protocol.Message { return new(NotHeld) },
	TypeBusy:           func() protocol.Message { return new(Busy) },
	TypeHandle:         func() protocol.Message { return new(Handle) },
	TypeGoodbye:        func() protocol.Message { return new(Goodbye) },
	TypeStatus:         func() protocol.Message { return new(Status) },
	TypeFindNeighbours: func() protocol.Message { return new(FindNeighbours) },
	TypeNeighbours:     func() protocol.Message { return new(Neighbours) },
	TypeSealedOffer:    func() protocol.Message { return new(SealedOffer) },
	TypeSealedAnswer:   func() protocol.Message { return new(SealedAnswer) },
	TypeProbe:          func() protocol.Message { return new(Probe) },
	TypeKeep:           func() protocol.Message { return new(Keep) },
	TypeTitleShares:    func() protocol.Message { return new(TitleShares) },
	TypeResume:         func() protocol.Message { return new(Resume) },
	TypeResumeAnswer:   func() protocol.Message { return new(ResumeAnswer) },
	TypeHeartbeat:      func() protocol.Message { return new(Heartbeat) },
	TypeReleaseSlot:    func() protocol.Message { return new(ReleaseSlot) },
	TypePathLimited:    func() protocol.Message { return new(PathLimited) },
	TypeSubflowOffer:   func() protocol.Message { return new(SubflowOffer) },
	TypeSubflowAnswer:  func() protocol.Message { return new(SubflowAnswer) },
	TypeEcho:           func() protocol.Message { return new(Echo) },
}
