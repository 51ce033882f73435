//go:build !js

package webrtc

import (
	"io"
	"slices"

	pion "github.com/pion/webrtc/v4"
)

type datagramChannel struct {
	// pion's Write blocks while the association has unsent bytes, so datagrams wait in unsent.
	unsent, received datagramQueue
}

func (c *connection) createDatagramChannel() error {
	channel, err := c.peerConnection.CreateDataChannel(datagramChannelLabel, &pion.DataChannelInit{
		Negotiated: new(true), ID: new(uint16(datagramChannelID)), Ordered: new(false), MaxRetransmits: new(uint16(0)),
	})
	if err != nil {
		return err
	}
	c.datagrams = datagramChannel{make(datagramQueue, maxQueuedDatagrams), make(datagramQueue, maxQueuedDatagrams)}
	channel.OnOpen(func() {
		stream, err := channel.Detach()
		if err != nil {
			c.Close()
			return
		}
		go c.writeDatagrams(stream)
		go c.readDatagrams(stream)
	})
	return nil
}

// SendDatagram implements peer.DatagramConn.
func (c *connection) SendDatagram(datagram []byte) { c.datagrams.unsent.addDatagram(datagram) }

func (c *connection) writeDatagrams(stream io.Writer) {
	for {
		select {
		case datagram := <-c.datagrams.unsent:
			if _, err := stream.Write(datagram); err != nil {
				return
			}
		case <-c.closed:
			return
		}
	}
}

// readDatagrams runs until the association ends, or until a message exceeds maxDatagramSize.
func (c *connection) readDatagrams(stream io.Reader) {
	buffer := make([]byte, maxDatagramSize)
	for {
		size, err := stream.Read(buffer)
		if err != nil {
			return
		}
		c.datagrams.received.addDatagram(slices.Clone(buffer[:size]))
	}
}
