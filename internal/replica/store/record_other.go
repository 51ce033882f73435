//go:build !linux

package store

// isInMemory is false where a file system in memory cannot be identified.
func isInMemory(string) (bool, error) { return false, nil }
