package tracker

import "github.com/novellastream/chunkpay/protocol"

// This file decides whether two members can pair, and how much their route is worth.

// filteredFactor is on the score of an uploader to which viewers behind a symmetric NAT have not connected, for
// another such viewer.
const filteredFactor = 1.0 / 64

// getBelievedReachability returns the announced reachability of an uploader, in which only evidence makes the NAT open.
func (m *Member) getBelievedReachability() protocol.Reachability {
	believed := m.reachability
	if believed.NAT <= protocol.NATEndpointIndependent && m.account.openWeight >= minProvenWeight {
		believed.NAT = protocol.NATOpen
	} else if believed.NAT == protocol.NATOpen {
		believed.NAT = protocol.NATEndpointIndependent
	}
	return believed
}

// route is the relation of an uploader to a requester.
type route struct {
	// reachability is the uploader's believed one.
	reachability protocol.Reachability
	proximity    protocol.Proximity
	// connectivity is protocol.ConnectivityNone also if a policy forbids the pair.
	connectivity protocol.Connectivity
	// spareKbps is what the uploader has for the requester.
	spareKbps uint32
}

func findRoute(uploader, requester *Member) route {
	r := route{
		reachability: uploader.getBelievedReachability(),
		proximity:    uploader.locality.Labels.MeasureProximity(requester.locality.Labels),
		spareKbps:    uploader.spareKbps,
	}
	if protocol.AllowsPair(uploader.locality.Policy, requester.locality.Policy, r.proximity) {
		r.connectivity = protocol.PredictConnectivityAt(r.reachability, requester.reachability, r.proximity)
	}
	if protocol.CanReclaim(r.reachability, requester.reachability, r.proximity) {
		r.spareKbps += min(uint32(uploader.reclaimableKbps), ^r.spareKbps)
	}
	return r
}

// computeScoreFactor returns the factor on the score of uploader.
func (r route) computeScoreFactor(uploader, requester *Member) float64 {
	proximity := r.proximity
	if uploader.claimedNetwork != 0 && uploader.claimedNetwork == requester.claimedNetwork {
		proximity = max(proximity, protocol.ProximityNetwork)
	}
	if r.connectivity != protocol.ConnectivityUnlikely {
		return protocol.WeighRoute(r.reachability, requester.reachability, proximity)
	}
	if uploader.account.openWeight < 0 {
		return filteredFactor * protocol.WeighRoute(r.reachability, requester.reachability, proximity)
	}
	// A claim to be open only orders the uploaders that are unlikely to connect.
	return protocol.WeighRoute(uploader.reachability, requester.reachability, proximity)
}

// routeClass is a small number for a believed reachability, with which a scan skips an uploader without
// reading its Member. It has reclaimableClass added if only a preferred requester can get capacity.
type routeClass uint8

const (
	reachabilityClassCount            = 4 * protocol.NATKindCount
	reclaimableClass       routeClass = 32
)

// classSet has the bit 1<<class for each of its elements.
type classSet uint64

func (s classSet) contains(class routeClass) bool { return s>>(class&63)&1 != 0 }

// openClasses holds the classes of the uploaders that are believed to be open.
const openClasses = classSet(0xf<<(protocol.NATOpen<<2)) * (1 + 1<<reclaimableClass)

func classifyReachability(r protocol.Reachability) routeClass {
	class := routeClass(r.NAT) << 2
	if r.HasIPv4 {
		class |= 1
	}
	if r.HasIPv6 {
		class |= 2
	}
	return class
}

func (c routeClass) getReachability() protocol.Reachability {
	return protocol.Reachability{NAT: protocol.NATKind(c >> 2), HasIPv4: c&1 != 0, HasIPv6: c&2 != 0}
}

// usableClasses holds the classes of the uploaders that suit a requester, within its network and outside it.
type usableClasses struct{ local, external classSet }

// usableClassTable is indexed by the requester's class and the connectivity.
var usableClassTable = func() (table [reachabilityClassCount][protocol.ConnectivityLikely + 1]usableClasses) {
	for requesterClass := range routeClass(reachabilityClassCount) {
		for uploaderClass := range routeClass(reachabilityClassCount) {
			requester, uploader := requesterClass.getReachability(), uploaderClass.getReachability()
			usable := &table[requesterClass][protocol.PredictConnectivity(uploader, requester)]
			withReclaimable := classSet(1)<<uploaderClass | 1<<(uploaderClass+reclaimableClass)
			usable.local |= withReclaimable
			usable.external |= 1 << uploaderClass
			if protocol.CanReclaim(uploader, requester, protocol.ProximityDistant) {
				usable.external |= withReclaimable
			}
		}
	}
	return table
}()

// voteRoute says what the pair behind a vote had to cross.
type voteRoute uint8

const (
	ordinaryRoute voteRoute = iota
	// fromSymmetricRoute connects only if the uploader is open, and toSymmetricRoute only if the reporter is.
	fromSymmetricRoute
	toSymmetricRoute
)

func classifyVoteRoute(uploader *account, reporter *Member) voteRoute {
	isSameAddress := uploader.addressLabel != 0 && uploader.addressLabel == reporter.locality.Labels.Address
	switch {
	case isSameAddress:
		return ordinaryRoute
	case protocol.TestsFilter(reporter.reachability, uploader.reachability):
		return fromSymmetricRoute
	case protocol.TestsFilter(uploader.reachability, reporter.reachability) && reporter.reachability.NAT != protocol.NATOpen:
		return toSymmetricRoute
	}
	return ordinaryRoute
}
