package network

import (
	"io"
	"net"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestSegmentsAreCountedAtTheSizeOfEthernet(t *testing.T) {
	const dataSegmentCount, payloadSize = 9, 1448
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var counter SegmentCounter
	socket := testutil.Must(counter.Dial(t.Context(), new(net.Dialer), listener.Addr().String()))
	accepted := testutil.Must(listener.Accept())
	defer accepted.Close()
	testutil.RequireEqual(t, "segments of the handshake", counter.TakeCounts(), Segments{2, 1})

	data := make([]byte, (dataSegmentCount-1)*payloadSize+1)
	testutil.Must(socket.Write(data))
	testutil.Must(io.ReadFull(accepted, data))
	testutil.RequireEqual(t, "sent segments of the data", counter.TakeCounts().SentCount, dataSegmentCount)

	testutil.Must(accepted.Write(data))
	testutil.Must(io.ReadFull(socket, data))
	// A delayed acknowledgement of the sent data may precede the reply.
	if count := counter.TakeCounts().ReceivedCount; count < dataSegmentCount || count > dataSegmentCount+1 {
		t.Errorf("the reply has %d segments, expected %d or one more", count, dataSegmentCount)
	}

}

func TestCloseIsCountedOnce(t *testing.T) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var counter SegmentCounter
	socket := testutil.Must(counter.Dial(t.Context(), new(net.Dialer), listener.Addr().String()))
	counter.TakeCounts()
	testutil.RequireNoError(t, socket.Close())
	_ = socket.Close()
	testutil.RequireEqual(t, "segments of the close", counter.TakeCounts(), Segments{2, 1})
}

func TestRefusedDialIsCounted(t *testing.T) {
	// The port stays bound to this connection, so no other process can listen on it.
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := testutil.Must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	var counter SegmentCounter
	if _, err := counter.Dial(t.Context(), new(net.Dialer), connection.LocalAddr().String()); err == nil {
		t.Fatal("the dial of a port without a listener succeeded")
	}
	testutil.RequireEqual(t, "segments of the dial", counter.TakeCounts(), Segments{1, 1})
	testutil.RequireEqual(t, "socket count", len(counter.sockets), 0)
}
