//go:build unix

package cli_test

import (
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestInitRefusesMalformedHostsAndZones(t *testing.T) {
	t.Parallel()
	s := shell{t, t.TempDir()}
	for flags, expected := range map[string]string{
		"--brokers db1@a,db2,db3@c":        `only one of "db1@a" and "db2" has a zone`,
		"--brokers db1@a,db2@,db3@c":       `zone "" is invalid`,
		"--brokers db1@a,db2@b@c,db3@c":    `zone "b@c" is invalid`,
		"--brokers db1@a,@b,db3@c":         `--brokers: "" is not a host name`,
		"--brokers db1;db2;db3":            `--brokers: "db1;db2;db3" is not a host name`,
		"--brokers db1,db2,10.0.0.256":     `"10.0.0.256" is not a valid IP address`,
		"--brokers db1:7100@a,db2@b,db3@c": "init assigns the ports",
		"--gateways edge1@a":               `--gateways: "edge1@a" is not a host name`,
		"--pool peers..example.com:443":    `--pool: "peers..example.com" is not a host name`,
	} {
		s.expectFailure("init "+flags, expected)
	}
	testutil.RequireEqual(t, "files after the refusals", len(testutil.Must(os.ReadDir(s.directory))), 0)
}

func TestInitDescribesTheZones(t *testing.T) {
	t.Parallel()
	s := shell{t, t.TempDir()}
	s.expectSuccess("init --dir hosts --shards 1 --brokers db1,db2,db3", "Each host counts as a zone.")
	s.expectSuccess("init --dir two --shards 1 --brokers db1@a,db2@b,db3@a", "2 in a, 1 in b.\nWarning: the loss of one zone")
	s.expectSuccess("init --dir three --shards 1 --brokers db1@a,db2@b,db3@c,db4@a", "2 in a, 1 in b, 1 in c.\nViewers")
	s.expectFailure("broker add 5 --dir three --address db5:7100 --admin-address db5:7101", "--zone is required")
	s.expectFailure("broker add 5 --dir three --address db5@b:7100 --admin-address db5:7101 --zone b", "is not a host name")
	s.expectFailure("broker set-zone 1 a,b --dir three", `zone "a,b" is invalid`)
}
