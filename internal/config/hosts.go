package config

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// NoZones is the word that clears a list of zones, so no zone may have it as its name.
	NoZones = "none"

	maxHostNameLength = 253
	maxZoneLength     = 64
)

var (
	// Container networks have names with underscores, which resolvers accept.
	hostLabelPattern = regexp.MustCompile(`^\w([\w-]{0,61}\w)?$`)
	numberPattern    = regexp.MustCompile(`^\d+$`)
)

// ValidateNewHost refuses anything but an IP address or a well-formed host name. It is for the
// operator's input. ValidateHost is for stored files, which an earlier release has checked less strictly.
func ValidateNewHost(host string) error {
	// The interface of an IPv6 address follows the rules of a name.
	if address, err := netip.ParseAddr(host); err == nil && (address.Zone() == "" || hostLabelPattern.MatchString(address.Zone())) {
		return nil
	}
	if err := ValidateHost(host); err != nil {
		return err
	}
	labels := strings.Split(strings.TrimSuffix(host, "."), ".")
	switch {
	case numberPattern.MatchString(labels[len(labels)-1]):
		return fmt.Errorf("%q is not a valid IP address", host)
	case len(host) > maxHostNameLength:
		return fmt.Errorf("host name %q has %d bytes, maximum %d", host, len(host), maxHostNameLength)
	case slices.ContainsFunc(labels, func(label string) bool { return !hostLabelPattern.MatchString(label) }):
		return fmt.Errorf("%q is not a host name: each part between dots needs 1 to 63 ASCII letters, digits "+
			"or inner hyphens", host)
	}
	return nil
}

// ValidateZone refuses a name that the lists of `init --brokers` and `settings --leader-zones` could not hold.
func ValidateZone(zone string) error {
	isInvalid := func(character rune) bool {
		return !unicode.IsPrint(character) || character == utf8.RuneError || strings.ContainsRune(` ,@"`, character)
	}
	if zone == "" || zone == NoZones || len(zone) > maxZoneLength || strings.ContainsFunc(zone, isInvalid) {
		return fmt.Errorf("zone %q is invalid: expected 1 to %d bytes without spaces, commas, quotes or @, and not %q",
			zone, maxZoneLength, NoZones)
	}
	return nil
}

// HasDeclaredZone is false if the node has no zone, or the default one, which is its host.
func (n Node) HasDeclaredZone() bool {
	host, _, _ := net.SplitHostPort(n.Address) // The host of an invalid address is empty.
	return n.Zone != "" && n.Zone != host
}

// SetBrokerZone saves the zone of a listed broker, from which a restore takes it.
func (c *Cluster) SetBrokerZone(id uint16, zone string) error {
	for index := range c.Brokers {
		if c.Brokers[index].ID == id {
			c.Brokers[index].Zone = zone
		}
	}
	return c.Save()
}

// FindInstalledBroker returns the ID of the only listed broker whose key is in the directory, as after `chunkpay join`, or 0.
func (c *Cluster) FindInstalledBroker() uint16 {
	installed := slices.DeleteFunc(slices.Clone(c.Brokers), func(node Node) bool {
		_, err := os.Stat(c.KeyFiles().ResolvePath(Identity{RoleBroker, node.ID}.String() + ".key"))
		return err != nil
	})
	if len(installed) != 1 {
		return 0
	}
	return installed[0].ID
}
