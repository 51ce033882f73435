package peer

import (
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"time"
)

// counterSaveDelay bounds the time whose uploads a crash leaves uncounted, or that another process has not seen.
const counterSaveDelay = 5 * time.Second

// UploadCounter counts the chunk bytes that a device has uploaded in the current calendar month, by its local
// time, for Settings.MonthlyUploadLimit. The zero value counts in memory. It is safe for concurrent use.
type UploadCounter struct {
	// saveMutex serializes the calls of update. It precedes mutex.
	saveMutex sync.Mutex
	update    func(change func(record string) string) error

	mutex sync.Mutex
	// month is the year times 100 plus the month of both counts.
	month                  int
	savedSize, unsavedSize int64
	isSaveScheduled        bool
	// loggedMonth is the last month in which CheckLimit has logged.
	loggedMonth int
}

// SetStore makes the count persistent, and loads it. The function update replaces a short record by the result of
// change, atomically for all processes that share it. A missing record is empty. While update fails, the count
// continues in memory.
func (c *UploadCounter) SetStore(update func(change func(record string) string) error) {
	c.saveMutex.Lock()
	c.update = update
	c.saveMutex.Unlock()
	c.save()
}

// Size returns the bytes that have been uploaded this month.
func (c *UploadCounter) Size() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startMonthLocked()
	return c.savedSize + c.unsavedSize
}

// CheckLimit reports whether Size has reached limit, of which 0 means none. It logs that once a month.
func (c *UploadCounter) CheckLimit(limit int64, logger *slog.Logger) (isReached bool) {
	if limit == 0 || c.Size() < limit {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loggedMonth != c.month {
		c.loggedMonth = c.month
		logger.Info("uploads stop until next month, at the monthly limit", "limit_bytes", limit)
	}
	return true
}

func (c *UploadCounter) startMonthLocked() {
	year, month, _ := time.Now().Date()
	if current := 100*year + int(month); current != c.month {
		c.month, c.savedSize, c.unsavedSize = current, 0, 0
	}
}

func (c *UploadCounter) add(size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startMonthLocked()
	c.unsavedSize += size
	if !c.isSaveScheduled {
		c.isSaveScheduled = true
		time.AfterFunc(counterSaveDelay, c.saveChanges)
	}
}

// saveChanges saves the count if it has grown since the last save.
func (c *UploadCounter) saveChanges() {
	c.mutex.Lock()
	hasChanges := c.unsavedSize > 0
	c.isSaveScheduled = false
	c.mutex.Unlock()
	if hasChanges {
		c.save()
	}
}

// save adds the unsaved bytes to the record, which also holds those of other processes.
func (c *UploadCounter) save() {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if c.update == nil {
		return
	}
	c.mutex.Lock()
	c.startMonthLocked()
	month, knownSize, addedSize := c.month, c.savedSize, c.unsavedSize
	c.mutex.Unlock()

	var size int64
	err := c.update(func(record string) string {
		// A record that was lost or damaged must not lower the count.
		size = max(parseUploadRecord(record, month), knownSize) + addedSize
		if addedSize == 0 {
			return record
		}
		return formatUploadRecord(month, size)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && c.month == month {
		c.savedSize, c.unsavedSize = size, c.unsavedSize-addedSize
	}
}

func formatUploadRecord(month int, size int64) string {
	return fmt.Sprintf("%04d-%02d %d\n", month/100, month%100, size)
}

// parseUploadRecord returns the size in record, or 0 if it is damaged or of another month.
func parseUploadRecord(record string, month int) int64 {
	fields := strings.Fields(record)
	if len(fields) != 2 || fields[0] != strings.Fields(formatUploadRecord(month, 0))[0] {
		return 0
	}
	// The bit size leaves room for later additions.
	size, err := strconv.ParseUint(fields[1], 10, 62)
	if err != nil {
		return 0
	}
	return int64(size)
}
