package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds for the property test")

// modelAccount is an account in a ledger without shards, escrow or settlement:
// a redemption moves credit at once. Debt is negative paid credit.
type modelAccount struct{ paid, promo, earned, invoiced int64 }

func (m *modelAccount) addCredit(class payword.Class, amount int64) {
	if class == payword.Promo {
		m.promo += amount
	} else {
		m.paid += amount
	}
}

type modelChain struct {
	terms payword.Terms
	mark  uint16
	final bool
	// openedAt is the serving time of the payee's shard when the chain was opened.
	openedAt time.Duration
}

type sentOpen struct {
	device  *device
	request *protocol.Open
	grants  []Grant
}

// packet is a settlement message, or without one, the cursor that answers it.
type packet struct {
	source, destination uint16
	message             []byte
	cursor              Cursor
}

// simulation drives real shards and the model with the same random operations.
type simulation struct {
	*fixture
	random   *rand.Rand
	accounts map[payword.AccountID]*modelAccount
	devices  []*device
	chains   []*modelChain
	chainIDs map[payword.ChainID]bool
	opens    []sentOpen
	deposits []op.Deposit
	packets  []packet
	cursors  map[[2]uint16]Cursor
	// followers apply the same entries, and are restored from snapshots at random.
	followers     []*Shard
	earlierReport []Report
	finance       financeModel
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	// Half of the draws favour recent elements.
	if random.IntN(2) == 0 {
		elements = elements[max(0, len(elements)-8):]
	}
	return elements[random.IntN(len(elements))]
}

func newSimulation(t testing.TB, seed uint64) *simulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{
		fixture: newFixture(t, uint16(1+random.IntN(4))), random: random, accounts: map[payword.AccountID]*modelAccount{},
		chainIDs: map[payword.ChainID]bool{}, cursors: map[[2]uint16]Cursor{},
	}
	for id := range s.shardCount() {
		s.followers = append(s.followers, NewShard(id, s.shardCount()))
	}
	s.onEntry = func(shard uint16, entry []byte) {
		if err := s.followers[shard].Apply(entry, nil); err != nil {
			t.Fatalf("follower of shard %d: %v", shard, err)
		}
	}
	s.setPolicy(useShortWindows)
	for number := range 12 {
		id := makeAccountID(number)
		s.accounts[id] = &modelAccount{}
		s.devices = append(s.devices, s.startDevice(id), s.startDevice(id))
	}
	s.earlierReport = s.collectReports()
	s.startFinanceModel()
	return s
}

func (s *simulation) drawDevice() *device { return s.devices[s.random.IntN(len(s.devices))] }

func (s *simulation) drawShard() uint16 { return uint16(s.random.IntN(len(s.shards))) }

func (s *simulation) stepDeposit() {
	deposit := op.Deposit{
		Account: s.drawDevice().account, Reference: s.makeReference(), Amount: 1 + s.random.Int64N(300_000), Class: Classes[s.random.IntN(3)],
	}
	deposit.Disputable = deposit.Class != payword.Promo
	result := s.applyDeposit(deposit)
	if result.Code != protocol.CodeOK || result.Amount > deposit.Amount || deposit.Class != payword.Allowance && result.Amount != deposit.Amount {
		s.t.Fatalf("deposit %+v returned %+v", deposit, result)
	}
	s.accounts[deposit.Account].addCredit(deposit.Class, result.Amount)
	s.deposits = append(s.deposits, deposit)
	expectEqual(s.t, "Duplicate of a repeated deposit", s.applyDeposit(drawElement(s.random, s.deposits)).Duplicate, true)
}

func (s *simulation) stepChargeBack() {
	if len(s.deposits) == 0 {
		return
	}
	deposit := drawElement(s.random, s.deposits)
	result := s.applyBatch(s.findShard(deposit.Account), func(b *Batch) { b.Append(&op.ChargeBack{Account: deposit.Account, Reference: deposit.Reference}) })
	if result.Code == protocol.CodeOK && !result.Duplicate {
		s.finance.reclaims = append(s.finance.reclaims, &op.ChargeBack{Account: deposit.Account, Reference: deposit.Reference})
	}
}

func (s *simulation) stepOpen() {
	d, payee := s.drawDevice(), s.drawDevice().account
	s.tariff.Price = 1 + s.random.Uint32N(200)
	s.tariff.Fee = s.random.Uint32N(s.tariff.Price + 1)
	lengths := make([]uint16, 1+s.random.IntN(protocol.MaxChainsPerOpen))
	for index := range lengths {
		lengths[index] = uint16(1 + s.random.IntN(64))
	}
	request := d.buildOpen(payee, lengths...)
	result := d.applyOpen(request)
	expectEqual(s.t, "code of an open", result.Code, protocol.CodeOK)
	for index, grant := range result.Grants {
		if grant.Code != protocol.CodeOK {
			continue
		}
		if s.chainIDs[grant.Chain] || grant.Length == 0 || grant.Length > lengths[index] {
			s.t.Fatalf("grant %+v reuses an ID or does not fit the requested length %d", grant, lengths[index])
		}
		s.chainIDs[grant.Chain] = true
		s.chains = append(s.chains, &modelChain{
			terms: buildTerms(d.account, payee, s.tariff, grant), openedAt: s.shards[grant.Chain.PayeeShard].servingTime,
		})
	}
	s.opens = append(s.opens, sentOpen{d, request, result.Grants})
}

func (s *simulation) stepRetryOpen() {
	if len(s.opens) == 0 {
		return
	}
	open := drawElement(s.random, s.opens)
	result := open.device.applyOpen(open.request)
	if open.request.Sequence < open.device.sequence {
		expectEqual(s.t, "code of an overtaken open", result.Code, protocol.CodeStaleSequence)
	} else if !slices.Equal(result.Grants, open.grants) {
		s.t.Fatalf("retry returned %+v, expected the grants %+v", result, open.grants)
	}
}

func (s *simulation) stepRedeem() {
	if len(s.chains) == 0 {
		return
	}
	chain := drawElement(s.random, s.chains)
	terms := chain.terms
	index, final := uint16(s.random.IntN(int(terms.Length)+1)), s.random.IntN(2) == 0
	credit := s.redeemChain(terms, index, final)
	payeeShard := s.shards[terms.Chain.PayeeShard]
	switch {
	case credit == Credit{Code: protocol.CodeExpired}:
		if age := payeeShard.servingTime - chain.openedAt; age < payeeShard.policy.sealDelay() {
			s.t.Fatalf("chain %v expired after only %v", terms.Chain, age)
		}
		chain.final = true
	case chain.final:
		expectEqual(s.t, "credit of a closed chain", credit, Credit{Code: protocol.CodeAlreadyFinal})
	default:
		tokenCount := max(index, chain.mark) - chain.mark
		expectEqual(s.t, "credit", credit, Credit{TokenCount: tokenCount})
		chain.mark, chain.final = chain.mark+tokenCount, final
		earned, payee := int64(tokenCount)*int64(terms.Price-terms.Fee), s.accounts[terms.Payee.Account]
		s.accounts[terms.Payer].addCredit(terms.Class, -int64(tokenCount)*int64(terms.Price))
		payee.addCredit(terms.Class, earned)
		payee.earned += earned
	}
}

func (s *simulation) stepSpend() {
	d, amount := s.drawDevice(), 1000+s.random.Int64N(20_000)
	if d.spendCash(protocol.PurposeQuality, amount).Code == protocol.CodeOK {
		s.accounts[d.account].paid -= amount
	}
}

func (s *simulation) stepTick() {
	s.applyBatch(s.drawShard(), func(b *Batch) { b.Append(&op.Tick{Elapsed: time.Duration(s.random.Int64N(int64(3 * time.Second)))}) })
}

func (s *simulation) stepSend() {
	source, destination := s.drawShard(), s.drawShard()
	if message, itemCount := s.shards[source].AppendSettlement(nil, destination, s.cursors[[2]uint16{source, destination}]); itemCount > 0 {
		s.packets = append(s.packets, packet{source: source, destination: destination, message: message})
	}
}

// stepReceive delivers any packet that was ever sent, so packets are delayed,
// repeated, reordered and lost.
func (s *simulation) stepReceive() {
	if len(s.packets) == 0 {
		return
	}
	received := drawElement(s.random, s.packets)
	if received.message != nil {
		cursor := s.applyBatch(received.destination, func(b *Batch) { b.Append(&op.Deliver{Message: received.message}) }).Cursor
		s.packets = append(s.packets, packet{source: received.source, destination: received.destination, cursor: cursor})
		return
	}
	s.cursors[[2]uint16{received.source, received.destination}] = received.cursor
	if s.random.IntN(2) == 0 {
		s.applyBatch(received.source, func(b *Batch) { b.Append(received.cursor.BuildAcknowledge(received.destination)) })
	}
}

// stepAudit reads the shards at different times, with payments in between.
func (s *simulation) stepAudit() {
	var reports []Report
	for _, shard := range s.shards {
		snapshot := shard.Snapshot()
		s.stepOpen()
		s.stepRedeem()
		s.stepSend()
		s.stepReceive()
		reports = append(reports, snapshot.Report())
		snapshot.Release()
	}
	if result := Audit(s.earlierReport, reports); !result.Balanced {
		s.t.Fatalf("Audit found violations %q", result.Violations)
	}
	s.earlierReport = reports
}

func (s *simulation) stepRestoreFollower() {
	shard := s.drawShard()
	restoreShard(s.t, s.followers[shard], encodeSnapshot(s.t, s.followers[shard].Snapshot()))
}

func (s *simulation) runSteps(stepCount int) {
	var steps []func()
	for _, weighted := range []struct {
		weight int
		step   func()
	}{
		{6, s.stepDeposit}, {1, s.stepChargeBack}, {20, s.stepOpen}, {4, s.stepRetryOpen}, {80, s.stepRedeem}, {3, s.stepSpend},
		{8, s.stepTick}, {20, s.stepSend}, {50, s.stepReceive}, {1, s.stepAudit}, {1, s.stepRestoreFollower}, {8, s.stepFinance},
	} {
		steps = append(steps, slices.Repeat([]func(){weighted.step}, weighted.weight)...)
	}
	for range stepCount {
		steps[s.random.IntN(len(steps))]()
	}
}

func TestShardsMatchTheModel(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed)
			s.runSteps(1000)
			s.upgradeShards()
			s.runSteps(5000)
			s.serveFor(time.Minute)
			s.finishReclaims()
			for id, expected := range s.accounts {
				balance := s.getBalance(id)
				actual := modelAccount{paid: balance.Cash + balance.Allowance - balance.Debt, promo: balance.Promo, earned: balance.Earned, invoiced: expected.invoiced}
				expectEqual(t, "account "+id.String(), actual, *expected)
				expectEqual(t, "escrow after all seals", balance.Escrow, 0)
			}
			result := s.expectBalanced()
			expectEqual(t, "liability", result.Totals.Liability(), result.Available)
			for id, shard := range s.shards {
				expectEqual(t, "hash of the follower", hashShard(s.followers[id]), hashShard(shard))
				expectEqual(t, "open chain count", shard.Status().OpenChainCount, 0)
			}
		})
	}
}

func TestChainTableMatchesAMap(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		table, expected, closed := chainTable[uint16]{tombstone: 1}, map[uint64]uint16{}, map[uint64]bool{}
		for range 3000 << seed {
			// The blocks have gaps between them.
			sequence := random.Uint64N(3)*3*sequencesPerBlock + random.Uint64N(1500)
			value, block := table.editChain(&versions{}, sequence)
			if (value == nil) != closed[sequence] || value != nil && *value != expected[sequence] {
				t.Fatalf("seed %d: sequence %d has value %v, expected %d and closed=%t", seed, sequence, value, expected[sequence], closed[sequence])
			}
			switch {
			case value == nil:
			case random.IntN(2) == 0:
				table.closeChain(value, block)
				closed[sequence] = true
				delete(expected, sequence)
			default:
				*value = uint16(2 + random.IntN(1000))
				expected[sequence] = *value
			}
		}
		for sequence, value := range table.listOpen(0, 1<<20) {
			expectEqual(t, fmt.Sprintf("seed %d: listed value of sequence %d", seed, sequence), value, expected[sequence])
			delete(expected, sequence)
		}
		expectEqual(t, fmt.Sprintf("seed %d: count of unlisted sequences", seed), len(expected), 0)
	}
}
