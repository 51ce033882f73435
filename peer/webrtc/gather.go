package webrtc

import (
	"errors"
	"time"
)

const (
	// settleTime is the pause after which no further candidate is awaited, once the expected ones are there.
	// Gathering may never complete: Chromium on an IPv4-only network repeats its IPv6 request for 40 s.
	settleTime = 100 * time.Millisecond
	// gatherTimeout is the wait for a further address family. While the description has nothing from the
	// servers, the wait continues until maxGatherTime after the first candidate. An allocation takes two
	// round trips, or five over TLS.
	gatherTimeout      = time.Second
	maxGatherTime      = 4 * time.Second
	gatherPollInterval = 50 * time.Millisecond
	// firstCandidateTimeout is longer, since a busy device needs seconds even for its own addresses.
	firstCandidateTimeout = 8 * time.Second
)

// ErrNoCandidate reports that the device has no address to offer to a peer.
var ErrNoCandidate = errors.New("no ICE candidate was found: WebRTC is blocked, or no TURN server answered")

// hasServerCandidate reports whether candidates include the most widely reachable type that the plan expects.
func (p *connectionPlan) hasServerCandidate(candidates []candidate) bool {
	if p.turnServers != nil {
		return countCandidates(candidates, typeRelay, anyFamily) > 0
	}
	return !p.expectsIPv4 && !p.expectsIPv6 || countCandidates(candidates, typeReflexive, anyFamily) > 0
}

// hasEveryFamily reports whether candidates give an address in each family that the plan expects.
func (p *connectionPlan) hasEveryFamily(candidates []candidate) bool {
	lacksIPv4 := p.expectsIPv4 && countCandidates(candidates, typeReflexive, familyIPv4) == 0
	expectsIPv6 := p.expectsIPv6 || p.infersIPv6 && countHiddenHosts(candidates) >= 2
	lacksIPv6 := expectsIPv6 && countCandidates(candidates, typeReflexive, familyIPv6) == 0
	return !lacksIPv4 && !lacksIPv6 && len(predictCandidates(p.mappings, candidates)) == len(p.mappings)
}

// countHiddenHosts counts the multicast DNS names. A browser that hides its addresses has one for each family.
func countHiddenHosts(candidates []candidate) (count int) {
	for _, entry := range candidates {
		if entry.isLocalName {
			count++
		}
	}
	return count
}

// waitForCandidates returns the result of readDescription once it has the candidates that
// the plan expects, gathered is closed, or the timeouts have passed.
func (p *connectionPlan) waitForCandidates(gathered, closed <-chan struct{}, readDescription func() string) (string, error) {
	startedAt, previousCount := time.Now(), 0
	var firstCandidateAt, lastCandidateAt time.Time
	for {
		select {
		case <-gathered:
		case <-time.After(gatherPollInterval):
		case <-closed:
		}
		// Reading the description of a closed connection throws in Firefox.
		if isClosed(closed) {
			return "", errClosed
		}
		isComplete, now := isClosed(gathered), time.Now()
		sdp := readDescription()
		candidates := parseCandidates(sdp)
		isFinal := isComplete || now.Sub(startedAt) >= firstCandidateTimeout
		if len(candidates) == 0 {
			if isFinal {
				return "", ErrNoCandidate
			}
			continue
		}
		if previousCount == 0 {
			firstCandidateAt = now
		}
		if len(candidates) != previousCount {
			previousCount, lastCandidateAt = len(candidates), now
		}
		if isFinal || now.Sub(lastCandidateAt) >= settleTime && now.Sub(firstCandidateAt) >= p.findWaitTime(candidates) {
			return sdp, nil
		}
	}
}

// findWaitTime returns how long after the first candidate a description with candidates waits for more.
func (p *connectionPlan) findWaitTime(candidates []candidate) time.Duration {
	switch hasServerCandidate := p.hasServerCandidate(candidates); {
	case hasServerCandidate && p.hasEveryFamily(candidates):
		return 0
	case hasServerCandidate || p.isQuick:
		return gatherTimeout
	}
	return maxGatherTime
}
