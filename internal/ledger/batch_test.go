package ledger

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Sessions store the digest, so a retry must have the same one in every release.
func TestOpenDigestCoversItsChains(t *testing.T) {
	batch := NewBatch(2)
	for _, openCount := range []int{40, 1} {
		batch.Reset()
		var expectedDigests [][16]byte
		for index := range openCount {
			request, hashed := protocol.Open{UseCash: true}, []byte{2, 1}
			for position := range 1 + index%3/2 {
				chain := protocol.ChainRequest{Payee: payword.NewHandle(payee), Root: payword.Token{byte(index), byte(position)}, Length: 0x0102}
				request.Chains = append(request.Chains, chain)
				hashed = append(append(append(append(hashed, payee[:]...), chain.Payee.Nonce[:]...), chain.Root[:]...), 2, 1)
			}
			batch.Open(payer, &request)
			digest := sha256.Sum256(hashed)
			expectedDigests = append(expectedDigests, [16]byte(digest[:]))
		}
		var entry decodedEntry
		testutil.RequireNoError(t, entry.decode(batch.Finish(time.Unix(0, 0), DefaultTariff())))
		for index, expected := range expectedDigests {
			if actual := entry.operations[index].(*op.Open).Digest; actual != expected {
				t.Errorf("open %d of %d has digest %x, expected %x", index, openCount, actual, expected)
			}
		}
	}
}
