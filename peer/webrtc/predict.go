package webrtc

import (
	"bytes"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// minConfirmations is the number of consecutive sockets whose port the NAT must have kept. One
	// proves little, since a carrier's NAT may keep only the ports that are free.
	minConfirmations = 3
	// mappingLifetime is how long the mappings are used after a STUN server last confirmed them.
	mappingLifetime = 5 * time.Minute
)

// anyHost is the hostPriority of a symmetric NAT's mapping. No candidate has this priority.
const anyHost = 0

// portMapping says that a host candidate is reachable at a public address, with its own port.
type portMapping struct {
	// hostPriority identifies the host candidate's interface, whose address a browser hides.
	hostPriority uint32
	reflexive    candidate
}

// portPredictor lets connections do without a STUN server.
//
// Chromium repeats each STUN request every 10 s, for minutes, and a page cannot stop that. But
// most home routers, and all IPv6 paths, keep a socket's port. The reflexive candidate of a new
// socket is then known without a request: it is the same public address, with the socket's port.
// Behind a symmetric NAT a request is needless too, since no peer can use the port that it reveals. The
// candidate only makes the peer send to that address, which opens the peer's filter, so an old port serves as well.
type portPredictor struct {
	mappings          []portMapping
	confirmationCount int
	// confirmedAt is zero after a failure.
	confirmedAt time.Time
}

// recordCandidates receives the candidates of a connection that has asked a STUN server.
func (p *portPredictor) recordCandidates(candidates []candidate, isSymmetric bool, now time.Time) {
	if countCandidates(candidates, typeReflexive, anyFamily) == 0 {
		return
	}
	mappings := findMappings(candidates, isSymmetric)
	if !areMappingsEqual(mappings, p.mappings) {
		p.mappings, p.confirmationCount = mappings, 0
	}
	p.confirmationCount++
	p.confirmedAt = now
}

// recordFailure makes the next connection check the mappings, in case they have caused the failure.
func (p *portPredictor) recordFailure() { p.confirmedAt = time.Time{} }

// getMappings returns nil if the next connection needs a STUN server.
func (p *portPredictor) getMappings(now time.Time) []portMapping {
	if p.confirmationCount < minConfirmations || now.Sub(p.confirmedAt) >= mappingLifetime {
		return nil
	}
	return p.mappings
}

// findMappings returns nil unless each reflexive candidate has the port of a host candidate, or is a symmetric NAT's.
func findMappings(candidates []candidate, isSymmetric bool) (mappings []portMapping) {
	if countCandidates(candidates, typeHost, anyFamily) == 0 {
		return nil // Without a server, this browser would gather nothing.
	}
	var symmetricAddress []byte
	for _, reflexive := range candidates {
		if reflexive.typeIndex != typeReflexive || bytes.Equal(reflexive.address, symmetricAddress) {
			continue
		}
		if isSymmetric && reflexive.getFamily() == familyIPv4 && symmetricAddress == nil {
			symmetricAddress = reflexive.address
			mappings = append(mappings, portMapping{anyHost, reflexive})
			continue
		}
		host := findOnlyHost(candidates, func(host *candidate) bool { return host.port == reflexive.port })
		if host == nil || findOnlyHost(candidates, func(other *candidate) bool { return other.priority == host.priority }) == nil {
			return nil
		}
		mappings = append(mappings, portMapping{host.priority, reflexive})
	}
	return mappings
}

// findOnlyHost returns nil unless exactly one host candidate matches.
func findOnlyHost(candidates []candidate, matches func(*candidate) bool) (found *candidate) {
	for index := range candidates {
		if entry := &candidates[index]; entry.typeIndex == typeHost && matches(entry) {
			if found != nil {
				return nil
			}
			found = entry
		}
	}
	return found
}

// areMappingsEqual ignores the order, which is that of the servers' replies.
func areMappingsEqual(first, second []portMapping) bool {
	matchCount := 0
	for _, a := range first {
		for _, b := range second {
			if a.hostPriority == b.hostPriority && bytes.Equal(a.reflexive.address, b.reflexive.address) {
				matchCount++
			}
		}
	}
	return matchCount == len(first) && matchCount == len(second)
}

// predictCandidates returns the reflexive candidate of each mapping whose host is among candidates.
func predictCandidates(mappings []portMapping, candidates []candidate) (predicted []candidate) {
	for _, mapping := range mappings {
		host := findOnlyHost(candidates, func(host *candidate) bool { return host.priority == mapping.hostPriority })
		if host != nil {
			mapping.reflexive.port = host.port
		}
		if host != nil || mapping.hostPriority == anyHost {
			predicted = append(predicted, mapping.reflexive)
		}
	}
	return predicted
}

// coversFamilies reports whether there is a mapping, and one for each address family of reachability.
func coversFamilies(mappings []portMapping, reachability protocol.Reachability) bool {
	lacksIPv4, lacksIPv6 := reachability.HasIPv4, reachability.HasIPv6
	for _, mapping := range mappings {
		if mapping.reflexive.getFamily() == familyIPv4 {
			lacksIPv4 = false
		} else {
			lacksIPv6 = false
		}
	}
	return mappings != nil && !lacksIPv4 && !lacksIPv6
}
