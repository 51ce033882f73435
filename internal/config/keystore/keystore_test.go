package keystore_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

func TestKeysArePrivateAndNeverReplaced(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no file modes")
	}
	cluster := authoritytest.CreateCluster(t)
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
