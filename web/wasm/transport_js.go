package main

import (
	"context"
	"errors"
	"fmt"
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

// deviceNetwork lets all sessions of the page learn its NAT's kind once.
var deviceNetwork webrtc.Network

// pageTransport is a WebRTC transport with the settings of a CoreSwarm, to which it reports its problems.
type pageTransport struct {
	*webrtc.Transport
	swarm js.Value
	// hasReportedRelay is set by the first ErrNoRelay, which every later connection would repeat.
	hasReportedRelay bool
}

func newPageTransport(swarm js.Value) *pageTransport {
	t := &pageTransport{swarm: swarm}
	t.Transport = webrtc.New(webrtc.Config{
		RelayOnly: swarm.Get("relayOnly").Bool(), Network: &deviceNetwork, LoadICEServers: t.loadServers, ReportProblem: t.reportProblem,
	})
	return t
}

// validate tells the page if WebRTC is missing, or rejects its ICE servers.
func (t *pageTransport) validate() {
	if err := t.Validate(); err != nil && !errors.Is(err, errNoICEServers) {
		t.reportError("webrtc_unavailable", err)
	}
}

var errNoICEServers = errors.New("get the ICE servers")

// loadServers returns the page's current servers. It reports a failure to the page.
func (t *pageTransport) loadServers(ctx context.Context) ([]webrtc.ICEServer, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	array, err := jsbridge.Await(ctx, t.swarm, "getIceServers")
	if err != nil {
		err = fmt.Errorf("%w: %w", errNoICEServers, err)
		if ctx.Err() == nil {
			t.reportError("webrtc_unavailable", err)
		}
		return nil, err
	}
	return convertArray(array, func(server js.Value) webrtc.ICEServer {
		return webrtc.ICEServer{
			URLs:     convertArray(server.Get("urls"), js.Value.String),
			Username: server.Get("username").String(), Credential: server.Get("credential").String(),
		}
	}), nil
}

// reportProblem omits ErrNoRoute, which the page sees in its statistics.
func (t *pageTransport) reportProblem(err error) {
	switch {
	case errors.Is(err, webrtc.ErrNoCandidate):
		t.reportError("webrtc_unavailable", err)
	case errors.Is(err, webrtc.ErrSTUNUnreachable):
		t.reportError("stun_unreachable", err)
	case errors.Is(err, webrtc.ErrNoRelay) && !t.hasReportedRelay:
		t.hasReportedRelay = true
		t.reportError("turn_unreachable", err)
	}
}

func (t *pageTransport) reportError(code string, err error) {
	t.swarm.Call("reportError", map[string]any{"code": code, "message": err.Error()})
}
