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
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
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
type ICEServer = protocol.ICEServer

// Config configures a Transport. The zero value uses the ICE servers that the gateways name.
type Config struct {
	// ICEServers take precedence over the gateways' servers of the same kind, STUN or TURN.
	ICEServers []ICEServer
	// LoadICEServers, if set, replaces ICEServers. It is called before each connection, so that it can
	// renew TURN credentials, and may be called concurrently. Its error fails the connection.
	LoadICEServers func(context.Context) ([]ICEServer, error)
	// RelayOnly sends everything through TURN, which hides the viewer's address from peers.
	RelayOnly bool
	// Network defaults to one for this Transport alone.
	Network *Network
	// ReportProblem, if set, receives errors that wrap ErrSTUNUnreachable, ErrNoRelay, ErrNoCandidate or ErrNoRoute.
	ReportProblem func(error)

	// Scope applies to native programs. A browser chooses its own addresses.
	Scope Scope
	// ServiceAddresses are host:port addresses of the gateways. A native program with many
	// interfaces offers first the address from which it reaches them.
	ServiceAddresses []string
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
type Transport struct {
	config   Config
	platform *platform
	// serviceServers is nil before the first call of UseService.
	serviceServers atomic.Pointer[serverSet]
}

// New returns a Transport. It does not check config; Validate does.
func New(config Config) *Transport {
	if config.Network == nil {
		config.Network = new(Network)
	}
	return &Transport{config: config, platform: newPlatform(config)}
}

// loadServers returns the service's servers also with an error.
func (t *Transport) loadServers(ctx context.Context) (servers serverChoice, err error) {
	own := t.config.ICEServers
	if t.config.LoadICEServers != nil {
		own, err = t.config.LoadICEServers(ctx)
	}
	servers.own = splitServers(own)
	if service := t.serviceServers.Load(); service != nil {
		servers.service = *service
	}
	return servers, err
}

func (t *Transport) reportProblem(err error) {
	if t.config.ReportProblem != nil {
		t.config.ReportProblem(err)
	}
}

// Validate returns an error if the configuration is invalid or the browser has no
// WebRTC. It contacts no server. In a browser it starts the WebRTC stack, which
// would delay the first frame.
func (t *Transport) Validate() error {
	servers, err := t.loadServers(context.Background())
	if err != nil {
		return err
	}
	probe, err := t.platform.newConnection(&connectionPlan{serverSet: servers.own, isRelayOnly: t.config.RelayOnly})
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

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}
