package protocol

// Trackers and viewers choose among uploaders by the same weights.
// journal/decisions/matching-by-route.md has the measurements.

var proximityWeights = [ProximityCount]float64{
	ProximityDistant:          1,
	ProximityRegion:           2,
	ProximityNetwork:          16,
	ProximityNetworkAndRegion: 32,
	ProximityAddress:          256,
}

const (
	// An open uploader is kept for the viewers that can reach nobody else, and an uploader behind a
	// symmetric NAT is used by the few that can reach it.
	openUploaderWeight, symmetricUploaderWeight = 0.25, 2
	// unlikelyRouteWeight puts a near uploader that is unlikely to connect behind a distant one that is likely to.
	unlikelyRouteWeight = 1.0 / 64
)

// WeighRoute returns the factor on the spare capacity of an uploader with which a downloader should
// value it. It is 0 if the two cannot connect.
func WeighRoute(uploader, downloader Reachability, proximity Proximity) float64 {
	weight := proximityWeights[proximity]
	switch connectivity := PredictConnectivityAt(uploader, downloader, proximity); {
	case connectivity == ConnectivityNone:
		return 0
	case connectivity == ConnectivityUnlikely:
		return weight * unlikelyRouteWeight
	case uploader.NAT == NATOpen && !downloader.NeedsOpenUploader():
		return weight * openUploaderWeight
	case uploader.NAT == NATSymmetric:
		return weight * symmetricUploaderWeight
	}
	return weight
}

// CanReclaim reports whether an uploader gives a downloader the capacity that others use. That is a
// downloader of its own network, or one that can reach no uploaders but open ones.
func CanReclaim(uploader, downloader Reachability, proximity Proximity) bool {
	return proximity.IsSameNetwork() || uploader.NAT == NATOpen && downloader.NeedsOpenUploader()
}

// PredictConnectivityAt is PredictConnectivity for two viewers at a known proximity. Behind one
// address, the local network or the NAT itself connects them.
func PredictConnectivityAt(a, b Reachability, proximity Proximity) Connectivity {
	if proximity == ProximityAddress {
		return ConnectivityLikely
	}
	return PredictConnectivity(a, b)
}
