package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

// renewingTransport implements peer.Transport with the ICE servers that a CoreSwarm
// returns at the time of each connection, because TURN credentials expire.
type renewingTransport struct {
	swarm js.Value
	// Invariant: current is nil, or was created with servers.
	current *webrtc.Transport
	servers []webrtc.ICEServer
}

func newPageTransport(swarm js.Value) *renewingTransport { return &renewingTransport{swarm: swarm} }

func (*renewingTransport) Kind() peer.TransportKind { return peer.TransportWebRTC }

func (t *renewingTransport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	transport, err := t.renew(ctx)
	if err != nil {
		return nil, nil, err
	}
	offer, connect, err := transport.Offer(ctx)
	if errors.Is(err, webrtc.ErrNoCandidate) {
		t.reportError(err)
	}
	return offer, connect, err
}

func (t *renewingTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	transport, err := t.renew(ctx)
	if err != nil {
		return nil, nil, err
	}
	return transport.Answer(ctx, offer)
}

// validate tells the page if WebRTC is missing, or rejects its ICE servers.
func (t *renewingTransport) validate() {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if transport, err := t.renew(ctx); err == nil {
		t.reportError(transport.Validate())
	}
}

// renew returns the transport for the page's current servers. It reports a failure to the page.
func (t *renewingTransport) renew(ctx context.Context) (*webrtc.Transport, error) {
	array, err := jsbridge.Await(ctx, t.swarm, "getIceServers")
	if err != nil {
		err = fmt.Errorf("get the ICE servers: %w", err)
		if ctx.Err() == nil {
			t.reportError(err)
		}
		return nil, err
	}
	servers := convertArray(array, func(server js.Value) webrtc.ICEServer {
		return webrtc.ICEServer{
			URLs:     convertArray(server.Get("urls"), js.Value.String),
			Username: server.Get("username").String(), Credential: server.Get("credential").String(),
		}
	})
	if t.current == nil || !reflect.DeepEqual(servers, t.servers) {
		t.current, t.servers = webrtc.New(webrtc.Config{RelayOnly: t.swarm.Get("relayOnly").Bool(), ICEServers: servers}), servers
	}
	return t.current, nil
}

func (t *renewingTransport) reportError(err error) {
	if err != nil {
		t.swarm.Call("reportError", map[string]any{"code": "webrtc_unavailable", "message": err.Error()})
	}
}
