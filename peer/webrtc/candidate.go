package webrtc

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// The values of candidate.typeIndex, which is the encoding.
const (
	typeRelay = iota
	typeReflexive
	typePeerReflexive
	typeHost
)

var candidateTypes = [...]string{typeRelay: "relay", typeReflexive: "srflx", typePeerReflexive: "prflx", typeHost: "host"}

// addressFamily is the size of an IP address in bytes, or anyFamily.
type addressFamily int

const (
	anyFamily  addressFamily = 0
	familyIPv4 addressFamily = 4
	familyIPv6 addressFamily = 16
)

// candidate is an ICE candidate for UDP.
type candidate struct {
	typeIndex uint8
	priority  uint32
	port      uint16
	// address is an IP address or, with isLocalName, the UUID of a multicast DNS name.
	isLocalName bool
	address     []byte
}

// parseCandidates returns the usable candidates of an SDP description.
func parseCandidates(sdp string) (candidates []candidate) {
	for line := range strings.Lines(sdp) {
		if attribute, isCandidate := strings.CutPrefix(line, "a=candidate:"); isCandidate {
			if parsed, isUsable := parseCandidate(attribute); isUsable {
				candidates = append(candidates, parsed)
			}
		}
	}
	return candidates
}

// parseCandidate reads "FOUNDATION COMPONENT TRANSPORT PRIORITY ADDRESS PORT typ TYPE ...".
// It rejects TCP, on which no peer listens, and the second component, which only RTCP uses.
func parseCandidate(attribute string) (parsed candidate, isUsable bool) {
	fields := strings.Fields(attribute)
	if len(fields) < 8 || fields[1] != "1" || !strings.EqualFold(fields[2], "udp") {
		return parsed, false
	}
	priority, priorityErr := strconv.ParseUint(fields[3], 10, 32)
	port, portErr := strconv.ParseUint(fields[5], 10, 16)
	typeIndex := slices.Index(candidateTypes[:], fields[7])
	parsed = candidate{typeIndex: uint8(typeIndex), priority: uint32(priority), port: uint16(port)}
	if name, isLocalName := strings.CutSuffix(fields[4], ".local"); isLocalName {
		parsed.isLocalName = true
		parsed.address, _ = hex.DecodeString(strings.ReplaceAll(name, "-", "")) // formatAddress checks the length.
	} else if address, err := netip.ParseAddr(fields[4]); err == nil {
		parsed.address = address.AsSlice()
	}
	_, hasAddress := parsed.formatAddress()
	return parsed, hasAddress && typeIndex >= 0 && priorityErr == nil && portErr == nil
}

func (c *candidate) formatAddress() (text string, isValid bool) {
	if name := c.address; c.isLocalName && len(name) == 16 {
		return fmt.Sprintf("%x-%x-%x-%x-%x.local", name[:4], name[4:6], name[6:8], name[8:10], name[10:]), true
	}
	address := c.getIP()
	return address.String(), address.IsValid()
}

// getIP returns the zero value for a multicast DNS name.
func (c *candidate) getIP() netip.Addr {
	if c.isLocalName {
		return netip.Addr{}
	}
	address, _ := netip.AddrFromSlice(c.address) // A wrong length gives the zero value.
	return address.Unmap()
}

func (c *candidate) getFamily() addressFamily { return addressFamily(c.getIP().BitLen() / 8) }

// namesOneHost is false for an address with which a remote peer could direct packets at this
// host's loopback services (0.0.0.0), or at every host of its network.
func (c *candidate) namesOneHost() bool {
	address := c.getIP()
	return c.isLocalName || address.IsGlobalUnicast() || address.IsLoopback() || address.IsLinkLocalUnicast()
}

func countCandidates(candidates []candidate, typeIndex uint8, family addressFamily) (count int) {
	for _, entry := range candidates {
		if entry.typeIndex == typeIndex && (family == anyFamily || entry.getFamily() == family) {
			count++
		}
	}
	return count
}

// selectCandidates returns at most maxCandidateCount of candidates. Each type in each address family
// may be the only route to some peer, so they take turns, and many of one kind displace no other.
func selectCandidates(candidates []candidate) []candidate {
	type rankedCandidate struct {
		candidate
		rank int
	}
	var counts [len(candidateTypes)][familyIPv6 + 1]int
	ranked := make([]rankedCandidate, len(candidates))
	for index, entry := range candidates {
		count := &counts[entry.typeIndex][entry.getFamily()]
		ranked[index] = rankedCandidate{entry, *count}
		*count++
	}
	sort.SliceStable(ranked, func(a, b int) bool { return ranked[a].rank < ranked[b].rank })
	selected := make([]candidate, min(len(ranked), maxCandidateCount))
	for index := range selected {
		selected[index] = ranked[index].candidate
	}
	return selected
}
