package op

import "github.com/novellastream/chunkpay/internal/base/codec"

// WriteID identifies one item of one call of the admin API, in all attempts of that call.
// The zero value is no ID.
type WriteID struct {
	// Group is shared by up to WritesPerGroup consecutive items, and Index selects one.
	Group [16]byte
	Index uint8
}

// WritesPerGroup is the number of values of WriteID.Index.
const WritesPerGroup = 256

// Transcode implements the binary encoding.
func (id *WriteID) Transcode(c *codec.Codec) { c.Fields(17).Array16(&id.Group).Uint8(&id.Index).End() }

// SetWriteID identifies the entry's later operations. A repeat of an operation
// that took effect under the same ID does not set Duplicate.
type SetWriteID struct {
	unrouted
	WriteID
}

var setWriteIDDefinition = define[SetWriteID](Definition{Kind: 42, Name: "set_write_id", Sender: SenderLeader, MinVersion: Version3})

// Definition implements Operation.
func (*SetWriteID) Definition() *Definition { return setWriteIDDefinition }
