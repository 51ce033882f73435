//go:build unix

package durable_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// writers holds each function that replaces the content of a file with "new".
var writers = map[string]func(path string) error{
	"WriteOutput": func(path string) error { return durable.WriteOutput(path, []byte("new"), 0o600) },
	"ReplaceFile": func(path string) error {
		return durable.ReplaceFile(path, func(output io.Writer) error {
			_, err := io.WriteString(output, "new")
			return err
		})
	},
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	testutil.RequireEqual(t, path, string(testutil.Must(os.ReadFile(path))), expected)
}

func requireMode(t *testing.T, path string, expected fs.FileMode) {
	t.Helper()
	testutil.RequireEqual(t, "mode of "+path, testutil.Must(os.Lstat(path)).Mode(), expected)
}

func requireEntryCount(t *testing.T, expected int) {
	t.Helper()
	testutil.RequireEqual(t, "number of directory entries", len(testutil.Must(os.ReadDir("."))), expected)
}

func TestWritesFollowSymbolicLinks(t *testing.T) {
	for name, write := range writers {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			testutil.RequireNoError(t, errors.Join(
				os.MkdirAll("a/b", 0o700), os.WriteFile("a/existing", []byte("old content"), 0o600),
				os.Symlink("a/b", "directory"), os.Symlink("../existing", "a/b/second"), os.Symlink("directory/second", "chain"),
				os.Symlink("directory/../absent", "dangling"), os.Symlink("loop", "loop")))
			for link, target := range map[string]string{"chain": "a/existing", "dangling": "a/absent"} {
				testutil.RequireNoError(t, write(link))
				requireContent(t, target, "new")
				testutil.RequireEqual(t, "type of "+link, testutil.Must(os.Lstat(link)).Mode().Type(), fs.ModeSymlink)
			}
			for _, path := range []string{"loop", "a", "absent/file"} {
				if write(path) == nil {
					t.Errorf("writing to %s succeeded", path)
				}
			}
			requireEntryCount(t, 5)
		})
	}
}

func TestReplaceFileKeepsOldContentAfterFailure(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.WriteFile("file", []byte("old"), 0o600))
	failure := errors.New("write failed")
	err := durable.ReplaceFile("file", func(output io.Writer) error {
		_, _ = output.Write(make([]byte, 1<<20))
		return failure
	})
	testutil.RequireEqual(t, "error is the failure", errors.Is(err, failure), true)
	requireContent(t, "file", "old")
	requireEntryCount(t, 1)
}

func TestReplaceFileIgnoresStaleTemporaryFile(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(os.WriteFile("other", []byte("old"), 0o644), os.Symlink("other", ".file.partial")))
	testutil.RequireNoError(t, writers["ReplaceFile"]("file"))
	requireContent(t, "other", "old")
	requireMode(t, "file", 0o600)
}

func TestWriteOutputKeepsModeAndHardLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(os.WriteFile("file", []byte("old content"), 0o600), os.Chmod("file", 0o664)))
	reader := testutil.Must(os.Open("file"))
	defer reader.Close()
	testutil.RequireNoError(t, writers["WriteOutput"]("file"))
	requireMode(t, "file", 0o664)
	testutil.RequireEqual(t, "content for an earlier reader", string(testutil.Must(io.ReadAll(reader))), "old content")

	testutil.RequireNoError(t, os.Link("file", "second"))
	testutil.RequireNoError(t, durable.WriteOutput("file", []byte("x"), 0o600))
	requireContent(t, "second", "x")
	requireEntryCount(t, 2)
}

func TestWriteOutputWritesThroughPipe(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, syscall.Mkfifo("pipe", 0o600))
	// The pipe has no reader yet, so opening it would block.
	testutil.RequireNoError(t, durable.CheckOutput("pipe"))
	received := make(chan []byte)
	go func() { received <- testutil.Must(os.ReadFile("pipe")) }()
	testutil.RequireNoError(t, writers["WriteOutput"]("pipe"))
	requireMode(t, "pipe", fs.ModeNamedPipe|0o600)
	testutil.RequireEqual(t, "received", string(<-received), "new")
}

func TestWriteOutputAppendsToFileDescriptor(t *testing.T) {
	file := testutil.Must(os.Create(filepath.Join(t.TempDir(), "stdout")))
	defer file.Close()
	testutil.Must(file.WriteString("printed, "))
	testutil.RequireNoError(t, writers["WriteOutput"](fmt.Sprintf("/dev/fd/%d", file.Fd())))
	requireContent(t, file.Name(), "printed, new")
}

func TestLaterStandardOutputDoesNotOverwriteTheOutput(t *testing.T) {
	file, original := testutil.Must(os.Create(filepath.Join(t.TempDir(), "stdout"))), os.Stdout
	defer file.Close()
	os.Stdout = file
	err := writers["WriteOutput"](fmt.Sprintf("/dev/fd/%d", file.Fd()))
	os.Stdout = original
	testutil.RequireNoError(t, err)
	testutil.Must(file.WriteString(", printed"))
	requireContent(t, file.Name(), "new, printed")
}

func TestConcurrentOutputsAreNotMixed(t *testing.T) {
	t.Chdir(t.TempDir())
	const size = 1 << 20
	var group sync.WaitGroup
	for _, letter := range []string{"a", "b", "c", "d"} {
		group.Go(func() {
			if err := durable.WriteOutput("file", []byte(strings.Repeat(letter, size)), 0o600); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	content := string(testutil.Must(os.ReadFile("file")))
	testutil.RequireEqual(t, "bytes from one writer", strings.Count(content, content[:1]), size)
	requireEntryCount(t, 1)
}

func TestCheckOutputCreatesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.Symlink("target", "link"))
	for path, isWritable := range map[string]bool{"new": true, "link": true, ".": false, "absent/file": false} {
		testutil.RequireEqual(t, path+" is writable", durable.CheckOutput(path) == nil, isWritable)
	}
	requireEntryCount(t, 1)
}

func TestMakeDirectoryCreatesPrivateParents(t *testing.T) {
	t.Chdir(t.TempDir())
	for range 2 {
		testutil.RequireNoError(t, durable.MakeDirectory("a/b"))
	}
	requireMode(t, "a", fs.ModeDir|0o700)
	requireMode(t, "a/b", fs.ModeDir|0o700)
	testutil.RequireEqual(t, "an absent directory is reported", errors.Is(durable.SyncDirectory("absent"), fs.ErrNotExist), true)
}

func TestWriteSecretRestrictsExistingFile(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, errors.Join(os.WriteFile("file", nil, 0o600), os.Chmod("file", 0o644), durable.WriteSecret("file", []byte("key"))))
	requireMode(t, "file", 0o600)
	requireContent(t, "file", "key")
}
