package config

import (
	"net"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestNewHostsAreWellFormed(t *testing.T) {
	for _, host := range []string{
		"db1", "DB-1.example.com.", "pay_broker_1", "1db", "10.0.0.1", "::1", "fe80::1%eth0", "xn--bcher-kva.example",
	} {
		testutil.RequireNoError(t, ValidateNewHost(host))
	}
	for _, host := range []string{
		"", ".", "db1@a", "db1:7100", "[::1]", "db 1", "db1\n", "db1;db2", "db{1..4}", "-db", "db-", "db..example", "*.example",
		"10.0.0.256", "10.0.1", "010.0.0.1", "7100", "bücher.example", strings.Repeat("a", 64), strings.Repeat("a.", 127) + "a",
	} {
		if ValidateNewHost(host) == nil {
			t.Errorf("host %q is accepted, expected an error", host)
		}
	}
}

func TestZonesFitTheListsOfCommands(t *testing.T) {
	for _, zone := range []string{"a", "eu-west-1a", "rack_2.row/3", "::1", "zürich"} {
		testutil.RequireNoError(t, ValidateZone(zone))
	}
	for _, zone := range []string{"", "none", "a b", "a,b", "a@b", "a\t", "\xe9", strings.Repeat("a", 65)} {
		if ValidateZone(zone) == nil {
			t.Errorf("zone %q is accepted, expected an error", zone)
		}
	}
}

func FuzzNewHostIsValidInAFile(f *testing.F) {
	f.Add("db1.example.com")
	f.Add("fe80::1%eth0")
	f.Fuzz(func(t *testing.T, host string) {
		if ValidateNewHost(host) != nil {
			return
		}
		if parsed, err := parseAddress(net.JoinHostPort(host, "7100")); err != nil || parsed != host {
			t.Errorf("host %q is parsed as %q with error %v", host, parsed, err)
		}
	})
}
