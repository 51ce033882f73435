package ledger

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestOpensMayFollowANewGenerationInOneEntry(t *testing.T) {
	f := newFixture(t, 1)
	f.fundAccount(payer, payword.Cash, 1e9)
	d := f.startDevice(payer)
	d.openChain(payee, 1)
	// Only a client-named session is looked up in the session index.
	d.session = d.nameSession()
	result := f.applyBatch(0, func(b *Batch) {
		b.Append(&op.StartGeneration{Generation: 1})
		for range (prefetchLevelCount + 1) * prefetchWindow {
			b.Open(payer, d.buildOpen(payee, 1))
		}
	})
	expectEqual(t, "code of the last open", result.Code, protocol.CodeUnknownSession)
}
