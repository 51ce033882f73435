package bucket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestRecoveryKeySurvivesEditors(t *testing.T) {
	key, path := testutil.Must(GenerateRecoveryKey()), filepath.Join(t.TempDir(), "recovery.key")
	text := string(key.Encode())
	for _, content := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n"), "\n  " + key.identity.String()} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		testutil.RequireEqual(t, "key", testutil.Must(ReadRecoveryKey(path)).identity.String(), key.identity.String())
	}
	for _, content := range []string{"", key.identity.Recipient().String(), text[:len(text)-2], text + text} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := ReadRecoveryKey(path)
		requireErrorText(t, err, path)
	}
	_, err := ReadRecoveryKey(key.identity.String())
	if err == nil || strings.Contains(err.Error(), key.identity.String()) {
		t.Errorf("error is %v, expected one without the key", err)
	}
}

func TestOnlyTheSealKeyReplacesTheSealedKeys(t *testing.T) {
	key, store := testutil.Must(GenerateRecoveryKey()), newMemoryStore()
	_, _, err := DownloadSealed(t.Context(), store, key)
	requireErrorText(t, err, "upload-keys")
	for _, content := range []string{"retired secret", "current secret"} {
		testutil.RequireNoError(t, UploadSealed(t.Context(), store, key.DeriveSealKey(), []byte(content)))
	}
	content, _, err := DownloadSealed(t.Context(), store, key)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "content", string(content), "current secret")
	testutil.RequireEqual(t, "object count", len(store.objects), 1)
	requireErrorText(t, UploadSealed(t.Context(), store, testutil.Must(GenerateRecoveryKey()).DeriveSealKey(), nil), "another recovery key")

	// The backup's host has the public key and the index key.
	forged := recordLog{store, keysPrefix, key.DeriveIndexKey()}
	testutil.Must(forged.createRecord(t.Context(), &recordHeader{Sequence: 3}, []byte("forged")))
	_, _, err = DownloadSealed(t.Context(), store, key)
	requireErrorText(t, err, forged.formatKey(3))
}

func TestRecordWithAPathOutsideTheArchiveIsRefused(t *testing.T) {
	key, store, parent := testutil.Must(GenerateRecoveryKey()), newMemoryStore(), t.TempDir()
	header := &recordHeader{Sequence: 1, Checkpoint: 1, FirstTail: 1, Files: []fileRecord{{Path: "../outside", InlineSize: 1}}}
	testutil.Must(recordLog{store, indexPrefix, key.DeriveIndexKey()}.createRecord(t.Context(), header, []byte("x")))
	_, err := Download(t.Context(), store, key, filepath.Join(parent, "archive"), true)
	requireErrorText(t, err, "invalid file")
	testutil.RequireEqual(t, "count of created files", len(testutil.Must(os.ReadDir(parent))), 0)
}

// FuzzDecodeRecord checks that only the authentic record decodes, and that no signed content makes the parser panic.
func FuzzDecodeRecord(f *testing.F) {
	key := testutil.Must(GenerateRecoveryKey()).DeriveIndexKey()
	valid := testutil.Must(encodeRecord(key, &recordHeader{Sequence: 1, Files: []fileRecord{{Path: "archive.json"}}}, []byte("content")))
	f.Add(valid)
	f.Add(valid[len(recordMagic)+ed25519.SignatureSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := decodeRecord(key.getPublicKey(), data); (err == nil) != bytes.Equal(data, valid) {
			t.Errorf("decodeRecord returned %v, expected success only for the authentic record", err)
		}
		hash := sha256.Sum256(data)
		_, _ = decodeRecord(key.getPublicKey(), slices.Concat([]byte(recordMagic), ed25519.Sign(key.SigningKey, hash[:]), data))
	})
}
