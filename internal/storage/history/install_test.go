package history

import (
	"bytes"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestInstallVerifiesTheFileAndRemovesErasedNotes(t *testing.T) {
	source := newTestRecorder(t)
	path := writeFileWithText(t, source)
	data := testutil.Must(os.ReadFile(path))
	segment, _, err := DecodeFile(data)
	testutil.RequireNoError(t, err)
	store, entryCount := Store{Directory: t.TempDir()}, segment.End.EntryCount+1

	damaged := bytes.Clone(data)
	damaged[len(damaged)-checksumSize-1] ^= 1
	if err := store.Install(segment, damaged, nil); err == nil || store.HasFile(segment) {
		t.Errorf("Install of a damaged file returned %v, expected an error and no file", err)
	}
	testutil.RequireNoError(t, store.Install(segment, data, []Erasure{{deriveAccount(2), entryCount}}))
	testutil.RequireEqual(t, "file is unchanged", bytes.Equal(testutil.Must(store.ReadVerified(segment)), data), true)

	testutil.RequireNoError(t, store.Install(segment, data, []Erasure{{deriveAccount(2), entryCount}, {deriveAccount(1), entryCount}}))
	testutil.RequireEqual(t, "file has the text", bytes.Contains(testutil.Must(store.ReadVerified(segment)), []byte(erasedText)), false)
}
