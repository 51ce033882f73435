package config_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/authority"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/testutil"
)

func createCluster(t *testing.T) *config.Cluster {
	t.Helper()
	cluster := config.NewCluster()
	cluster.ReplicaCount = 1
	cluster.Origin.Address = "127.0.0.1:1"
	cluster.Brokers = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}
	cluster.Gateways = []config.Node{{ID: 1, Address: "127.0.0.1:4", AdminAddress: "127.0.0.1:5"}}
	if err := authority.CreateCluster(cluster, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	return cluster
}

// The file holds the cluster's ID, which a crash during an in-place write would lose.
func TestSaveDoesNotModifyThePreviousFile(t *testing.T) {
	cluster := createCluster(t)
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
	cluster := createCluster(t)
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

func TestKeysArePrivateAndNeverReplaced(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no file modes")
	}
	cluster := createCluster(t)
	paths, _ := filepath.Glob(cluster.ResolvePath("keys/*"))
	if len(paths) == 0 {
		t.Fatal("Create wrote no keys")
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: (%v, %v), expected mode 0600", path, info, err)
		}
	}
	if cluster.CreateLedgerKey(1) == nil || authority.CreateCluster(cluster, cluster.Directory) == nil {
		t.Error("existing keys were replaced")
	}
	if err := os.Chmod(cluster.ResolvePath("keys/ledger-1.key"), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.LoadLedgerKeys(); err == nil || !strings.Contains(err.Error(), "mode 0644") {
		t.Errorf("LoadLedgerKeys = %v, expected a refusal of mode 0644", err)
	}
}

func loadNetwork(t *testing.T, cluster *config.Cluster, role config.Role) *config.Network {
	t.Helper()
	network, err := cluster.LoadNetwork(config.Identity{Role: role, ID: 1})
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestMutualTLS(t *testing.T) {
	cluster := createCluster(t)
	broker, gateway := loadNetwork(t, cluster, config.RoleBroker), loadNetwork(t, cluster, config.RoleGateway)
	publicCertificate, err := cluster.LoadPublicCertificate()
	if err != nil {
		t.Fatal(err)
	}
	dialAs := func(network *config.Network, brokerID uint16) func(string) (*tls.Conn, error) {
		return func(address string) (*tls.Conn, error) {
			return network.DialBroker(t.Context(), config.Node{ID: brokerID, Address: address}, "test")
		}
	}
	dialWith := func(certificates ...tls.Certificate) func(string) (*tls.Conn, error) {
		return func(address string) (*tls.Conn, error) {
			return tls.Dial("tcp", address, &tls.Config{Certificates: certificates, InsecureSkipVerify: true})
		}
	}
	for _, testCase := range []struct {
		name     string
		dial     func(address string) (*tls.Conn, error)
		accepted bool
	}{
		{"gateway of the cluster", dialAs(gateway, 1), true},
		{"dial for another broker ID", dialAs(gateway, 2), false},
		{"gateway of another cluster", dialAs(loadNetwork(t, createCluster(t), config.RoleGateway), 1), false},
		{"no certificate", dialWith(), false},
		{"public certificate", dialWith(publicCertificate), false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			go func() {
				if connection, err := testCase.dial(listener.Addr().String()); err == nil {
					connection.Close()
				}
			}()
			raw, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer raw.Close()
			_, identity, err := broker.AcceptNode(t.Context(), raw, "test")
			if (err == nil) != testCase.accepted || (err == nil && identity != gateway.Identity) {
				t.Errorf("AcceptNode = (%v, %v), expected accepted = %t", identity, err, testCase.accepted)
			}
		})
	}
}
