package publish_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

// installTitle returns the files that the origin has after the title was installed.
func installTitle(t *testing.T, directory string, keyPolicy publish.KeyPolicy) (paths []string, err error) {
	t.Helper()
	originDirectory, ignoreProgress := t.TempDir(), func(int64) {}
	layout, err := publish.ScanTitle(directory, publish.Options{Entries: []string{"a.m3u8"}})
	if err != nil {
		return nil, err
	}
	publication, err := layout.Sign(t.Context(), "title", publishtest.Key, ignoreProgress)
	if err == nil {
		err = publication.Install(t.Context(), originDirectory, keyPolicy, ignoreProgress)
	}
	if err != nil {
		return nil, err
	}
	err = fs.WalkDir(os.DirFS(filepath.Join(originDirectory, "title")), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasPrefix(path, "chunkpay.") {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

func TestInstallCopiesWhatPlaylistsNeedButNoKeyUnasked(t *testing.T) {
	const key, interstitial = "#EXT-X-KEY:METHOD=AES-128,URI=", `#EXT-X-DATERANGE:ID="1",CLASS="com.apple.hls.interstitial",`
	for _, testCase := range []struct {
		tag           string
		keyPolicy     publish.KeyPolicy
		expectedPaths []string
		expectedErr   string
	}{
		{key + `"k.key"`, "", nil, "a.m3u8:3: the decryption key k.key"},
		{key + `"k.key"`, publish.KeysExternal, nil, ""},
		{key + `"k.key"`, publish.KeysPublic, []string{"k.key"}, ""},
		{key + `"absent.key"`, publish.KeysPublic, nil, "a.m3u8:3: absent.key is missing"},
		{key + `"../keys/k"`, publish.KeysPublic, nil, "a.m3u8:3: the decryption key ../keys/k"},
		{key + `"https://keys.example/k.key"`, "", nil, ""},
		{key + `"skd:k.key"`, "", nil, ""},
		{interstitial + `X-ASSET-URI="https://ads.example/a.m3u8"`, "", nil, ""},
		{interstitial + `X-ASSET-LIST="ads/list.json"`, "", []string{"ads/0.ts", "ads/a.m3u8", "ads/list.json"}, ""},
		{interstitial + `X-ASSET-URI="ads/encrypted.m3u8"`, "", nil, "ads/encrypted.m3u8:3: the decryption key k.key"},
		{interstitial + `X-ASSET-URI="../a.m3u8"`, "", nil, "a.m3u8:3: ../a.m3u8 is outside the title"},
	} {
		paths, err := installTitle(t, publishtest.WriteFiles(t, map[string]string{
			"a.m3u8": formatMedia(testCase.tag, "#EXTINF:2,", "0.ts"), "0.ts": "video", "k.key": "0123456789abcdef",
			"ads/list.json": `{"ASSETS":[{"URI":"a.m3u8"}]}`, "ads/a.m3u8": formatMedia("#EXTINF:2,", "0.ts"), "ads/0.ts": "advert",
			"ads/encrypted.m3u8": formatMedia(key+`"../k.key"`, "#EXTINF:2,", "0.ts"),
		}), testCase.keyPolicy)
		if testCase.expectedErr != "" {
			if err == nil || !strings.Contains(err.Error(), testCase.expectedErr) {
				t.Errorf("%s: error %v, expected %q", testCase.tag, err, testCase.expectedErr)
			}
		} else if expected := append([]string{"0.ts", "a.m3u8"}, testCase.expectedPaths...); err != nil || !slices.Equal(paths, expected) {
			t.Errorf("%s: the origin has %q (error %v), expected %q", testCase.tag, paths, err, expected)
		}
	}
}

func TestSymbolicLinksCannotLeaveTheTitle(t *testing.T) {
	files := map[string]string{"a.m3u8": formatMedia(`#EXT-X-KEY:METHOD=AES-128,URI="key"`, "#EXTINF:2,", "v/0.ts"), "v/0.ts": "video", "key": "key"}
	for _, link := range []string{"a.m3u8", "v", "v/0.ts", "key", "chunkpay.manifest", "chunkpay.pages"} {
		directory, outside := publishtest.WriteFiles(t, files), publishtest.WriteFiles(t, files)
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, link)), os.Symlink(filepath.Join(outside, link), filepath.Join(directory, link))))
		if _, err := installTitle(t, directory, publish.KeysPublic); err == nil || !strings.Contains(err.Error(), "is a symbolic link") {
			t.Errorf("link at %s: error %v, expected a refusal", link, err)
		}
		testutil.RequireEqual(t, "entries outside the title", len(testutil.Must(os.ReadDir(outside))), 3)
	}
	// The directory itself may be a link, and so may a file whose target is inside it.
	directory, link := publishtest.WriteFiles(t, files), filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, errors.Join(os.Symlink(directory, link), os.Rename(link+"/v", link+"/w"), os.Symlink(link+"/w", link+"/v")))
	testutil.RequireEqual(t, "installed files", len(testutil.Must(installTitle(t, link, publish.KeysPublic))), 3)
}

func TestInstallCleansUpAfterKilledProcesses(t *testing.T) {
	originDirectory := publishtest.WriteFiles(t, map[string]string{
		".install-123/new/0.ts": "partial", ".install-other/new/0.ts": "new", ".install-other/previous/0.ts": "old",
	})
	publishtest.Publish(t, publishtest.WriteFiles(t, twoRenditions), "title", originDirectory)
	testutil.RequireEqual(t, "work directories", len(testutil.Must(filepath.Glob(filepath.Join(originDirectory, ".install-*")))), 0)
	testutil.RequireEqual(t, "the other title", string(testutil.Must(os.ReadFile(filepath.Join(originDirectory, "other", "0.ts")))), "old")
}

func TestServedDirectoryIsNotSignedForAnotherName(t *testing.T) {
	originDirectory := t.TempDir()
	publishtest.Publish(t, publishtest.WriteFiles(t, twoRenditions), "film", originDirectory)
	layout, err := publish.ScanTitle(filepath.Join(originDirectory, "film"), publish.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if sameErr, otherErr := layout.CheckSource(originDirectory, "film"), layout.CheckSource(originDirectory, "film-2"); sameErr != nil || otherErr == nil {
		t.Errorf("CheckSource returned %v for the same name and %v for another, expected an error only for the other", sameErr, otherErr)
	}
}
