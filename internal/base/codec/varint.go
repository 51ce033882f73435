package codec

import (
	"encoding/binary"
	"fmt"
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

// Uvarint codes an unsigned integer in 1 to 10 bytes. A decoder refuses a number that value cannot hold.
func Uvarint[Integer ~uint16 | ~uint32 | ~uint64](c *Codec, value *Integer) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	switch decoded, size := binary.Uvarint(c.Buffer()); {
	case size == 0:
		c.Fail(ErrTruncated)
	case size < 0 || uint64(Integer(decoded)) != decoded:
		c.Fail(fmt.Errorf("%w: a varint exceeds the range of its field", ErrInvalid))
	default:
		*value = Integer(decoded)
		c.offset += size
	}
}
