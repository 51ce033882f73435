package process_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestRepeatedImportOfTheOldestReleaseProtectsEverySpelling(t *testing.T) {
	t.Parallel()
	// Release 0.2.0 has credited alice with 500 under the reference 000123.
	h := startStoredDirectory(t, "0.2.0-padded-reference")
	h.waitForLatestVersion()
	path := filepath.Join(t.TempDir(), "deposits.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("account,amount,class,reference\nalice,500,cash,000123\n"), 0o600))
	h.requireOutput("deposit --csv "+path, true, "Applied 0 deposits; 1 were deposited before")
	// No lookup of another account finds the stored spelling, so these conflicts come from the import.
	for _, reference := range []string{"123", "1.23e2", "0123"} {
		h.requireOutput("deposit bob 500 --reference "+reference, false, "conflict")
	}
	testutil.RequireEqual(t, "deposited cash", testutil.Must(h.admin.RunAudit(h.ctx)).Totals.Deposited.Cash, 500)
}
