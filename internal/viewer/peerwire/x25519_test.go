package peerwire

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"golang.org/x/crypto/curve25519"
	"golang.org/x/crypto/nacl/box"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// Half of the random points are on the twist, and half have the unused top bit.
func TestSharedKeyIsThatOfANaClBox(t *testing.T) {
	const seed = 1
	t.Logf("seed %d", seed)
	random := rand.NewChaCha8([32]byte{seed})
	for range 200 {
		keyPair := testutil.Must(GenerateKeyPair())
		if expected := testutil.Must(curve25519.X25519(keyPair.private[:], curve25519.Basepoint)); !bytes.Equal(keyPair.Public[:], expected) {
			t.Fatalf("public key of %x is %x, expected %x", keyPair.private, keyPair.Public, expected)
		}
		var remote, expected [32]byte
		testutil.Must(random.Read(remote[:]))
		box.Precompute(&expected, &remote, &keyPair.private)
		testutil.RequireEqual(t, "shared key", *testutil.Must(keyPair.DeriveSharedKey(remote)), expected)
	}
}

func TestPointsOfOrderEightAreRefusedWithEitherTopBit(t *testing.T) {
	keyPair := testutil.Must(GenerateKeyPair())
	for _, encoded := range []string{
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		for _, topBit := range []byte{0, 0x80} {
			point := [32]byte(testutil.Must(hex.DecodeString(encoded)))
			point[31] |= topBit
			_, expectedErr := curve25519.X25519(keyPair.private[:], point[:])
			if _, err := keyPair.multiplyPoint(point); err == nil || expectedErr == nil {
				t.Errorf("the errors for %x are %v and, with x/crypto, %v; expected both to refuse it", point, err, expectedErr)
			}
		}
	}
}

func BenchmarkDeriveSharedKey(b *testing.B) {
	own, remote := testutil.Must(GenerateKeyPair()), testutil.Must(GenerateKeyPair())
	for b.Loop() {
		testutil.Must(own.DeriveSharedKey(remote.Public))
	}
}
