package locality

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/oschwald/maxminddb-golang/v2"
)

// The paths of the fields in a record, each in order of preference. They are those of MaxMind and
// DB-IP, and then the flat ones of other publishers.
var (
	networkPaths     = [][]any{{"autonomous_system_number"}, {"traits", "autonomous_system_number"}, {"asn"}}
	countryPaths     = [][]any{{"country", "iso_code"}, {"country_code"}, {"country"}}
	subdivisionPaths = [][]any{{"subdivisions", 0, "iso_code"}, {"subdivisions", 0, "names", "en"}, {"region_code"}, {"region"}, {"state1"}}
)

// database is a file in the MaxMind DB format. It is held in memory, since a mapped file that is
// overwritten would crash the process.
type database struct {
	reader *maxminddb.Reader
	// records holds the names of every record by its offset, so that a lookup decodes nothing.
	records map[uintptr]names
}

// parseDatabase reads every prefix and record, so a later lookup cannot meet a damaged one.
func parseDatabase(content []byte) (*database, error) {
	reader, err := maxminddb.OpenBytes(content)
	if err != nil {
		return nil, err
	}
	d := &database{reader: reader, records: make(map[uintptr]names)}
	hasName, prefixCount := false, uint(0)
	for result := range reader.Networks() {
		if err := result.Err(); err != nil {
			return nil, err
		}
		// Only a cycle, or a tree that shares most nodes, has this many leaves.
		if prefixCount++; prefixCount > maxPrefixesPerNode*reader.Metadata.NodeCount {
			return nil, fmt.Errorf("the search tree has over %d prefixes for each of its %d nodes", maxPrefixesPerNode, reader.Metadata.NodeCount)
		}
		if _, isKnown := d.records[result.Offset()]; isKnown {
			continue
		}
		record, err := decodeNames(result)
		if err != nil {
			return nil, fmt.Errorf("record of %v: %w", result.Prefix(), err)
		}
		d.records[result.Offset()] = record
		hasName = hasName || record != names{}
	}
	if !hasName {
		return nil, fmt.Errorf("no record of the database (type %q) has an AS number or a country", reader.Metadata.DatabaseType)
	}
	return d, nil
}

const maxPrefixesPerNode = 128

func decodeNames(result maxminddb.Result) (names, error) {
	network, networkErr := decodeText(result, networkPaths)
	region, countryErr := decodeText(result, countryPaths)
	subdivision, subdivisionErr := decodeText(result, subdivisionPaths)
	if region != "" && subdivision != "" {
		region += "-" + subdivision
	}
	return names{normalizeNetwork(network), normalizeName(region)}, cmp.Or(networkErr, countryErr, subdivisionErr)
}

// decodeText returns the first text or positive number at one of paths, or "".
func decodeText(result maxminddb.Result, paths [][]any) (string, error) {
	for _, path := range paths {
		var value any
		err := result.DecodePath(&value, path...)
		if _, isDamaged := errors.AsType[maxminddb.InvalidDatabaseError](err); isDamaged {
			return "", err
		}
		// Any other error says that the record has another shape.
		switch value.(type) {
		case string, uint64, int32:
			if text := fmt.Sprint(value); text != "" && text != "0" {
				return text, nil
			}
		}
	}
	return "", nil
}

func (d *database) findNames(address netip.Addr) names {
	// The lookup of an IPv6 address in a database of IPv4 fails, and finds nothing.
	if result := d.reader.Lookup(address); result.Found() {
		return d.records[result.Offset()]
	}
	return names{}
}
