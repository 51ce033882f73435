package process_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

func TestReconcileSinceReportsTheDepositsThatAnAbandonedRestoreBringsBack(t *testing.T) {
	t.Parallel()
	h, earlierPath := startOneShard(t), filepath.Join(t.TempDir(), "data")
	h.createAccount(payword.Cash, 1111)
	h.requireOutput("backup", true, "Archived")
	h.createAccount(payword.Cash, 4242)
	// The end of a comparison is printed in whole seconds.
	time.Sleep(time.Second)
	h.applyToBrokers(h.Kill)
	testutil.RequireNoError(t, os.Rename(h.Config.ResolvePath("data"), earlierPath))
	h.requireOutput("restore", true, "Restored")
	h.restartBrokers()
	h.requireOutput("backup", true, "Archived")
	requireFinding := func(line, expectedAmount string) (end string) {
		output, err := h.runCommand(line)
		if amounts := regexp.MustCompile(`"amount":(\d+)`).FindAllStringSubmatch(output, -1); err == nil || len(amounts) != 1 || amounts[0][1] != expectedAmount {
			t.Fatalf("%s ended with %v, expected a failure with only the deposit of %s: %s", line, err, expectedAmount, output)
		}
		return regexp.MustCompile(`The comparison ends at (\S+)\.`).FindStringSubmatch(output)[1]
	}
	end := requireFinding("reconcile", "1111")

	time.Sleep(time.Second)
	h.abandonRestore(earlierPath)
	h.requireOutput("settings --quality-price 7", true, "")
	h.requireOutput("backup", true, "Archived")
	laterEnd := requireFinding("reconcile --since "+end, "4242")
	h.requireOutput("reconcile --since "+laterEnd, true, "no admin operation")

	for _, path := range testutil.Must(filepath.Glob(h.Config.ResolvePath("archive/shard-*/*/*.snapshot"))) {
		testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	h.requireOutput("backup --retain 1h", true, "Archived")
	if paths := testutil.Must(filepath.Glob(h.Config.ResolvePath("archive/shard-*/timeline-000001/*.snapshot"))); len(paths) > 0 {
		t.Fatalf("the retention has kept %v of the abandoned restore", paths)
	}
	requireFinding("reconcile --since "+end, "4242")
	h.requireOutput("reconcile --since "+laterEnd, true, "no admin operation")
}
