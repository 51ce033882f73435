package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/protocol"
)

// maxQueuedBytes limits the data of one connection that its socket has not accepted.
const maxQueuedBytes = 256 << 10

// finalBit marks the last frame of a message, in the first byte of its header.
const finalBit = 0x80

// stream is an established TLS connection. No method blocks or calls the hub.
type stream interface {
	// write sends or queues data. It returns false if the connection has failed or
	// the queue would exceed maxQueuedBytes.
	write(data []byte) bool
	countQueuedBytes() int
	readInputAge() time.Duration
	prefetchWrite()
	endAnonymity()
	// close ends the connection after a bounded attempt to write its queue and lastData.
	close(lastData []byte)
}

// webSocketScratch is the working memory that all the WebSockets of a hub share,
// under its mutex.
type webSocketScratch struct {
	input  bytes.Reader
	header [ws.MaxHeaderSize]byte
	output []byte
}

// webSocket converts between the bytes of a stream and the frames of a viewer
// (RFC 6455). Input is pushed into it, so it needs no goroutine, and between
// messages it holds no buffer. The caller holds the hub's mutex.
type webSocket struct {
	stream
	hub     *hub
	scratch *webSocketScratch
	// viewer is a value, so that a connection is one range of memory to prefetch.
	viewer viewer
	// partial is the start of a WebSocket frame whose end has not arrived.
	partial []byte
	// fragments is the start of a fragmented message, if fragmented is true.
	fragments  []byte
	fragmented bool
	// closeStatus, unless 0, overrides the status that the cause of the close implies.
	closeStatus ws.StatusCode
	// response is the answer to the upgrade request until the first output carries it.
	response []byte
}

// attach makes w the link of a new viewer of h.
func (w *webSocket) attach(h *hub, scratch *webSocketScratch, connection stream) {
	w.stream, w.hub, w.scratch = connection, h, scratch
	h.addViewer(&w.viewer, w)
}

// receiveUpgrade handles what arrived with the upgrade request.
func (w *webSocket) receiveUpgrade(start upgrade) {
	if w.response = start.response; len(start.frame) > 0 && w.hub.chargeInput(&w.viewer, len(start.frame)) {
		w.viewer.earlyLogin = start.login
		w.hub.receiveFrame(&w.viewer, start.frame)
		w.hub.outbox.writeCompleteOutput(&w.viewer)
	}
	w.receiveBytes(start.input)
}

// receiveBytes handles the next bytes of the stream. It modifies data and does not retain it.
func (w *webSocket) receiveBytes(data []byte) {
	buffered := w.partial != nil
	if buffered {
		data = append(w.partial, data...)
	}
	for len(data) > 0 && w.hub.chargeInput(&w.viewer, budget.ParseCost) {
		size, refusal := w.consumeFrame(data)
		if refusal != nil {
			w.hub.rejectViewer(&w.viewer, 0, refusal)
		}
		if size == 0 {
			break
		}
		data, buffered = data[size:], false
	}
	switch {
	case len(data) == 0 || w.viewer.closed:
		w.partial = nil
	case buffered:
		w.partial = data
	default:
		w.partial = bytes.Clone(data)
	}
}

// consumeFrame handles the WebSocket frame at the start of data and returns its
// size, or 0 if it is incomplete or invalid.
func (w *webSocket) consumeFrame(data []byte) (int, *protocol.Error) {
	input := &w.scratch.input
	input.Reset(data)
	header, err := ws.ReadHeaderBuffer(input, w.scratch.header[:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, nil
	}
	if err == nil {
		state := ws.StateServerSide
		if w.fragmented {
			state |= ws.StateFragmented
		}
		err = ws.CheckHeader(header, state)
	}
	switch {
	case err != nil:
		w.closeStatus = ws.StatusProtocolError
		return 0, protocol.Errorf(protocol.CodeMalformed, "WebSocket frame: %v", err)
	case header.OpCode == ws.OpText:
		w.closeStatus = ws.StatusUnsupportedData
		return 0, protocol.Errorf(protocol.CodeMalformed, "WebSocket message is text, expected binary")
	case header.OpCode.IsData() && header.Length > int64(protocol.MaxFrameSize-len(w.fragments)):
		w.closeStatus = ws.StatusMessageTooBig
		return 0, protocol.Errorf(protocol.CodeTooLarge, "frame has at least %d bytes, maximum %d",
			uint64(header.Length)+uint64(len(w.fragments)), protocol.MaxFrameSize)
	case header.Length > int64(input.Len()):
		return 0, nil
	}
	start := len(data) - input.Len()
	payload := data[start : start+int(header.Length)]
	ws.Cipher(payload, header.Mask, 0)
	w.handlePayload(header, payload)
	return start + len(payload), nil
}

func (w *webSocket) handlePayload(header ws.Header, payload []byte) {
	switch {
	case header.OpCode == ws.OpClose:
		w.closeStatus = findCloseReply(payload)
		w.hub.removeViewer(&w.viewer, causeDisconnected)
	case header.OpCode == ws.OpPing:
		if w.hub.chargeInput(&w.viewer, budget.ReplyCost) && !w.writeMessage(ws.OpPong, payload) {
			w.hub.removeViewer(&w.viewer, causeWriteFailed)
		}
	case header.OpCode == ws.OpPong:
		w.hub.prober.receiveProbeReply(&w.viewer)
	case !header.Fin:
		w.fragments, w.fragmented = append(w.fragments, payload...), true
	default:
		if w.fragmented {
			payload = append(w.fragments, payload...)
			w.fragments, w.fragmented = nil, false
		}
		w.hub.receiveFrame(&w.viewer, payload)
	}
}

// writeMessage writes header and payload together, so that they share one TLS
// record and one system call. It fails for a payload of 64 KiB or more.
func (w *webSocket) writeMessage(operation ws.OpCode, payload []byte) bool {
	const length16 = 126
	if len(payload) > math.MaxUint16 {
		return false
	}
	output := append(append(w.scratch.output[:0], w.response...), finalBit|byte(operation), byte(min(len(payload), length16)))
	if len(payload) >= length16 {
		output = binary.BigEndian.AppendUint16(output, uint16(len(payload)))
	}
	w.scratch.output, w.response = append(output, payload...), nil
	return w.write(w.scratch.output)
}

// sendKeepAlive sends a pong, which needs no reply (RFC 6455, section 5.5.3).
func (w *webSocket) sendKeepAlive() bool { return w.writeMessage(ws.OpPong, nil) }

func (w *webSocket) sendProbe() bool { return w.writeMessage(ws.OpPing, nil) }

func (w *webSocket) sendFrame(frame []byte) bool { return w.writeMessage(ws.OpBinary, frame) }

// findCloseReply returns the status that answers the payload of a close frame.
func findCloseReply(payload []byte) ws.StatusCode {
	if len(payload) == 0 {
		return ws.StatusNormalClosure
	}
	status, reason := ws.ParseCloseFrameData(payload)
	switch err := ws.CheckCloseFrameData(status, reason); {
	case errors.Is(err, ws.ErrProtocolInvalidUTF8):
		return ws.StatusInvalidFramePayloadData
	case err != nil:
		return ws.StatusProtocolError
	}
	return status
}

var closeStatuses = [closeCauseCount]ws.StatusCode{
	causeDisconnected: ws.StatusNormalClosure, causeRefused: ws.StatusPolicyViolation, causeIdle: ws.StatusPolicyViolation,
	causeWriteFailed: ws.StatusPolicyViolation, causeShutdown: ws.StatusGoingAway,
}

func (w *webSocket) close(cause closeCause) {
	status := cmp.Or(w.closeStatus, closeStatuses[cause], ws.StatusPolicyViolation)
	w.stream.close(binary.BigEndian.AppendUint16(append(w.response, finalBit|byte(ws.OpClose), 2), uint16(status)))
}
