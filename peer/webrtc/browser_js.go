package webrtc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall/js"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
)

const (
	// A browser's send never blocks, so Write waits while more than
	// maxBufferedAmount bytes are queued.
	maxBufferedAmount = 128 << 10
	// A browser cannot pause a sender, so a peer that gets maxQueuedMessages
	// ahead of Read (at most 8 MiB) is disconnected.
	maxQueuedMessages = 512
	// Chromium refuses a page's 501st RTCPeerConnection, and counts a closed one
	// until it is collected. Go holds its reference until a Go collection, which
	// a page that moves no data may never start, so every
	// collectionInterval-th release forces one.
	collectionInterval = 32
)

type platform struct {
	releasedCount atomic.Uint32
	// sendBuffer is the Uint8Array from which send copies each piece. A new array
	// for each would stay alive until a Go collection, which uploading rarely starts.
	sendBuffer js.Value
}

func newPlatform(Config) *platform {
	return &platform{sendBuffer: jsbridge.NewByteArray(make([]byte, maxMessageSize))}
}

// buildConfiguration returns the RTCConfiguration of plan.
func buildConfiguration(plan *connectionPlan) map[string]any {
	servers := []any{}
	for _, server := range plan.listServers() {
		var urls []any
		for _, url := range server.URLs {
			urls = append(urls, url)
		}
		servers = append(servers, map[string]any{"urls": urls, "username": server.Username, "credential": server.Credential})
	}
	configuration := map[string]any{"iceServers": servers}
	if plan.isRelayOnly {
		configuration["iceTransportPolicy"] = "relay"
	}
	return configuration
}

// connection is one RTCPeerConnection with a data channel for the byte stream, and one for datagrams.
// js/wasm has one thread and no preemption, so checking and closing a channel
// needs no lock.
type connection struct {
	route
	platform                *platform
	plan                    *connectionPlan
	peerConnection, channel js.Value
	datagrams               datagramChannel
	// removeHandlers detach and release the event handlers.
	removeHandlers []func()

	opened, gathered, closed chan struct{}
	// isClosedLocally tells Close from the end of the remote stream, after which
	// Read still returns the queued messages.
	isClosedLocally bool
	writable        chan struct{}
	messages        chan []byte
	unread          []byte
}

func (p *platform) newConnection(plan *connectionPlan) (*connection, error) {
	constructor := js.Global().Get("RTCPeerConnection")
	if constructor.Type() != js.TypeFunction {
		return nil, errors.New("this browser has no RTCPeerConnection")
	}
	c := &connection{
		platform: p, plan: plan, opened: make(chan struct{}), gathered: make(chan struct{}), closed: make(chan struct{}),
		writable: make(chan struct{}, 1), messages: make(chan []byte, maxQueuedMessages),
	}
	if err := jsbridge.Try(func() {
		c.peerConnection = constructor.New(buildConfiguration(plan))
		c.channel = c.peerConnection.Call("createDataChannel", channelLabel, map[string]any{"negotiated": true, "id": channelID})
		c.createDatagramChannel()
	}); err != nil {
		return nil, err
	}
	c.channel.Set("binaryType", "arraybuffer")
	c.channel.Set("bufferedAmountLowThreshold", maxBufferedAmount/2)
	c.setHandler(c.channel, "onopen", func(js.Value) { signalOnce(c.opened) })
	c.setHandler(c.channel, "onclose", func(js.Value) { c.shutDown() })
	c.setHandler(c.channel, "onmessage", c.handleMessage)
	c.setHandler(c.channel, "onbufferedamountlow", func(js.Value) {
		select {
		case c.writable <- struct{}{}:
		default:
		}
	})
	// The protocol has only negotiated channels; another could only waste memory.
	c.setHandler(c.peerConnection, "ondatachannel", func(js.Value) { c.shutDown() })
	c.setHandler(c.peerConnection, "onicegatheringstatechange", func(js.Value) {
		if c.peerConnection.Get("iceGatheringState").String() == "complete" {
			signalOnce(c.gathered)
		}
	})
	c.setHandler(c.peerConnection, "onconnectionstatechange", func(js.Value) {
		if c.peerConnection.Get("connectionState").String() == "failed" {
			c.shutDown()
		}
	})
	return c, nil
}

// setHandler sets an event handler, which must not block.
func (c *connection) setHandler(target js.Value, property string, handle func(event js.Value)) {
	callback := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		handle(arguments[0])
		return nil
	})
	target.Set(property, callback)
	c.removeHandlers = append(c.removeHandlers, func() {
		target.Set(property, js.Null())
		callback.Release()
	})
}

func (c *connection) handleMessage(event js.Value) {
	data := event.Get("data")
	if data.Type() != js.TypeObject || data.Get("byteLength").Int() > maxMessageSize {
		c.shutDown()
		return
	}
	select {
	case c.messages <- jsbridge.CopyArrayBuffer(data):
	default:
		c.shutDown()
	}
}

func (c *connection) setRemoteDescription(ctx context.Context, kind descriptionType, sdp string) error {
	_, err := jsbridge.Await(ctx, c.peerConnection, "setRemoteDescription", map[string]any{"type": string(kind), "sdp": sdp})
	return err
}

func (c *connection) createDescription(ctx context.Context, kind descriptionType) (string, error) {
	method := "createOffer"
	if kind == descriptionAnswer {
		method = "createAnswer"
	}
	// setLocalDescription creates the description by itself only from Chromium 80 on.
	description, err := jsbridge.Await(ctx, c.peerConnection, method)
	if err == nil {
		_, err = jsbridge.Await(ctx, c.peerConnection, "setLocalDescription", description)
	}
	if err != nil {
		return "", err
	}
	return c.plan.waitForCandidates(c.gathered, c.closed, func() string {
		return c.peerConnection.Get("localDescription").Get("sdp").String()
	})
}

func (c *connection) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 {
		select {
		case c.unread = <-c.messages:
		case <-c.closed:
			if c.isClosedLocally {
				return 0, errClosed
			}
			if len(c.messages) == 0 {
				return 0, io.EOF
			}
		}
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

func (c *connection) Write(data []byte) (writtenSize int, err error) {
	for piece := range slices.Chunk(data, maxMessageSize) {
		for !isClosed(c.closed) && c.channel.Get("bufferedAmount").Int() > maxBufferedAmount {
			select {
			case <-c.writable:
			case <-c.closed:
			}
		}
		if isClosed(c.closed) {
			return writtenSize, errClosed
		}
		message := c.platform.sendBuffer.Call("subarray", 0, js.CopyBytesToJS(c.platform.sendBuffer, piece))
		if err := jsbridge.Try(func() { c.channel.Call("send", message) }); err != nil {
			return writtenSize, fmt.Errorf("WebRTC: %w", err)
		}
		writtenSize += len(piece)
	}
	return writtenSize, nil
}

// Close unblocks Read and Write, and releases the connection in the background.
func (c *connection) Close() error {
	c.isClosedLocally = true
	c.shutDown()
	return nil
}

func (c *connection) shutDown() {
	if isClosed(c.closed) {
		return
	}
	close(c.closed)
	for _, removeHandler := range c.removeHandlers {
		removeHandler()
	}
	go c.release()
}

func (c *connection) release() {
	// Closing the channel first sends its queued messages, and then ends the
	// remote stream. Closing the connection would discard them.
	c.channel.Call("close")
	for deadline := time.Now().Add(lingerTimeout); isClosed(c.opened) && c.channel.Get("readyState").String() != "closed" && time.Now().Before(deadline); {
		time.Sleep(lingerPollInterval)
	}
	c.peerConnection.Call("close")
	if c.platform.releasedCount.Add(1)%collectionInterval == 0 {
		runtime.GC()
	}
}

func signalOnce(event chan struct{}) {
	if !isClosed(event) {
		close(event)
	}
}
