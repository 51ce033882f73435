package protocol

import (
	"fmt"
	"math"
	"strconv"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// absentIndex is the binary encoding of an OptionalIndex that is not known. No chain is that long.
const absentIndex = math.MaxUint16

// OptionalIndex is the index of a token, if the ledger has stated one. In JSON, it is a number or is absent.
type OptionalIndex struct {
	// Value is 0 unless IsKnown is set.
	Value   uint16
	IsKnown bool
}

// NewKnownIndex returns the OptionalIndex that holds value.
func NewKnownIndex(value uint16) OptionalIndex { return OptionalIndex{Value: value, IsKnown: true} }

// Transcode implements the binary encoding.
func (i *OptionalIndex) Transcode(c *codec.Codec) {
	encoded := uint16(absentIndex)
	if i.IsKnown {
		encoded = i.Value
	}
	c.Uint16(&encoded)
	if !c.Decoding() {
		return
	}
	*i = OptionalIndex{}
	if encoded != absentIndex {
		*i = NewKnownIndex(encoded)
	}
}

// MarshalJSON returns the number, or null if it is not known.
func (i OptionalIndex) MarshalJSON() ([]byte, error) {
	if !i.IsKnown {
		return []byte("null"), nil
	}
	return strconv.AppendUint(nil, uint64(i.Value), 10), nil
}

// UnmarshalJSON parses the result of MarshalJSON.
func (i *OptionalIndex) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		*i = OptionalIndex{}
		return nil
	}
	value, err := strconv.ParseUint(string(data), 10, 16)
	if err != nil {
		return fmt.Errorf("token index: %w", err)
	}
	*i = NewKnownIndex(uint16(value))
	return nil
}
