package gateway

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/protocol"
)

// fakeStream records what a webSocket writes.
type fakeStream struct {
	bytes.Buffer
	closed bool
}

func (s *fakeStream) write(data []byte) bool      { s.Write(data); return true }
func (s *fakeStream) countQueuedBytes() int       { return 0 }
func (s *fakeStream) endAnonymity()               {}
func (s *fakeStream) readInputAge() time.Duration { return 0 }
func (s *fakeStream) prefetchWrite()              {}
func (s *fakeStream) close(lastData []byte)       { s.Write(lastData); s.closed = true }

func (s *fakeStream) readFrame(t *testing.T) (ws.OpCode, []byte) {
	header, err := ws.ReadHeader(s)
	if err != nil || header.Length > int64(s.Len()) {
		t.Fatalf("output has an invalid frame with header %+v: %v", header, err)
	}
	return header.OpCode, s.Next(int(header.Length))
}

func encodeClientFrame(operation ws.OpCode, final bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(operation, final, payload)))
}

// feedWebSocket logs in, passes input in pieces of pieceSize, and returns the later output.
func feedWebSocket(f *hubFixture, input []byte, pieceSize int) *fakeStream {
	var connection webSocket
	output := new(fakeStream)
	f.update(func() {
		connection.attach(f.hub, new(webSocketScratch), output)
		connection.receiveBytes(encodeClientFrame(ws.OpBinary, true, buildFrame(newHello("alice"))))
	})
	synctest.Wait()
	output.Reset()
	for piece := range slices.Chunk(bytes.Clone(input), pieceSize) {
		f.update(func() { connection.receiveBytes(piece) })
		// The I/O layer reuses its buffer.
		clear(piece)
	}
	synctest.Wait()
	return output
}

func TestWebSocketReassemblesMessagesFromAnyPieces(t *testing.T) {
	request := buildFrame(&protocol.Open{Sequence: 7, Chains: make([]protocol.ChainRequest, 8)})
	input := slices.Concat(
		encodeClientFrame(ws.OpBinary, false, request[:3]),
		encodeClientFrame(ws.OpPing, true, []byte("ping")),
		encodeClientFrame(ws.OpContinuation, false, nil),
		encodeClientFrame(ws.OpContinuation, true, request[3:]),
		encodeClientFrame(ws.OpBinary, true, request),
		encodeClientFrame(ws.OpClose, true, nil),
	)
	for _, pieceSize := range []int{1, 2, 7, 100, len(input)} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			output := feedWebSocket(f, input, pieceSize)
			if len(f.submissions) != 2 || !bytes.Equal(f.submissions[0].message, request) || !bytes.Equal(f.submissions[1].message, request) {
				t.Errorf("pieces of %d bytes: submissions = %v, expected the request twice", pieceSize, f.submissions)
			}
			expected := slices.Concat(ws.MustCompileFrame(ws.NewPongFrame([]byte("ping"))), ws.CompiledCloseNormalClosure)
			if !bytes.Equal(output.Bytes(), expected) || !output.closed {
				t.Errorf("pieces of %d bytes: output = %q and closed = %t, expected %q and true", pieceSize, output.Bytes(), output.closed, expected)
			}
		})
	}
}

func TestWebSocketRefusesInvalidFrames(t *testing.T) {
	half := make([]byte, protocol.MaxFrameSize/2+1)
	for name, testCase := range map[string]struct {
		input        []byte
		expectedCode protocol.Code
	}{
		"text":                {encodeClientFrame(ws.OpText, true, []byte("{}")), protocol.CodeMalformed},
		"unmasked":            {ws.MustCompileFrame(ws.NewBinaryFrame(nil)), protocol.CodeMalformed},
		"stray continuation":  {encodeClientFrame(ws.OpContinuation, true, nil), protocol.CodeMalformed},
		"oversized header":    {[]byte{0x82, 0xff, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0}, protocol.CodeTooLarge},
		"oversized fragments": {append(encodeClientFrame(ws.OpBinary, false, half), encodeClientFrame(ws.OpContinuation, true, half)...), protocol.CodeTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			runHubTest(t, func(t *testing.T, f *hubFixture) {
				output := feedWebSocket(f, testCase.input, 1000)
				_, payload := output.readFrame(t)
				refusal := protocol.RawMessage(payload).Decode(&protocol.Pong{})
				if refusal == nil || refusal.Reason != testCase.expectedCode || !output.closed {
					t.Errorf("refusal = %v and closed = %t, expected %v and true", refusal, output.closed, testCase.expectedCode)
				}
			})
		})
	}
}

func TestWebSocketFramesWithoutARequestAreLimited(t *testing.T) {
	for name, frame := range map[string][]byte{
		"ping":          encodeClientFrame(ws.OpPing, true, nil),
		"pong":          encodeClientFrame(ws.OpPong, true, nil),
		"empty message": encodeClientFrame(ws.OpBinary, true, nil),
		"Pong message":  encodeClientFrame(ws.OpBinary, true, buildFrame(&protocol.Pong{})),
		"fragments":     append(encodeClientFrame(ws.OpBinary, false, nil), encodeClientFrame(ws.OpContinuation, true, nil)...),
	} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			if feedWebSocket(f, bytes.Repeat(frame, 1000), 1000).closed {
				t.Errorf("%s: 1,000 frames closed the connection", name)
			}
			output := feedWebSocket(f, bytes.Repeat(frame, 60_000), 1000)
			if pongCount := bytes.Count(output.Bytes(), ws.CompiledPong); pongCount > 1000 || !output.closed {
				t.Errorf("%s: received %d pongs and closed = %t, expected at most 1000 and true", name, pongCount, output.closed)
			}
		})
	}
}

func TestWebSocketRefusesAPayloadBeyondItsLengthField(t *testing.T) {
	if new(webSocket).writeMessage(ws.OpBinary, make([]byte, 1<<16)) {
		t.Error("writeMessage accepted 65,536 bytes")
	}
}

func FuzzWebSocket(f *testing.F) {
	f.Add(encodeClientFrame(ws.OpBinary, true, buildFrame(&protocol.GetBalance{}, &protocol.FindPeers{})), uint8(3))
	f.Add(slices.Concat(encodeClientFrame(ws.OpBinary, false, []byte{1}), encodeClientFrame(ws.OpPing, true, nil)), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, pieceSize uint8) {
		runHubTest(t, func(t *testing.T, fixture *hubFixture) {
			output := feedWebSocket(fixture, input, 1+int(pieceSize))
			for output.Len() > 0 {
				if operation, payload := output.readFrame(t); operation == ws.OpBinary {
					splitFrame(t, payload)
				}
			}
		})
	})
}
