package replica

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

func encodeFrames(bodies ...[]byte) []byte {
	var output bytes.Buffer
	for _, body := range bodies {
		_ = writeFrame(&output, append(startFrame(nil), body...)) // a Buffer never fails
	}
	return output.Bytes()
}

func FuzzReadHello(f *testing.F) {
	f.Add(encodeFrames(codec.Append(nil, &hello{version: protocolVersion, clusterID: 7, from: 1, to: 2})))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		var handshake hello
		if readValue(bytes.NewReader(input), &handshake, maxHelloSize) == nil && !bytes.HasPrefix(input, encodeFrames(codec.Append(nil, &handshake))) {
			t.Errorf("input %x decodes as %+v, which has another encoding", input, handshake)
		}
	})
}

func TestBadConnectionIsClosedWithoutEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 1, 1))
	c.writeValues(1)
	encodeHello := func(version uint16, clusterID uint64, to NodeID, snapshot bool) []byte {
		return codec.Append(nil, &hello{version: version, clusterID: clusterID, from: 2, to: to, snapshot: snapshot})
	}
	offer := core.SnapshotOffer{Snapshot: core.Snapshot{File: core.SnapshotFile{Size: 1, Checksum: 1}}}
	for name, testCase := range map[string]struct {
		input []byte
		// An accepted message connection gets one keepalive.
		expectedReplySize int
	}{
		"later version":   {encodeFrames(encodeHello(protocolVersion+1, 7, 1, false)), 0},
		"other cluster":   {encodeFrames(encodeHello(protocolVersion, 8, 1, false)), 0},
		"other node":      {encodeFrames(encodeHello(protocolVersion, 7, 3, false)), 0},
		"unknown message": {encodeFrames(encodeHello(protocolVersion, 7, 1, false), []byte{99}), 1},
		"oversized frame": {append(encodeFrames(encodeHello(protocolVersion, 7, 1, false)), 255, 255, 255, 255), 1},
		"wrong checksum":  {append(encodeFrames(encodeHello(protocolVersion, 7, 1, true), codec.Append(nil, &offer)), 0), 0},
	} {
		local, remote := net.Pipe()
		go c.getNode(1).ServeConn(remote)
		go func() { _, _ = local.Write(testCase.input) }() // the node may close first
		if reply, err := io.ReadAll(local); err != nil || len(reply) != testCase.expectedReplySize {
			t.Errorf("%s: the node answered %x with error %v, expected %d bytes and a close", name, reply, err, testCase.expectedReplySize)
		}
	}
	c.writeValues(1)
	c.checkValues()
}
