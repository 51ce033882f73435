package webrtc

import (
	"errors"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// gatherTimeout is the wait for all STUN and TURN servers. While the description lacks
	// a candidate from them, the wait continues until maxGatherTime. An allocation takes two
	// round trips, or five over TLS.
	gatherTimeout      = time.Second
	maxGatherTime      = 4 * time.Second
	gatherPollInterval = 50 * time.Millisecond
	// firstCandidateTimeout is longer, since a busy device needs seconds even for its own addresses.
	firstCandidateTimeout = 8 * time.Second
	// serverRetryInterval is how long descriptions do not wait beyond gatherTimeout for
	// servers that failed to answer in maxGatherTime.
	serverRetryInterval = 5 * time.Minute
	// anyCandidate occurs in each candidate of an SDP description, before its type.
	anyCandidate = " typ "
)

// ErrNoCandidate reports that the device has no address to offer to a peer.
var ErrNoCandidate = errors.New("no ICE candidate was found: WebRTC is blocked, or no TURN server answered")

// gatherer decides when a description has enough candidates.
type gatherer struct {
	// expectedCandidate is the text of the most widely reachable type that the servers supply.
	expectedCandidate string
	// failedAt is when maxGatherTime last passed without that type, or nil.
	failedAt atomic.Pointer[time.Time]
}

func newGatherer(servers []ICEServer) *gatherer {
	expected := anyCandidate
	for _, server := range servers {
		for _, url := range server.URLs {
			if expected = anyCandidate + "srflx"; strings.HasPrefix(strings.ToLower(url), "turn") {
				return &gatherer{expectedCandidate: anyCandidate + "relay"}
			}
		}
	}
	return &gatherer{expectedCandidate: expected}
}

// waitForCandidates returns the result of readDescription once gathered is closed or the
// timeouts have passed.
func (g *gatherer) waitForCandidates(gathered, closed <-chan struct{}, readDescription func() string) (string, error) {
	startedAt := time.Now()
	for delay := gatherTimeout; ; delay = gatherPollInterval {
		select {
		case <-gathered:
		case <-time.After(delay):
		case <-closed:
		}
		// Reading the description of a closed connection throws in Firefox.
		if isClosed(closed) {
			return "", errClosed
		}
		isComplete, elapsed := isClosed(gathered), time.Since(startedAt)
		description, failedAt := readDescription(), g.failedAt.Load()
		hasCandidate := strings.Contains(description, anyCandidate)
		switch {
		case strings.Contains(description, g.expectedCandidate), hasCandidate && failedAt != nil && time.Since(*failedAt) < serverRetryInterval:
			return description, nil
		case hasCandidate && (isComplete || elapsed >= maxGatherTime):
			g.failedAt.Store(new(time.Now()))
			return description, nil
		case isComplete || elapsed >= firstCandidateTimeout:
			return "", ErrNoCandidate
		}
	}
}
