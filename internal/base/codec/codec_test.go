package codec_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

type record struct {
	flag    bool
	signed  int64
	count   uint32
	array   [2]byte
	name    string
	payload []byte
	list    []uint16
}

func (r *record) Transcode(c *codec.Codec) {
	c.Bool(&r.flag)
	c.Int64(&r.signed)
	c.Uint32(&r.count)
	c.Array(r.array[:])
	c.String("name", &r.name, 4)
	c.Bytes("payload", &r.payload, 4)
	for index := range codec.List(c, "list", &r.list, 2) {
		c.Uint16(&r.list[index])
	}
}

var (
	sample         = record{true, -2, 0x01020304, [2]byte{5, 6}, "ab", []byte{7}, []uint16{8, 9}}
	sampleEncoding = []byte{1, 254, 255, 255, 255, 255, 255, 255, 255, 4, 3, 2, 1, 5, 6, 2, 'a', 'b', 1, 7, 2, 8, 0, 9, 0}
)

const nameOffset = 15

func TestEncodingMatchesLayout(t *testing.T) {
	if encoded := codec.Append(nil, &sample); !bytes.Equal(encoded, sampleEncoding) {
		t.Errorf("Append = %v, expected %v", encoded, sampleEncoding)
	}
	var decoded record
	if err := codec.Decode(sampleEncoding, &decoded); err != nil || !reflect.DeepEqual(decoded, sample) {
		t.Errorf("Decode = (%+v, %v), expected %+v", decoded, err, sample)
	}
}

func TestDecodeRefusesEveryTruncation(t *testing.T) {
	for size := range sampleEncoding {
		if err := codec.Decode(sampleEncoding[:size], new(record)); !errors.Is(err, codec.ErrTruncated) {
			t.Errorf("Decode of %d bytes = %v, expected ErrTruncated", size, err)
		}
	}
}

func TestDecodeRefusesInvalidInput(t *testing.T) {
	replaceByte := func(offset int, replacement ...byte) []byte {
		return bytes.Join([][]byte{sampleEncoding[:offset], sampleEncoding[offset+1:]}, replacement)
	}
	for _, testCase := range []struct {
		name        string
		input       []byte
		expectedErr error
	}{
		{"trailing byte", append(bytes.Clone(sampleEncoding), 0), codec.ErrInvalid},
		{"boolean above 1", replaceByte(0, 2), codec.ErrInvalid},
		{"length above limit", replaceByte(nameOffset, 5), codec.ErrLimit},
		{"padded length", replaceByte(nameOffset, 0x82, 0), codec.ErrInvalid},
	} {
		if err := codec.Decode(testCase.input, new(record)); !errors.Is(err, testCase.expectedErr) {
			t.Errorf("%s: Decode = %v, expected %v", testCase.name, err, testCase.expectedErr)
		}
	}
}

// FuzzDecode checks that every value has exactly one encoding.
func FuzzDecode(f *testing.F) {
	f.Add(sampleEncoding)
	f.Fuzz(func(t *testing.T, input []byte) {
		var decoded record
		if codec.Decode(input, &decoded) != nil {
			return
		}
		if encoded := codec.Append(nil, &decoded); !bytes.Equal(encoded, input) {
			t.Errorf("input %v encodes again as %v", input, encoded)
		}
	})
}
