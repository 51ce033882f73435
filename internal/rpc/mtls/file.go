package mtls

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// Base64 in JSON costs far more CPU time than the transfer of a file. So a broker may answer a call with a binary
// answer instead: binaryMarker, with which no JSON text starts, the size as a big-endian uint64, and the content.
const (
	binaryMarker = 0
	// Each fileChunkSize bytes must pass within fileChunkTimeout, so that no file is too large for a slow link.
	fileChunkSize    = 1 << 20
	fileChunkTimeout = 10 * time.Second
	// maxPreallocatedSize limits the memory that a size reserves before its content arrives.
	maxPreallocatedSize = 64 << 20
)

// WriteBinaryAnswer answers the call of FetchFile on stream with content.
func WriteBinaryAnswer(stream net.Conn, content []byte) error {
	header := binary.BigEndian.AppendUint64([]byte{binaryMarker}, uint64(len(content)))
	for _, part := range [][]byte{header, content} {
		for chunk := range slices.Chunk(part, fileChunkSize) {
			_ = stream.SetDeadline(time.Now().Add(fileChunkTimeout)) // Write reports a closed stream.
			if _, err := stream.Write(chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

// FetchFile is CallBroker for a method that returns bytes, either in JSON or as a binary answer.
// A JSON null is an error. ctx needs no deadline.
func (n *Network) FetchFile(ctx context.Context, broker config.Node, method string, argument any) (content []byte, err error) {
	err = n.useControlStream(ctx, broker, func(stream net.Conn) error {
		content, err = requestFile(stream, method, argument)
		return err
	})
	return content, err
}

func requestFile(stream net.Conn, method string, argument any) (content []byte, err error) {
	_ = stream.SetDeadline(time.Now().Add(fileChunkTimeout)) // WriteRequest reports a closed stream.
	input := bufio.NewReader(stream)
	client := jsonrpc.NewClientCodec(struct {
		io.Reader
		io.WriteCloser
	}{input, stream})
	if err := client.WriteRequest(&rpc.Request{ServiceMethod: wire.ControlPrefix + method}, argument); err != nil {
		return nil, err
	}
	first, err := input.Peek(1)
	if err != nil {
		return nil, err
	}
	if first[0] == binaryMarker {
		return readBinaryAnswer(stream, input)
	}
	var response rpc.Response
	if err := client.ReadResponseHeader(&response); err != nil {
		return nil, err
	}
	if response.Error != "" {
		return nil, errors.New(response.Error)
	}
	err = client.ReadResponseBody(&content)
	return content, err
}

// readBinaryAnswer reads from input, which buffers stream. Its result is not nil, even if it is empty.
func readBinaryAnswer(stream net.Conn, input io.Reader) ([]byte, error) {
	var header [1 + 8]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, fmt.Errorf("read the header of a binary answer: %w", err)
	}
	size := binary.BigEndian.Uint64(header[1:])
	content := make([]byte, 0, min(size, maxPreallocatedSize))
	for start := 0; uint64(start) < size; start = len(content) {
		chunkSize := int(min(size-uint64(start), fileChunkSize))
		content = slices.Grow(content, chunkSize)[:start+chunkSize]
		_ = stream.SetDeadline(time.Now().Add(fileChunkTimeout)) // ReadFull reports a closed stream.
		if _, err := io.ReadFull(input, content[start:]); err != nil {
			return nil, fmt.Errorf("read from byte %d of a binary answer of %d bytes: %w", start, size, err)
		}
	}
	return content, nil
}
