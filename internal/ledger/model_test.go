package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds for the model test")

// modelBalance is a balance in a ledger without shards, escrow or settlement:
// a redemption moves credit at once. Debt is negative paid credit.
type modelBalance struct{ paid, promo, earned int64 }

func (m *modelBalance) addCredit(class payword.Class, amount int64) {
	if class == payword.Promo {
		m.promo += amount
	} else {
		m.paid += amount
	}
}

type modelAccount struct {
	modelBalance
	// These are sums over cash and allowance.
	invoiced, disputable, adjustedUp int64
	isFrozen                         bool
	// cashAdjustedUp is the cash in adjustedUp, and correctableCash the part that a correction can have taken.
	cashAdjustedUp, correctableCash int64
	// name is that in the export of bill credits.
	name             string
	qualityExpiresAt int64
	// billAmounts and billCredits are keyed by period.
	billAmounts, billCredits map[uint32]int64
	quotes                   []protocol.EntitlementState
}

// modelShard holds the part of a shard that concerns no account.
type modelShard struct {
	closedPeriodCount uint32
	// metadata has every version of the record, from 1 on.
	metadata []string
}

// simulation drives real shards and the model with the same random operations.
type simulation struct {
	*fixture
	random      *rand.Rand
	accounts    map[payword.AccountID]*modelAccount
	modelShards []modelShard
	// devices is the part of allDevices that sends new requests.
	devices, allDevices []*device
	chains              []*modelChain
	chainIDs            map[payword.ChainID]bool
	sessionRequests     []sessionRequest
	writes              []op.Request
	writeCount          int
	decisions           map[op.WriteID]protocol.Code
	claims              map[Reference]payword.AccountID
	// spilledRows has each key that a request has used, with its latest spilled row or nil.
	spilledRows map[op.ReferenceKey][]byte
	lastReport  []byte
	packets     []packet
	cursors     map[[2]uint16]Cursor
	// followers apply the same entries, and are restored from snapshots at random.
	followers     []*Shard
	earlierReport []Report
	finance       financeModel
	batches       batchModel
	// skipsAddedSteps omits the steps and the random draws of addedOperations.
	skipsAddedSteps bool
	// acknowledged has each operation that has returned protocol.CodeOK.
	acknowledged map[*op.Definition]bool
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
		fixture: newFixture(t, uint16(1+seed%4)), random: random, accounts: map[payword.AccountID]*modelAccount{},
		chainIDs: map[payword.ChainID]bool{}, cursors: map[[2]uint16]Cursor{}, claims: map[Reference]payword.AccountID{},
		spilledRows: map[op.ReferenceKey][]byte{}, decisions: map[op.WriteID]protocol.Code{}, acknowledged: map[*op.Definition]bool{},
	}
	s.modelShards, s.followers, s.onEntry = make([]modelShard, len(s.shards)), newFixture(t, s.shardCount()).shards, s.replicateEntry
	s.setPolicy(useShortWindows)
	for number := range 12 {
		id := makeAccountID(number)
		s.accounts[id] = &modelAccount{billAmounts: map[uint32]int64{}, billCredits: map[uint32]int64{}}
		s.devices = append(s.devices, s.startDevice(id), s.startDevice(id))
	}
	s.allDevices, s.earlierReport = slices.Clone(s.devices), s.collectReports()
	s.startFinanceModel()
	s.batches = newBatchModel()
	clear(s.acknowledged)
	return s
}

func (s *simulation) replicateEntry(shard uint16, entry []byte) {
	var decoded decodedEntry
	testutil.RequireNoError(s.t, decoded.decode(entry))
	testutil.RequireNoError(s.t, s.followers[shard].Apply(entry, nil))
	for index, operation := range decoded.operations {
		if s.results[index].Code == protocol.CodeOK {
			s.acknowledged[operation.Definition()] = true
		}
	}
}

func (s *simulation) drawDevice() *device { return s.devices[s.random.IntN(len(s.devices))] }

func (s *simulation) drawShard() uint16 { return uint16(s.random.IntN(len(s.shards))) }

// isSupported reports whether the shard of account has the version that operation needs.
func (s *simulation) isSupported(account payword.AccountID, operation op.Operation) bool {
	return s.shards[s.findShard(account)].version >= operation.Definition().MinVersion
}

func (s *simulation) stepUpgrade() {
	shard := s.drawShard()
	s.applyBatch(shard, func(b *Batch) { b.Append(&op.Upgrade{Version: min(s.shards[shard].version+1, op.LatestVersion)}) })
}

func (s *simulation) stepRestoreFollower() {
	shard := s.drawShard()
	restoreShard(s.t, s.followers[shard], encodeSnapshot(s.t, s.followers[shard].Snapshot()))
}

func (s *simulation) expectEqualFollowers() {
	for id, shard := range s.shards {
		expectEqual(s.t, "hash of the follower", hashShard(s.followers[id]), hashShard(shard))
	}
}

type weightedStep struct {
	weight int
	run    func()
}

// addedOperations got their steps after the regression seeds were found. Any new step or draw changes the sequence of
// every seed, and a reversed deposit loosens the lower bound of finishReclaims, so each seed also runs without them.
var addedOperations = []string{
	"deposit_in_batch", "close_batch", "reverse_deposit", "set_issuance_limits", "lend_quota", "receive_quota",
	"report_playback",
}

func (s *simulation) isSkipped(definition *op.Definition) bool {
	return s.skipsAddedSteps && slices.Contains(addedOperations, definition.Name)
}

// listSteps returns each step as often as its weight says. Every operation needs a step here.
func (s *simulation) listSteps() (steps []func()) {
	stepsByOperation := map[string]weightedStep{
		"start_session": {1, s.stepStartSession}, "open": {16, s.stepOpen}, "open_assigned": {6, s.stepOpenAssigned}, "redeem": {80, s.stepRedeem},
		"deliver": {25, s.stepReceive}, "acknowledge": {25, s.stepReceive}, "tick": {8, s.stepTick}, "set_policy": {1, s.stepSetPolicy},
		"start_generation": {1, s.stepRestore}, "upgrade": {2, s.stepUpgrade}, "skip_chain_numbers": {0, nil},
		"set_writer": {0, nil}, "confirm_time": {0, nil},

		"deposit": {7, s.stepDeposit}, "charge_back": {1, s.stepChargeBack}, "raise_chargeback": {1, s.stepRaiseChargeback},
		"adjust": {3, s.stepAdjust}, "lower_allowance": {1, s.stepLowerAllowance},
		"deposit_expiring": {1, s.stepDepositExpiring}, "expire_promo": {8, s.stepExpirePromo}, "pay_invoice": {1, s.stepPayInvoice},
		"deposit_in_batch": {1, s.stepRepeatInBatch}, "close_batch": {1, s.stepCloseBatch}, "reverse_deposit": {2, s.stepReverseDeposit},
		"set_issuance_limits": {1, s.stepLimitIssuance}, "lend_quota": {0, nil}, "receive_quota": {0, nil},

		"spend": {2, s.stepSpend}, "purchase": {3, func() { s.stepPurchase(false) }}, "purchase_in_period": {4, func() { s.stepPurchase(true) }},
		"get_account": {2, func() { s.readAccount(s.drawDevice().account) }}, "set_bill_amount": {6, s.stepSetBillAmount},
		"close_period": {1, s.stepClosePeriod}, "set_frozen": {2, s.stepSetFrozen}, "grant_quality": {1, s.stepGrantQuality}, "erase": {1, s.stepErase},

		"set_operator": {2, s.stepRepeatWrite}, "set_write_id": {2, s.stepRetryWrite}, "check_unused_reference": {1, s.stepCheckUnusedReference}, "claim_reference": {2, s.stepClaimReference}, "recall": {1, s.stepSpill},
		"set_write_scope": {2, s.stepDecideWrite}, "get_entry_count": {0, nil}, "decide_write": {0, nil}, "get_write_outcome": {0, nil},
		"set_metadata": {1, s.stepSetMetadata}, "get_metadata": {1, s.stepGetMetadata}, "report_deliveries": {1, s.stepReportDeliveries},
		"report_playback": {1, s.stepReportPlayback},
	}
	weighted := []weightedStep{{10, s.stepRetryInSession}, {20, s.stepSend}, {1, s.stepAudit}, {1, s.stepRestoreFollower}}
	for definition := range op.ListDefinitions() {
		step, found := stepsByOperation[definition.Name]
		if !found {
			s.t.Fatalf("operation %s has no step in the model", definition.Name)
		}
		if !s.isSkipped(definition) {
			weighted = append(weighted, step)
		}
	}
	for _, step := range weighted {
		steps = append(steps, slices.Repeat([]func(){step.run}, step.weight)...)
	}
	return steps
}

func (s *simulation) runSteps(stepCount int) {
	steps := s.listSteps()
	for range stepCount {
		steps[s.random.IntN(len(steps))]()
	}
}

// listUnacknowledged returns the names of the operations that have never succeeded, although they can.
func (s *simulation) listUnacknowledged() (names []string) {
	for definition := range op.ListDefinitions() {
		needsOtherShard := slices.Contains([]string{"deliver", "acknowledge", "lend_quota"}, definition.Name)
		if !s.acknowledged[definition] && !s.isSkipped(definition) && (len(s.shards) > 1 || !needsOtherShard) {
			names = append(names, definition.Name)
		}
	}
	return names
}

func TestShardsMatchTheModel(t *testing.T) {
	for seed := range *seedCount {
		startModelRun(t, seed, false)
	}
}

// Without addedOperations, both seeds have a chargeback of a deposit from before version 4 that follows another one.
var regressionSeeds = []uint64{878, 894}

func TestShardsMatchTheModelWithRegressionSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range regressionSeeds {
		startModelRun(t, seed, false)
	}
}

func TestShardsMatchTheModelWithoutAddedSteps(t *testing.T) {
	if isRaceDetectorEnabled() {
		t.Skip("the model has one goroutine, and the race detector makes it over ten times slower")
	}
	for _, seed := range regressionSeeds {
		startModelRun(t, seed, true)
	}
	for seed := range *seedCount {
		startModelRun(t, seed, true)
	}
}

func startModelRun(t *testing.T, seed uint64, skipsAddedSteps bool) {
	t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
		t.Parallel()
		s := newSimulation(t, seed)
		s.skipsAddedSteps = skipsAddedSteps
		runModel(t, s)
	})
}

func runModel(t *testing.T, s *simulation) {
	s.runSteps(s.random.IntN(2000))
	s.upgradeShards()
	for round := 0; round < 5 || len(s.listUnacknowledged()) > 0; round++ {
		if s.runSteps(1000); round == 20 {
			t.Fatalf("the operations %q never succeeded", s.listUnacknowledged())
		}
	}
	for len(s.finance.chargebacks) > 0 {
		s.stepChargeBack()
	}
	s.serveFor(2 * time.Minute)
	s.finishReclaims()
	for id, expected := range s.accounts {
		balance := s.getBalance(id)
		actual := modelBalance{paid: balance.Cash + balance.Allowance - balance.Debt, promo: balance.Promo, earned: balance.Earned}
		expectEqual(t, "account "+id.String(), actual, expected.modelBalance)
		expectEqual(t, "escrow after all seals", balance.Escrow, 0)
	}
	s.stateTrueTotals()
	result := s.expectBalanced()
	expectEqual(t, "liability", result.Totals.Liability(), result.Available)
	expectEqual(t, "open chain count", result.OpenChainCount, 0)
	for _, shard := range s.shards {
		expectEqual(t, "open chain count in the status", shard.Status().OpenChainCount, 0)
	}
	s.expectEqualFollowers()
}
