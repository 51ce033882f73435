package workload

import (
	"fmt"
	"slices"
	"time"
)

// Limits on the values of a network and of renditions.
const (
	// An ISP and a region are each one byte of a viewer's address.
	maxISPCount, maxRegionCount = 250, 250
	maxListLength               = 1000
	maxRenditionCount           = 16
	minMbps, maxRenditionMbps   = 0.1, 200
	maxLinkMbps                 = 100_000
	maxDelayMillis              = 2000
	maxLossFraction             = 0.2
	maxSwitchesPerHour          = 100
)

// The rendition of a workload that lists none.
const (
	DefaultMbps         = ChunksPerSecond * 256 * 1024 * 8 / 1e6
	DefaultDownloadMbps = 50
)

// Millis is a duration in milliseconds.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// Rendition is a share of the viewers with equal bit rate and downlink.
type Rendition struct {
	Fraction     float64 `json:"fraction,omitempty"`
	Mbps         float64 `json:"mbit_s"`
	DownloadMbps float64 `json:"download_mbit_s,omitempty"`
}

// NATKind is how a viewer's IPv4 router maps and filters UDP.
type NATKind string

// The NAT kinds. Each is named like its field in NATFractions.
const (
	NATOpen           NATKind = "open"
	NATCone           NATKind = "cone"
	NATPortRestricted NATKind = "port_restricted"
	NATSymmetric      NATKind = "symmetric"
	NATUDPBlocked     NATKind = "udp_blocked"
)

// NATKinds lists every NATKind, in the order of NATFractions.List.
var NATKinds = []NATKind{NATOpen, NATCone, NATPortRestricted, NATSymmetric, NATUDPBlocked}

// NATFractions holds the fraction of viewers with each NATKind.
type NATFractions struct {
	Open           float64 `json:"open"`
	Cone           float64 `json:"cone"`
	PortRestricted float64 `json:"port_restricted"`
	Symmetric      float64 `json:"symmetric"`
	UDPBlocked     float64 `json:"udp_blocked"`
}

// List returns the fractions in the order of NATKinds.
func (f NATFractions) List() []float64 {
	return []float64{f.Open, f.Cone, f.PortRestricted, f.Symmetric, f.UDPBlocked}
}

// Access is a viewer's link to its ISP.
type Access struct {
	RoundTrip Millis `json:"rtt_ms"`
	// Jitter is the largest random delay that each direction adds.
	Jitter Millis `json:"jitter_ms,omitempty"`
	// LossFraction of the packets are lost in each direction.
	LossFraction float64 `json:"loss_fraction"`
}

// AccessClass is a share of the viewers with equal access links.
type AccessClass struct {
	Fraction float64 `json:"fraction"`
	Access
}

// CoreRoundTrips are the parts of a pair's round trip between the two access links.
type CoreRoundTrips struct {
	SameRegion     Millis `json:"same_region"`
	AdjacentRegion Millis `json:"adjacent_region"`
	DistantRegion  Millis `json:"distant_region"`
	// OtherISP is added if the ISPs differ.
	OtherISP Millis `json:"other_isp"`
}

// Site describes one viewer's network and rendition exactly.
type Site struct {
	NAT     NATKind `json:"nat"`
	HasIPv6 bool    `json:"ipv6"`
	Access
	UploadMbps   float64 `json:"upload_mbit_s"`
	DownloadMbps float64 `json:"download_mbit_s"`
	// Mbps names one of the workload's renditions.
	Mbps float64 `json:"mbit_s"`
}

// Network describes the Internet between the viewers of the sim driver. Each viewer's
// properties are drawn independently, unless Sites lists them.
type Network struct {
	NATFractions NATFractions `json:"nat_fractions,omitzero"`
	IPv6Fraction float64      `json:"ipv6_fraction,omitempty"`
	// An empty list of fractions puts all viewers into one ISP or one region.
	ISPFractions    []float64     `json:"isp_fractions,omitempty"`
	RegionFractions []float64     `json:"region_fractions,omitempty"`
	AccessClasses   []AccessClass `json:"access_classes,omitempty"`
	// Sites are given to the viewers in turn. They replace NATFractions, IPv6Fraction,
	// AccessClasses, the capacities of the upload classes and the shares of the renditions.
	Sites          []Site         `json:"sites,omitempty"`
	CoreRoundTrips CoreRoundTrips `json:"core_rtt_ms"`
	// Queue is the length of each uplink's and downlink's queue.
	Queue Millis `json:"queue_ms"`
}

// CountViewers returns the number of initial viewers and of those that events add.
func (w *Workload) CountViewers() int {
	viewerCount := w.Viewers.InitialCount
	for _, event := range w.Events {
		if event.Type == Join {
			viewerCount += event.Count
		}
	}
	return viewerCount
}

// ListSites returns the sites of the workload's network, if it has any.
func (w *Workload) ListSites() []Site {
	if w.Network == nil {
		return nil
	}
	return w.Network.Sites
}

// HasSegments reports whether the workload's titles have segments of several chunks, as published
// ones do, which the viewers' players load ahead.
func (w *Workload) HasSegments() bool { return w.Network != nil || len(w.Renditions) > 0 }

// ListRenditions returns the workload's renditions, or the default one.
func (w *Workload) ListRenditions() []Rendition {
	if len(w.Renditions) == 0 {
		return []Rendition{{Fraction: 1, Mbps: DefaultMbps, DownloadMbps: DefaultDownloadMbps}}
	}
	return w.Renditions
}

// FindRendition returns the index of the rendition with a rate of mbps, or -1.
func (w *Workload) FindRendition(mbps float64) int {
	return slices.IndexFunc(w.Renditions, func(rendition Rendition) bool { return rendition.Mbps == mbps })
}

// ComputeMeanMbps returns the mean rate of the viewers' own renditions.
func (w *Workload) ComputeMeanMbps() (mean float64) {
	if sites := w.ListSites(); len(sites) > 0 {
		for _, site := range sites {
			mean += site.Mbps / float64(len(sites))
		}
		return mean
	}
	for _, rendition := range w.ListRenditions() {
		mean += rendition.Fraction * rendition.Mbps
	}
	return mean
}

func (w *Workload) validateRenditions(v *validator) {
	checkRange(v, "viewers.switches_per_hour", w.Viewers.SwitchesPerHour, 0, maxSwitchesPerHour)
	if w.Viewers.SwitchesPerHour > 0 && len(w.Renditions) < 2 {
		v.failf("viewers.switches_per_hour is %v, which needs at least 2 renditions", w.Viewers.SwitchesPerHour)
	}
	if len(w.Renditions) > maxRenditionCount {
		v.failf("the length of renditions is %d, expected at most %d", len(w.Renditions), maxRenditionCount)
		return
	}
	var fractions []float64
	for index, rendition := range w.Renditions {
		prefix := fmt.Sprintf("renditions[%d].", index)
		checkRange(v, prefix+"mbit_s", rendition.Mbps, minMbps, maxRenditionMbps)
		if first := w.FindRendition(rendition.Mbps); first != index {
			v.failf("%smbit_s is %v, which repeats renditions[%d]", prefix, rendition.Mbps, first)
		}
		if len(w.ListSites()) > 0 {
			checkReplacedBySites(v, prefix+"fraction", rendition.Fraction != 0)
			checkReplacedBySites(v, prefix+"download_mbit_s", rendition.DownloadMbps != 0)
			continue
		}
		checkRange(v, prefix+"download_mbit_s", rendition.DownloadMbps, rendition.Mbps, maxLinkMbps)
		fractions = append(fractions, rendition.Fraction)
	}
	if len(fractions) > 0 {
		checkFractions(v, "renditions", fractions)
	}
}

func checkReplacedBySites(v *validator, field string, isSet bool) {
	if isSet {
		v.failf("%s does not apply with network.sites: omit it", field)
	}
}

func (w *Workload) validateNetwork(v *validator) {
	n := w.Network
	if n == nil {
		return
	}
	checkRange(v, "network.queue_ms", n.Queue, 1, maxDelayMillis)
	checkRange(v, "network.core_rtt_ms.same_region", n.CoreRoundTrips.SameRegion, 0, maxDelayMillis)
	checkRange(v, "network.core_rtt_ms.adjacent_region", n.CoreRoundTrips.AdjacentRegion, 0, maxDelayMillis)
	checkRange(v, "network.core_rtt_ms.distant_region", n.CoreRoundTrips.DistantRegion, 0, maxDelayMillis)
	checkRange(v, "network.core_rtt_ms.other_isp", n.CoreRoundTrips.OtherISP, 0, maxDelayMillis)
	checkRange(v, "the length of network.isp_fractions", len(n.ISPFractions), 0, maxISPCount)
	checkRange(v, "the length of network.region_fractions", len(n.RegionFractions), 0, maxRegionCount)
	checkRange(v, "the length of network.access_classes", len(n.AccessClasses), 0, maxListLength)
	checkRange(v, "the length of network.sites", len(n.Sites), 0, maxListLength)
	if len(n.ISPFractions) > 0 {
		checkFractions(v, "network.isp_fractions", n.ISPFractions)
	}
	if len(n.RegionFractions) > 0 {
		checkFractions(v, "network.region_fractions", n.RegionFractions)
	}
	for index, class := range w.UploadClasses {
		if class.UploadMbps > 0 && class.UploadMbps < minMbps {
			v.failf("upload_classes[%d].upload_mbit_s is %v, expected 0 or at least %v with network", index, class.UploadMbps, minMbps)
		}
	}
	if len(n.Sites) > 0 {
		w.validateSites(v)
		return
	}
	checkFractions(v, "network.nat_fractions", n.NATFractions.List())
	checkRange(v, "network.ipv6_fraction", n.IPv6Fraction, 0, 1)
	var fractions []float64
	for index, class := range n.AccessClasses {
		class.validate(v, fmt.Sprintf("network.access_classes[%d].", index))
		fractions = append(fractions, class.Fraction)
	}
	checkFractions(v, "network.access_classes", fractions)
}

func (w *Workload) validateSites(v *validator) {
	checkReplacedBySites(v, "network.nat_fractions", w.Network.NATFractions != NATFractions{})
	checkReplacedBySites(v, "network.ipv6_fraction", w.Network.IPv6Fraction != 0)
	checkReplacedBySites(v, "network.access_classes", len(w.Network.AccessClasses) > 0)
	for index, site := range w.Network.Sites {
		prefix := fmt.Sprintf("network.sites[%d].", index)
		checkChoice(v, prefix+"nat", site.NAT, NATKinds...)
		site.validate(v, prefix)
		checkRange(v, prefix+"upload_mbit_s", site.UploadMbps, minMbps, maxLinkMbps)
		checkRange(v, prefix+"download_mbit_s", site.DownloadMbps, max(site.Mbps, minMbps), maxLinkMbps)
		if w.FindRendition(site.Mbps) < 0 {
			v.failf("%smbit_s is %v, expected the mbit_s of one of the renditions", prefix, site.Mbps)
		}
	}
}

func (a Access) validate(v *validator, prefix string) {
	checkRange(v, prefix+"rtt_ms", a.RoundTrip, 0, maxDelayMillis)
	checkRange(v, prefix+"jitter_ms", a.Jitter, 0, maxDelayMillis)
	checkRange(v, prefix+"loss_fraction", a.LossFraction, 0, maxLossFraction)
}
