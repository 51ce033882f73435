package ledger

import (
	"math"
	"math/bits"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Escrow limits. A payee that never closes its chains locks their value until
// the seal, so each chain gets only a share of what is available.
const (
	// chainShareShift makes that share 1/8.
	chainShareShift = 3
	// minChainLength is granted whatever the share, if the funds cover it.
	minChainLength = 4
	// The share halves for each unsettled chain beyond toleratedChainCount that
	// the payer has with the payees in one bucket.
	toleratedChainCount = 3
	payeeBucketCount    = 16
	maxPayeeCounter     = 15
	// selfPayeeBucket marks a chain whose payee is its payer. Every version refuses it.
	selfPayeeBucket = math.MaxUint8
)

func selectPayeeBucket(payee payword.AccountID) uint8 { return payee[len(payee)-1] % payeeBucketCount }

// escrowRecord is the payer's side of an unsettled chain.
type escrowRecord struct {
	payerIndex uint32
	price      uint32
	length     uint16
	class      payword.Class
	// payeeBucket is the payer's counter that includes the chain, or
	// payeeBucketCount if that counter was full.
	payeeBucket uint8
}

func (r *escrowRecord) value() int64 { return int64(r.length) * int64(r.price) }

// computeCounterUnit returns 0 for a chain that no counter includes, since the shift is then by 64.
func (r *escrowRecord) computeCounterUnit() uint64 {
	return 1 << (4 * r.payeeBucket)
}

func init() { registerHandler((*Shard).openChains) }

func (s *Shard) openChains(open *op.Open, result *Result) protocol.Code {
	if len(open.Chains) == 0 || len(open.Chains) > protocol.MaxChainsPerOpen {
		return protocol.CodeInvalidArgument
	}
	session, row, code := s.beginOpen(&open.RequestIdentity, result)
	if code == protocol.CodeOK {
		s.grantChains(session, row, open.Chains, open.UseCash, result)
	}
	return code
}

// beginOpen is beginRequest for a request that may start its session.
func (s *Shard) beginOpen(request *op.RequestIdentity, result *Result) (*session, *accountRow, protocol.Code) {
	if request.Sequence == 1 {
		s.ensureClientSession(request)
	}
	return s.beginRequest(request, result)
}

// grantChains opens chains or, for a retry, repeats their recorded outcomes.
func (s *Shard) grantChains(session *session, row *accountRow, chains []op.Chain, useCash bool, result *Result) {
	result.Generation, result.Grants = s.generation, extendArena(&s.results.grants, len(chains))
	for index := range result.Grants {
		grant, request := &result.Grants[index], &chains[index]
		if result.Duplicate {
			s.unpackGrant(grant, session.outcomes[index], request.PayeeShard)
		} else {
			grant.Code = s.escrowChain(session, row, request, useCash, grant)
			session.outcomes[index] = grant.pack()
		}
		if grant.Code == protocol.CodeOK {
			grant.Chain.PayerShard = s.id
			grant.Chain.Generation = s.generation
			grant.Chain.PayeeShard = request.PayeeShard
		}
	}
	s.copyBalance(&result.Balance, &row.value)
}

// The layout of a packed grant, from the lowest bit: class, length, and the low bits of the sequence.
const (
	packedClassBits     = 2
	packedLengthBits    = 13
	packedSequenceShift = packedClassBits + packedLengthBits
	packedSequenceMask  = 1<<(64-packedSequenceShift) - 1
	// minPackedRefusal has all bits set but those of a protocol.Code.
	minPackedRefusal = -1 << 8
)

// These fail to compile if a class does not fit its bits, or a length could make a grant equal a refusal.
const (
	_ uint = 1<<packedClassBits - 1 - uint(payword.Cash)
	_ uint = minPackedRefusal&(1<<packedSequenceShift-1) - (payword.MaxChainLength+1)<<packedClassBits
)

// pack returns a refusal as its negated code. A granted chain may be negative too, but is then below minPackedRefusal.
func (g *Grant) pack() int64 {
	if g.Code != protocol.CodeOK {
		return -int64(g.Code)
	}
	return int64(g.Chain.Sequence&packedSequenceMask<<packedSequenceShift) | int64(g.Length)<<packedClassBits | int64(g.Class)
}

// unpackGrant reverses Grant.pack for a chain to payeeShard. Sessions end with their generation, so the
// chain is the latest of the current generation whose sequence has the packed low bits.
func (s *state) unpackGrant(grant *Grant, packed int64, payeeShard uint16) {
	if minPackedRefusal <= packed && packed < 0 {
		grant.Code = protocol.Code(-packed)
		return
	}
	next := s.counterparts[payeeShard].currentIssued().next
	grant.Chain.Sequence = next - (next-uint64(packed)>>packedSequenceShift)&packedSequenceMask
	grant.Length, grant.Class = uint16(packed>>packedClassBits&(1<<packedLengthBits-1)), payword.Class(packed&(1<<packedClassBits-1))
}

// escrowChain moves the value of one chain into escrow, and sets the sequence,
// length and class of grant.
func (s *Shard) escrowChain(session *session, row *accountRow, request *op.Chain, useCash bool, grant *Grant) protocol.Code {
	payer := &row.value
	if request.PayeeBucket == selfPayeeBucket && s.version >= op.Version3 {
		return protocol.CodeForbidden
	}
	if request.Length == 0 || request.Length > payword.MaxChainLength ||
		request.PayeeShard >= s.shardCount || request.PayeeBucket >= payeeBucketCount {
		return protocol.CodeInvalidArgument
	}
	if code := payer.checkStanding(); code != protocol.CodeOK {
		return code
	}
	if window := uint8(s.servingTime / s.policy.SpendWindow); window != payer.spendWindow {
		payer.spendWindow = window
		payer.recentChainCount = 0
	}
	if payer.recentChainCount >= s.policy.MaxOpenChains {
		return protocol.CodeEscrowLimit
	}
	counterpart := &s.counterparts[request.PayeeShard]
	issued := counterpart.currentIssued()
	if issued.next&maxChainNumber == maxChainNumber && s.version >= op.Version3 {
		return protocol.CodeOverflow
	}
	record := escrowRecord{payerIndex: session.accountIndex, price: session.price}
	available := s.getBillingHooks().computeUsable(record.payerIndex, row)
	payer.grantChain(&record, request, &available, useCash)
	// The payee sees the length, from which it could otherwise compute the payer's balance.
	if record.length > 0 && record.length < request.Length && s.version >= op.Version4 {
		record.length = 1 << (bits.Len16(record.length) - 1)
	}
	if record.length == 0 {
		if payer.escrow > 0 {
			return protocol.CodeEscrowLimit
		}
		return protocol.CodeInsufficientFunds
	}
	chain := s.identifyIssued(request.PayeeShard, issued, issued.next)
	if !s.getBillingHooks().admitChain(row, chain, record) {
		return protocol.CodeEscrowLimit
	}
	*payer.available.Of(record.class) -= record.value()
	payer.addEscrow(&record)

	grant.Chain.Sequence = issued.next
	grant.Length = record.length
	grant.Class = record.class
	slot, _ := issued.chains.editChain(&s.versions, issued.next)
	*slot = record
	issued.next++
	counterpart.openChainCount++
	counterpart.flows.Escrowed += record.value()
	if s.chainObserver != nil {
		s.emitEvent(s.chainObserver, Event{
			Kind: EventEscrowed, Account: row.key, Class: record.class, Amount: record.value(),
			Chain: chain,
		})
	}
	return protocol.CodeOK
}

// grantChain completes record, which has its price, as the longest chain that the escrow
// limits allow, in the first class that funds a token. Its length stays 0 if no class does.
func (a *account) grantChain(record *escrowRecord, request *op.Chain, available *ClassAmounts, useCash bool) {
	unsettledCount := a.payeeCounters >> (4 * request.PayeeBucket) & maxPayeeCounter
	record.payeeBucket = request.PayeeBucket
	if unsettledCount == maxPayeeCounter {
		record.payeeBucket = payeeBucketCount
	}
	price, usable := int64(record.price), available.Sum()
	if !useCash {
		usable -= available.Cash
	}
	share := usable >> (chainShareShift + max(unsettledCount, toleratedChainCount) - toleratedChainCount)
	for _, class := range &Classes {
		if funds := *available.Of(class); funds >= price && (useCash || class != payword.Cash) {
			record.class = class
			record.length = request.Length
			if limit := min(funds, max(share, minChainLength*price)); limit < record.value() {
				record.length = uint16(limit / price)
			}
			return
		}
	}
}

func (a *account) addEscrow(record *escrowRecord) {
	a.escrow += record.value()
	if record.class == payword.Allowance {
		a.allowanceEscrow += record.value()
	}
	a.payeeCounters += record.computeCounterUnit()
	a.recentChainCount++
}

func (a *account) removeEscrow(record *escrowRecord) {
	a.escrow -= record.value()
	if record.class == payword.Allowance {
		a.allowanceEscrow -= record.value()
	}
	a.payeeCounters -= record.computeCounterUnit()
	a.recentChainCount -= min(a.recentChainCount, 1)
}

// settleChain consumes tokenCount tokens of the chain at sequence to payeeShard,
// and refunds the rest. The caller removes record from issued.
func (s *Shard) settleChain(payeeShard uint16, issued *issuedChains, sequence uint64, record escrowRecord, tokenCount uint32) {
	tokenCount = min(tokenCount, uint32(record.length))
	consumed := int64(tokenCount) * int64(record.price)
	refund := record.value() - consumed
	row := s.accounts.editRow(&s.versions, record.payerIndex)
	row.value.removeEscrow(&record)
	*s.totals.Settled.Of(record.class) += consumed
	counterpart := &s.counterparts[payeeShard]
	counterpart.openChainCount--
	counterpart.flows.Refunded += refund
	counterpart.flows.Settled += consumed
	counterpart.flows.SettledTokens += int64(tokenCount)
	activity := s.addActivity(record.payerIndex)
	activity.Paid = consumed
	activity.Refunded = refund
	chain := s.identifyIssued(payeeShard, issued, sequence)
	if s.chainObserver != nil {
		s.emitEvent(s.chainObserver, Event{
			Kind: EventSettled, Account: row.key, Class: record.class, Amount: consumed, Refund: refund,
			Chain: chain,
		})
	}
	s.getBillingHooks().creditRefund(row, chain, record, refund)
}

func (s *state) identifyIssued(payeeShard uint16, issued *issuedChains, sequence uint64) payword.ChainID {
	return payword.ChainID{PayerShard: s.id, Generation: issued.generation, PayeeShard: payeeShard, Sequence: sequence}
}
