package pipeline

import (
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// retirementPeriod is the least time for which a retirement is kept, and half the most.
	retirementPeriod = time.Minute
	// maxRetirementsPerAccount keeps one account from filling a period.
	maxRetirementsPerAccount = 16
	// maxRetirementBytes limits the retirements of one shard and period.
	maxRetirementBytes = 32 << 20
	// retirementBytes and keptChainBytes estimate the memory of a retirement.
	retirementBytes, keptChainBytes = 160, 16
)

// retirementTable holds the recent protocol.RetireHandles of a shard's accounts. It is
// not replicated: without an entry, a payer's escrow merely waits for the seal.
type retirementTable struct {
	mutex             sync.Mutex
	current, previous map[payword.AccountID][]protocol.RetireHandles
	// startedAt and byteCount belong to current.
	startedAt time.Time
	byteCount int
}

func estimateRetirementBytes(retirement *protocol.RetireHandles) int {
	return retirementBytes + keptChainBytes*len(retirement.Kept)
}

func (t *retirementTable) addRetirement(account payword.AccountID, added protocol.RetireHandles, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.startedAt) >= retirementPeriod {
		t.previous, t.current = t.current, make(map[payword.AccountID][]protocol.RetireHandles)
		t.startedAt, t.byteCount = now, 0
	}
	if t.byteCount >= maxRetirementBytes {
		return
	}
	retirements := t.current[account]
	if len(retirements) == maxRetirementsPerAccount {
		t.byteCount -= estimateRetirementBytes(&retirements[0])
		retirements = slices.Delete(retirements, 0, 1)
	}
	t.current[account] = append(retirements, added)
	t.byteCount += estimateRetirementBytes(&added)
}

// permitsPayerFinal reports whether the payee has given up the chain of terms. That
// is irrevocable, so an entry of any age, or from an earlier term as leader, is valid.
func (t *retirementTable) permitsPayerFinal(terms *payword.Terms) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	permits := func(retirement protocol.RetireHandles) bool {
		return slices.Contains(retirement.Nonces, terms.Payee.Nonce) && !slices.Contains(retirement.Kept, terms.Chain)
	}
	return slices.ContainsFunc(t.current[terms.Payee.Account], permits) || slices.ContainsFunc(t.previous[terms.Payee.Account], permits)
}

// decodeRetireHandles treats the request as a read, which proves that this broker leads the shard.
func decodeRetireHandles(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	r.decoded = new(protocol.RetireHandles)
	r.decoded.Transcode(c)
	if failure := p.finishDecoding(r, c, &r.account); failure != nil {
		return demand{}, failure
	}
	p.addRead(r, nil)
	return normalDemand, nil
}

// encodeHandlesRetired records the retirement, since nothing can refuse it any more.
func encodeHandlesRetired(_ *worker, p *proposal, r *request, _ *ledger.Result, _ *codec.Codec) *protocol.Error {
	p.shard.retirements.addRetirement(r.account, *r.decoded.(*protocol.RetireHandles), time.Now())
	return nil
}
