package protocol

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/codec"
)

func newTestDirectory(gatewayCount int) *Directory {
	directory := &Directory{Version: Version, Widths: []TitleWidth{{Title: "finale", Width: 4}}}
	for index := range gatewayCount {
		directory.Gateways = append(directory.Gateways, fmt.Sprintf("10.0.0.1:%d", 7000+index))
	}
	return directory
}

func FuzzDirectory(f *testing.F) {
	f.Add(codec.Append(nil, newTestDirectory(3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var directory Directory
		if codec.Decode(data, &directory) == nil && !slices.Equal(codec.Append(nil, &directory), data) {
			t.Errorf("%+v does not encode to its input %x", directory, data)
		}
	})
}
