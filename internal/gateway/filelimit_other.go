//go:build !unix

package gateway

import "math"

// readFileLimit returns no effective limit, since the system has none per process.
func readFileLimit() (int, error) { return math.MaxInt32, nil }
