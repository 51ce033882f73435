package cluster

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestLaunchersWithDifferentTemporaryDirectoriesShareNoAddress(t *testing.T) {
	// Without a common lock, two of them select the same block in 9 of 10 runs.
	const launcherCount = 30
	reserved := map[string]bool{}
	for range launcherCount {
		t.Setenv("TMPDIR", t.TempDir())
		launcher := new(Cluster)
		t.Cleanup(func() { testutil.RequireNoError(t, launcher.Stop()) })
		for _, address := range testutil.Must(launcher.ReserveAddresses(2)) {
			if reserved[address] {
				t.Fatalf("address %s was reserved twice", address)
			}
			reserved[address] = true
		}
	}
}
