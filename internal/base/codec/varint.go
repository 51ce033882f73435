package codec

import "encoding/binary"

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
