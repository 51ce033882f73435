package wire

import (
	"bytes"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCheckBatchHelloNamesTheMismatch(t *testing.T) {
	for expected, payload := range map[string][]byte{"version 9": {9, 0, 16, 0}, "8 shards": EncodeBatchHello(8), "expected a hello": {1}} {
		if err := CheckBatchHello(PacketHello, payload, 16); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("CheckBatchHello(%v) = %v, expected an error with %q", payload, err, expected)
		}
	}
}

// FuzzPacket checks that every accepted packet and payload has one encoding.
func FuzzPacket(f *testing.F) {
	metadata := &Metadata{Directory: protocol.Directory{Version: protocol.Version, Gateways: []string{"a:1"}}, Brokers: []BrokerAddress{{1, "b:2"}}}
	f.Add(AppendPacket(nil, PacketMetadata, codec.Append(nil, metadata)))
	f.Fuzz(func(t *testing.T, input []byte) {
		kind, payload, err := ReadPacket(bytes.NewReader(input), nil, 1<<10)
		if err != nil {
			return
		}
		if encoded := AppendPacket(nil, kind, payload); !bytes.HasPrefix(input, encoded) {
			t.Errorf("packet %x is encoded as %x", input, encoded)
		}
		for _, value := range []codec.Value{new(Metadata), new(op.Request), new(op.Outcome), new(op.AccountState)} {
			if codec.Decode(payload, value) == nil && !bytes.Equal(codec.Append(nil, value), payload) {
				t.Errorf("%T %x is encoded as %x", value, payload, codec.Append(nil, value))
			}
		}
	})
}
