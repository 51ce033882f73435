//go:build !linux

package utilization

// Only Linux reports memory and disk.

func readMemoryLimit() float64 { return 0 }

func readDiskUsage(string) (usedBytes, totalBytes float64) { return 0, 0 }
