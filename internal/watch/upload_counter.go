package watch

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/peer"
)

const uploadCountName = "monthly-upload"

const counterLockTimeout, counterLockRetryDelay = time.Second, 10 * time.Millisecond

// StoreUploadCount keeps the monthly count of uplink in a file that all accounts and processes under parent share,
// since they use the same link.
func StoreUploadCount(uplink *peer.Uplink, parent string, logger *slog.Logger) {
	path := filepath.Join(parent, "viewers", uploadCountName)
	var warning sync.Once
	uplink.Counter.SetStore(func(change func(string) string) error {
		err := updateFile(path, change)
		if err != nil {
			warning.Do(func() { logger.Warn("this month's uploads are counted only in memory", "error", err) })
		}
		return err
	})
}

func updateFile(path string, change func(string) string) error {
	ctx, cancel := context.WithTimeout(context.Background(), counterLockTimeout)
	defer cancel()
	lock := flock.New(path + ".lock")
	if _, err := lock.TryLockContext(ctx, counterLockRetryDelay); err != nil {
		return err
	}
	defer lock.Close()
	record, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	changed := change(string(record))
	if changed == string(record) {
		return nil
	}
	return durable.ReplaceFile(path, func(file io.Writer) error {
		_, err := io.WriteString(file, changed)
		return err
	})
}
