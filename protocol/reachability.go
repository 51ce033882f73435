package protocol

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// NATKind is how a viewer's IPv4 path maps and filters UDP, in the terms of RFC 4787.
type NATKind uint8

// The values of NATKind. A receiver treats others as NATUnknown.
const (
	// NATUnknown means that the viewer has not learned its kind, or cannot.
	NATUnknown NATKind = iota
	// NATOpen admits packets from any port of an address to which the viewer has sent. That is
	// no NAT, a port mapping, or a full or address-restricted cone.
	NATOpen
	// NATEndpointIndependent has one external port for all destinations, and its filter was not
	// measured. It is NATOpen or NATPortRestricted.
	NATEndpointIndependent
	// NATPortRestricted has one external port for all destinations, and admits packets only from
	// ports to which the viewer has sent.
	NATPortRestricted
	// NATSymmetric has another external port for each destination.
	NATSymmetric
	// NATBlocked means that no UDP passes in either address family, and that the viewer has no relay.
	NATBlocked
	// NATKindCount is the number of kinds.
	NATKindCount = iota
)

// String returns the kind in snake case.
func (k NATKind) String() string {
	if k >= NATKindCount {
		return fmt.Sprintf("nat_kind_%d", uint8(k))
	}
	return [...]string{"unknown", "open", "endpoint_independent", "port_restricted", "symmetric", "blocked"}[k]
}

// Reachability is what a viewer knows of the routes to it. The zero value is a viewer that knows
// nothing, and pairs with anyone. In a message it is a claim, which nothing has verified.
type Reachability struct {
	NAT NATKind
	// HasIPv4 and HasIPv6 report a route to the Internet in that address family. With neither
	// set, the families are unknown.
	HasIPv4, HasIPv6 bool
}

// The bits of an encoded Reachability.
const (
	natKindMask = 0x0f
	hasIPv4Bit  = 0x10
	hasIPv6Bit  = 0x20
)

// Transcode implements the binary encoding, which has one byte.
func (r *Reachability) Transcode(c *codec.Codec) {
	bits := uint8(r.NAT) & natKindMask
	if r.HasIPv4 {
		bits |= hasIPv4Bit
	}
	if r.HasIPv6 {
		bits |= hasIPv6Bit
	}
	c.Uint8(&bits)
	if !c.Decoding() {
		return
	}
	*r = Reachability{HasIPv4: bits&hasIPv4Bit != 0, HasIPv6: bits&hasIPv6Bit != 0}
	if kind := NATKind(bits & natKindMask); kind < NATKindCount {
		r.NAT = kind
	}
}

// Connectivity is the predicted result of ICE between two viewers. A greater value is better.
type Connectivity uint8

// The values of Connectivity.
const (
	// ConnectivityNone means that the two have no direct route.
	ConnectivityNone Connectivity = iota
	// ConnectivityUnlikely means that a symmetric NAT faces a filter of unknown kind. Most
	// filters drop its packets.
	ConnectivityUnlikely
	// ConnectivityLikely means that nothing that is known prevents a direct route.
	ConnectivityLikely
)

// PredictConnectivity returns whether two viewers in different local networks can connect. It is
// commutative. Viewers in one local network can, whatever their NAT.
func PredictConnectivity(a, b Reachability) Connectivity {
	switch {
	case a.NAT == NATBlocked || b.NAT == NATBlocked:
		return ConnectivityNone
	case a.HasIPv6 && b.HasIPv6:
		return ConnectivityLikely
	case a.isIPv6Only() && b.HasIPv4 || b.isIPv6Only() && a.HasIPv4:
		return ConnectivityNone
	case a.NAT == NATSymmetric:
		return predictFromSymmetric(b.NAT)
	case b.NAT == NATSymmetric:
		return predictFromSymmetric(a.NAT)
	}
	return ConnectivityLikely
}

func (r Reachability) isIPv6Only() bool { return r.HasIPv6 && !r.HasIPv4 }

// predictFromSymmetric is the rule for a symmetric NAT, which sends from a port that no STUN
// server has seen. The receiver must admit that port.
func predictFromSymmetric(receiver NATKind) Connectivity {
	switch receiver {
	case NATOpen:
		return ConnectivityLikely
	case NATPortRestricted, NATSymmetric:
		return ConnectivityNone
	default:
		return ConnectivityUnlikely
	}
}

// NeedsOpenUploader reports whether a viewer can connect to no uploaders but open ones.
func (r Reachability) NeedsOpenUploader() bool { return r.NAT == NATSymmetric && !r.HasIPv6 }

// TestsFilter reports whether a pair of the two viewers connects only if the receiver is NATOpen. Its
// result is then evidence of the receiver's filter, which a browser cannot measure.
func TestsFilter(sender, receiver Reachability) bool {
	return sender.NAT == NATSymmetric && (!sender.HasIPv6 || receiver.HasIPv4 && !receiver.HasIPv6)
}
