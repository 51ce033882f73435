package internet

import (
	"io"
	"math/bits"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/load/network/packet"
)

// These follow the browser's connection in package webrtc. A write is sent in messages of at
// most maxMessageSize. Once more than maxBufferedAmount bytes are unsent, it waits until half of
// that amount remains.
const (
	maxMessageSizeBits = 14
	maxMessageSize     = 1 << maxMessageSizeBits
	maxBufferedAmount  = 128 << 10
)

const (
	// closeMessageSize is the size of the message that ends a stream.
	closeMessageSize = 20
	// lagSampleInterval is the mean number of messages for each sample of the lag.
	lagSampleInterval = 32
)

// messageBuffers has a pool of *[]byte for each power of two up to maxMessageSize.
var messageBuffers [maxMessageSizeBits + 1]sync.Pool

func copyToBuffer(data []byte) *[]byte {
	sizeBits := bits.Len(uint(len(data) - 1))
	buffer, isReused := messageBuffers[sizeBits].Get().(*[]byte)
	if !isReused {
		buffer = new(make([]byte, 1<<sizeBits))
	}
	*buffer = append((*buffer)[:0], data...)
	return buffer
}

func releaseBuffer(buffer *[]byte) { messageBuffers[bits.Len(uint(cap(*buffer)-1))].Put(buffer) }

type message struct {
	// data is nil in the message that ends the stream.
	data        *[]byte
	deliveredAt time.Duration
}

// stream is one direction of a connection. It holds each message from its write until the flow
// has delivered it and the receiver reads it.
type stream struct {
	internet *Internet
	shard    *shard
	flow     *packet.Flow
	// isUpload marks the direction to the downloader.
	isUpload, isWithinISP bool

	mutex              sync.Mutex
	readable, writable sync.Cond
	// The first deliveredCount of messages have arrived, and the first readCount have been read.
	messages                  []message
	readCount, deliveredCount int
	unsentSize                int
	// Writing ends with the sender's Close, or when the receiver's Close has reached the sender.
	// Reading ends with the receiver's Close.
	isWriteClosed, isReadClosed bool
	// reverse is the other direction of the connection.
	reverse   *stream
	datagrams datagramQueue
}

// conn is one end of a connection. It implements peer.DatagramConn.
type conn struct {
	input, output *stream
	// writeMutex keeps the messages of one Write together.
	writeMutex sync.Mutex
	// unread is the rest of the message in buffer.
	buffer *[]byte
	unread []byte
}

func newConnection(downloader, uploader *Host) (downloaderConn, uploaderConn *conn) {
	uploads, requests := newStream(uploader, downloader, downloader.shard), newStream(downloader, uploader, downloader.shard)
	uploads.isUpload, uploads.reverse, requests.reverse = true, requests, uploads
	return &conn{input: uploads, output: requests}, &conn{input: requests, output: uploads}
}

func newStream(sender, receiver *Host, owner *shard) *stream {
	s := &stream{internet: sender.internet, shard: owner, isWithinISP: sender.Profile.ISP == receiver.Profile.ISP}
	s.readable.L, s.writable.L = &s.mutex, &s.mutex
	s.datagrams.arrived = make(chan []byte, maxQueuedDatagrams)
	coreRoundTrip := computeCoreRoundTrip(s.internet.settings, sender.Profile, receiver.Profile)
	path := packet.Path{Sender: &sender.links, Receiver: &receiver.links, CoreDelay: coreRoundTrip / 2}
	s.flow = packet.NewFlow(owner.network, path, packet.DataChannel, s)
	return s
}

// HandleSent implements packet.Handler.
func (s *stream) HandleSent(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsentSize -= size
	if s.unsentSize <= maxBufferedAmount/2 {
		s.writable.Signal()
	}
}

// HandleDelivery implements packet.Handler.
func (s *stream) HandleDelivery(deliveredAt time.Duration) {
	s.mutex.Lock()
	s.messages[s.deliveredCount].deliveredAt = deliveredAt
	data := s.messages[s.deliveredCount].data
	if data != nil && s.isUpload && !s.isReadClosed {
		s.shard.pairBytes.Add(int64(len(*data)))
		if s.isWithinISP {
			s.shard.sameISPBytes.Add(int64(len(*data)))
		}
	}
	s.deliveredCount++
	s.mutex.Unlock()
	s.readable.Signal()
	if data == nil {
		s.reverse.abortWriting()
	}
}

// abortWriting discards what has not been sent to a receiver that has closed.
func (s *stream) abortWriting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWriteClosed = true
	s.writable.Signal()
	s.shard.submitCommand(s.flow, abortSize)
}

func (s *stream) appendMessageLocked(data *[]byte, size int) {
	if s.readCount > len(s.messages)/2 {
		s.messages = slices.Delete(s.messages, 0, s.readCount)
		s.deliveredCount, s.readCount = s.deliveredCount-s.readCount, 0
	}
	s.messages = append(s.messages, message{data: data})
	s.unsentSize += size
	s.shard.submitCommand(s.flow, size)
}

func (s *stream) writeMessage(data []byte) error {
	buffer := copyToBuffer(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.unsentSize > maxBufferedAmount && !s.isWriteClosed {
		s.writable.Wait()
	}
	if s.isWriteClosed {
		return net.ErrClosed
	}
	s.appendMessageLocked(buffer, len(data))
	return nil
}

// readMessage returns the next message, whose data the caller releases.
func (s *stream) readMessage() (message, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.readCount == s.deliveredCount && !s.isReadClosed {
		s.readable.Wait()
	}
	if s.isReadClosed {
		return message{}, net.ErrClosed
	}
	next := s.messages[s.readCount]
	if next.data == nil {
		return message{}, io.EOF
	}
	s.readCount++
	return next, nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		// A piece on a subflow waits for the pieces before it, which is no lag.
		isSampled, readableFrom := rand.N(lagSampleInterval) == 0, time.Duration(0)
		if isSampled {
			readableFrom = c.input.shard.readClock()
		}
		next, err := c.input.readMessage()
		if err != nil {
			return 0, err
		}
		c.buffer, c.unread = next.data, *next.data
		if isSampled {
			c.input.internet.recordLag(max(c.input.shard.readClock()-max(next.deliveredAt, readableFrom), 0))
		}
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	if len(c.unread) == 0 {
		releaseBuffer(c.buffer)
	}
	return size, nil
}

func (c *conn) Write(data []byte) (writtenSize int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for part := range slices.Chunk(data, maxMessageSize) {
		if err := c.output.writeMessage(part); err != nil {
			return writtenSize, err
		}
		writtenSize += len(part)
	}
	return writtenSize, nil
}

// Close unblocks Read and Write. What has been written is still sent, and then the remote end reads io.EOF.
func (c *conn) Close() error {
	c.input.mutex.Lock()
	c.input.isReadClosed = true
	c.input.mutex.Unlock()
	c.input.readable.Signal()

	c.output.mutex.Lock()
	defer c.output.mutex.Unlock()
	if !c.output.isWriteClosed {
		c.output.isWriteClosed = true
		c.output.appendMessageLocked(nil, closeMessageSize)
	}
	c.output.writable.Signal()
	return nil
}
