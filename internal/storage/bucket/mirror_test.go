package bucket

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/archive"
)

var seedCount = flag.Uint64("mirror-seeds", 4, "number of seeds of TestSeededMirrorsAlwaysRestore")

func (f *fixture) startSession() *session {
	f.t.Helper()
	s, err := f.mirror.startSession(f.t.Context())
	testutil.RequireNoError(f.t, err)
	return s
}

// addTail archives new deposits, and writes their tail.
func (f *fixture) addTail(s *session, depositCount int) {
	f.t.Helper()
	f.addDeposits(depositCount)
	f.fetchEntries()
	testutil.RequireEqual(f.t, "need for a checkpoint", testutil.Must(s.writeTail(f.t.Context())), false)
}

// setAge dates all files of the working copy into the past.
func (f *fixture) setAge(age time.Duration) {
	for path := range readTree(f.directory) {
		testutil.RequireNoError(f.t, os.Chtimes(filepath.Join(f.directory, path), time.Time{}, time.Now().Add(-age)))
	}
}

func TestMirrorUploadsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for range 3 {
		f.addDeposits(300)
		f.now = f.now.Add(24 * time.Hour)
	}
	f.addDeposits(2)
	f.backUp()
	f.setAge(time.Minute)
	f.backUp()
	before := f.startSession().checkpoint

	// A new process continues the bucket too, on a download that tar has moved to its host.
	moved := f.download(f.store)
	for name := range readTree(moved) {
		path := filepath.Join(moved, name)
		testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, testutil.Must(os.Stat(path)).ModTime().Truncate(time.Second)))
	}
	f.openArchive(moved)
	f.addDeposits(2)
	f.backUp()
	f.requireExactCopy()
	keptCount := 0
	for path, file := range before {
		var kept []extent
		switch filepath.Ext(path) {
		case ".history":
			kept = file.Extents
		case ".entries":
			kept = file.Extents[:len(file.Extents)-1]
		}
		for _, part := range kept {
			testutil.RequireEqual(t, "an unchanged object of "+path+" is kept", f.store.objects[part.getKey()] != nil, true)
			keptCount++
		}
	}
	testutil.RequireEqual(t, "most objects are kept", keptCount > len(f.store.objects)*3/4, true)
	testutil.RequireEqual(t, "restored deposits", f.restoreDeposits(f.download(f.store), false), f.depositCount)
}

func TestFileThatIsReplacedWithinItsTimeResolutionIsUploadedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	path, writtenAt := filepath.Join(f.directory, "shard-0000", "extra"), time.Now().Add(time.Hour)
	for _, content := range []string{"first", "other"} {
		testutil.RequireNoError(t, errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, writtenAt, writtenAt)))
		f.backUp()
		f.requireExactCopy()
	}
}

func TestTailHasNotesThatTheBackupHasFiledAlready(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	s := f.startSession()
	f.addDeposits(5)
	f.fetchEntries()
	f.summarize()
	f.addTail(s, 0)
	testutil.RequireEqual(t, "restored deposits", f.restoreDeposits(f.download(f.store), false), 5)
}

func TestTailsContinueWhileACheckpointIsUploaded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	s := f.startSession()
	f.addTail(s, 100)
	f.summarize()
	var isBlocked atomic.Bool
	hasStarted, mayFinish, result := make(chan struct{}), make(chan struct{}), make(chan error)
	f.store.beforeRequest = func(method, _ string) error {
		if method == "put" && !isBlocked.Swap(true) {
			close(hasStarted)
			<-mayFinish
		}
		return nil
	}
	go func() { result <- s.writeCheckpoint(t.Context()) }()
	<-hasStarted
	f.addTail(s, 3)
	f.addTail(s, 60)
	testutil.RequireEqual(t, "deposits during the upload", f.restoreDeposits(f.download(f.store), false), 163)
	close(mayFinish)
	testutil.RequireNoError(t, <-result)
	testutil.RequireEqual(t, "deposits after the upload", f.restoreDeposits(f.download(f.store), false), 163)
	f.addTail(s, 1)
	testutil.RequireEqual(t, "deposits after the next tail", f.restoreDeposits(f.download(f.store), false), 164)
}

func TestErasureAndRetentionReachTheBucket(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.mirror.limits = defaultLimits
	f.addDeposits(5)
	f.now = f.now.Add(24 * time.Hour)
	f.addDeposits(5)
	f.backUp()
	s := f.startSession()
	f.addTail(s, 5)
	// The three texts are in a history file, in the open notes and in a tail.
	erased := []int64{0, 5, 10}
	for _, number := range erased {
		testutil.RequireEqual(t, "presence of the text before its erasure", len(f.listObjectsWithText(formatReference(number))) > 0, true)
		f.eraseAccount(number)
	}
	f.fetchEntries()
	f.summarize()
	f.addTail(s, 0)
	testutil.RequireNoError(t, s.writeCheckpoint(t.Context()))
	for _, number := range erased {
		testutil.RequireEqual(t, "count of objects with an erased text", len(f.listObjectsWithText(formatReference(number))), 0)
		testutil.RequireEqual(t, "presence of another text", len(f.listObjectsWithText(formatReference(number+1))) > 0, true)
	}
	for key, object := range f.store.objects {
		if bytes.Contains(object, []byte("private")) {
			t.Errorf("%s has a reference in clear text", key)
		}
	}

	f.causeGap()
	f.backUp()
	f.setAge(archive.DefaultRetention + time.Hour)
	f.backUp()
	f.requireExactCopy()
	for path := range readTree(f.download(f.store)) {
		if strings.Contains(path, "timeline-000000") {
			t.Errorf("the bucket still has the expired file %s", path)
		}
	}
}

func TestEveryDamagedObjectIsNamedAndRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addDeposits(20)
	f.backUp()
	s := f.startSession()
	for _, count := range []int{2, 40, 2} {
		f.addTail(s, count)
	}
	keys := slices.Sorted(maps.Keys(f.store.objects))
	for index, key := range keys {
		original := f.store.objects[key]
		altered := slices.Clone(original)
		altered[len(altered)/2] ^= 1
		for name, content := range map[string][]byte{
			"missing": nil, "altered": altered, "truncated": original[:len(original)-1], "replaced": f.store.objects[keys[(index+len(keys)-1)%len(keys)]],
		} {
			damaged := f.store.clone()
			if damaged.objects[key] = content; content == nil {
				delete(damaged.objects, key)
			}
			directory := t.TempDir()
			_, err := Download(t.Context(), damaged, f.key, directory, false)
			if name == "missing" && index == len(keys)-1 {
				// Without its last record, the bucket is what it was before that was written.
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "deposits without the last tail", f.restoreDeposits(directory, false), 62)
			} else if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), damaged.FormatURL(key)) {
				t.Errorf("with %s %s, Download returned %v, expected it to name the object", key, name, err)
			}
		}
	}

	damaged, directory := f.store.clone(), t.TempDir()
	delete(damaged.objects, keys[len(keys)-2])
	damage := testutil.Must(Download(t.Context(), damaged, f.key, directory, true))
	testutil.RequireEqual(t, "accepted damage", fmt.Sprint(damage), fmt.Sprint([]string{damaged.FormatURL(keys[len(keys)-2]) + " is missing"}))
	testutil.RequireEqual(t, "deposits before the missing tail", f.restoreDeposits(directory, false), 22)

	_, err := Download(t.Context(), f.store, testutil.Must(GenerateRecoveryKey()), t.TempDir(), true)
	requireErrorText(t, err, "another recovery key")
}

func TestAuthenticRecordOfAnotherChainIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	s := f.startSession()
	f.addTail(s, 1)
	f.addTail(s, 1)
	key := s.index.formatKey(s.head.Sequence - 1)
	header := testutil.Must(s.index.readRecord(t.Context(), s.head.Sequence-1)).recordHeader
	header.Files = nil
	f.store.objects[key] = testutil.Must(encodeRecord(f.mirror.key, &header, nil))
	_, err := Download(t.Context(), f.store, f.key, t.TempDir(), false)
	requireErrorText(t, err, "different chains")
}

func TestMirrorRepairsDataObjectsAndKeepsForeignOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addDeposits(50)
	f.backUp()
	f.setAge(time.Minute)
	f.backUp()
	keys := slices.Sorted(maps.Keys(f.store.objects))
	delete(f.store.objects, keys[0])
	f.store.objects[keys[1]] = f.store.objects[keys[1]][1:]
	f.store.objects[dataPrefix+hashContent(nil)] = []byte("from an interrupted upload")
	foreignKeys := []string{dataPrefix + "report.csv", indexPrefix + "1"}
	for _, key := range foreignKeys {
		f.store.objects[key] = nil
	}
	f.backUp()
	for _, key := range foreignKeys {
		_, exists := f.store.objects[key]
		testutil.RequireEqual(t, "presence of "+key, exists, true)
		delete(f.store.objects, key)
	}
	f.requireExactCopy()
}

func TestMirrorNeverReplacesAnotherOrALaterArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.backUp()
	olderCopy := f.download(f.store)
	f.addDeposits(10)
	f.backUp()
	f.causeGap()
	before := f.store.clone()
	for _, directory := range []string{olderCopy, t.TempDir()} {
		f.openArchive(directory)
		f.fetchEntries()
		if err := f.mirror.Sync(t.Context()); !errors.Is(err, ErrOtherArchive) {
			t.Errorf("Sync returned %v, expected ErrOtherArchive", err)
		}
	}
	testutil.RequireEqual(t, "the store is unchanged", maps.EqualFunc(f.store.objects, before.objects, bytes.Equal), true)
}

func TestOvertakenWriterDeletesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addDeposits(50)
	f.backUp()
	overtaken := f.startSession()
	// The second checkpoint deletes the record with the next sequence of the first writer.
	for range 2 {
		f.addDeposits(50)
		f.backUp()
	}
	if err := overtaken.writeCheckpoint(t.Context()); !errors.Is(err, ErrExists) {
		t.Errorf("writeCheckpoint returned %v, expected ErrExists", err)
	}
	testutil.RequireEqual(t, "restored deposits", f.restoreDeposits(f.download(f.store), false), 150)
}

func TestDownloadFollowsARunningBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addDeposits(100)
	f.backUp()
	live, view := f.store, f.store.clone()
	var once sync.Once
	view.beforeRequest = func(method, key string) error {
		if method == "get" && strings.HasPrefix(key, dataPrefix) {
			once.Do(func() {
				f.addDeposits(100)
				f.backUp()
				view.mutex.Lock()
				defer view.mutex.Unlock()
				view.objects = live.objects
			})
		}
		return nil
	}
	testutil.RequireEqual(t, "the download is the later state", maps.Equal(readTree(f.download(view)), readTree(f.directory)), true)
}

func TestFollowReportsAnOutageAndCatchesUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var isDown atomic.Bool
	f.store.beforeRequest = func(string, string) error {
		if isDown.Load() {
			return errOutage
		}
		return nil
	}
	requireErrorText(t, f.mirror.CheckReadiness(), "first upload")
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	follower.Go(func() { f.mirror.Follow(ctx) })
	defer follower.Wait()
	defer cancel()
	waitForReadiness := func(expected error) {
		testutil.WaitUntil(t, time.Minute, fmt.Sprint("readiness is ", expected), func() bool {
			f.addDeposits(1)
			f.fetchEntries()
			return errors.Is(f.mirror.CheckReadiness(), expected)
		})
	}
	waitForReadiness(nil)
	isDown.Store(true)
	waitForReadiness(errOutage)
	f.causeGap()
	f.fetchEntries()
	f.summarize()
	isDown.Store(false)
	waitForReadiness(nil)
	testutil.WaitUntil(t, time.Minute, "the bucket has every deposit", func() bool {
		return f.restoreDeposits(f.download(f.store), false) == f.depositCount
	})
}

// seededRun drives a mirror through random steps, with requests that fail before or after their effect.
type seededRun struct {
	*fixture
	random  *rand.Rand
	session *session
	// fetchedCount is the sum of the archived deposits, and confirmedCount that which a record has confirmed.
	fetchedCount, confirmedCount int64
	// lacksHistory is true from a gap until the checkpoint after the next summary.
	lacksHistory, isSummarized bool
}

// writeRecord writes a tail or a checkpoint, during which any request may fail.
func (r *seededRun) writeRecord(isCheckpoint bool) {
	var remainingCount atomic.Int64
	remainingCount.Store(1 + r.random.Int64N(120))
	failRequest := func(string, string) error {
		if remainingCount.Add(-1) <= 0 {
			return errOutage
		}
		return nil
	}
	r.store.beforeRequest, r.store.afterRequest = failRequest, failRequest
	defer func() { r.store.beforeRequest, r.store.afterRequest = nil, nil }()
	var err error
	if r.session == nil {
		isCheckpoint = true
		r.session, err = r.mirror.openSession(r.t.Context())
	} else if !isCheckpoint {
		isCheckpoint, err = r.session.writeTail(r.t.Context())
	}
	if err == nil && isCheckpoint {
		err = r.session.writeCheckpoint(r.t.Context())
		r.lacksHistory = r.lacksHistory && (err != nil || !r.isSummarized)
	}
	if err == nil {
		r.confirmedCount = r.fetchedCount
	} else if r.session = nil; !errors.Is(err, errOutage) {
		r.t.Fatal(err)
	}
}

func (r *seededRun) runStep() {
	switch draw := r.random.IntN(20); {
	case draw < 6:
		r.addDeposits(r.random.IntN(30))
	case draw < 7:
		r.now = r.now.Add(24 * time.Hour)
	case draw < 8:
		r.causeGap()
		r.lacksHistory, r.isSummarized = true, false
	case draw < 9:
		r.openArchive(r.directory)
		r.session = nil
	case draw < 10:
		r.setAge(archive.DefaultRetention + time.Hour)
	case draw < 12:
		r.summarize()
		r.isSummarized = true
	default:
		r.writeRecord(draw < 14)
		if len(testutil.Must(r.store.List(r.t.Context(), indexPrefix))) == 0 {
			return
		}
		if count := r.restoreDeposits(r.download(r.store), r.lacksHistory); count < r.confirmedCount || count > r.fetchedCount {
			r.t.Fatalf("the bucket restores %d deposits, expected %d to %d", count, r.confirmedCount, r.fetchedCount)
		}
	}
	r.fetchEntries()
	r.fetchedCount = r.depositCount
}

func TestSeededMirrorsAlwaysRestore(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &seededRun{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0))}
			for range 60 {
				r.runStep()
			}
			r.backUp()
			r.requireExactCopy()
		})
	}
}
