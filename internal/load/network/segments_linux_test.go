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
	testutil.RequireEqual(t, "segments of the handshake", counter.TakeCount(), 2)

	data := make([]byte, (dataSegmentCount-1)*payloadSize+1)
	testutil.Must(socket.Write(data))
	testutil.Must(io.ReadFull(accepted, data))
	testutil.RequireEqual(t, "segments of the data", counter.TakeCount(), dataSegmentCount)

	testutil.RequireNoError(t, socket.Close())
	_ = socket.Close()
	testutil.RequireEqual(t, "segments of the close", counter.TakeCount(), 2)
}
