package locality

import (
	"bytes"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

type (
	record = mmdbtype.Map
	text   = mmdbtype.String
)

func encodeDatabase(records map[string]record) []byte {
	tree := testutil.Must(mmdbwriter.New(mmdbwriter.Options{DatabaseType: "Test", IncludeReservedNetworks: true, BuildEpoch: 1}))
	for prefix, value := range records {
		_, network, _ := net.ParseCIDR(prefix)
		if err := tree.Insert(network, value); err != nil {
			panic(err)
		}
	}
	var output bytes.Buffer
	testutil.Must(tree.WriteTo(&output))
	return output.Bytes()
}

var (
	asnDatabase = encodeDatabase(map[string]record{
		"198.18.0.0/15": {"autonomous_system_number": mmdbtype.Uint32(64500)},
		"192.0.2.0/24":  {"autonomous_system_number": mmdbtype.Uint32(64501)},
		"2001:db8::/32": {"autonomous_system_number": mmdbtype.Uint32(64500)},
	})
	cityDatabase = encodeDatabase(map[string]record{
		"198.18.0.0/16": {"country": record{"iso_code": text("US")}, "subdivisions": mmdbtype.Slice{record{"iso_code": text("CA")}}},
		"198.19.0.0/16": {"country": record{"iso_code": text("US")}, "subdivisions": mmdbtype.Slice{record{"names": record{"en": text("Ohio")}}}},
		"100.64.0.0/16": {"country": record{"iso_code": text("NL")}, "traits": record{"autonomous_system_number": mmdbtype.Uint32(64502)}},
		"100.65.0.0/16": {"country": text("Germany"), "country_code": text("DE"), "asn": text("AS64503")},
		"100.66.0.0/16": {"country": text("FR"), "region": text("Bretagne")},
	})
)

const cleanList = `prefix,network,region,policy
198.18.4.0/22,campus,,require
198.18.5.0/24,,US-NV,
203.0.113.0/24,AS64500,US-CA,
100.64.7.0/24,,,off
,AS64501,,download_only
`

func writeFile(t *testing.T, directory, name string, content []byte) string {
	path := filepath.Join(directory, name)
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func openTestFiles(t *testing.T, directory, list string) (*Files, error) {
	return OpenFiles(writeFile(t, directory, "networks.csv", []byte(list)), []string{
		writeFile(t, directory, "asn.mmdb", asnDatabase), writeFile(t, directory, "city.mmdb", cityDatabase),
	})
}

func checkLocations(t *testing.T, table *Table) {
	t.Helper()
	for address, expected := range map[string]Location{
		"198.18.0.1":        {"AS64500", "US-CA", protocol.PolicyPrefer},
		"::ffff:198.18.0.1": {"AS64500", "US-CA", protocol.PolicyPrefer},
		"198.19.0.1":        {"AS64500", "US-OHIO", protocol.PolicyPrefer},
		"198.18.4.1":        {"CAMPUS", "US-CA", protocol.PolicyRequire},
		"198.18.5.1":        {"CAMPUS", "US-NV", protocol.PolicyRequire},
		"203.0.113.9":       {"AS64500", "US-CA", protocol.PolicyPrefer},
		"192.0.2.1":         {"AS64501", "192.0.2.0/24", protocol.PolicyDownloadOnly},
		"100.64.0.1":        {"AS64502", "NL", protocol.PolicyPrefer},
		"100.64.7.1":        {"100.64.7.0/24", "NL", protocol.PolicyOff},
		"100.65.0.1":        {"AS64503", "DE", protocol.PolicyPrefer},
		"100.66.0.1":        {"100.66.0.0/16", "FR-BRETAGNE", protocol.PolicyPrefer},
		"2001:db8:1ff::1":   {"AS64500", "2001:db8:100::/40", protocol.PolicyPrefer},
		"127.3.2.1":         {"127.3.0.0/16", "127.3.2.0/24", protocol.PolicyPrefer},
	} {
		if location := table.FindLocation(netip.MustParseAddr(address)); location != expected {
			t.Errorf("location of %s is %+v, expected %+v", address, location, expected)
		}
	}
}

func TestListOverridesDatabasesInEachSavedForm(t *testing.T) {
	for name, list := range map[string]string{
		"clean":              cleanList,
		"semicolons and BOM": "\ufeffsep=;\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(cleanList),
		"tabs and CR":        strings.NewReplacer(",", "\t", "\n", "\r").Replace(cleanList),
		"title and comments": "Our networks\n\n# prefix,network\n" + cleanList + "\n,,,\n# 192.0.2.0/24,old,,off\n",
		"typed":              strings.NewReplacer(",", " , ", "AS64501", "64501", "AS6", "as 6", "download_only", "Download only", "pol", "Pol").Replace(cleanList),
		"further column":     strings.ReplaceAll(cleanList, "\n", ",note\n"),
		"repeated row":       cleanList + "198.18.4.0/22,Campus,,require\n",
	} {
		t.Run(name, func(t *testing.T) {
			files, err := openTestFiles(t, t.TempDir(), list)
			testutil.RequireNoError(t, err)
			checkLocations(t, files.BuildTable())
		})
	}
}

func TestListErrorsNameTheFileAndTheLine(t *testing.T) {
	const header = "prefix,network,region,policy\n"
	for list, expected := range map[string]string{
		"":                                         "none of the first 20 lines is a header",
		"192.0.2.0/24,a\n" + header:                `line 1: "192.0.2.0/24" precedes the header`,
		"prefix,network,polcy\n":                   `line 1: the column "polcy" is unknown`,
		"prefix,network,network\n":                 "line 1: the header has the column network twice",
		header + "192.0.2/24,a":                    `line 2: the prefix is "192.0.2/24"`,
		header + "192.0.2.1/24,a":                  "line 2: the prefix 192.0.2.1/24 has host bits set",
		header + "::ffff:192.0.2.0/120,a":          "line 2: the prefix ::ffff:192.0.2.0/120 is IPv4",
		header + "192.0.2.0/24":                    "line 2: prefix 192.0.2.0/24 has no network",
		header + "192.0.2.0/24,a,,never":           `line 2: the policy is "never"`,
		header + "192.0.2.0/24,a,b,,off":           `line 2: the cell "off" is beyond`,
		header + "192.0.2.0/24,*,,off":             "line 2: the network * stands for all networks",
		header + "192.0.2.0/24,\xe9":               "is not UTF-8",
		header + "192.0.2.0/24,a\x00":              "line 2: the network \"a\\x00\" has a control character",
		header + ",\u00e9,,off\n,e\u0301,,require": "line 3: network \u00c9 has the policy require, but off",
		header + ",a,b,off":                        "line 2: the prefix is empty",
		header + ",a,,off\n\n,A,,require":          "line 4: network A has the policy require, but off",
		header + "192.0.2.1,a\n192.0.2.1,b":        "line 3: prefix 192.0.2.1/32 has network",
		header + "192.0.2.1,\"\n192.0.2.2,\"":      "line 2: ",
	} {
		_, err := openTestFiles(t, t.TempDir(), list)
		if err == nil || !strings.Contains(err.Error(), "networks.csv: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("list %q has the error %v, expected the file's name and %q", list, err, expected)
		}
	}
}

func TestDefaultPolicyAlsoAppliesToAnUnknownAddress(t *testing.T) {
	table := testutil.Must(openTestFiles(t, t.TempDir(), "network,policy\n*,off\nAS64500,prefer\n")).BuildTable()
	testutil.RequireEqual(t, "unknown address", table.FindLocality(netip.Addr{}), protocol.Locality{Policy: protocol.PolicyOff})
	testutil.RequireEqual(t, "other network", table.FindLocality(netip.MustParseAddr("192.0.2.1")).Policy, protocol.PolicyOff)
	testutil.RequireEqual(t, "listed network", table.FindLocality(netip.MustParseAddr("198.18.0.1")).Policy, protocol.PolicyPrefer)
}

func TestPrefixesGiveTheProximityWithoutAFile(t *testing.T) {
	findLabels := func(address string) protocol.LocalityLabels {
		return new(Table).FindLocality(netip.MustParseAddr(address)).Labels
	}
	for addresses, expected := range map[[2]string]protocol.Proximity{
		{"198.18.1.1", "::ffff:198.18.1.1"}:    protocol.ProximityAddress,
		{"198.18.1.1", "198.18.1.2"}:           protocol.ProximityNetworkAndRegion,
		{"198.18.1.1", "198.18.2.1"}:           protocol.ProximityNetwork,
		{"198.18.1.1", "198.19.1.1"}:           protocol.ProximityDistant,
		{"2001:db8::1", "2001:db8::2"}:         protocol.ProximityAddress,
		{"2001:db8::1", "2001:db8:0:1::1"}:     protocol.ProximityNetworkAndRegion,
		{"2001:db8::1", "2001:db8:ff00::1"}:    protocol.ProximityNetwork,
		{"2001:db8::1", "3fff:db8:ff00::1234"}: protocol.ProximityDistant,
	} {
		if proximity := findLabels(addresses[0]).MeasureProximity(findLabels(addresses[1])); proximity != expected {
			t.Errorf("proximity of %v is %d, expected %d", addresses, proximity, expected)
		}
	}
}

// reloadTwice returns the result of the call that reads a change.
func reloadTwice(t *testing.T, files *Files) (bool, error) {
	if hasChanged, err := files.Reload(); hasChanged || err != nil {
		t.Fatalf("the first Reload after a change = (%v, %v), expected it to wait for a stable file", hasChanged, err)
	}
	return files.Reload()
}

func TestRefusedFileKeepsItsPreviousContent(t *testing.T) {
	directory := t.TempDir()
	files := testutil.Must(openTestFiles(t, directory, cleanList))
	damagedTree := bytes.Clone(asnDatabase)
	copy(damagedTree, bytes.Repeat([]byte{0xff}, 64))
	for _, change := range []struct {
		name    string
		content []byte
	}{
		{"networks.csv", []byte(cleanList + "198.18")}, {"networks.csv", nil}, {"networks.csv", asnDatabase},
		{"asn.mmdb", asnDatabase[:len(asnDatabase)/2]}, {"asn.mmdb", damagedTree}, {"asn.mmdb", []byte(cleanList)},
		{"city.mmdb", encodeDatabase(map[string]record{"192.0.2.0/24": {"is_anonymous": mmdbtype.Bool(true)}})},
	} {
		path := writeFile(t, directory, change.name, change.content)
		if hasChanged, err := reloadTwice(t, files); hasChanged || err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("Reload of %d bytes = (%v, %v), expected an error that names %s", len(change.content), hasChanged, err, path)
		}
		checkLocations(t, files.BuildTable())
	}
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "asn.mmdb")))
	if _, err := reloadTwice(t, files); !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "asn.mmdb") {
		t.Errorf("Reload of a missing file has the error %v, expected one that names it", err)
	}
	checkLocations(t, files.BuildTable())
	testutil.RequireEqual(t, "refused file count", files.CountRefusedFiles(), 3)

	// One file's refusal does not hold back another's change.
	writeFile(t, directory, "networks.csv", []byte("network,policy\nAS64500,off\n"))
	if hasChanged, err := reloadTwice(t, files); !hasChanged || err != nil {
		t.Fatalf("Reload of a valid list = (%v, %v), expected a change", hasChanged, err)
	}
	testutil.RequireEqual(t, "policy", files.BuildTable().FindLocation(netip.MustParseAddr("198.18.4.1")).Policy, protocol.PolicyOff)
	testutil.RequireEqual(t, "refused file count", files.CountRefusedFiles(), 2)
}

func FuzzParseList(f *testing.F) {
	f.Add([]byte(cleanList))
	f.Fuzz(func(t *testing.T, content []byte) {
		list, err := parseList(content)
		if err != nil {
			return
		}
		for prefix := range list.prefixes {
			if list.findNames(prefix.Addr()) == (names{}) {
				t.Errorf("the first address of %v has no names", prefix)
			}
		}
	})
}

func FuzzParseDatabase(f *testing.F) {
	f.Add(asnDatabase)
	f.Add(cityDatabase)
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := parseDatabase(content); err == nil {
			table := Table{databases: []*database{parsed}}
			if location := table.FindLocation(netip.MustParseAddr("198.18.0.1")); location.Network == "" {
				t.Errorf("location is %+v, expected a network", location)
			}
		}
	})
}

func BenchmarkFindLocality(b *testing.B) {
	table := Table{
		list:      testutil.Must(parseList([]byte(cleanList))),
		databases: []*database{testutil.Must(parseDatabase(asnDatabase)), testutil.Must(parseDatabase(cityDatabase))},
	}
	for address := netip.MustParseAddr("198.18.0.1"); b.Loop(); {
		table.FindLocality(address)
	}
}
