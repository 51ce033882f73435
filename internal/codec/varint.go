package codec

import "encoding/binary"

// Varint codes a signed integer in 1 to 10 bytes.
func (c *Codec) Varint(value *int64) {
	var buffer [binary.MaxVarintLen64]byte
	if !c.Decoding() {
		c.Array(binary.AppendVarint(buffer[:0], *value))
	} else if decoded, size := binary.Varint(c.Buffer()); size > 0 {
		*value = decoded
		c.Array(buffer[:size])
	} else {
		c.Fail(ErrTruncated)
	}
}
