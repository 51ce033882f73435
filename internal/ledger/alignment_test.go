package ledger

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// restoreFromSnapshots restores the cluster from one snapshot of each shard, and returns the write-off.
func (f *fixture) restoreFromSnapshots(snapshots ...[]byte) (writeOff int64) {
	f.loadShards(snapshots)
	return f.startRestoredGeneration(f.findNextGeneration(), RestoreID{1}, 1)
}

// submitTerms is redeemChain with the leader's check of the survivors.
func (f *fixture) submitTerms(terms payword.Terms, index uint16, isFinal bool) Credit {
	if f.shards[terms.Chain.PayeeShard].ConflictsWithSurvivor(&terms) {
		return Credit{Code: protocol.CodeChainLost}
	}
	return f.redeemChain(terms, index, isFinal)
}

func TestSurvivorIsRedeemableOnlyWithItsTerms(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	survivor := d.openChain(payee, 8)
	d.restoreFromSnapshots(d.encodeShards()...)
	for name, editTerms := range map[string]func(*payword.Terms){
		"payer":  func(terms *payword.Terms) { terms.Payer = makeAccountID(20) },
		"price":  func(terms *payword.Terms) { terms.Price++ },
		"length": func(terms *payword.Terms) { terms.Length++ },
		"class":  func(terms *payword.Terms) { terms.Class = payword.Promo },
		"bucket": func(terms *payword.Terms) { terms.Payee.Account[15]++ },
	} {
		terms := survivor
		editTerms(&terms)
		expectEqual(t, "code with another "+name, d.submitTerms(terms, 8, true).Code, protocol.CodeChainLost)
	}
	expectEqual(t, "tokens of the survivor", d.submitTerms(survivor, 8, true).TokenCount, 8)
}

// The payer's shard stores only the bucket of a payee, so two branches can agree in all that it knows.
func TestTwoPayeesOfOneBucketShareOneEscrow(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	otherPayee := payee
	otherPayee[8]++
	disks := d.encodeShards()
	discarded := d.startDevice(payer).openChain(otherPayee, 8)
	d.loadShards(disks)
	survivor := d.openChain(payee, 8)
	expectEqual(t, "ID of the discarded chain", discarded.Chain, survivor.Chain)
	d.restoreFromSnapshots(d.encodeShards()...)

	expectEqual(t, "tokens of the discarded chain", d.submitTerms(discarded, 5, false).TokenCount, 5)
	expectEqual(t, "tokens of the survivor", d.submitTerms(survivor, 8, true).TokenCount, 3)
	d.drainOutboxes()
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 999_200})
	expectEqual(t, "write-off", d.expectBalanced().RestoreWriteOff, 0)
}

func TestRestoreBooksTheDifferenceOfAnEarlierOverride(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	disk := d.encodeShards()[0]
	d.redeemChain(d.openChain(payee, 100), 7, true)
	restoreShard(t, d.shards[0], disk)
	d.overrideShard(0, 1)
	d.serveFor(time.Minute)
	d.upgradeShards()
	audit := d.expectBalanced()
	expectEqual(t, "figures before the restore", fmt.Sprint(audit.UnalignedShards, audit.UnbookedDifference, audit.RestoreWriteOff), "[0] 700 0")

	expectEqual(t, "write-off", d.restoreFromSnapshots(d.encodeShards()...), 700)
	audit = d.expectBalanced()
	expectEqual(t, "figures after the restore", fmt.Sprint(audit.UnalignedShards, audit.UnbookedDifference, audit.RestoreWriteOff), "[] 0 700")
	expectEqual(t, "liability", audit.Totals.Liability(), audit.Available)
	expectEqual(t, "write-off of a second restore", d.restoreFromSnapshots(d.encodeShards()...), 0)
}

// restoredAccount is a historyAccount on shard 0, whose restore loses every redemption on shard 1. Its oracle knows
// nothing of the restore, so each later correction and chargeback must take what it would take without one.
type restoredAccount struct {
	*historyAccount
	archivedPayeeShard []byte
}

func newRestoredAccount(t *testing.T) *restoredAccount {
	f := newFixture(t, 2)
	f.upgradeShards()
	a := newHistoryAccount(f)
	a.device = f.startDevice(makeAccountID(20))
	return &restoredAccount{historyAccount: a, archivedPayeeShard: f.encodeShards()[1]}
}

// openOnShard opens a chain of two tokens at price, for a payee on the given shard.
func (a *restoredAccount) openOnShard(shard int, price int64) {
	a.payee = makeAccountID(30 + shard)
	a.sendCommand(billingStep{"open", 0, price})
}

// settleAcrossShards is settleChain for a payee on either shard.
func (a *restoredAccount) settleAcrossShards(position int, tokenCount uint16) {
	terms := a.chains[position].terms
	a.redeemChain(terms, min(tokenCount, terms.Length), true)
	a.drainOutboxes()
	a.settleChain(position, tokenCount)
}

// restoreAndSettle returns the write-off of the restore, after which it settles the open chains with 2 tokens.
func (a *restoredAccount) restoreAndSettle() (writeOff int64) {
	archived := a.getBalance(a.account)
	writeOff = a.restoreFromSnapshots(a.encodeShards()[0], a.archivedPayeeShard)
	expectEqual(a.t, "balance after the restore", a.getBalance(a.account), archived)
	for len(a.chains) > 0 {
		a.settleAcrossShards(0, 2)
	}
	a.checkResults("restore")
	a.expectBalanced()
	return writeOff
}

func TestRestoreKeepsWhatAChargebackTookFromTheOtherClass(t *testing.T) {
	const allowance, cash = payword.Allowance, payword.Cash
	chargeback := billingStep{"chargeback", 0, 0}
	for name, test := range map[string]struct {
		class    payword.Class
		commands []billingStep
		expected protocol.Balance
	}{
		"earnings":                     {allowance, []billingStep{{"earn", cash, 900}, chargeback}, protocol.Balance{Cash: 840, Earned: 900}},
		"cash deposit":                 {allowance, []billingStep{{"deposit", cash, 100}, chargeback}, protocol.Balance{Cash: 40}},
		"top-up":                       {cash, []billingStep{{"deposit", allowance, 100}, chargeback}, protocol.Balance{Allowance: 40}},
		"repaid debt":                  {allowance, []billingStep{chargeback, {"earn", cash, 100}}, protocol.Balance{Cash: 40, Earned: 100}},
		"partly repaid debt":           {allowance, []billingStep{chargeback, {"earn", cash, 10}}, protocol.Balance{Debt: 50, Earned: 10}},
		"earnings and an open chain":   {allowance, []billingStep{{"earn", cash, 900}, {"open", 0, 10}, chargeback}, protocol.Balance{Cash: 820, Earned: 900}},
		"chargeback of the same class": {cash, []billingStep{{"deposit", allowance, 50}, {"deposit", cash, 100}, chargeback}, protocol.Balance{Allowance: 50, Cash: 40}},
		"chargeback of the top-up that has paid": {
			cash, []billingStep{chargeback, {"deposit", allowance, 100}, {"chargeback", allowance, 3}, {"earn", cash, 70}},
			protocol.Balance{Cash: 10, Earned: 70},
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newRestoredAccount(t)
			a.sendCommand(billingStep{"deposit", test.class, 60})
			a.openOnShard(1, 30)
			a.settleAcrossShards(0, 2)
			for _, command := range test.commands {
				if command == chargeback {
					command.class = test.class
				}
				a.sendCommand(command)
			}
			// The restore also loses the payment of any earnings from shard 1.
			unpaidEarnings := a.shards[0].counterparts[1].flows.Redeemed
			expectEqual(t, "write-off", a.restoreAndSettle(), unpaidEarnings-60)
			expectEqual(t, "balance", a.getBalance(a.account), test.expected)
			a.probeDeposits()
			a.chargeBackAllDeposits()
		})
	}
}

func TestRestoreKeepsWhatChargebacksOfBothClassesTook(t *testing.T) {
	const allowance, cash = payword.Allowance, payword.Cash
	for name, test := range map[string]struct {
		runCommands func(a *restoredAccount)
		lostValue   int64
		expected    protocol.Balance
	}{
		"two chargebacks wait for one chain": {func(a *restoredAccount) {
			a.sendCommand(billingStep{"deposit", allowance, 60})
			a.sendCommand(billingStep{"earn", cash, 900})
			a.openOnShard(1, 30)
			cashIndex := int64(len(a.steps))
			a.sendCommand(billingStep{"deposit", cash, 60})
			a.sendCommand(billingStep{"chargeback", allowance, 0})
			a.sendCommand(billingStep{"chargeback", cash, cashIndex})
			a.settleAcrossShards(0, 2)
		}, 60, protocol.Balance{Cash: 840, Earned: 900}},
		"chains of both classes are lost": {func(a *restoredAccount) {
			a.sendCommand(billingStep{"deposit", allowance, 60})
			a.openOnShard(1, 30)
			a.settleAcrossShards(0, 2)
			a.sendCommand(billingStep{"earn", cash, 900})
			a.openOnShard(1, 10)
			a.settleAcrossShards(0, 2)
			a.sendCommand(billingStep{"chargeback", allowance, 0})
		}, 80, protocol.Balance{Cash: 820, Earned: 900}},
		"allowance becomes no cash": {func(a *restoredAccount) {
			a.sendCommand(billingStep{"deposit", cash, 60})
			a.openOnShard(0, 30)
			allowanceIndex := int64(len(a.steps))
			a.sendCommand(billingStep{"deposit", allowance, 60})
			a.openOnShard(1, 30)
			a.sendCommand(billingStep{"chargeback", cash, 0})
			a.sendCommand(billingStep{"adjust", allowance, 60})
			a.sendCommand(billingStep{"chargeback", allowance, allowanceIndex})
			a.settleAcrossShards(1, 2)
			a.settleAcrossShards(0, 0)
		}, 60, protocol.Balance{}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newRestoredAccount(t)
			test.runCommands(a)
			unpaidEarnings := a.shards[0].counterparts[1].flows.Redeemed
			expectEqual(t, "write-off", a.restoreAndSettle(), unpaidEarnings-test.lostValue)
			expectEqual(t, "balance", a.getBalance(a.account), test.expected)
			a.probeDeposits()
			a.chargeBackAllDeposits()
		})
	}
}

func TestChargebacksAfterARestoreChargeTheSettledTokensThatSpanSeveralLevels(t *testing.T) {
	const class = payword.Allowance
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"deposit", class, 80})
	a.openOnShard(0, 40)
	a.settleAcrossShards(0, 1)
	a.openOnShard(1, 15)
	a.sendCommand(billingStep{"deposit", class, 110})
	a.openOnShard(0, 40)
	a.sendCommand(billingStep{"lower", class, 30})
	a.sendCommand(billingStep{"deposit", class, 100})
	a.openOnShard(1, 35)
	a.settleAcrossShards(1, 1)
	a.sendCommand(billingStep{"deposit", class, 20})
	a.sendCommand(billingStep{"deposit", class, 80})
	a.settleAcrossShards(1, 1)
	a.sendCommand(billingStep{"deposit", class, 40})
	a.settleAcrossShards(0, 2)
	expectEqual(t, "write-off", a.restoreAndSettle(), -65)
	a.sendCommand(billingStep{"adjust", class, -200})
	for _, command := range a.listChargebacks() {
		a.sendCommand(command)
	}
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Debt: 80 + 65})
}

func TestSeededHistoriesMatchTheOracleAcrossARestore(t *testing.T) {
	t.Parallel()
	classSets := [][]payword.Class{{payword.Cash}, {payword.Allowance}, {payword.Promo}, disputableClasses, Classes[:]}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			for index := range 40 {
				a := newRestoredAccount(t)
				for range 4 + random.IntN(20) {
					a.sendAcrossShards(random, a.drawCommand(random, classSets[index%len(classSets)]))
				}
				a.restoreAndSettle()
				a.probeDeposits()
			}
		})
	}
}

// sendAcrossShards is sendCommand with a random shard for the payee of an open.
func (a *restoredAccount) sendAcrossShards(random *rand.Rand, command billingStep) {
	switch {
	case command.name == "open":
		a.openOnShard(random.IntN(2), command.amount)
	case command.name == "settle" && len(a.chains) > 0:
		a.settleAcrossShards(random.IntN(len(a.chains)), uint16(random.IntN(3)))
	default:
		a.sendCommand(command)
	}
}

// A restore of release 0.5 refunded tokens into timelines and billing histories. Commit a9407ab8 wrote each snapshot
// just after such a restore, and the later entries of that shard with the hash after each.
func TestRefundsOfEarlierRestoresReplayAsTheyRan(t *testing.T) {
	t.Parallel()
	var cases []struct {
		Snapshot []byte
		Entries  []struct {
			Entry []byte
			Hash  uint64 `json:",string"`
		}
	}
	data := testutil.Must(os.ReadFile("testdata/version-4-restore-refunds.json.gz"))
	testutil.RequireNoError(t, json.NewDecoder(testutil.Must(gzip.NewReader(bytes.NewReader(data)))).Decode(&cases))
	expectEqual(t, "case count", len(cases), 98)
	for caseIndex, stored := range cases {
		shard := NewShard(0, 2)
		restoreShard(t, shard, stored.Snapshot)
		for index, record := range stored.Entries {
			testutil.RequireNoError(t, shard.Apply(record.Entry, nil))
			expectEqual(t, fmt.Sprintf("hash after entry %d of case %d", index, caseIndex), hashShard(shard), record.Hash)
		}
	}
}
