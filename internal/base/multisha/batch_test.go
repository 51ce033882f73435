package multisha

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// runOnEachPath runs test with each subset of the processor's AVX-512 and SHA extensions.
func runOnEachPath(t *testing.T, test func(t *testing.T)) {
	supportsLanes, supportsPairs := Accelerated, hasSHAExtensions
	defer func() { Accelerated, hasSHAExtensions = supportsLanes, supportsPairs }()
	for _, Accelerated = range []bool{false, true} {
		for _, hasSHAExtensions = range []bool{false, true} {
			t.Run(fmt.Sprintf("avx512=%t,sha=%t", Accelerated, hasSHAExtensions), func(t *testing.T) {
				if Accelerated && !supportsLanes || hasSHAExtensions && !supportsPairs {
					t.Skip("the processor lacks the instructions")
				}
				test(t)
			})
		}
	}
}

func TestBatchMatchesStandardLibrary(t *testing.T) {
	runOnEachPath(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{1})
		var batch Batch
		for size := range 200 {
			count, key := size%37, make([]byte, size%80)
			_, _ = random.Read(key)
			var expectedDigests, expectedMACs []Digest
			batch.Reset(count, size)
			for index := range count {
				_, _ = random.Read(batch.Message(index))
				mac := hmac.New(sha256.New, key)
				mac.Write(batch.Message(index))
				expectedDigests, expectedMACs = append(expectedDigests, sha256.Sum256(batch.Message(index))), append(expectedMACs, Digest(mac.Sum(nil)))
			}
			if digests := batch.Sum(); !slices.Equal(digests, expectedDigests) {
				t.Fatalf("Sum of %d messages of %d bytes = %x, expected %x", count, size, digests, expectedDigests)
			}
			if macs := batch.SumMAC(NewMACKey(key)); !slices.Equal(macs, expectedMACs) {
				t.Fatalf("SumMAC of %d messages of %d bytes = %x, expected %x", count, size, macs, expectedMACs)
			}
		}
	})
}
