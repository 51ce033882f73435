package webrtc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/peer"
)

// reportedFailureCount is the number of consecutive attempts after whose failure ErrNoRoute is reported.
const reportedFailureCount = 5

var (
	// ErrNoRelay reports that a connection has no address from its TURN servers.
	ErrNoRelay = errors.New("no TURN server granted an address")
	// ErrNoRoute reports that several consecutive viewers could not be reached.
	ErrNoRoute = errors.New("the last attempts to connect to other viewers have all failed: a NAT or a firewall blocks them")
)

// attempt is a connection that closes when the context of the attempt ends.
type attempt struct {
	*connection
	transport     *Transport
	detachContext func() bool
}

func (t *Transport) startAttempt(ctx context.Context) (*attempt, error) {
	servers, err := t.loadServers(ctx)
	if err != nil {
		return nil, fmt.Errorf("WebRTC: %w", err)
	}
	plan := t.config.Network.planConnection(servers, t.config.RelayOnly, time.Now())
	if err := t.platform.selectRelay(ctx, plan); err != nil {
		t.reportProblem(fmt.Errorf("%w: %w", ErrNoRelay, err))
	}
	connection, err := t.platform.newConnection(plan)
	if err != nil {
		return nil, fmt.Errorf("WebRTC: create connection: %w", err)
	}
	return &attempt{connection, t, context.AfterFunc(ctx, func() { connection.Close() })}, nil
}

func (a *attempt) createPayload(ctx context.Context, kind descriptionType) ([]byte, error) {
	sdp, err := a.createDescription(ctx, kind)
	if err != nil && !errors.Is(err, ErrNoCandidate) {
		return nil, err
	}
	candidates := parseCandidates(sdp)
	if a.plan.turnServers != nil && countCandidates(candidates, typeRelay, anyFamily) == 0 {
		a.transport.platform.forgetRelay()
		a.transport.reportProblem(fmt.Errorf("%w; it is unreachable, or its credentials have expired", ErrNoRelay))
	}
	if err != nil {
		a.transport.reportProblem(err)
		return nil, err
	}
	a.recordCandidates(candidates)
	a.transport.config.Network.recordCandidates(a.plan, candidates, time.Now())
	return compressDescription(sdp, predictCandidates(a.plan.mappings, candidates)...)
}

func (a *attempt) applyPayload(ctx context.Context, kind descriptionType, payload []byte) error {
	sdp, err := expandDescription(payload)
	if err != nil {
		return err
	}
	a.recordCandidates(parseCandidates(sdp))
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
	err := errConnectionFailed
	if !a.detachContext() {
		err = context.Cause(ctx)
	} else if isClosed(a.opened) {
		a.transport.config.Network.recordSuccess()
		a.followRoute()
		return a.connection, nil
	}
	if a.transport.config.Network.recordFailure(a.plan, time.Now()) == reportedFailureCount {
		a.transport.reportProblem(ErrNoRoute)
	}
	return nil, a.abort("connect", err)
}
