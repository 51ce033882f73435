package op

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// WriterID identifies one run of entries that one process has appended to one log. No writer has the ID 0.
type WriterID uint64

// DrawWriterID returns a random WriterID.
func DrawWriterID() WriterID {
	var data [8]byte
	_, _ = rand.Read(data[:]) // It cannot fail.
	return WriterID(binary.LittleEndian.Uint64(data[:]) | 1)
}

// SetWriter names the writer of its entry and of all later ones, up to the next SetWriter.
// Whoever appends to a log must add it unless the shard's last writer is already Writer.
type SetWriter struct {
	unrouted
	Writer WriterID
}

var setWriterDefinition = define[SetWriter](Definition{
	Kind: 55, Name: "set_writer", Sender: SenderLeader, MinVersion: Version5,
})

// Definition implements Operation.
func (*SetWriter) Definition() *Definition { return setWriterDefinition }

// Transcode implements Operation.
func (o *SetWriter) Transcode(c *codec.Codec) { c.Uint64((*uint64)(&o.Writer)) }

// ConfirmTime states that the brokers agree on the time of its entry. A restore has no clock that
// another host confirms, so the first such entry of a generation dates the end of the lost writes.
type ConfirmTime struct {
	unrouted
}

var confirmTimeDefinition = define[ConfirmTime](Definition{
	Kind: 56, Name: "confirm_time", Sender: SenderLeader, MinVersion: Version5,
})

// Definition implements Operation.
func (*ConfirmTime) Definition() *Definition { return confirmTimeDefinition }

// Transcode implements Operation.
func (*ConfirmTime) Transcode(*codec.Codec) {}
