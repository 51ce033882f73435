package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	branchShardCount   = 3
	branchAccountCount = 9
)

// taggedChain is a chain with the restore whose key has authenticated it.
type taggedChain struct {
	payword.Terms
	restoreID RestoreID
	// revealedIndex is the highest index that was submitted with a valid tag.
	revealedIndex uint16
}

// branch is one history of a cluster under random traffic.
type branch struct {
	*fixture
	random   *rand.Rand
	chains   []*taggedChain
	deposits []op.Deposit
	// omitsFingerprints plants a bug: the leader does not call Shard.ConflictsWithSurvivor.
	omitsFingerprints bool
}

// forkBranch returns an independent cluster in the state of snapshots, which knows the chains of b.
func (b *branch) forkBranch(snapshots [][]byte) *branch {
	fork := &branch{fixture: newFixture(b.t, branchShardCount), random: b.random, chains: slices.Clone(b.chains)}
	fork.now, fork.referenceCount = b.now, b.referenceCount+1_000_000
	fork.loadShards(snapshots)
	return fork
}

func (f *fixture) encodeShards() (snapshots [][]byte) {
	for _, shard := range f.shards {
		snapshots = append(snapshots, encodeSnapshot(f.t, shard.Snapshot()))
	}
	return snapshots
}

func (f *fixture) loadShards(snapshots [][]byte) {
	for id, shard := range f.shards {
		restoreShard(f.t, shard, snapshots[id])
	}
}

// submitChain does what the leader of the payee's shard does with a redemption.
func (b *branch) submitChain(chain *taggedChain, index uint16, isFinal bool) Credit {
	shard := b.shards[chain.Chain.PayeeShard]
	if shard.FindRestoreID(chain.Chain.Generation) != chain.restoreID {
		return Credit{Code: protocol.CodeBadTag}
	}
	if !b.omitsFingerprints && shard.ConflictsWithSurvivor(&chain.Terms) {
		return Credit{Code: protocol.CodeChainLost}
	}
	chain.revealedIndex = max(chain.revealedIndex, index)
	return b.redeemChain(chain.Terms, index, isFinal)
}

func (b *branch) runSteps(count int) {
	for range count {
		account, shard := makeAccountID(b.random.IntN(branchAccountCount)), uint16(b.random.IntN(branchShardCount))
		class, amount := drawElement(b.random, Classes[:]), 1000*(1+b.random.Int64N(60))
		switch draw := b.random.IntN(80); {
		case draw < 8:
			deposit := op.Deposit{Account: account, Reference: b.makeReference(), Amount: amount, Class: class}
			deposit.Disputable = class != payword.Promo
			b.applyDeposit(deposit)
			b.deposits = append(b.deposits, deposit)
		case draw < 10 && len(b.deposits) > 0:
			deposit := drawElement(b.random, b.deposits)
			b.applyOperation(&op.ChargeBack{Account: deposit.Account, Reference: deposit.Reference})
		case draw < 12:
			b.applyOperation(&op.Adjust{Account: account, Reference: b.makeReference(), Class: class, Amount: -amount})
		case draw < 14:
			b.applyOperation(&op.LowerAllowance{Account: account, Reference: b.makeReference(), Level: amount})
		case draw < 34:
			b.openRandomChain(account)
		case draw < 56 && len(b.chains) > 0:
			chain := drawElement(b.random, b.chains[max(0, len(b.chains)-20):])
			b.submitChain(chain, uint16(b.random.IntN(int(chain.Length)+1)), draw%2 == 0)
		case draw < 63:
			b.applyBatch(shard, func(batch *Batch) { batch.Append(&op.Tick{Elapsed: 2 * time.Second}) })
		case draw < 64:
			// Each branch has its own clock, which may be behind that of an earlier one.
			b.now = b.now.Add(time.Duration(b.random.IntN(9)-4) * time.Second)
			b.applyBatch(shard, func(batch *Batch) { batch.Append(&op.SkipChainNumbers{}) })
		default:
			b.deliverOnce(shard, uint16(b.random.IntN(branchShardCount)), draw%2 == 0)
		}
	}
}

func (b *branch) openRandomChain(payer payword.AccountID) {
	payee, device := makeAccountID(b.random.IntN(branchAccountCount)), b.startDevice(payer)
	result := device.applyOpen(device.buildOpen(payee, uint16(1+b.random.IntN(40))))
	if grant := result.Grants[0]; grant.Code == protocol.CodeOK {
		restoreID := b.shards[grant.Chain.PayerShard].FindRestoreID(grant.Chain.Generation)
		b.chains = append(b.chains, &taggedChain{Terms: buildTerms(payer, payee, result.Tariff, grant), restoreID: restoreID})
	}
}

func (f *fixture) deliverOnce(source, destination uint16, isAcknowledged bool) {
	message, itemCount := f.shards[source].AppendSettlement(nil, destination, Cursor{})
	if itemCount == 0 {
		return
	}
	cursor := f.applyBatch(destination, func(b *Batch) { b.Append(&op.Deliver{Message: message}) }).Cursor
	if isAcknowledged {
		f.applyBatch(source, func(b *Batch) { b.Append(cursor.BuildAcknowledge(destination)) })
	}
}

// findNextGeneration returns the generation that a restore of the current states starts.
func (f *fixture) findNextGeneration() (generation uint16) {
	for _, shard := range f.shards {
		generation = max(generation, shard.generation, slices.Max(shard.Status().CounterpartGenerations))
	}
	return generation + 1
}

func (b *branch) restoreShards() (writeOff int64) {
	id := RestoreID(op.HashReference(fmt.Sprint(b.random.Uint64())))
	return b.startRestoredGeneration(b.findNextGeneration(), id, 1+b.random.Uint32N(MaxIncarnation))
}

// restoreModel restores one cluster repeatedly, and checks the invariants of each restore.
type restoreModel struct {
	*branch
	// earlierSnapshots has the states before the last restore, at which the archive of a shard may still end.
	earlierSnapshots [][]byte
	// hasRolledBack is true once the cluster has credited chains of a discarded branch, which can charge another payer.
	hasRolledBack bool
	counts        *restoreCounts
	violations    []string
}

// restoreCounts shows that the seeds reach each case.
type restoreCounts struct{ survivors, conflicts, settlements, positiveWriteOffs, negativeWriteOffs int }

func (m *restoreModel) checkEqual(name string, actual, expected any) {
	if actual != expected {
		m.violations = append(m.violations, fmt.Sprintf("%s = %+v, expected %+v", name, actual, expected))
	}
}

func (m *restoreModel) checkAudit() AuditResult {
	reports := m.collectReports()
	audit := Audit(reports, reports)
	m.checkEqual("violations", fmt.Sprint(audit.Violations), "[]")
	m.checkEqual("number of unaligned shards", len(audit.UnalignedShards), 0)
	return audit
}

// runRestoreModel returns the violations of the history with seed.
func runRestoreModel(t *testing.T, seed uint64, omitsFingerprints bool, counts *restoreCounts) []string {
	random := rand.New(rand.NewPCG(seed, 1))
	m := &restoreModel{counts: counts}
	m.branch = &branch{fixture: newFixture(t, branchShardCount), random: random, omitsFingerprints: omitsFingerprints}
	version := drawElement(random, []uint16{op.Version4, op.LatestVersion})
	for shard := range m.shardCount() {
		m.applyBatch(shard, func(b *Batch) { b.Append(&op.Upgrade{Version: version}) })
	}
	m.setPolicy(useShortWindows)
	m.runSteps(60)
	for range 1 + random.IntN(3) {
		m.loseHistory()
		m.checkRestore()
		m.runSteps(40)
		m.checkAudit()
		m.checkEqual("write-off of a restore that loses nothing", m.forkBranch(m.encodeShards()).restoreShards(), int64(0))
	}
	for _, chain := range m.chains {
		m.submitChain(chain, chain.Length, random.IntN(2) == 0)
	}
	m.serveFor(70 * time.Second)
	audit := m.checkAudit()
	m.checkEqual("escrow after the seals", audit.Escrow, ClassAmounts{})
	m.checkEqual("liability after the seals", audit.Totals.Liability(), audit.Available)
	for _, shard := range m.shards {
		m.checkEqual("number of survivors after the seals", shard.survivors.rows.rowCount, uint32(0))
	}
	return m.violations
}

// loseHistory runs the cluster and a branch that is discarded, and then cuts the history of each shard.
func (m *restoreModel) loseHistory() {
	base := m.encodeShards()
	discarded := m.runDiscardedBranch(base)
	entries := make([][][]byte, branchShardCount)
	m.onEntry = func(shard uint16, entry []byte) { entries[shard] = append(entries[shard], bytes.Clone(entry)) }
	m.runSteps(m.random.IntN(400))
	if m.random.IntN(8) == 0 {
		// The cluster is itself the rolled-back branch, and credits the chains of the other one.
		m.hasRolledBack = true
		for _, chain := range discarded {
			m.submitChain(chain, chain.Length, m.random.IntN(2) == 0)
		}
		m.runSteps(20)
	}
	m.onEntry, m.chains = nil, append(m.chains, discarded...)
	for id, shard := range m.shards {
		if m.earlierSnapshots != nil && m.random.IntN(6) == 0 {
			// The backup has not crossed the gap of the last restore on this shard.
			restoreShard(m.t, shard, m.earlierSnapshots[id])
			continue
		}
		restoreShard(m.t, shard, base[id])
		for _, entry := range entries[id][:m.random.IntN(len(entries[id])+1)] {
			m.checkEqual("error of a replayed entry", shard.Apply(entry, nil), nil)
		}
	}
	m.earlierSnapshots = m.encodeShards()
}

// runDiscardedBranch returns the chains of rolled-back disks, or of a restore or an override that nothing remembers.
func (m *restoreModel) runDiscardedBranch(base [][]byte) []*taggedChain {
	fork := m.forkBranch(base)
	switch draw := m.random.IntN(4); {
	case draw == 0:
		fork.restoreShards()
	case draw == 1 && fork.shards[0].version == op.Version4:
		fork.overrideShard(0, 1)
		if m.random.IntN(2) == 0 {
			m.now = m.now.Add(time.Duration(m.random.IntN(3)-1) * time.Second)
			m.overrideShard(0, 1)
			copy(base, m.encodeShards())
		}
	}
	fork.runSteps(80)
	return fork.chains[len(m.chains):]
}

func (m *restoreModel) listBalances() (balances map[payword.AccountID]*protocol.Balance) {
	balances = map[payword.AccountID]*protocol.Balance{}
	for number := range branchAccountCount {
		balances[makeAccountID(number)] = new(m.getBalance(makeAccountID(number)))
	}
	return balances
}

func (m *restoreModel) checkBalances(name string, expected map[payword.AccountID]*protocol.Balance) {
	for account, balance := range expected {
		m.checkEqual(name, m.getBalance(account), *balance)
	}
}

// hasEscrow reports whether the payer's shard holds an escrow with the ID and the terms of chain.
func (m *restoreModel) hasEscrow(chain *taggedChain) bool {
	shard := m.shards[chain.Chain.PayerShard]
	if payer, isOpen := shard.FindPayer(chain.Chain); !isOpen || payer != chain.Payer {
		return false
	}
	record := shard.counterparts[chain.Chain.PayeeShard].findIssued(chain.Chain.Generation).chains.readChain(chain.Chain.Sequence)
	hasBucket := record.payeeBucket == payeeBucketCount || record.payeeBucket == selectPayeeBucket(chain.Payee.Account)
	return hasBucket && record.length == chain.Length && record.price == chain.Price && record.class == chain.Class
}

func (m *restoreModel) checkRestore() {
	// A chain that the payee's shard would credit before the restore, and whose escrow exists, must survive.
	var expectedSurvivors []*taggedChain
	probe := m.forkBranch(m.earlierSnapshots)
	for _, chain := range m.chains {
		if m.hasEscrow(chain) && probe.submitChain(chain, 0, false).Code == protocol.CodeOK {
			expectedSurvivors = append(expectedSurvivors, chain)
		}
	}
	balances := m.listBalances()
	writeOff := m.restoreShards()
	m.loadShards(m.encodeShards())
	m.checkBalances("balance after the restore", balances)
	audit := m.checkAudit()
	m.counts.survivors += len(expectedSurvivors)
	if writeOff > 0 {
		m.counts.positiveWriteOffs++
	} else if writeOff < 0 {
		m.counts.negativeWriteOffs++
	}
	for _, chain := range expectedSurvivors {
		m.checkEqual(fmt.Sprint("code of the survivor ", chain.Chain), m.submitChain(chain, 0, false).Code, protocol.CodeOK)
	}
	m.checkEvents(balances)
	m.checkEqual("write-off after further redemptions", m.checkAudit().Totals.RestoreWriteOff, audit.Totals.RestoreWriteOff)
}

// checkEvents delivers settlement and submits all chains, and compares each balance with the sum of its events.
func (m *restoreModel) checkEvents(balances map[payword.AccountID]*protocol.Balance) {
	observeEvent := func(event *Event) {
		if balance := balances[event.Account]; balance != nil {
			event.ApplyTo(balance)
		}
		if event.Kind == EventSettled {
			m.counts.settlements++
			m.checkSettlement(event)
		}
	}
	for _, shard := range m.shards {
		shard.SetObservers(observeEvent, observeEvent)
		defer shard.SetObservers(nil, nil)
	}
	if m.random.IntN(2) == 0 {
		m.drainOutboxes()
	}
	for _, chain := range m.chains {
		if m.shards[chain.Chain.PayeeShard].ConflictsWithSurvivor(&chain.Terms) {
			m.counts.conflicts++
		}
		hasEscrow := m.hasEscrow(chain)
		index := uint16(m.random.IntN(int(chain.Length) + 1))
		if m.submitChain(chain, index, m.random.IntN(4) == 0).Code == protocol.CodeOK {
			m.checkEqual(fmt.Sprint("existence of an escrow for the credited chain ", chain.Chain), hasEscrow, true)
		}
	}
	m.checkBalances("balance after the events", balances)
}

// checkSettlement checks that a payer is charged only for tokens that it has revealed.
func (m *restoreModel) checkSettlement(event *Event) {
	isRevealed := slices.ContainsFunc(m.chains, func(chain *taggedChain) bool {
		return chain.Chain == event.Chain && chain.Payer == event.Account && event.Amount <= int64(chain.revealedIndex)*int64(chain.Price)
	})
	if event.Amount < 0 || !isRevealed && !m.hasRolledBack {
		m.violations = append(m.violations, fmt.Sprintf("event %+v settles tokens that its payer has not revealed", *event))
	}
}

func TestSeededRestoresChangeNoAccountAndCreateNoLaterCredit(t *testing.T) {
	t.Parallel()
	var counts restoreCounts
	for seed := range 10 * *seedCount {
		if violations := runRestoreModel(t, seed, false, &counts); len(violations) > 0 {
			t.Fatalf("seed %d: %s", seed, violations[0])
		}
	}
	t.Logf("seeds 0 to %d: %+v", 10**seedCount-1, counts)
	if min(counts.survivors, counts.conflicts, counts.settlements, counts.positiveWriteOffs, counts.negativeWriteOffs) == 0 {
		t.Errorf("the seeds have the cases %+v, expected each at least once", counts)
	}
}

func TestSeededRestoresCatchALeaderThatOmitsTheFingerprints(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 20
	for seed := range uint64(maxSeedCount) {
		if violations := runRestoreModel(t, seed, true, new(restoreCounts)); len(violations) > 0 {
			t.Logf("seed %d: %s", seed, violations[0])
			return
		}
	}
	t.Errorf("%d seeds pass with the planted bug", maxSeedCount)
}
