package codec

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Varint codes a signed integer in 1 to 10 bytes.
func (c *Codec) Varint(value *int64) {
	if !c.Decoding() {
		c.buffer = binary.AppendVarint(c.buffer, *value)
	} else if decoded, size := binary.Varint(c.Buffer()); size > 0 {
		*value = decoded
		c.offset += size
	} else {
		c.Fail(ErrTruncated)
	}
}

// Uvarint32 transcodes value in 1 to 5 bytes, with 7 bits in each and the lowest first.
func (c *Codec) Uvarint32(value *uint32) {
	if !c.Decoding() {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
	} else if decoded, size := binary.Uvarint(c.Buffer()); size == 0 {
		c.Fail(ErrTruncated)
	} else if size < 0 || decoded > math.MaxUint32 {
		c.Fail(fmt.Errorf("%w: a varint exceeds 32 bits", ErrInvalid))
	} else {
		*value = uint32(decoded)
		c.offset += size
	}
}
