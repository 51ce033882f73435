package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func setAge(t *testing.T, directory, pattern string, age time.Duration) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, pattern))) {
		testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
}

func TestBackupWithoutARetentionDeletesNothingThatWasToBeKept(t *testing.T) {
	const day = 24 * time.Hour
	c, original := buildVariedArchive(t, 1)
	for name, testCase := range map[string]struct {
		// stored is nil in an archive of release 0.3 or 0.4.
		stored     *time.Duration
		catalogAge time.Duration
		deletes    bool
	}{
		"stored 0":                       {stored: new(time.Duration(0))},
		"stored 7 days":                  {stored: new(7 * day)},
		"stored default":                 {stored: new(DefaultRetention), deletes: true},
		"unknown, with longer retention": {},
		"unknown, with a stopped backup": {catalogAge: 3 * day, deletes: true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := copyArchive(t, original)
			c.updateArchive(directory, func(writer *Writer) {
				if testCase.stored != nil {
					testutil.RequireNoError(t, writer.SetRetention(*testCase.stored))
				} else {
					testutil.RequireNoError(t, writer.editManifest(func(content *manifest) { content.Retention = nil }))
				}
			})
			setAge(t, directory, "shard-*/*/*.snapshot", 3*day)
			setAge(t, directory, "shard-*/"+catalogName, testCase.catalogAge)
			oldest := listFiles(t, directory, "timeline-000000/*.entries")[0]
			c.backUp(directory)
			c.backUp(directory)
			_, err := os.Stat(oldest)
			testutil.RequireEqual(t, "deletion of the oldest entries", err != nil, testCase.deletes)
		})
	}
}
