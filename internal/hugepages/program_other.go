//go:build !linux

package hugepages

// CollapseProgram does nothing here.
func CollapseProgram() error { return nil }
