//go:build !js

package webrtc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

func TestDatagramsPassUnreadBytesInBothDirections(t *testing.T) {
	downloader, uploader, _ := connectPair(t, newTransport(t, webrtc.Config{}))
	for _, ends := range [][2]peer.Conn{{downloader, uploader}, {uploader, downloader}} {
		sender, receiver := ends[0].(peer.DatagramConn), ends[1].(peer.DatagramConn)
		if _, err := sender.Write(make([]byte, 100_000)); err != nil {
			t.Fatal(err)
		}
		// A datagram may be lost, so it is repeated.
		var datagram []byte
		err := context.DeadlineExceeded
		for deadline := time.Now().Add(time.Minute); errors.Is(err, context.DeadlineExceeded) && time.Now().Before(deadline); {
			sender.SendDatagram([]byte("probe"))
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			datagram, err = receiver.ReceiveDatagram(ctx)
			cancel()
		}
		if err != nil || string(datagram) != "probe" {
			t.Fatalf("ReceiveDatagram() = (%q, %v), expected the probe", datagram, err)
		}
	}
}
