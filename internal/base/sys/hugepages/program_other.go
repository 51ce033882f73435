//go:build !linux

package hugepages

// CollapseProgram does nothing outside Linux.
func CollapseProgram() error { return nil }
