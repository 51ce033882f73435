package settings

import (
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

func TestDeletedKeyIsDroppedAlthoughAnotherFileIsUnreadable(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	testutil.RequireNoError(t, cluster.CreateLedgerKey(2))
	keys := testutil.Must(loadKeyring(cluster))
	kept := keys.FindKey(2)
	testutil.RequireNoError(t, os.WriteFile(cluster.ResolvePath("keys/ledger-3.key"), nil, 0o600))
	testutil.RequireNoError(t, os.Remove(cluster.ResolvePath("keys/ledger-1.key")))
	if err := keys.Reload(); err == nil || keys.FindKey(1) != nil || keys.FindKey(2) != kept {
		t.Errorf("Reload = %v with keys %v, expected an error and only key 2", err, keys.ListPublicKeys())
	}
}

func TestOnlyAReplacedKeyChangesItsPointer(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	testutil.RequireNoError(t, cluster.CreateLedgerKey(2))
	keys := testutil.Must(loadKeyring(cluster))
	first, second := keys.FindKey(1), keys.FindKey(2)
	testutil.RequireNoError(t, os.Remove(cluster.ResolvePath("keys/ledger-2.key")))
	testutil.RequireNoError(t, cluster.CreateLedgerKey(2))
	testutil.RequireNoError(t, keys.Reload())
	testutil.RequireEqual(t, "identity of the unchanged key", keys.FindKey(1) == first, true)
	testutil.RequireEqual(t, "identity of the replaced key", keys.FindKey(2) == second, false)
}
