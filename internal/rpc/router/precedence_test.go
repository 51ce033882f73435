package router

import (
	"encoding/binary"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPrecedenceIsLimitedToWhatAJoinerNeeds(t *testing.T) {
	largestJoin := &wire.OpenAssigned{
		Open:       protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, protocol.MaxChainsPerJoin)},
		Assignment: wire.Assignment{Payees: make([]protocol.PeerID, protocol.MaxChainsPerJoin)},
	}
	paddedOpen := append(protocol.AppendMessage(nil, 1, urgentOpen), make([]byte, maxPrecedenceBytes)...)
	for name, testCase := range map[string]struct {
		message       protocol.RawMessage
		expectedCount int
	}{
		"session":           {protocol.AppendMessage(nil, 1, &protocol.StartSession{}), precedenceCount},
		"join":              {protocol.AppendMessage(nil, 1, largestJoin), precedenceCount},
		"first open":        {protocol.AppendMessage(nil, 1, &protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, protocol.MaxChainsPerOpen)}), precedenceCount},
		"padded first open": {protocol.FinishMessage(paddedOpen, 0), 0},
		"later open":        {protocol.AppendMessage(nil, 1, &protocol.Open{Sequence: math.MaxUint32, UseCash: true, Chains: make([]protocol.ChainRequest, 1)}), 0},
		"redemption":        {protocol.AppendMessage(nil, 1, finalRedeem), 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			table := newPrecedenceTable()
			for minute := range 2 {
				count := 0
				for range 100 {
					if table.grantPrecedence(payword.AccountID{1}, testCase.message) {
						count++
					}
				}
				isOtherGranted := table.grantPrecedence(payword.AccountID{2}, testCase.message)
				if count != testCase.expectedCount || isOtherGranted != (count > 0) {
					t.Errorf("%s: in minute %d, one account has precedence %d times and another %t, expected %d times for each", name, minute, count, isOtherGranted, testCase.expectedCount)
				}
				time.Sleep(time.Minute)
			}
		})
	}
}

func TestEveryAccountOfACrowdIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accountCount = 10_000
		table, message, grantedCount := newPrecedenceTable(), protocol.AppendMessage(nil, 1, &protocol.StartSession{}), 0
		for index := range 3 * precedenceCount * accountCount {
			var account payword.AccountID
			if binary.LittleEndian.PutUint32(account[:], uint32(index%accountCount)); table.grantPrecedence(account, message) {
				grantedCount++
			}
		}
		testutil.RequireEqual(t, "requests with precedence", grantedCount, precedenceCount*accountCount)
		time.Sleep(time.Minute)
		table.grantPrecedence(payword.AccountID{}, message)
		testutil.RequireEqual(t, "accounts in the table after a minute", len(table.buckets), 1)
	})
}
