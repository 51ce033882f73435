package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// Types of the messages that only brokers may send. Type 64 belonged to release 0.3.0, and must stay unused.
const (
	TypeOutcome protocol.Type = 65
	TypeRequest protocol.Type = 66
)

const (
	// MaxPayloadSize is the limit on the byte string in a Request or an Outcome.
	MaxPayloadSize = 63 << 10
	// MaxOperatorLength is the limit on Request.Operator, in bytes.
	MaxOperatorLength = 255
	// MaxReasonLength is the limit on Note.Reason, and MaxReferenceLength on Note.Reference, in bytes.
	MaxReasonLength    = 500
	MaxReferenceLength = 255

	maxNoteSize = 1024
)

// Request carries an operation from any broker to the leader of its shard.
type Request struct {
	Operation Operation
	// Operator is the subject of the admin token that caused the operation, if any.
	Operator string
	// Note is empty or an encoded Note.
	Note []byte
	// SpillLookup is needed for an operation with a ReferenceKey, once the shard has spills.
	SpillLookup *SpillLookup
	// WriteID is not encoded if it is zero.
	WriteID WriteID
	// WriteScope needs a WriteID and Version4. It is not encoded if it is zero.
	WriteScope WriteScope
}

// Type implements protocol.Message.
func (*Request) Type() protocol.Type { return TypeRequest }

// Transcode implements protocol.Message.
func (r *Request) Transcode(c *codec.Codec) {
	c.String("operator", &r.Operator, MaxOperatorLength)
	c.Bytes("note", &r.Note, maxNoteSize)
	hasSpillLookup := r.SpillLookup != nil
	if c.Bool(&hasSpillLookup); hasSpillLookup {
		if r.SpillLookup == nil {
			r.SpillLookup = new(SpillLookup)
		}
		r.SpillLookup.Transcode(c)
	}
	if !c.Decoding() {
		Encode(c, r.Operation)
	} else if definition := DecodeKind(c); definition != nil {
		r.Operation = definition.New()
		r.Operation.Transcode(c)
	}
	if c.HasSuffix(r.WriteID != WriteID{}) {
		r.WriteID.Transcode(c)
		if c.HasSuffix(r.WriteScope != WriteScope{}) {
			r.WriteScope.Transcode(c)
		}
	}
}

// Note is the free text of an operation. It may name a person, so it stays out
// of the state and of the entries that are archived.
type Note struct {
	Reference, Reason string
}

// Transcode implements the binary encoding.
func (n *Note) Transcode(c *codec.Codec) {
	c.String("reference", &n.Reference, MaxReferenceLength)
	c.String("reason", &n.Reason, MaxReasonLength)
}

// Outcome acknowledges a Request. Each operation names the fields that it sets.
type Outcome struct {
	// Duplicate reports that an earlier operation already had the effect.
	Duplicate bool
	// Generation and Number are the cursor of a Deliver.
	Generation uint16
	Amount     int64
	Number     uint64
	// Record is the encoding of a type that the operation names.
	Record []byte
}

// Type implements protocol.Message.
func (*Outcome) Type() protocol.Type { return TypeOutcome }

// Transcode implements protocol.Message.
func (o *Outcome) Transcode(c *codec.Codec) {
	c.Bool(&o.Duplicate)
	c.Fields(18).Uint16(&o.Generation).Int64(&o.Amount).Uint64(&o.Number).End()
	c.Bytes("outcome record", &o.Record, MaxPayloadSize)
}
