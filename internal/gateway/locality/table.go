// Package locality maps a viewer's address to its network, its region and the policy of that
// network. The operator's list of prefixes comes first, then the MaxMind-format databases in
// their order, and then the address's own prefix.
package locality

import (
	"cmp"
	"net/netip"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/protocol"
)

// prefixLengths are the prefixes that stand for a subscriber, and for a network and a region that no file names.
type prefixLengths struct{ address, network, region int }

var (
	ipv4Lengths = prefixLengths{address: 32, network: 16, region: 24}
	ipv6Lengths = prefixLengths{address: 64, network: 32, region: 40}
)

// names are the normalized names of a network and a region. An empty one is unknown.
type names struct{ network, region string }

// fillFrom returns n with each unknown name taken from other.
func (n names) fillFrom(other names) names {
	return names{cmp.Or(n.network, other.network), cmp.Or(n.region, other.region)}
}

// Table is the content of the files at one time. It is immutable, and its zero value has no file.
type Table struct {
	list      *prefixList
	databases []*database
}

// Location is the result of a lookup, as an operator reads it.
type Location struct {
	Network, Region string
	Policy          protocol.NetworkPolicy
}

// FindLocation returns the location of address, which has no names if address is the zero value.
func (t *Table) FindLocation(address netip.Addr) Location {
	if !address.IsValid() {
		return Location{Policy: t.list.findPolicy("")}
	}
	address = address.Unmap().WithZone("")
	found := t.list.findNames(address)
	for _, database := range t.databases {
		found = found.fillFrom(database.findNames(address))
	}
	lengths := selectLengths(address)
	if found.network == "" {
		found.network = formatPrefix(address, lengths.network)
	}
	if found.region == "" {
		found.region = formatPrefix(address, lengths.region)
	}
	return Location{Network: found.network, Region: found.region, Policy: t.list.findPolicy(found.network)}
}

// FindLocality is FindLocation for matching. Its labels are the same on every gateway and are not
// keyed, so they must not reach a viewer.
func (t *Table) FindLocality(address netip.Addr) protocol.Locality {
	location := t.FindLocation(address)
	locality := protocol.Locality{Policy: location.Policy}
	if address.IsValid() {
		address = address.Unmap()
		locality.Labels = protocol.LocalityLabels{
			Address: computeLabel(formatPrefix(address, selectLengths(address).address)),
			Network: computeLabel(location.Network),
			Region:  computeLabel(location.Region),
		}
	}
	return locality
}

// IndexNetworks returns the normalized name of each of networks, by the label that FindLocality gives it.
func IndexNetworks(networks []string) map[uint32]string {
	index := map[uint32]string{}
	for _, network := range networks {
		name := normalizeNetwork(network)
		index[computeLabel(name)] = name
	}
	return index
}

func selectLengths(address netip.Addr) prefixLengths {
	if address.Is4() {
		return ipv4Lengths
	}
	return ipv6Lengths
}

func formatPrefix(address netip.Addr, length int) string {
	return netip.PrefixFrom(address, length).Masked().String()
}

// computeLabel must return the same value in every release. It is never 0, which means unknown.
func computeLabel(name string) uint32 { return max(uint32(xxh3.HashString(name)), 1) }
