//go:build !unix

package filelimit

import "math"

// Read returns no effective limit, since the system has none per process.
func Read() (int, error) { return math.MaxInt32, nil }
