//go:build !unix

package bundle

// copyOwner does nothing where files inherit their access rules.
func copyOwner(_, _ string) error { return nil }
