package bundle_test

import (
	"crypto/ed25519"
	"os"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/bundle"
)

func createBucketKeys(t *testing.T, cluster *config.Cluster) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testutil.RequireNoError(t, cluster.ReplaceBucketKeys("recipient", key, key))
}

func TestBackupGetsTheIndexKeyAndNotTheSealKey(t *testing.T) {
	cluster, directory := createCluster(t), t.TempDir()
	createBucketKeys(t, cluster)
	testutil.RequireNoError(t, installBundle(writeBundle(t, cluster, "backup"), directory))
	testutil.RequireEqual(t, "files", listFiles(t, directory), "backup.env chunkpay.toml backup.key ca.crt recovery.pub")
}

func TestPackedKeysRecreateTheClusterDirectoryWithoutItsData(t *testing.T) {
	cluster, directory := createCluster(t), t.TempDir()
	testutil.RequireNoError(t, bundle.CheckUpload(cluster))
	createBucketKeys(t, cluster)
	requireError(t, bundle.CheckUpload(cluster), "not been uploaded")
	content, digest, err := bundle.PackKeys(cluster)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, bundle.RecordUpload(cluster, digest))
	testutil.RequireNoError(t, bundle.CheckUpload(cluster))

	testutil.RequireNoError(t, bundle.UnpackKeys(content, directory))
	testutil.RequireEqual(t, "files", listFiles(t, directory), strings.Replace(listFiles(t, cluster.Directory), logPath+" ", "", 1))
	testutil.RequireNoError(t, bundle.CheckUpload(testutil.Must(config.Load(directory))))
	requireError(t, bundle.UnpackKeys(content, directory), "already")

	testutil.RequireNoError(t, cluster.CreateLedgerKey(2))
	requireError(t, bundle.CheckUpload(cluster), "has changed")
	// An upload from an incomplete directory would replace the only complete copy.
	testutil.RequireNoError(t, os.Remove(cluster.ResolvePath("keys/account.key")))
	_, _, err = bundle.PackKeys(cluster)
	requireError(t, err, "account.key")
}
