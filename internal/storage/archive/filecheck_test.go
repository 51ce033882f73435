package archive

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestRunningBackupRepairsWhatARestoreNeeds(t *testing.T) {
	c, directory := buildVariedArchive(t, 1)
	expected := testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{}))
	random := rand.New(rand.NewPCG(1, 1))
	for _, testCase := range []struct {
		pattern string
		// isRepaired is false if events are lost with the file.
		isRepaired bool
	}{
		{"history/" + namesName, true}, {"history/" + openNotesName, true}, {inventoryName, true}, {catalogName, true},
		{"timeline-000001/*.snapshot", true}, {"timeline-000001/*.entries", false},
	} {
		for _, kind := range []string{"flip", "truncate", "remove"} {
			t.Run(kind+" "+testCase.pattern, func(t *testing.T) {
				copied := copyArchive(t, directory)
				paths := testutil.Must(filepath.Glob(filepath.Join(copied, "shard-0001", testCase.pattern)))
				path := paths[len(paths)-1]
				c.updateArchive(copied, func(writer *Writer) {
					testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
					testutil.RequireNoError(t, damageFunctions[kind](random, path, testutil.Must(os.ReadFile(path))))
					testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
					if damage := strings.Join(writer.ListReports()[1].Damage, "\n"); testCase.isRepaired != (damage == "") || damage != "" && !strings.Contains(damage, path) {
						t.Errorf("the backup reports %q after damage to %s", damage, path)
					}
				})
				if err := tryAudit(t, copied); testCase.isRepaired != (err == nil) {
					t.Errorf("audit returned %v", err)
				}
				if contents, err := c.tryRestore(t, copied, RestoreOptions{}); err != nil || !reflect.DeepEqual(contents, expected) {
					t.Errorf("the restore returned %v, or differs from that of the intact archive", err)
				}
			})
		}
	}
}

func TestRunningBackupReplacesTheOnlySnapshot(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runSteps(300)
	c.dropRecords()
	c.updateArchive(directory, func(writer *Writer) {
		for range 2 {
			testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
		}
		path := listFiles(t, directory, "timeline-000001/*.snapshot")[0]
		testutil.RequireNoError(t, os.Remove(path))
		c.runSteps(300)
		testutil.RequireNoError(t, writer.Fetch(t.Context(), c))
		testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
		if damage := writer.ListReports()[0].Damage; len(damage) != 1 || !strings.Contains(damage[0], path) {
			t.Errorf("the backup reports %q, expected the loss of %s", damage, path)
		}
	})
	for index, content := range testutil.Must(c.tryRestore(t, directory, RestoreOptions{})) {
		testutil.RequireEqual(t, "restored earnings", content.Balance.Earned, c.getBalance(c.accounts[index]).Earned)
	}
}
