package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

// The file holds the cluster's ID, which a crash during an in-place write would lose.
func TestSaveDoesNotModifyThePreviousFile(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	previousDirectory := t.TempDir()
	if err := os.Link(cluster.ResolvePath(config.FileName), filepath.Join(previousDirectory, config.FileName)); err != nil {
		t.Fatal(err)
	}
	if err := cluster.RemoveNode(config.Identity{Role: config.RoleGateway, ID: 1}); err != nil {
		t.Fatal(err)
	}
	for directory, expectedCount := range map[string]int{previousDirectory: 1, cluster.Directory: 0} {
		if count := len(testutil.Must(config.Load(directory)).Gateways); count != expectedCount {
			t.Errorf("%s lists %d gateways, expected %d", directory, count, expectedCount)
		}
	}
}

func TestLoadEditedFile(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	path := cluster.ResolvePath(config.FileName)
	original, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct{ name, old, replacement, expectedMessage string }{
		{"CRLF", "\n", "\r\n", ""},
		{"BOM", "version = 1", "\ufeffversion = 1", ""},
		{"later version", "version = 1", "version = 2", "version 2 is not supported"},
		{"misspelled setting", "shard_count", "shards", `unknown setting "shards"`},
		{"no shards", "shard_count = 16", "shard_count = 0", "shard_count is 0"},
		{"too few brokers", "replica_count = 1", "replica_count = 3", "only 1 brokers"},
		{"fee above price", "fee = 10", "fee = 101", "payments.fee is 101"},
		{"duration without a unit", `spend_window = "1h0m0s"`, "spend_window = 3600", "spend_window (3.6µs)"},
		{"address without a port", "127.0.0.1:4", "edge", `gateway-1 address is "edge"`},
		{"repeated address", "127.0.0.1:4", "127.0.0.1:2", "repeats broker-1 address"},
		{"wrong type", "price = 100", `price = "100"`, "payments.price"},
	} {
		edited := strings.ReplaceAll(string(original), testCase.old, testCase.replacement)
		if err := os.WriteFile(path, []byte(edited), 0o600); err != nil || edited == string(original) {
			t.Fatalf("%s: the edit failed or changed nothing: %v", testCase.name, err)
		}
		loaded, err := config.Load(cluster.Directory)
		if testCase.expectedMessage == "" && (err != nil || loaded.Payments != cluster.Payments) {
			t.Errorf("%s: Load = (%+v, %v), expected the original settings", testCase.name, loaded, err)
		}
		if testCase.expectedMessage != "" && (err == nil || !strings.Contains(err.Error(), testCase.expectedMessage)) {
			t.Errorf("%s: Load = %v, expected an error with %q", testCase.name, err, testCase.expectedMessage)
		}
	}
}
