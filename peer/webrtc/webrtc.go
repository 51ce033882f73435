// Package webrtc connects peers over WebRTC data channels. Native programs use
// pion, and js/wasm programs use the browser's RTCPeerConnection; the two interoperate.
//
// An offer or answer holds the varying fields of one SDP description, with all its ICE
// candidates, so a pair costs the gateway two messages. The DTLS fingerprint in the description
// ties the connection to the account whose signal carried it.
package webrtc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/peer"
)

const (
	// maxMessageSize is the size of the pieces of a Write. A whole chunk exceeds
	// Chromium's limit, and every browser accepts 16 KiB.
	maxMessageSize = 16 << 10
	// lingerTimeout bounds the time for which a closed connection keeps sending
	// the bytes already written, such as the last payment.
	lingerTimeout      = 2 * time.Second
	lingerPollInterval = 20 * time.Millisecond
	// Both ends create the channel with this ID, which saves the round trip
	// that announces a channel.
	channelID    = 0
	channelLabel = "chunkpay"
)

var (
	errClosed           = errors.New("WebRTC connection is closed")
	errConnectionFailed = errors.New("ICE, DTLS or SCTP failed before the data channel opened")
)

// ICEServer is a STUN or TURN server.
type ICEServer struct {
	// URLs are of the form "stun:host:port" or "turn:host:port?transport=udp".
	URLs []string
	// Username and Credential authenticate to a TURN server.
	Username, Credential string
}

// Config configures a Transport. With the zero value, only peers that can reach
// each other's interface addresses connect.
type Config struct {
	ICEServers []ICEServer
	// RelayOnly sends everything through TURN, which hides the viewer's address from peers.
	RelayOnly bool
	// Scope applies to native programs. A browser chooses its own addresses.
	Scope Scope
}

// Scope selects the addresses that a Transport offers and contacts.
type Scope uint8

// The scopes.
const (
	// ScopeNetwork excludes loopback, so that a remote peer cannot direct
	// packets at this host's local services.
	ScopeNetwork Scope = iota
	// ScopeAll adds loopback, for a cluster that runs on this host.
	ScopeAll
	// ScopeLoopback is IPv4 loopback alone.
	ScopeLoopback
)

// Transport implements peer.Transport.
type Transport struct{ platform *platform }

// New returns a Transport. It does not check config; Validate does.
func New(config Config) *Transport { return &Transport{newPlatform(config)} }

// Validate returns an error if the configuration is invalid or the browser has no
// WebRTC. It contacts no server. In a browser it starts the WebRTC stack, which
// would delay the first frame.
func (t *Transport) Validate() error {
	probe, err := t.platform.newConnection()
	if err != nil {
		return fmt.Errorf("configure WebRTC: %w", err)
	}
	return probe.Close()
}

// Kind implements peer.Transport.
func (*Transport) Kind() peer.TransportKind { return peer.TransportWebRTC }

// Offer implements peer.Transport.
func (t *Transport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	attempt, err := t.startAttempt(ctx)
	if err != nil {
		return nil, nil, err
	}
	offer, err := attempt.createPayload(ctx, descriptionOffer)
	if err != nil {
		return nil, nil, attempt.abort("create offer", err)
	}
	return offer, func(answer []byte) (peer.Conn, error) {
		if err := attempt.applyPayload(ctx, descriptionAnswer, answer); err != nil {
			return nil, attempt.abort("apply answer", err)
		}
		return attempt.complete(ctx)
	}, nil
}

// Answer implements peer.Transport.
func (t *Transport) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	attempt, err := t.startAttempt(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := attempt.applyPayload(ctx, descriptionOffer, offer); err != nil {
		return nil, nil, attempt.abort("apply offer", err)
	}
	answer, err := attempt.createPayload(ctx, descriptionAnswer)
	if err != nil {
		return nil, nil, attempt.abort("create answer", err)
	}
	return answer, func() (peer.Conn, error) { return attempt.complete(ctx) }, nil
}

// descriptionType is the type of an SDP description, as the W3C API spells it.
type descriptionType string

const (
	descriptionOffer  descriptionType = "offer"
	descriptionAnswer descriptionType = "answer"
)

// attempt is a connection that closes when the context of the attempt ends.
type attempt struct {
	*connection
	detachContext func() bool
}

func (t *Transport) startAttempt(ctx context.Context) (*attempt, error) {
	connection, err := t.platform.newConnection()
	if err != nil {
		return nil, fmt.Errorf("WebRTC: create connection: %w", err)
	}
	return &attempt{connection, context.AfterFunc(ctx, func() { connection.Close() })}, nil
}

func (a *attempt) createPayload(ctx context.Context, kind descriptionType) ([]byte, error) {
	sdp, err := a.createDescription(ctx, kind)
	if err != nil {
		return nil, err
	}
	return compressDescription(sdp)
}

func (a *attempt) applyPayload(ctx context.Context, kind descriptionType, payload []byte) error {
	sdp, err := expandDescription(payload)
	if err != nil {
		return err
	}
	return a.setRemoteDescription(ctx, kind, sdp)
}

func (a *attempt) abort(step string, err error) error {
	a.detachContext()
	a.Close()
	return fmt.Errorf("WebRTC: %s: %w", step, err)
}

func (a *attempt) complete(ctx context.Context) (peer.Conn, error) {
	select {
	case <-a.opened:
	case <-a.closed:
	}
	if !a.detachContext() {
		return nil, a.abort("connect", context.Cause(ctx))
	}
	if !isClosed(a.opened) {
		return nil, a.abort("connect", errConnectionFailed)
	}
	return a.connection, nil
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}
