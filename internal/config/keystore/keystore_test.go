package keystore_test

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
	"github.com/novellastream/chunkpay/internal/config/keystore"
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

func TestNoFlippedBitChangesASecret(t *testing.T) {
	const secretSize = 32
	files := keystore.Files(t.TempDir())
	secret := testutil.Must(files.CreateSecret("account", secretSize))
	path := files.ResolvePath("account.key")
	intact := testutil.Must(os.ReadFile(path))
	for bit := range 8 * len(intact) {
		damaged := bytes.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
		if read, err := files.ReadSecret("account", secretSize); err == nil && !bytes.Equal(read, secret) {
			t.Fatalf("the file with bit %d flipped holds another secret", bit)
		}
	}
}
