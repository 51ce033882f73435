//go:build !unix

package store

import "os"

// lockForReading has nothing to do. On Windows, vfs.FS.Lock opens the file without sharing, so the open file is the lock.
func lockForReading(*os.File) error { return nil }
