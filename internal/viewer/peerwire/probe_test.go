package peerwire

import (
	"bytes"
	"errors"
	"testing"

	"github.com/novellastream/chunkpay/protocol"
)

func FuzzDecodeDatagram(f *testing.F) {
	probe := protocol.AppendMessage(nil, 0, &Probe{ID: 7})
	for _, seed := range [][]byte{
		nil, probe, probe[:len(probe)-1], bytes.Repeat(probe, 2),
		protocol.AppendMessage(nil, 0, &Echo{ID: 7, ReceivedMicros: 9}), protocol.AppendMessage(nil, 0, &Goodbye{}),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		message, err := DecodeDatagram(datagram)
		if err != nil {
			if !errors.Is(err, ErrViolation) || bytes.Equal(datagram, probe) {
				t.Fatalf("DecodeDatagram(%x) returned %v", datagram, err)
			}
			return
		}
		isExpectedType := message.Type() == TypeProbe || message.Type() == TypeEcho
		encoded := protocol.AppendMessage(nil, protocol.RawMessage(datagram).RequestID(), message)
		if !isExpectedType || !bytes.Equal(encoded, datagram) {
			t.Fatalf("DecodeDatagram(%x) = %+v, which is encoded as %x", datagram, message, encoded)
		}
	})
}
