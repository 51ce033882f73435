package coalesce

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
)

// recordingConn keeps what is written to it, unless err is set.
type recordingConn struct {
	net.Conn
	writes [][]byte
	err    error
}

func (c *recordingConn) Write(data []byte) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	c.writes = append(c.writes, bytes.Clone(data))
	return len(data), nil
}

// recordSplitter writes one record at a time, as a TLS connection does.
type recordSplitter struct{ net.Conn }

func (s recordSplitter) NetConn() net.Conn { return s.Conn }

func (s recordSplitter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, maxRecordSize) {
		if _, err := s.Conn.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestWriteCoalescesRecords(t *testing.T) {
	for _, testCase := range []struct{ size, expectedWriteCount int }{
		{100, 1}, {maxRecordSize + 1, 1}, {flushSize, 1}, {2*flushSize + 1, 3},
	} {
		data, raw := make([]byte, testCase.size), new(recordingConn)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
		err := Write(recordSplitter{Wrap(raw)}, data)
		if intact := bytes.Equal(bytes.Join(raw.writes, nil), data); err != nil || !intact || len(raw.writes) != testCase.expectedWriteCount {
			t.Errorf("%d bytes: error %v, intact %t, %d writes; expected %d writes", testCase.size, err, intact, len(raw.writes), testCase.expectedWriteCount)
		}
	}
}

func TestWriteReportsErrorOfTransport(t *testing.T) {
	for _, size := range []int{100, maxRecordSize + 1, 2 * flushSize} {
		if err := Write(recordSplitter{Wrap(&recordingConn{err: net.ErrClosed})}, make([]byte, size)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("%d bytes: error is %v, expected %v", size, err, net.ErrClosed)
		}
	}
}
