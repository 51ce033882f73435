package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

// ParseICEServers decodes a JSON array of RTCIceServer objects, as TURN providers issue them.
func ParseICEServers(data []byte) (servers []webrtc.ICEServer, err error) {
	var entries []struct {
		URLs                 json.RawMessage
		Username, Credential string
	}
	if err := json.Unmarshal(manifest.TrimByteOrderMark(data), &entries); err != nil {
		return nil, fmt.Errorf(`ICE servers are not of the form [{"urls": [...], "username": "...", "credential": "..."}]: %w`, err)
	}
	for index, entry := range entries {
		server := webrtc.ICEServer{URLs: []string{""}, Username: entry.Username, Credential: entry.Credential}
		if json.Unmarshal(entry.URLs, &server.URLs[0]) != nil && json.Unmarshal(entry.URLs, &server.URLs) != nil {
			return nil, fmt.Errorf("urls of ICE server %d is neither a string nor an array of strings", index)
		}
		servers = append(servers, server)
	}
	return servers, nil
}

// renewingTransport is a WebRTC transport whose TURN credentials can change.
type renewingTransport struct {
	loadServers func() ([]webrtc.ICEServer, error)
	logger      *slog.Logger
	warnings    rate.Sometimes

	mutex   sync.Mutex
	config  webrtc.Config
	current *webrtc.Transport
}

// NewTransport returns a WebRTC transport that calls loadServers for config.ICEServers
// before each connection. It logs a warning when no TURN server grants an address.
func NewTransport(config webrtc.Config, loadServers func() ([]webrtc.ICEServer, error), logger *slog.Logger) (peer.Transport, error) {
	transport := &renewingTransport{loadServers: loadServers, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}, config: config}
	return transport, transport.renewLocked()
}

func (t *renewingTransport) renewLocked() (err error) {
	config := t.config
	if config.ICEServers, err = t.loadServers(); err != nil || t.current != nil && reflect.DeepEqual(config, t.config) {
		return err
	}
	renewed := webrtc.New(config)
	if err = renewed.Validate(); err == nil {
		t.config, t.current = config, renewed
	}
	return err
}

// startAttempt returns the transport for one connection, and a function that checks its description.
func (t *renewingTransport) startAttempt() (*webrtc.Transport, func(description []byte, err error)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.renewLocked(); err != nil {
		t.warnings.Do(func() { t.logger.Warn("the previous ICE servers stay in use", "error", err) })
	}
	hasTURN := slices.ContainsFunc(t.config.ICEServers, func(server webrtc.ICEServer) bool {
		return slices.ContainsFunc(server.URLs, func(url string) bool { return strings.HasPrefix(url, "turn") })
	})
	return t.current, func(description []byte, err error) {
		if hasTURN && (errors.Is(err, webrtc.ErrNoCandidate) || err == nil && !webrtc.HasRelayCandidate(description)) {
			t.warnings.Do(func() {
				t.logger.Warn("no TURN server granted an address; it is unreachable, or its credentials have expired")
			})
		}
	}
}

func (*renewingTransport) Kind() peer.TransportKind { return peer.TransportWebRTC }

func (t *renewingTransport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	transport, checkDescription := t.startAttempt()
	offer, connect, err := transport.Offer(ctx)
	checkDescription(offer, err)
	return offer, connect, err
}

func (t *renewingTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	transport, checkDescription := t.startAttempt()
	answer, accept, err := transport.Answer(ctx, offer)
	checkDescription(answer, err)
	return answer, accept, err
}
