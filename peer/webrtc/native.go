//go:build !js

package webrtc

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pion/datachannel"
	pion "github.com/pion/webrtc/v4"
)

// connection is one PeerConnection with a data channel for the byte stream, and one for datagrams.
type connection struct {
	route
	plan           *connectionPlan
	peerConnection *pion.PeerConnection
	channel        *pion.DataChannel
	datagrams      datagramChannel
	opened, closed chan struct{}

	// mutex orders the opening of the channel with Close.
	mutex sync.Mutex
	// stream is set before opened is closed, and never after closed is.
	stream datachannel.ReadWriteCloserDeadliner

	// unread is the part of message that Read has not returned.
	message [maxMessageSize]byte
	unread  []byte
}

func (p *platform) newConnection(plan *connectionPlan) (*connection, error) {
	peerConnection, err := p.newPeerConnection(plan)
	if err != nil {
		return nil, err
	}
	channel, err := peerConnection.CreateDataChannel(channelLabel, &pion.DataChannelInit{Negotiated: new(true), ID: new(uint16(channelID))})
	if err != nil {
		peerConnection.Close()
		return nil, err
	}
	c := &connection{plan: plan, peerConnection: peerConnection, channel: channel, opened: make(chan struct{}), closed: make(chan struct{})}
	if err := c.createDatagramChannel(); err != nil {
		peerConnection.Close()
		return nil, err
	}
	channel.OnOpen(c.handleOpen)
	// The protocol has only negotiated channels; another could only waste memory.
	peerConnection.OnDataChannel(func(*pion.DataChannel) { c.Close() })
	peerConnection.OnConnectionStateChange(func(state pion.PeerConnectionState) {
		// When the other end ends DTLS, pion closes the connection without a failed state. An open
		// channel reports that after its last message, but one that has not opened never would.
		isClosedEarly := state == pion.PeerConnectionStateClosed && !isClosed(c.opened)
		if state == pion.PeerConnectionStateFailed || isClosedEarly {
			c.Close()
		}
	})
	return c, nil
}

func (c *connection) handleOpen() {
	stream, err := c.channel.DetachWithDeadline()
	if err != nil {
		c.Close()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isClosed(c.closed) {
		c.stream = stream
		close(c.opened)
	}
}

func (c *connection) setRemoteDescription(_ context.Context, kind descriptionType, sdp string) error {
	return c.peerConnection.SetRemoteDescription(pion.SessionDescription{Type: pion.NewSDPType(string(kind)), SDP: sdp})
}

func (c *connection) createDescription(_ context.Context, kind descriptionType) (string, error) {
	var description pion.SessionDescription
	var err error
	if kind == descriptionOffer {
		description, err = c.peerConnection.CreateOffer(nil)
	} else {
		description, err = c.peerConnection.CreateAnswer(nil)
	}
	if err != nil {
		return "", err
	}
	gathered := pion.GatheringCompletePromise(c.peerConnection)
	if err := c.peerConnection.SetLocalDescription(description); err != nil {
		return "", err
	}
	return c.plan.waitForCandidates(gathered, c.closed, func() string { return c.peerConnection.LocalDescription().SDP })
}

func (c *connection) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 {
		if isClosed(c.closed) {
			return 0, errClosed
		}
		size, err := c.stream.Read(c.message[:])
		if err != nil {
			return 0, err
		}
		c.unread = c.message[:size]
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

func (c *connection) Write(data []byte) (writtenSize int, err error) {
	for piece := range slices.Chunk(data, maxMessageSize) {
		if isClosed(c.closed) {
			return writtenSize, errClosed
		}
		if _, err := c.stream.Write(piece); err != nil {
			return writtenSize, fmt.Errorf("WebRTC: %w", err)
		}
		writtenSize += len(piece)
	}
	return writtenSize, nil
}

// Close unblocks Read and Write, and releases the connection in the background.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isClosed(c.closed) {
		return nil
	}
	close(c.closed)
	go c.release()
	if c.stream == nil {
		return nil
	}
	if err := c.stream.SetReadDeadline(time.Now()); err != nil {
		return err
	}
	return c.stream.SetWriteDeadline(time.Now())
}

func (c *connection) release() {
	for deadline := time.Now().Add(lingerTimeout); c.channel.BufferedAmount() > 0 && time.Now().Before(deadline); {
		time.Sleep(lingerPollInterval)
	}
	c.peerConnection.Close()
}
