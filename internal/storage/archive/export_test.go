package archive

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// slowOutput calls beforeWrite before each write.
type slowOutput struct {
	buffer      bytes.Buffer
	beforeWrite func()
}

func (o *slowOutput) Write(data []byte) (int, error) {
	o.beforeWrite()
	return o.buffer.Write(data)
}

func extractTar(t *testing.T, input io.Reader) (directory string) {
	directory = t.TempDir()
	reader := tar.NewReader(input)
	for header, err := reader.Next(); err == nil; header, err = reader.Next() {
		path := filepath.Join(directory, header.Name)
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(io.ReadAll(reader)), 0o600))
	}
	return directory
}

func TestExportHasOneStateAlthoughTheBackupReplacesItsFiles(t *testing.T) {
	c, directory := buildVariedArchive(t, 1)
	expected := testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{}))
	writeCount := 0
	output := &slowOutput{beforeWrite: func() {
		if writeCount++; writeCount == 1 || writeCount == 50 {
			c.runSteps(100)
			c.writeTexts(c.accounts[0], strings.Repeat("x", writeCount))
			c.forceSnapshots(directory)
		}
	}}
	testutil.RequireNoError(t, Export(t.Context(), directory, output))
	copied := extractTar(t, &output.buffer)
	testutil.RequireNoError(t, tryAudit(t, copied))
	if !reflect.DeepEqual(testutil.Must(c.tryRestore(t, copied, RestoreOptions{})), expected) {
		t.Error("the restore of the copy differs from that of the archive when the export began")
	}
}

func TestAuditAcceptsFilesThatTheBackupHasYetToDerive(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	c.backUp(directory)
	c.fillSpill("pending")
	c.writeTexts(testPayer, "recent")
	c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
	testutil.RequireEqual(t, "presence of a spill", len(c.spills) > 0, true)
	testutil.RequireNoError(t, tryAudit(t, directory))

	path := listFiles(t, directory, "recent-notes/*.history")[0]
	testutil.RequireNoError(t, os.Truncate(path, 20))
	if err := tryAudit(t, directory); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("audit returned %v, expected it to name %s", err, path)
	}
}
