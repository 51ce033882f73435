package codec

import (
	"encoding/binary"
	"slices"
)

// Fields codes a run of fixed-size fields, several times faster than the methods
// of Codec: its methods are inlined, and it stays in registers. Each returns the
// fields that remain.
//
//	c.Fields(10).Uint16(&v.Shard).Uint64(&v.Number).End()
type Fields struct {
	rest     []byte
	decoding bool
}

// Fields returns the next size bytes, which the caller must code completely. It is
// inlined, so with a constant size the compiler removes each field's bounds check.
func (c *Codec) Fields(size int) (f Fields) {
	f = c.takeFields(size)
	f.rest = f.rest[:size:size]
	return
}

// takeFields returns at least size bytes, and advances c by size.
func (c *Codec) takeFields(size int) Fields {
	if c.decoding {
		if rest := c.buffer[c.offset:]; len(rest) >= size {
			c.offset += size
			return Fields{rest, true}
		}
	} else if start := len(c.buffer); cap(c.buffer)-start >= size {
		c.buffer = c.buffer[:start+size]
		return Fields{rest: c.buffer[start:]}
	}
	return c.takeMissingFields(size)
}

// takeMissingFields is takeFields for a buffer that lacks size bytes.
func (c *Codec) takeMissingFields(size int) Fields {
	if c.decoding {
		c.Fail(ErrTruncated)
		// Encoding to discarded memory leaves the fields unchanged.
		return Fields{rest: make([]byte, size)}
	}
	start := len(c.buffer)
	c.buffer = slices.Grow(c.buffer, size)[:start+size]
	return Fields{rest: c.buffer[start:]}
}

// End panics if the fields were smaller than the size that Codec.Fields got.
func (f Fields) End() {
	if len(f.rest) != 0 {
		panic("codec: the fields are smaller than their declared size")
	}
}

// Uint8 codes one byte.
func (f Fields) Uint8(value *uint8) Fields {
	if f.decoding {
		*value = f.rest[0]
	} else {
		f.rest[0] = *value
	}
	return Fields{f.rest[1:], f.decoding}
}

// Uint16 codes two bytes.
func (f Fields) Uint16(value *uint16) Fields {
	if f.decoding {
		*value = binary.LittleEndian.Uint16(f.rest)
	} else {
		binary.LittleEndian.PutUint16(f.rest, *value)
	}
	return Fields{f.rest[2:], f.decoding}
}

// Uint32 codes four bytes.
func (f Fields) Uint32(value *uint32) Fields {
	if f.decoding {
		*value = binary.LittleEndian.Uint32(f.rest)
	} else {
		binary.LittleEndian.PutUint32(f.rest, *value)
	}
	return Fields{f.rest[4:], f.decoding}
}

// Uint64 codes eight bytes.
func (f Fields) Uint64(value *uint64) Fields {
	if f.decoding {
		*value = binary.LittleEndian.Uint64(f.rest)
	} else {
		binary.LittleEndian.PutUint64(f.rest, *value)
	}
	return Fields{f.rest[8:], f.decoding}
}

// Int64 codes eight bytes in two's complement.
func (f Fields) Int64(value *int64) Fields {
	if f.decoding {
		*value = int64(binary.LittleEndian.Uint64(f.rest))
	} else {
		binary.LittleEndian.PutUint64(f.rest, uint64(*value))
	}
	return Fields{f.rest[8:], f.decoding}
}

// Array16 codes 16 bytes.
func (f Fields) Array16(value *[16]byte) Fields {
	if f.decoding {
		*value = [16]byte(f.rest)
	} else {
		*(*[16]byte)(f.rest) = *value
	}
	return Fields{f.rest[16:], f.decoding}
}

// Array8 codes 8 bytes.
func (f Fields) Array8(value *[8]byte) Fields {
	if f.decoding {
		*value = [8]byte(f.rest)
	} else {
		*(*[8]byte)(f.rest) = *value
	}
	return Fields{f.rest[8:], f.decoding}
}

// Array32 codes 32 bytes. Its halves are copied without a call of memmove.
func (f Fields) Array32(value *[32]byte) Fields {
	return f.Array16((*[16]byte)(value[:16])).Array16((*[16]byte)(value[16:]))
}
