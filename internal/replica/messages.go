package replica

import (
	"bufio"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

const (
	// The receiver of messages returns one byte per keepaliveInterval in which
	// data arrived. A sender that hears nothing for messageTimeout dials again,
	// instead of waiting for TCP's retransmission back-off after a partition.
	keepaliveInterval = 500 * time.Millisecond
	messageTimeout    = 3 * time.Second
	redialInterval    = 100 * time.Millisecond
	// maxQueuedSize bounds the bytes that wait for one peer. Messages beyond
	// it are dropped, and Raft sends them again.
	maxQueuedSize     = 64 << 20
	receiveBufferSize = 64 << 10
)

// sender transmits the messages of all groups to one peer, over one connection.
type sender struct {
	node       *Node
	peer       NodeID
	messages   *queue[core.Message]
	queuedSize atomic.Int64

	// Only run uses the fields below.
	conn  *connection
	frame []byte
	// unreachable is set while dials fail, so that only the first is logged.
	unreachable bool
}

func estimateTotalSize(messages []core.Message) int64 {
	size := 0
	for _, message := range messages {
		size += core.EstimateSize(message)
	}
	return int64(size)
}

func (s *sender) enqueue(messages []core.Message) {
	if s.queuedSize.Load() >= maxQueuedSize {
		s.node.metrics.droppedMessages.Add(float64(len(messages)))
		return
	}
	s.queuedSize.Add(estimateTotalSize(messages))
	s.messages.add(messages...)
}

func (s *sender) run() {
	for messages := s.messages.takeAll(nil); len(messages) > 0; messages = s.messages.takeAll(messages) {
		err := s.transmit(messages)
		s.queuedSize.Add(-estimateTotalSize(messages))
		if err == nil {
			continue
		}
		s.node.metrics.droppedMessages.Add(float64(len(messages)))
		if s.conn != nil {
			s.conn.close()
			s.conn = nil
			continue
		}
		select {
		case <-time.After(redialInterval):
		case <-s.node.Done():
			return
		}
	}
}

func (s *sender) transmit(messages []core.Message) error {
	if s.conn == nil {
		if err := s.connect(); err != nil {
			return err
		}
	}
	s.frame = startFrame(s.frame)
	for index, message := range messages {
		s.frame = core.AppendMessage(s.frame, message)
		if len(s.frame) < targetFrameSize && index < len(messages)-1 {
			continue
		}
		if err := writeFrame(s.conn, s.frame); err != nil {
			return err
		}
		s.node.metrics.sentBytes.Add(float64(len(s.frame)))
		s.frame = startFrame(s.frame)
	}
	return nil
}

func (s *sender) connect() error {
	conn, err := s.node.dialPeer(s.peer, false, messageTimeout)
	if err != nil && !s.unreachable && s.node.lifetime.Err() == nil {
		s.node.config.Logger.Info("peer is unreachable", "peer", s.peer, "error", err)
	}
	if s.conn, s.unreachable = conn, err != nil; err != nil {
		return err
	}
	s.node.goroutines.Go(func() {
		_, _ = io.Copy(io.Discard, conn) // any result means that the keepalives ended
		conn.close()
	})
	return nil
}

// keepaliveReader answers incoming data with keepalives, even in mid-frame.
type keepaliveReader struct {
	conn     *connection
	lastSent time.Time
}

func (r *keepaliveReader) Read(buffer []byte) (int, error) {
	if time.Since(r.lastSent) >= keepaliveInterval {
		r.lastSent = time.Now()
		if _, err := r.conn.Write([]byte{0}); err != nil {
			return 0, err
		}
	}
	return r.conn.Read(buffer)
}

func (n *Node) receiveMessages(conn *connection, from NodeID) error {
	defer n.step(func() { n.core.ReportDisconnect(from) })
	input := bufio.NewReaderSize(&keepaliveReader{conn: conn}, receiveBufferSize)
	var frame []byte
	for {
		var err error
		if frame, err = readFrame(input, frame, maxFrameSize); err != nil {
			return err
		}
		messages, err := core.DecodeMessages(frame)
		if err != nil {
			return err
		}
		n.step(func() {
			if slices.ContainsFunc(messages, core.HasEntries) {
				n.recordEntriesLocked(from)
			}
			n.core.Receive(from, messages)
		})
	}
}
