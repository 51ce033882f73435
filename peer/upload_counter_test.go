package peer

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
)

// recordStore is the store of an UploadCounter in memory.
type recordStore struct {
	mutex  sync.Mutex
	record string
	err    error
}

func (s *recordStore) update(change func(string) string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.record = change(s.record)
	}
	return s.err
}

func (s *recordStore) setState(record string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record, s.err = record, err
}

func (s *recordStore) openCounter() *UploadCounter {
	counter := new(UploadCounter)
	counter.SetStore(s.update)
	return counter
}

func TestUploadsStopAtTheMonthlyLimitAcrossARestart(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		const limitCount = 10
		store, settings := new(recordStore), Settings{UploadBitsPerSecond: 4_000_000, MonthlyUploadLimit: limitCount * manifest.ChunkSize}
		var uploadedCounts []int64
		for run := range 2 {
			link := new(Uplink)
			link.Counter.SetStore(store.update)
			uploader := s.startUploader(fmt.Sprint("uploader", run), heldCount, Config{Uplink: link})
			testutil.RequireNoError(t, uploader.UpdateSettings(settings))
			downloader := s.startViewer(fmt.Sprint("downloader", run), Config{})
			for range 6 {
				downloader.playChunks(0, 1)
				time.Sleep(5 * time.Second)
			}
			s.requireSettlement(downloader, uploader)
			uploadedCounts = append(uploadedCounts, uploader.Statistics().UploadedBytes/manifest.ChunkSize)
		}
		// A chunk in transit is completed.
		if uploadedCounts[0] < limitCount || uploadedCounts[0] > limitCount+1 || uploadedCounts[1] != 0 {
			t.Errorf("the two runs uploaded %v chunks, expected %d or one more, and then none", uploadedCounts, limitCount)
		}
	})
}

func TestUploadCounterIsSharedAndStartsAgainEachMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(48 * time.Hour) // The bubble starts at the end of a month in some time zones.
		store := new(recordStore)
		first, second := store.openCounter(), store.openCounter()
		first.add(100)
		second.add(20)
		time.Sleep(counterSaveDelay + 1)
		first.add(3)
		time.Sleep(counterSaveDelay + 1)
		testutil.RequireEqual(t, "size", first.Size(), 123)
		testutil.RequireEqual(t, "size after a restart", store.openCounter().Size(), 123)
		time.Sleep(31 * 24 * time.Hour)
		testutil.RequireEqual(t, "size in the next month", first.Size(), 0)
		testutil.RequireEqual(t, "size after a restart in the next month", store.openCounter().Size(), 0)
	})
}

func TestUploadCounterOutlastsFaultsOfItsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(recordStore)
		counter := store.openCounter()
		for index, err := range []error{nil, errors.New("disk is full"), nil} {
			store.setState("damaged", err)
			counter.add(10)
			time.Sleep(counterSaveDelay + 1)
			testutil.RequireEqual(t, "size", counter.Size(), int64(10*(index+1)))
		}
		testutil.RequireEqual(t, "size after a restart", store.openCounter().Size(), 30)
	})
}

func FuzzParseUploadRecord(f *testing.F) {
	for _, record := range []string{"2027-01 5\n", "2027-01 5\r\n", "2026-12 5", "2027-01 -5", "2027-01 9223372036854775807", ""} {
		f.Add(record)
	}
	f.Fuzz(func(t *testing.T, record string) {
		const month = 202701
		size := parseUploadRecord(record, month)
		if size < 0 || size >= 1<<62 || parseUploadRecord(formatUploadRecord(month, size), month) != size {
			t.Errorf("record %q gives the size %d, which is out of range or is not read back", record, size)
		}
	})
}
