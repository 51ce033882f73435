package internet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// After signalling, ICE, DTLS and SCTP take setUpRoundTripCount round trips plus setUpDelay.
	setUpRoundTripCount = 4
	setUpDelay          = 200 * time.Millisecond
	// failureTimeout is the time after which both ends know that they cannot connect.
	failureTimeout = 5 * time.Second
	// An offer and its answer are the ID of their attempt.
	payloadSize = 8
)

var errUnreachable = errors.New("the NATs of the two viewers do not let them connect")

// attempt is an offer that has yet to become a connection.
type attempt struct {
	downloader *Host
	// answer is nil until the offer is answered.
	answer atomic.Pointer[answer]
}

// answer is the uploader's side of an attempt.
type answer struct {
	uploader *Host
	ctx      context.Context
	// conns passes the uploader's end of the connection. It is unbuffered, so that both sides
	// have a connection or neither has.
	conns chan *conn
}

// Kind implements peer.Transport.
func (*Host) Kind() peer.TransportKind { return peer.TransportWebRTC }

// Offer implements peer.Transport. Two hosts may have any number of connections, each with its
// own congestion window.
func (h *Host) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	id, pending := h.internet.lastAttemptID.Add(1), &attempt{downloader: h}
	h.internet.attempts.Store(id, pending)
	context.AfterFunc(ctx, func() { h.internet.attempts.Delete(id) })
	return binary.LittleEndian.AppendUint64(nil, id), func([]byte) (peer.Conn, error) {
		answered := pending.answer.Load()
		if answered == nil {
			return nil, waitForFailure(ctx)
		}
		return h.connect(ctx, answered)
	}, nil
}

func (h *Host) connect(ctx context.Context, answered *answer) (peer.Conn, error) {
	if !CanConnect(h.internet.seed, h.Profile, answered.uploader.Profile) {
		return nil, waitForFailure(ctx)
	}
	roundTrip := ComputeRoundTrip(h.internet.settings, h.Profile, answered.uploader.Profile)
	if err := sleep.For(ctx, setUpRoundTripCount*roundTrip+setUpDelay); err != nil {
		return nil, err
	}
	downloaderConn, uploaderConn := newConnection(h, answered.uploader)
	select {
	case answered.conns <- uploaderConn:
		return downloaderConn, nil
	case <-answered.ctx.Done():
		return nil, waitForFailure(ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Answer implements peer.Transport.
func (h *Host) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	if len(offer) != payloadSize {
		return nil, nil, fmt.Errorf("the offer has %d bytes, expected %d", len(offer), payloadSize)
	}
	answered := &answer{uploader: h, ctx: ctx, conns: make(chan *conn)}
	// The uploader cannot tell an offer that was withdrawn from one that cannot connect.
	canConnect := false
	if value, isPending := h.internet.attempts.LoadAndDelete(binary.LittleEndian.Uint64(offer)); isPending {
		pending := value.(*attempt)
		pending.answer.Store(answered)
		canConnect = CanConnect(h.internet.seed, pending.downloader.Profile, h.Profile)
	}
	return offer, func() (peer.Conn, error) {
		if !canConnect {
			return nil, waitForFailure(ctx)
		}
		select {
		case connected := <-answered.conns:
			return connected, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}, nil
}

func waitForFailure(ctx context.Context) error {
	if err := sleep.For(ctx, failureTimeout); err != nil {
		return err
	}
	return errUnreachable
}
