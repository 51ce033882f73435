package hub

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/protocol"
)

// MaxQueuedBytes limits the data of one connection that its socket has not accepted.
const MaxQueuedBytes = 256 << 10

// finalBit marks the last frame of a message, in the first byte of its header.
const finalBit = 0x80

// Stream is an established TLS connection. No method blocks or calls the hub.
type Stream interface {
	// Send sends or queues data. It returns false if the connection has failed or
	// the queue would exceed MaxQueuedBytes.
	Send(data []byte) bool
	CountQueuedBytes() int
	ReadInputAge() time.Duration
	PrefetchWrite()
	ReleaseLease()
	// SendAndClose ends the connection after a bounded attempt to write its queue and lastData.
	SendAndClose(lastData []byte)
}

// WebSocketScratch is the working memory that all the WebSockets of a hub share,
// under its mutex.
type WebSocketScratch struct {
	input  bytes.Reader
	header [ws.MaxHeaderSize]byte
	output []byte
}

// WebSocket converts between the bytes of a stream and the frames of a viewer
// (RFC 6455). Input is pushed into it, so it needs no goroutine, and between
// messages it holds no buffer. The caller holds the hub's mutex.
type WebSocket struct {
	Stream
	hub     *Hub
	scratch *WebSocketScratch
	// viewer is a value, so that a connection is one range of memory to prefetch.
	viewer viewer
	// partial is the start of a WebSocket frame whose end has not arrived.
	partial []byte
	// fragments is the start of a fragmented message, if fragmented is true.
	fragments []byte
	// heldResponse is nil, or the answer to the upgrade request, which leaves with the first output.
	heldResponse *[]byte
	fragmented   bool
	// closeStatus, unless 0, overrides the status that the cause of the close implies.
	closeStatus ws.StatusCode
}

// Attach makes w the link of a new viewer of h.
func (w *WebSocket) Attach(h *Hub, scratch *WebSocketScratch, connection Stream, isBehindProxy bool) {
	w.Stream, w.hub, w.scratch = connection, h, scratch
	h.addViewer(&w.viewer, w)
	w.viewer.behindProxy = isBehindProxy
}

// SetLocality gives the viewer's address. It must precede the first input.
func (w *WebSocket) SetLocality(lookup locality.Lookup) { w.viewer.locality = lookup }

// StartSealedLogin runs a result of AdmitSealedLogin. It follows SetLocality, and precedes the first input.
// The viewer can do nothing before the sealed reply, so response, unless it is nil, shares that packet.
func (w *WebSocket) StartSealedLogin(admitted *SealedLogin, response []byte) {
	w.heldResponse = &response
	w.hub.sealedLogins.startLogin(&w.viewer, admitted)
}

// takeHeldResponse appends heldResponse to output, at most once.
func (w *WebSocket) takeHeldResponse(output []byte) []byte {
	if w.heldResponse != nil {
		output = append(output, *w.heldResponse...)
		w.heldResponse = nil
	}
	return output
}

// ChargeInput charges the viewer for work of the stream, and reports whether w is still open.
func (w *WebSocket) ChargeInput(cost int) bool { return w.hub.chargeInput(&w.viewer, cost) }

// Disconnect removes the viewer and closes the stream, unless that has happened.
func (w *WebSocket) Disconnect(cause CloseCause) { w.hub.removeViewer(&w.viewer, cause) }

// IsClosed reports whether the viewer has been removed.
func (w *WebSocket) IsClosed() bool { return w.viewer.closed }

// IsPinged reports whether the viewer has sent nothing since the last Ping.
func (w *WebSocket) IsPinged() bool { return w.viewer.pinged }

// IsHubCongested is Hub.IsCongested for a caller that holds the mutex.
func (w *WebSocket) IsHubCongested() bool { return w.hub.now < w.hub.prober.congestedUntil }

// PrefetchAccount requests the memory, outside w, that ReceiveBytes will read.
func (w *WebSocket) PrefetchAccount() { prefetch.Value(w.viewer.account) }

// ReceiveBytes handles the next bytes of the stream. It modifies data and does not retain it.
func (w *WebSocket) ReceiveBytes(data []byte) {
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
func (w *WebSocket) consumeFrame(data []byte) (int, *protocol.Error) {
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

func (w *WebSocket) handlePayload(header ws.Header, payload []byte) {
	switch {
	case header.OpCode == ws.OpClose:
		w.closeStatus = findCloseReply(payload)
		w.hub.removeViewer(&w.viewer, CauseDisconnected)
	case header.OpCode == ws.OpPing:
		if w.hub.chargeInput(&w.viewer, budget.ReplyCost) && !w.writeMessage(ws.OpPong, payload) {
			w.hub.removeViewer(&w.viewer, CauseWriteFailed)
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
func (w *WebSocket) writeMessage(operation ws.OpCode, payload []byte) bool {
	const length16 = 126
	if len(payload) > math.MaxUint16 {
		return false
	}
	output := append(w.takeHeldResponse(w.scratch.output[:0]), finalBit|byte(operation), byte(min(len(payload), length16)))
	if len(payload) >= length16 {
		output = binary.BigEndian.AppendUint16(output, uint16(len(payload)))
	}
	w.scratch.output = append(output, payload...)
	return w.Send(w.scratch.output)
}

// sendKeepAlive sends a pong, which needs no reply (RFC 6455, section 5.5.3).
func (w *WebSocket) sendKeepAlive() bool { return w.writeMessage(ws.OpPong, nil) }

func (w *WebSocket) sendProbe() bool { return w.writeMessage(ws.OpPing, nil) }

func (w *WebSocket) sendFrame(frame []byte) bool { return w.writeMessage(ws.OpBinary, frame) }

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
	CauseDisconnected: ws.StatusNormalClosure, causeRefused: ws.StatusPolicyViolation, causeIdle: ws.StatusPolicyViolation,
	CauseWriteFailed: ws.StatusPolicyViolation, causeShutdown: ws.StatusGoingAway,
}

func (w *WebSocket) close(cause CloseCause) {
	status := cmp.Or(w.closeStatus, closeStatuses[cause], ws.StatusPolicyViolation)
	output := append(w.takeHeldResponse(nil), finalBit|byte(ws.OpClose), 2)
	w.SendAndClose(binary.BigEndian.AppendUint16(output, uint16(status)))
}
