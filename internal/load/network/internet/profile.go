package internet

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/novellastream/chunkpay/internal/load/network/packet"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// The probabilities that ICE succeeds where the NATs allow it. Both are assumptions.
const ipv4SuccessProbability, ipv6SuccessProbability = 0.97, 0.9

// Independent random streams of one seed.
const (
	profileStream = 0x70726f66 << 32
	pairStream    = 0x70616972 << 32
)

// Profile is one viewer's location in the network, and what it plays.
type Profile struct {
	ViewerIndex int32
	NAT         workload.NATKind
	HasIPv6     bool
	// ISP and Region index the workload's fractions.
	ISP, Region int
	workload.Access
	// UploadMbps is the uplink's capacity. It is 0 for a viewer that never uploads, whose
	// requests then meet no queue.
	UploadMbps, DownloadMbps float64
	// Rendition indexes Workload.ListRenditions.
	Rendition int
}

// DrawProfile returns the profile of a viewer whose upload class has uploadMbps. It depends only
// on the arguments. Without a network in source, only the rates and the rendition are set.
func DrawProfile(source *workload.Workload, viewerIndex int32, uploadMbps float64) Profile {
	random := rand.New(rand.NewPCG(uint64(source.Seed)^profileStream, uint64(viewerIndex)))
	renditions := source.ListRenditions()
	p := Profile{ViewerIndex: viewerIndex, UploadMbps: uploadMbps}
	p.Rendition = drawIndex(random, renditions, func(rendition workload.Rendition) float64 { return rendition.Fraction })
	p.DownloadMbps = renditions[p.Rendition].DownloadMbps
	network := source.Network
	if network == nil {
		return p
	}
	getValue := func(fraction float64) float64 { return fraction }
	p.ISP = drawIndex(random, network.ISPFractions, getValue)
	p.Region = drawIndex(random, network.RegionFractions, getValue)
	if len(network.Sites) > 0 {
		site := network.Sites[int(viewerIndex)%len(network.Sites)]
		p.NAT, p.HasIPv6, p.Access = site.NAT, site.HasIPv6, site.Access
		p.Rendition, p.DownloadMbps = source.FindRendition(site.Mbps), site.DownloadMbps
		if uploadMbps > 0 {
			p.UploadMbps = site.UploadMbps
		}
		return p
	}
	p.NAT = workload.NATKinds[drawIndex(random, network.NATFractions.List(), getValue)]
	p.HasIPv6 = random.Float64() < network.IPv6Fraction
	classIndex := drawIndex(random, network.AccessClasses, func(class workload.AccessClass) float64 { return class.Fraction })
	p.Access = network.AccessClasses[classIndex].Access
	return p
}

// drawIndex returns the index of a class, drawn by its fraction, or 0 if no class has one.
func drawIndex[Class any](random *rand.Rand, classes []Class, getFraction func(Class) float64) int {
	var total float64
	for _, class := range classes {
		total += getFraction(class)
	}
	remainder := random.Float64() * total
	for index, class := range classes {
		if remainder -= getFraction(class); remainder < 0 {
			return index
		}
	}
	return 0
}

// ComputeAddress returns the viewer's source address for the service, 127.I.R.H. I is the ISP
// plus 1 and R the region, so a prefix of 16 bits names an ISP, and one of 24 bits its part of a region.
func (p Profile) ComputeAddress() netip.Addr {
	const hostCount = 254
	return netip.AddrFrom4([4]byte{127, byte(p.ISP + 1), byte(p.Region), byte(1 + p.ViewerIndex%hostCount)})
}

// CanConnect reports whether ICE connects a and b without a relay. That is a fixed property of
// the two viewers and of seed.
func CanConnect(seed int64, a, b Profile) bool {
	if a.NAT == workload.NATUDPBlocked || b.NAT == workload.NATUDPBlocked {
		return false
	}
	pair := uint64(min(a.ViewerIndex, b.ViewerIndex))<<32 | uint64(max(a.ViewerIndex, b.ViewerIndex))
	random := rand.New(rand.NewPCG(uint64(seed)^pairStream, pair))
	isIPv4Possible := !isFilteredOut(a.NAT, b.NAT) && !isFilteredOut(b.NAT, a.NAT)
	return isIPv4Possible && random.Float64() < ipv4SuccessProbability ||
		a.HasIPv6 && b.HasIPv6 && random.Float64() < ipv6SuccessProbability
}

// isFilteredOut reports whether the receiver's NAT drops the sender's packets. A symmetric NAT
// sends from a port that STUN has not seen, which a NAT that filters by port does not expect.
func isFilteredOut(sender, receiver workload.NATKind) bool {
	return sender == workload.NATSymmetric && (receiver == workload.NATSymmetric || receiver == workload.NATPortRestricted)
}

// computeCoreRoundTrip returns the round trip between the access links of a and b.
func computeCoreRoundTrip(network *workload.Network, a, b Profile) time.Duration {
	core := network.CoreRoundTrips
	byDistance := []workload.Millis{core.SameRegion, core.AdjacentRegion, core.DistantRegion}
	roundTrip := byDistance[min(max(a.Region-b.Region, b.Region-a.Region), len(byDistance)-1)]
	if a.ISP != b.ISP {
		roundTrip += core.OtherISP
	}
	return roundTrip.Duration()
}

// ComputeRoundTrip returns the round trip between a and b while their queues are empty.
func ComputeRoundTrip(network *workload.Network, a, b Profile) time.Duration {
	return (a.RoundTrip + b.RoundTrip).Duration() + computeCoreRoundTrip(network, a, b)
}

// EstimatePairMbps returns the rate to which loss limits one connection between a and b, or infinity without loss.
func EstimatePairMbps(network *workload.Network, a, b Profile) float64 {
	return packet.DataChannel.EstimateRate(ComputeRoundTrip(network, a, b), a.LossFraction+b.LossFraction) / 1e6
}
