package webrtc

import (
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
)

type datagramChannel struct {
	channel  js.Value
	received datagramQueue
}

// createDatagramChannel panics with the browser's exception, if there is one.
func (c *connection) createDatagramChannel() {
	options := map[string]any{"negotiated": true, "id": datagramChannelID, "ordered": false, "maxRetransmits": 0}
	channel := c.peerConnection.Call("createDataChannel", datagramChannelLabel, options)
	c.datagrams = datagramChannel{channel, make(datagramQueue, maxQueuedDatagrams)}
	channel.Set("binaryType", "arraybuffer")
	c.setHandler(channel, "onmessage", func(event js.Value) {
		if data := event.Get("data"); data.Type() == js.TypeObject && data.Get("byteLength").Int() <= maxDatagramSize {
			c.datagrams.received.addDatagram(jsbridge.CopyArrayBuffer(data))
		}
	})
}

// SendDatagram implements peer.DatagramConn.
func (c *connection) SendDatagram(datagram []byte) {
	channel, buffer := c.datagrams.channel, c.platform.sendBuffer
	if channel.Get("bufferedAmount").Int() < maxQueuedDatagrams*maxDatagramSize {
		// A channel that is not open throws, which loses the datagram.
		_ = jsbridge.Try(func() { channel.Call("send", buffer.Call("subarray", 0, js.CopyBytesToJS(buffer, datagram))) })
	}
}
