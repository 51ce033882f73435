package peerwire

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestDeriveSharedKeyRefusesLowOrderPoints(t *testing.T) {
	keyPair := testutil.Must(GenerateKeyPair())
	// The little-endian encodings of 0, 1, p-1, p and p+1, where p is 2^255-19.
	upperBytes := strings.Repeat("ff", 30) + "7f"
	for _, encoded := range []string{"00", "01", "ec" + upperBytes, "ed" + upperBytes, "ee" + upperBytes} {
		var remote protocol.PeerKey
		copy(remote[:], testutil.Must(hex.DecodeString(encoded)))
		if _, err := keyPair.DeriveSharedKey(remote); err == nil {
			t.Errorf("DeriveSharedKey(%x) succeeded, expected an error", remote)
		}
	}
}
