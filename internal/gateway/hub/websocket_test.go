package hub

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

// fakeStream records what a WebSocket writes.
type fakeStream struct {
	bytes.Buffer
	closed bool
}

func (s *fakeStream) Send(data []byte) bool        { s.Write(data); return true }
func (s *fakeStream) CountQueuedBytes() int        { return 0 }
func (s *fakeStream) ReleaseLease()                {}
func (s *fakeStream) ReadInputAge() time.Duration  { return 0 }
func (s *fakeStream) PrefetchWrite()               {}
func (s *fakeStream) SendAndClose(lastData []byte) { s.Write(lastData); s.closed = true }

func (s *fakeStream) readFrame(t *testing.T) (ws.OpCode, []byte) {
	header, err := ws.ReadHeader(s)
	if err != nil || header.Length > int64(s.Len()) {
		t.Fatalf("output has an invalid frame with header %+v: %v", header, err)
	}
	return header.OpCode, s.Next(int(header.Length))
}

// feedWebSocket logs in, passes input in pieces of pieceSize, and returns the later output.
func feedWebSocket(f *hubFixture, input []byte, pieceSize int) *fakeStream {
	var connection WebSocket
	output := new(fakeStream)
	f.Update(func() {
		connection.Attach(f.Hub, new(WebSocketScratch), output, false)
		connection.ReceiveBytes(gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(gatewaytest.NewHello("alice"))))
	})
	synctest.Wait()
	output.Reset()
	for piece := range slices.Chunk(bytes.Clone(input), pieceSize) {
		f.Update(func() { connection.ReceiveBytes(piece) })
		// The I/O layer reuses its buffer.
		clear(piece)
	}
	synctest.Wait()
	return output
}

func TestWebSocketReassemblesMessagesFromAnyPieces(t *testing.T) {
	request := gatewaytest.BuildFrame(&protocol.Open{Sequence: 7, Chains: make([]protocol.ChainRequest, 8)})
	input := slices.Concat(
		gatewaytest.EncodeClientFrame(ws.OpBinary, false, request[:3]),
		gatewaytest.EncodeClientFrame(ws.OpPing, true, []byte("ping")),
		gatewaytest.EncodeClientFrame(ws.OpContinuation, false, nil),
		gatewaytest.EncodeClientFrame(ws.OpContinuation, true, request[3:]),
		gatewaytest.EncodeClientFrame(ws.OpBinary, true, request),
		gatewaytest.EncodeClientFrame(ws.OpClose, true, nil),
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
		"text":                {gatewaytest.EncodeClientFrame(ws.OpText, true, []byte("{}")), protocol.CodeMalformed},
		"unmasked":            {ws.MustCompileFrame(ws.NewBinaryFrame(nil)), protocol.CodeMalformed},
		"stray continuation":  {gatewaytest.EncodeClientFrame(ws.OpContinuation, true, nil), protocol.CodeMalformed},
		"oversized header":    {[]byte{0x82, 0xff, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0}, protocol.CodeTooLarge},
		"oversized fragments": {append(gatewaytest.EncodeClientFrame(ws.OpBinary, false, half), gatewaytest.EncodeClientFrame(ws.OpContinuation, true, half)...), protocol.CodeTooLarge},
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
		"ping":          gatewaytest.EncodeClientFrame(ws.OpPing, true, nil),
		"pong":          gatewaytest.EncodeClientFrame(ws.OpPong, true, nil),
		"empty message": gatewaytest.EncodeClientFrame(ws.OpBinary, true, nil),
		"Pong message":  gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(&protocol.Pong{})),
		"fragments":     append(gatewaytest.EncodeClientFrame(ws.OpBinary, false, nil), gatewaytest.EncodeClientFrame(ws.OpContinuation, true, nil)...),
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
	if new(WebSocket).writeMessage(ws.OpBinary, make([]byte, 1<<16)) {
		t.Error("writeMessage accepted 65,536 bytes")
	}
}

func FuzzWebSocket(f *testing.F) {
	f.Add(gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(&protocol.GetBalance{}, &protocol.FindPeers{})), uint8(3))
	f.Add(slices.Concat(gatewaytest.EncodeClientFrame(ws.OpBinary, false, []byte{1}), gatewaytest.EncodeClientFrame(ws.OpPing, true, nil)), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, pieceSize uint8) {
		runHubTest(t, func(t *testing.T, fixture *hubFixture) {
			output := feedWebSocket(fixture, input, 1+int(pieceSize))
			for output.Len() > 0 {
				if operation, payload := output.readFrame(t); operation == ws.OpBinary {
					gatewaytest.SplitFrame(t, payload)
				}
			}
		})
	})
}

func TestCloseStatusNamesTheCause(t *testing.T) {
	encodeClose := func(body string) []byte { return gatewaytest.EncodeClientFrame(ws.OpClose, true, []byte(body)) }
	for name, testCase := range map[string]struct {
		input    []byte
		expected ws.StatusCode
	}{
		"unmasked frame":      {ws.MustCompileFrame(ws.NewBinaryFrame(nil)), ws.StatusProtocolError},
		"text":                {gatewaytest.EncodeClientFrame(ws.OpText, true, nil), ws.StatusUnsupportedData},
		"oversized frame":     {gatewaytest.EncodeClientFrame(ws.OpBinary, true, make([]byte, protocol.MaxFrameSize+1)), ws.StatusMessageTooBig},
		"truncated message":   {gatewaytest.EncodeClientFrame(ws.OpBinary, true, []byte{1}), ws.StatusPolicyViolation},
		"close with 1001":     {encodeClose("\x03\xe9bye"), ws.StatusGoingAway},
		"close with 1005":     {encodeClose("\x03\xed"), ws.StatusProtocolError},
		"close with 1 byte":   {encodeClose("\x03"), ws.StatusProtocolError},
		"close without UTF-8": {encodeClose("\x03\xe8\xff"), ws.StatusInvalidFramePayloadData},
	} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			output := feedWebSocket(f, testCase.input, 1000)
			operation, payload := output.readFrame(t)
			for operation != ws.OpClose {
				operation, payload = output.readFrame(t)
			}
			if status, _ := ws.ParseCloseFrameData(payload); status != testCase.expected {
				t.Errorf("%s: status = %d, expected %d", name, status, testCase.expected)
			}
		})
	}
}
