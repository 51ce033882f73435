package estimate

import (
	"math"

	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

const (
	// profileCount is about the number of viewers that stand for a workload's renditions and network.
	profileCount = 20_000
	// maxUploaderCount is the default of peer.Policy.MaxSources.
	maxUploaderCount = 8
	// uplinkEfficiency is the part of a clean uplink that the shipped rate controller uses.
	uplinkEfficiency = 0.8
	// subflowGain is the rate of a pair with all its subflows, in units of one connection's.
	subflowGain = 2.7
	// maxClearRoundTrip is the longest round trip in which the rate controller sees no queue.
	maxClearRoundTrip = timing.MaxPathBaseline + timing.TargetQueueDelay
	// probedPathCount is assumed for an uploader's downloaders, standby pairs and own uploaders together.
	probedPathCount = 8
)

// audience is the viewers of one rendition. A swarm has the viewers of one title and one rendition.
type audience struct {
	mbps float64
	// fraction is the audience's part of all viewers.
	fraction float64
	profiles []internet.Profile
}

// listAudiences returns the renditions that have viewers.
func listAudiences(source *workload.Workload) (audiences []audience) {
	count := profileCount
	if siteCount := len(source.ListSites()); siteCount > 0 {
		count -= count % siteCount
	}
	profiles := make([][]internet.Profile, len(source.ListRenditions()))
	for index := range int32(count) {
		// The rate 1 marks a viewer that may upload, to which a site then gives its own.
		profile := internet.DrawProfile(source, index, 1)
		profiles[profile.Rendition] = append(profiles[profile.Rendition], profile)
	}
	for index, rendition := range source.ListRenditions() {
		if len(profiles[index]) > 0 {
			audiences = append(audiences, audience{rendition.Mbps, float64(len(profiles[index])) / float64(count), profiles[index]})
		}
	}
	return audiences
}

// drawProfile returns a member of the current audience, or nil without a network.
func (m *model) drawProfile() *internet.Profile {
	if m.workload.Network == nil {
		return nil
	}
	return &m.audience.profiles[m.random.IntN(len(m.audience.profiles))]
}

// computeCapacity returns the streams that a viewer of class can upload.
func (m *model) computeCapacity(class workload.UploadClass, profile *internet.Profile) float64 {
	mbps := class.UploadMbps
	if len(m.workload.ListSites()) > 0 {
		mbps = profile.UploadMbps
	}
	if m.workload.Network != nil {
		mbps *= uplinkEfficiency
		if !m.hasClearPath(profile) {
			mbps = min(mbps, timing.MinUploadRate/1e6)
		}
	}
	return mbps / m.audience.mbps
}

// hasClearPath draws the paths of uploader. If all exceed maxClearRoundTrip, its rate controller
// takes them for a queue of the uplink, and stays at timing.MinUploadRate.
func (m *model) hasClearPath(uploader *internet.Profile) bool {
	for range probedPathCount {
		remote := m.audience.profiles[m.pathRandom.IntN(len(m.audience.profiles))]
		if internet.ComputeRoundTrip(m.workload.Network, *uploader, remote) <= maxClearRoundTrip {
			return true
		}
	}
	return false
}

// drawPairRate returns the streams that a pair can carry, which is 0 if it cannot connect.
func (m *model) drawPairRate(downloader, uploader *internet.Profile) float64 {
	switch network := m.workload.Network; {
	case network == nil && m.random.Float64() >= m.UnreachableFraction:
		return math.Inf(1)
	case network != nil && internet.CanConnect(m.workload.Seed, *downloader, *uploader):
		return subflowGain * internet.EstimatePairMbps(network, *downloader, *uploader) / m.audience.mbps
	default:
		return 0
	}
}
