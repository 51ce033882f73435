package protocol

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// NetworkPolicy is the operator's rule for the viewers of one network.
type NetworkPolicy uint8

// The values of NetworkPolicy.
const (
	// PolicyPrefer pairs a viewer with anyone, and with near viewers first.
	PolicyPrefer NetworkPolicy = iota
	// PolicyRequire pairs a viewer only within its network, in both directions.
	PolicyRequire
	// PolicyDownloadOnly is PolicyPrefer for a viewer that does not upload.
	PolicyDownloadOnly
	// PolicyOff pairs a viewer with nobody.
	PolicyOff
	// NetworkPolicyCount is the number of policies.
	NetworkPolicyCount = iota
)

// String returns the name with which an operator sets the policy.
func (p NetworkPolicy) String() string {
	if p >= NetworkPolicyCount {
		return fmt.Sprintf("policy_%d", uint8(p))
	}
	return [...]string{"prefer", "require", "download_only", "off"}[p]
}

// AllowsUpload reports whether a viewer under p may upload to anyone.
func (p NetworkPolicy) AllowsUpload() bool { return p == PolicyPrefer || p == PolicyRequire }

// AllowsPair reports whether the policies of two viewers at the given proximity allow their pair.
func AllowsPair(uploader, downloader NetworkPolicy, proximity Proximity) bool {
	isConfined := uploader == PolicyRequire || downloader == PolicyRequire
	return uploader.AllowsUpload() && downloader < PolicyOff && (!isConfined || proximity.IsSameNetwork())
}

// Proximity is how near two viewers are in the Internet. A greater value is nearer.
type Proximity uint8

// The values of Proximity.
const (
	// ProximityDistant also covers a viewer whose locality is unknown.
	ProximityDistant Proximity = iota
	ProximityRegion
	ProximityNetwork
	ProximityNetworkAndRegion
	// ProximityAddress is one public address: a household, an office or a carrier's NAT.
	ProximityAddress
	// ProximityCount is the number of proximities.
	ProximityCount = iota
)

// IsSameNetwork reports whether the bytes between the two viewers stay within one network.
func (p Proximity) IsSameNetwork() bool { return p >= ProximityNetwork }

// LocalityLabels stand for a viewer's address, network and region. They have no meaning but
// equality, and 0 is unknown.
type LocalityLabels struct{ Address, Network, Region uint32 }

// Transcode implements the binary encoding.
func (l *LocalityLabels) Transcode(c *codec.Codec) {
	c.Uint32(&l.Address)
	c.Uint32(&l.Network)
	c.Uint32(&l.Region)
}

// MeasureProximity compares l with labels that were made with the same key.
func (l LocalityLabels) MeasureProximity(other LocalityLabels) Proximity {
	isSameNetwork := l.Network != 0 && l.Network == other.Network
	isSameRegion := l.Region != 0 && l.Region == other.Region
	switch {
	case isSameNetwork && l.Address != 0 && l.Address == other.Address:
		return ProximityAddress
	case isSameNetwork && isSameRegion:
		return ProximityNetworkAndRegion
	case isSameNetwork:
		return ProximityNetwork
	case isSameRegion:
		return ProximityRegion
	}
	return ProximityDistant
}

// Locality is what a gateway has derived from a viewer's address.
type Locality struct {
	Policy NetworkPolicy
	Labels LocalityLabels
}

// Transcode implements the binary encoding.
func (l *Locality) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&l.Policy))
	l.Labels.Transcode(c)
}

// TicketLocality is the Locality in a Ticket. Strangers see tickets, so the labels are keyed by the
// title and the day, and reveal neither an address nor a network.
type TicketLocality struct {
	Locality
	// NextLabels are those of the next day in a ticket that lasts into it, and otherwise zero. Two
	// tickets that are valid together therefore always have a day in common.
	NextLabels LocalityLabels
}

func (l *TicketLocality) transcode(c *codec.Codec) {
	l.Transcode(c)
	hasNextLabels := l.NextLabels != LocalityLabels{}
	if c.Bool(&hasNextLabels); hasNextLabels {
		l.NextLabels.Transcode(c)
	}
}

// MeasureProximity compares the localities of two tickets for one title.
func (l *TicketLocality) MeasureProximity(other *TicketLocality) Proximity {
	return max(
		l.Labels.MeasureProximity(other.Labels),
		l.Labels.MeasureProximity(other.NextLabels),
		l.NextLabels.MeasureProximity(other.Labels),
	)
}
