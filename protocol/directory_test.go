package protocol

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

func newTestDirectory(gatewayCount int) *Directory {
	directory := &Directory{Version: Version}
	for index := range gatewayCount {
		directory.Gateways = append(directory.Gateways, fmt.Sprintf("10.0.0.1:%d", 7000+index))
	}
	return directory
}

func TestDirectoryKeepsItsReleasedEncoding(t *testing.T) {
	if actual, expected := codec.Append(nil, newTestDirectory(1)), []byte("\x01\x00\x01\x0d10.0.0.1:7000\x00"); !slices.Equal(actual, expected) {
		t.Errorf("directory encodes to %x, expected %x", actual, expected)
	}
}

func FuzzDirectory(f *testing.F) {
	f.Add(codec.Append(nil, newTestDirectory(3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var directory Directory
		if codec.Decode(data, &directory) != nil {
			return
		}
		if encoded := codec.Append(nil, &directory); !bytes.HasPrefix(data, encoded[:len(encoded)-1]) {
			t.Errorf("%+v does not encode to the start of its input %x", directory, data)
		}
	})
}
