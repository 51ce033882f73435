package bundle_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/pem"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/config/bundle"
)

const logPath = "data/broker-1/log/1"

func createCluster(t *testing.T) *config.Cluster {
	cluster := config.NewCluster()
	cluster.ReplicaCount, cluster.Origin.Address, cluster.GatewayPool.Address = 1, "cdn.example:80", "peers.example:443"
	cluster.Brokers = []config.Node{{ID: 1, Address: "db1.example:7100", AdminAddress: "db1.example:7101"}}
	testutil.RequireNoError(t, authority.CreateCluster(cluster, t.TempDir()))
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(cluster.ResolvePath(logPath)), 0o700))
	testutil.RequireNoError(t, os.WriteFile(cluster.ResolvePath(logPath), []byte("initial"), 0o600))
	return cluster
}

func writeBundle(t *testing.T, cluster *config.Cluster, name string) []byte {
	var data bytes.Buffer
	testutil.RequireNoError(t, bundle.Write(&data, cluster, testutil.Must(bundle.ParseName(name))))
	return data.Bytes()
}

func installBundle(data []byte, directory string) error {
	reader, err := bundle.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	return reader.Install(directory)
}

func listFiles(t *testing.T, directory string) string {
	var names []string
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, strings.TrimPrefix(name, "keys/"))
		}
		return err
	}))
	return strings.Join(names, " ")
}

func requireError(t *testing.T, err error, expectedMessage string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedMessage) {
		t.Errorf("error is %v, expected one with %q", err, expectedMessage)
	}
}

func TestEachRoleGetsOnlyItsOwnFiles(t *testing.T) {
	cluster := createCluster(t)
	for name, expected := range map[string]string{
		"broker-1": "chunkpay.toml " + logPath + " account.key admin.jwks broker-1.crt broker-1.key ca.crt ledger-1.key",
		"gateway":  "chunkpay.toml account.key ca.crt gateway-0.crt gateway-0.key login.jwks public.crt public.key ticket.key",
		"origin":   "chunkpay.toml ca.crt ledger-1.pub publisher.pub",
		"backup":   "backup.env chunkpay.toml ca.crt",
	} {
		directory := t.TempDir()
		testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, name), directory))
		testutil.RequireEqual(t, "files of "+name, listFiles(t, directory), expected)
	}
}

func TestGatewayGetsTheNetworkFilesOfTheClusterDirectory(t *testing.T) {
	cluster, directory := createCluster(t), t.TempDir()
	cluster.Gateway.NetworkList, cluster.Gateway.NetworkDatabases = "networks.csv", []string{filepath.Join(t.TempDir(), "absent.mmdb")}
	testutil.RequireNoError(t, os.WriteFile(cluster.ResolvePath("networks.csv"), []byte("prefix,policy\n"), 0o600))
	testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "gateway"), directory))
	testutil.RequireEqual(t, "the list", string(testutil.Must(os.ReadFile(filepath.Join(directory, "networks.csv")))), "prefix,policy\n")
}

func TestPublicRolesStayApartFromPrivilegedKeys(t *testing.T) {
	cluster, brokerDirectory, gatewayDirectory := createCluster(t), t.TempDir(), t.TempDir()
	testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "broker-1"), brokerDirectory))
	requireError(t, installBundle(writeBundle(t, cluster, "gateway"), brokerDirectory), "keys/ledger-1.key")
	requireError(t, bundle.CheckPublicRole(testutil.Must(config.Load(brokerDirectory)), config.RoleGateway), "keys/ledger-1.key")

	testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "gateway"), gatewayDirectory))
	testutil.RequireNoError(t, bundle.CheckPublicRole(testutil.Must(config.Load(gatewayDirectory)), config.RoleGateway))
	requireError(t, installBundle(writeBundle(t, createCluster(t), "gateway"), gatewayDirectory), "belongs to cluster")
	if gateway, broker := bundle.DescribeService(config.PoolIdentity), bundle.DescribeService(config.Identity{Role: config.RoleBroker, ID: 1}); gateway.User == broker.User {
		t.Errorf("the gateway and the broker share the user %s", broker.User)
	}
}

func TestSecondJoinUpdatesKeysAndKeepsData(t *testing.T) {
	cluster, directory := createCluster(t), t.TempDir()
	testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "broker-1"), directory))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, logPath), []byte("acknowledged"), 0o600))
	testutil.RequireNoError(t, cluster.CreateLedgerKey(2))
	testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "broker-1"), directory))
	testutil.RequireEqual(t, "log", string(testutil.Must(os.ReadFile(filepath.Join(directory, logPath)))), "acknowledged")
	testutil.RequireEqual(t, "key count", len(testutil.Must(testutil.Must(config.Load(directory)).LoadLedgerKeys())), 2)
}

func TestDamagedBundleInstallsNothing(t *testing.T) {
	intact := writeBundle(t, createCluster(t), "broker-1")
	flipped := bytes.Clone(intact)
	flipped[len(flipped)/2] ^= 1
	for name, data := range map[string][]byte{"empty": nil, "text": []byte("Welcome\n"), "truncated": intact[:len(intact)-4], "flipped": flipped} {
		directory := t.TempDir()
		if err := installBundle(data, directory); err == nil || listFiles(t, directory) != "" {
			t.Errorf("%s: Install = %v with files %q, expected an error and none", name, err, listFiles(t, directory))
		}
	}
}

// replaceEntries returns the bundle data with the content of each of names taken from source.
func replaceEntries(t *testing.T, data []byte, source *config.Cluster, names []string) []byte {
	var output bytes.Buffer
	compressor := gzip.NewWriter(&output)
	reader, writer := tar.NewReader(testutil.Must(gzip.NewReader(bytes.NewReader(data)))), tar.NewWriter(compressor)
	for header, err := reader.Next(); err == nil; header, err = reader.Next() {
		content := testutil.Must(io.ReadAll(reader))
		if slices.Contains(names, header.Name) {
			content = testutil.Must(os.ReadFile(source.ResolvePath(header.Name)))
		}
		header.Size = int64(len(content))
		testutil.RequireNoError(t, writer.WriteHeader(header))
		testutil.Must(writer.Write(content))
	}
	testutil.RequireNoError(t, errors.Join(writer.Close(), compressor.Close()))
	return output.Bytes()
}

func TestUnusableCertificateIsNeitherBundledNorInstalled(t *testing.T) {
	other := createCluster(t)
	for _, testCase := range []struct{ node, replacedNames, expectedMessage string }{
		{"gateway", "keys/public.key", "does not match"},
		{"gateway", "keys/gateway-0.crt", "does not match"},
		{"broker-1", "keys/broker-1.key", "does not match"},
		{"broker-1", "keys/broker-1.key keys/broker-1.crt", "no authority"},
	} {
		cluster, directory, names := createCluster(t), t.TempDir(), strings.Fields(testCase.replacedNames)
		requireError(t, installBundle(replaceEntries(t, writeBundle(t, cluster, testCase.node), other, names), directory), testCase.expectedMessage)
		testutil.RequireEqual(t, "installed files", listFiles(t, directory), "")
		for _, name := range names {
			testutil.RequireNoError(t, os.WriteFile(cluster.ResolvePath(name), testutil.Must(os.ReadFile(other.ResolvePath(name))), 0o600))
		}
		requireError(t, bundle.Write(io.Discard, cluster, testutil.Must(bundle.ParseName(testCase.node))), testCase.expectedMessage)
	}
}

func TestJoinRemovesRetiredKeysFromTheOrigin(t *testing.T) {
	// `settings --retire-key` deletes the former file, and the last step of a rotation the latter.
	for _, deletedName := range []string{"keys/ledger-1.pub", "keys/ledger-1.key"} {
		cluster, directory := createCluster(t), t.TempDir()
		testutil.RequireNoError(t, cluster.CreateLedgerKey(2))
		testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "origin"), directory))
		testutil.RequireEqual(t, "files before", listFiles(t, directory), "chunkpay.toml ca.crt ledger-1.pub ledger-2.pub publisher.pub")
		testutil.RequireNoError(t, os.Remove(cluster.ResolvePath(deletedName)))
		testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "origin"), directory))
		testutil.RequireEqual(t, "files after", listFiles(t, directory), "chunkpay.toml ca.crt ledger-2.pub publisher.pub")
	}
}

func TestJoinReplacesOnlyTheTokenOfTheBackupsEnvironment(t *testing.T) {
	cluster, directory := createCluster(t), t.TempDir()
	path := filepath.Join(directory, "backup.env")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("CHUNKPAY_ADMIN_TOKEN=old\n# Keep all.\nCHUNKPAY_RETAIN=0"), 0o600))
	for range 2 {
		testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "backup"), directory))
		token, others, _ := strings.Cut(string(testutil.Must(os.ReadFile(path))), "\n")
		testutil.RequireEqual(t, "presence of a new token", strings.HasPrefix(token, "CHUNKPAY_ADMIN_TOKEN=ey"), true)
		testutil.RequireEqual(t, "other lines", others, "# Keep all.\nCHUNKPAY_RETAIN=0")
	}
}

func TestBundleProtectsTheSecretsOfAnEarlierReleaseWithAChecksum(t *testing.T) {
	cluster, host := createCluster(t), t.TempDir()
	const name = "keys/account.key"
	editKey := func(directory string, edit func(checksumLine []byte, block *pem.Block) []byte) {
		data := testutil.Must(os.ReadFile(filepath.Join(directory, name)))
		block, _ := pem.Decode(data)
		prefix := edit(data[:bytes.Index(data, []byte("-----BEGIN"))], block)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), slices.Concat(prefix, pem.EncodeToMemory(block)), 0o600))
	}
	editKey(cluster.Directory, func([]byte, *pem.Block) []byte { return nil })
	testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "broker-1"), host))
	installed := testutil.Must(config.Load(host))
	testutil.RequireEqual(t, "key", string(testutil.Must(installed.LoadAccountKey())), string(testutil.Must(cluster.LoadAccountKey())))

	for _, directory := range []*config.Cluster{installed, cluster} {
		editKey(directory.Directory, func(checksumLine []byte, block *pem.Block) []byte {
			block.Bytes[0] ^= 1
			return checksumLine
		})
		_, err := directory.LoadAccountKey()
		requireError(t, err, "account.key is damaged")
	}
	node := config.Identity{Role: config.RoleBroker, ID: 1}
	requireError(t, bundle.Write(io.Discard, cluster, node), "account.key is damaged")
	testutil.RequireNoError(t, os.WriteFile(cluster.ResolvePath(name), []byte("text"), 0o600))
	requireError(t, bundle.Write(io.Discard, cluster, node), "holds no PEM block")
}
