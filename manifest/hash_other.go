//go:build !js

package manifest

import "crypto/sha256"

func computeHash(data []byte) Hash { return sha256.Sum256(data) }
