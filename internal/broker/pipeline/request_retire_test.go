package pipeline

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestRetirementTableIsBounded(t *testing.T) {
	var table retirementTable
	now := time.Now()
	largest := protocol.RetireHandles{Nonces: []payword.Nonce{{1}}, Kept: make([]payword.ChainID, protocol.MaxKeptChains)}
	terms := payword.Terms{Chain: payword.ChainID{Sequence: 1}, Payee: payword.Handle{Account: payword.AccountID{15: 1}, Nonce: payword.Nonce{1}}}
	fillingCount := maxRetirementBytes/estimateRetirementBytes(&largest) + 1
	for range fillingCount {
		table.addRetirement(payword.AccountID{15: 2}, largest, now)
	}
	table.addRetirement(terms.Payee.Account, largest, now)
	testutil.RequireEqual(t, "permission after another account's flood", table.permitsPayerFinal(&terms), true)

	for period, expected := range []bool{true, true, false} {
		for number := range 2 * fillingCount {
			var account payword.AccountID
			binary.LittleEndian.PutUint32(account[:], uint32(number))
			table.addRetirement(account, largest, now.Add(time.Duration(period)*retirementPeriod))
		}
		testutil.RequireEqual(t, "permission", table.permitsPayerFinal(&terms), expected)
		if len(table.current) > fillingCount {
			t.Fatalf("period %d holds %d accounts, expected at most %d", period, len(table.current), fillingCount)
		}
	}
}

func TestRefusedRetirementHasNoEffect(t *testing.T) {
	terms := payword.Terms{Payee: payword.Handle{Nonce: payword.Nonce{1}}}
	requests := encodeRequests(&protocol.RetireHandles{Nonces: []payword.Nonce{terms.Payee.Nonce}})
	// Without a queue delay the request passes decoding, and its proposal may still be refused as a whole.
	for _, queueDelay := range []time.Duration{0, time.Minute} {
		p := decodeBatch(newOfflinePipeline(createCluster(t)), testutil.Must(parseBatch(new(connection), requests)), queueDelay)
		testutil.RequireEqual(t, "refused", p.requests[0].failure != nil, queueDelay > 0)
		terms.Payee.Account = p.requests[0].account
		testutil.RequireEqual(t, "permission", p.shard.retirements.permitsPayerFinal(&terms), false)
	}
}
