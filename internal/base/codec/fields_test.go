package codec_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

type fixedRecord struct {
	uint8   uint8
	uint16  uint16
	uint32  uint32
	uint64  uint64
	int64   int64
	array8  [8]byte
	array16 [16]byte
	array32 [32]byte
}

const fixedRecordSize = 79

func (r *fixedRecord) Transcode(c *codec.Codec) {
	c.Fields(fixedRecordSize).Uint8(&r.uint8).Uint16(&r.uint16).Uint32(&r.uint32).Uint64(&r.uint64).Int64(&r.int64).
		Array8(&r.array8).Array16(&r.array16).Array32(&r.array32).End()
}

func TestFieldsMatchLayout(t *testing.T) {
	encoding := make([]byte, fixedRecordSize)
	for index := range encoding {
		encoding[index] = byte(index + 1)
	}
	expected := fixedRecord{
		0x01, 0x0302, 0x07060504, 0x0f0e0d0c0b0a0908, 0x1716151413121110,
		[8]byte(encoding[23:]), [16]byte(encoding[31:]), [32]byte(encoding[47:]),
	}
	if encoded := codec.Append([]byte{0}, &expected); !bytes.Equal(encoded[1:], encoding) {
		t.Errorf("Append = %v, expected 0 and then %v", encoded, encoding)
	}
	var decoded fixedRecord
	if err := codec.Decode(encoding, &decoded); err != nil || decoded != expected {
		t.Errorf("Decode = (%+v, %v), expected %+v", decoded, err, expected)
	}
	for size := range fixedRecordSize {
		if err := codec.Decode(make([]byte, size), &decoded); !errors.Is(err, codec.ErrTruncated) || decoded != expected {
			t.Errorf("Decode of %d bytes = (%+v, %v), expected an unchanged value and ErrTruncated", size, decoded, err)
		}
	}
}

func TestFieldsPanicIfSizeIsNotCovered(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("End returned with one byte left, expected a panic")
		}
	}()
	c := codec.NewEncoder(nil)
	c.Fields(3).Uint16(new(uint16)).End()
}
