// Package codec implements the little-endian binary encoding that all chunkpay
// formats share. A type lists its fields once, in a Transcode method, and the same
// method both encodes and decodes, so the two directions cannot disagree.
//
// Hot paths keep a Codec on the stack and call Transcode directly, which allocates
// nothing; Append and Decode are the shorter form for other callers.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Decoding errors. Every error from a decoder wraps one of them.
var (
	ErrTruncated = errors.New("input is truncated")
	ErrLimit     = errors.New("limit exceeded")
	ErrInvalid   = errors.New("invalid encoding")
)

// Value is a type with a binary encoding.
type Value interface {
	// Transcode passes each field to c, in encoding order.
	Transcode(c *Codec)
}

// Codec is an encoder or a decoder. After the first error, a decoder leaves
// all further fields unchanged.
type Codec struct {
	// buffer is the output of an encoder, or the input of a decoder.
	buffer []byte
	// offset is the start of a decoder's unread input. Unlike reslicing buffer,
	// advancing it needs no write barrier.
	offset   int
	err      error
	decoding bool
}

// NewEncoder returns a Codec that appends to output.
func NewEncoder(output []byte) Codec { return Codec{buffer: output} }

// NewDecoder returns a Codec that reads input.
func NewDecoder(input []byte) Codec { return Codec{buffer: input, decoding: true} }

// Append appends the encoding of value to output.
func Append(output []byte, value Value) []byte {
	c := NewEncoder(output)
	value.Transcode(&c)
	return c.buffer
}

// Decode decodes all of input into value.
func Decode(input []byte, value Value) error {
	c := NewDecoder(input)
	value.Transcode(&c)
	return c.Finish()
}

// Decoding reports whether c is a decoder.
func (c *Codec) Decoding() bool { return c.decoding }

// Buffer returns the output of an encoder, or the unread input of a decoder.
func (c *Codec) Buffer() []byte { return c.buffer[c.offset:] }

// Err returns the first decoding error.
func (c *Codec) Err() error { return c.err }

// Finish returns the first decoding error, or an error if input remains.
func (c *Codec) Finish() error {
	if c.err == nil && c.decoding && len(c.Buffer()) > 0 {
		return fmt.Errorf("%w: %d trailing bytes", ErrInvalid, len(c.Buffer()))
	}
	return c.err
}

// Fail stops a decoder with err. It has no effect on an encoder.
func (c *Codec) Fail(err error) {
	if c.decoding && c.err == nil {
		c.err, c.buffer, c.offset = err, nil, 0
	}
}

// consume returns the next size bytes of input, or nil after a failure.
func (c *Codec) consume(size int) []byte {
	start, end := c.offset, c.offset+size
	if end > len(c.buffer) {
		c.Fail(ErrTruncated)
		return nil
	}
	c.offset = end
	return c.buffer[start:end:end]
}

// Uint8 codes one byte.
func (c *Codec) Uint8(value *uint8) {
	if !c.decoding {
		c.buffer = append(c.buffer, *value)
	} else if field := c.consume(1); field != nil {
		*value = field[0]
	}
}

// Uint16 codes two bytes.
func (c *Codec) Uint16(value *uint16) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint16(c.buffer, *value)
	} else if field := c.consume(2); field != nil {
		*value = binary.LittleEndian.Uint16(field)
	}
}

// Uint32 codes four bytes.
func (c *Codec) Uint32(value *uint32) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint32(c.buffer, *value)
	} else if field := c.consume(4); field != nil {
		*value = binary.LittleEndian.Uint32(field)
	}
}

// Uint64 codes eight bytes.
func (c *Codec) Uint64(value *uint64) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, *value)
	} else if field := c.consume(8); field != nil {
		*value = binary.LittleEndian.Uint64(field)
	}
}

// Int64 codes eight bytes in two's complement.
func (c *Codec) Int64(value *int64) {
	unsigned := uint64(*value)
	c.Uint64(&unsigned)
	if c.decoding {
		*value = int64(unsigned)
	}
}

// Bool codes one byte that is 0 or 1.
func (c *Codec) Bool(value *bool) {
	if !c.decoding {
		var encoded uint8
		if *value {
			encoded = 1
		}
		c.buffer = append(c.buffer, encoded)
	} else if field := c.consume(1); field != nil && field[0] <= 1 {
		*value = field[0] == 1
	} else if field != nil {
		c.Fail(fmt.Errorf("%w: boolean value %d", ErrInvalid, field[0]))
	}
}

// Array codes exactly len(value) bytes, with no length prefix.
func (c *Codec) Array(value []byte) {
	if c.decoding {
		copy(value, c.consume(len(value)))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Length codes a count as an unsigned varint and returns it. A decoder refuses
// a count above limit, or above the number of unread bytes, so that it never
// allocates for elements that are absent; it then returns 0. An encoder checks
// no limit: the receiver does.
func (c *Codec) Length(name string, length, limit int) int {
	if !c.decoding && length <= 0x7f {
		c.buffer = append(c.buffer, byte(length))
		return length
	}
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(length))
		return length
	}
	// Most lengths are valid and have one byte.
	if input := c.Buffer(); len(input) > 0 && int(input[0]) <= min(0x7f, limit, len(input)-1) {
		c.offset++
		return int(input[0])
	}
	decoded, size := binary.Uvarint(c.Buffer())
	switch {
	case size <= 0:
		c.Fail(ErrTruncated)
	case size > 1 && c.Buffer()[size-1] == 0:
		c.Fail(fmt.Errorf("%w: length of %s is not minimally encoded", ErrInvalid, name))
	case decoded > uint64(limit):
		c.Fail(fmt.Errorf("%w: %s has length %d, maximum %d", ErrLimit, name, decoded, limit))
	case decoded > uint64(len(c.Buffer())-size):
		c.Fail(ErrTruncated)
	default:
		c.offset += size
		return int(decoded)
	}
	return 0
}

// Bytes codes a length and at most limit bytes. A decoded value aliases the input.
func (c *Codec) Bytes(name string, value *[]byte, limit int) {
	length := c.Length(name, len(*value), limit)
	if c.decoding {
		*value = c.consume(length)
	} else {
		c.buffer = append(c.buffer, *value...)
	}
}

// String codes a length and at most limit bytes. A decoder allocates only if they
// differ from value.
func (c *Codec) String(name string, value *string, limit int) {
	length := c.Length(name, len(*value), limit)
	if !c.decoding {
		c.buffer = append(c.buffer, *value...)
	} else if field := c.consume(length); string(field) != *value {
		*value = string(field)
	}
}

// List codes the length of list and returns the elements, which the caller then
// codes one by one. A decoder resizes list first, reusing its capacity.
func List[Element any](c *Codec, name string, list *[]Element, limit int) []Element {
	length := c.Length(name, len(*list), limit)
	if length != len(*list) {
		*list = slices.Grow((*list)[:0], length)[:length]
	}
	return *list
}
