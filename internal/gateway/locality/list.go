package locality

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/novellastream/chunkpay/protocol"
)

// anyNetwork is the name whose policy applies to the networks that have none.
const anyNetwork = "*"

// prefixList is the operator's list. The nil list is empty.
type prefixList struct {
	prefixes map[netip.Prefix]names
	// lengths holds the distinct lengths of prefixes, in ascending order.
	lengths  []int
	policies map[string]protocol.NetworkPolicy
}

// findNames takes each name from the longest prefix that has it.
func (l *prefixList) findNames(address netip.Addr) (found names) {
	if l == nil {
		return found
	}
	for _, length := range slices.Backward(l.lengths) {
		found = found.fillFrom(l.prefixes[netip.PrefixFrom(address, length).Masked()])
	}
	return found
}

func (l *prefixList) findPolicy(network string) protocol.NetworkPolicy {
	if l == nil {
		return protocol.PolicyPrefer
	}
	if policy, exists := l.policies[network]; exists {
		return policy
	}
	return l.policies[anyNetwork]
}

func parseList(content []byte) (*prefixList, error) {
	l := &prefixList{prefixes: make(map[netip.Prefix]names), policies: make(map[string]protocol.NetworkPolicy)}
	if err := readRows(content, l.addRow); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *prefixList) addRow(cells row) error {
	added := names{normalizeNetwork(cells[networkColumn]), normalizeName(cells[regionColumn])}
	hasPolicy := cells[policyColumn] != ""
	if cells[prefixColumn] == "" {
		if added.network == "" || added.region != "" || !hasPolicy {
			return errors.New("the prefix is empty, which needs a network, a policy and no region")
		}
		return l.addPolicy(added.network, cells[policyColumn])
	}
	prefix, err := parsePrefix(cells[prefixColumn])
	switch {
	case err != nil:
		return err
	case added.network == anyNetwork:
		return fmt.Errorf("the network %s stands for all networks, so its prefix must be empty, not %v", anyNetwork, prefix)
	case added.network == "" && hasPolicy:
		// The policy must not spread to the rest of the network that a database names.
		added.network = prefix.String()
	case added == names{}:
		return fmt.Errorf("prefix %v has no network, region or policy", prefix)
	}
	if err := l.addPrefix(prefix, added); err != nil || !hasPolicy {
		return err
	}
	return l.addPolicy(added.network, cells[policyColumn])
}

func (l *prefixList) addPrefix(prefix netip.Prefix, added names) error {
	earlier := l.prefixes[prefix]
	merged := earlier.fillFrom(added)
	if merged != added.fillFrom(earlier) {
		return fmt.Errorf("prefix %v has network %q and region %q, but %q and %q on an earlier line",
			prefix, added.network, added.region, earlier.network, earlier.region)
	}
	l.prefixes[prefix] = merged
	if index, exists := slices.BinarySearch(l.lengths, prefix.Bits()); !exists {
		l.lengths = slices.Insert(l.lengths, index, prefix.Bits())
	}
	return nil
}

func (l *prefixList) addPolicy(network, text string) error {
	policy, err := parsePolicy(text)
	if err != nil {
		return err
	}
	if earlier, exists := l.policies[network]; exists && earlier != policy {
		return fmt.Errorf("network %s has the policy %v, but %v on an earlier line", network, policy, earlier)
	}
	l.policies[network] = policy
	return nil
}

func parsePolicy(text string) (protocol.NetworkPolicy, error) {
	name := strings.NewReplacer(" ", "_", "-", "_").Replace(normalizeName(text))
	for policy := range protocol.NetworkPolicy(protocol.NetworkPolicyCount) {
		if strings.EqualFold(name, policy.String()) {
			return policy, nil
		}
	}
	return 0, fmt.Errorf("the policy is %q, expected prefer, require, download_only or off", text)
}

// parsePrefix also takes a single address.
func parsePrefix(text string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil {
		prefix, err = address.Prefix(address.BitLen())
	}
	switch {
	case err != nil:
		return prefix, fmt.Errorf("the prefix is %q, expected one such as 203.0.113.0/24 or 2001:db8::/32", text)
	case prefix.Addr().Is4In6():
		return prefix, fmt.Errorf("the prefix %v is IPv4 in the notation of IPv6; write it as IPv4", prefix)
	case prefix != prefix.Masked():
		return prefix, fmt.Errorf("the prefix %v has host bits set; write %v, or a greater length", prefix, prefix.Masked())
	}
	return prefix, nil
}

// normalizeName makes names equal that differ only in case, spacing and the composition of accents.
func normalizeName(text string) string {
	return strings.ToUpper(strings.Join(strings.Fields(norm.NFC.String(text)), " "))
}

// asNumberPattern also matches the ".0" that a spreadsheet may append to a number.
var asNumberPattern = regexp.MustCompile(`^(?:ASN? ?)?0*(\d+)(?:\.0+)?$`)

// normalizeNetwork is normalizeName, and writes an AS number as AS64500.
func normalizeNetwork(text string) string {
	name := normalizeName(text)
	if match := asNumberPattern.FindStringSubmatch(name); match != nil {
		return "AS" + match[1]
	}
	// This is the name of a network that no file names.
	if prefix, err := netip.ParsePrefix(name); err == nil {
		return prefix.String()
	}
	return name
}
