package history

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var restoresFlag = flag.Uint64("restores", 0, "run TestRestoreOfUnevenArchives with this many seeds, from -seed on")

// restoreRun is a cluster that is restored from an archive whose shards end at different times.
type restoreRun struct {
	*injector
	t          testing.TB
	executable string
	// backupTimes holds, by shard, the start of the last backup that the archive includes.
	backupTimes [shardCount]time.Duration
	// endTimes holds, by shard, a time after which the archive has no write.
	endTimes [shardCount]time.Duration
}

// TestRestoreOfUnevenArchives repeats every deposit and redemption after a restore.
// Nothing archived may be lost, nothing may be credited twice, and the only credit
// without a payer is what the restore has reported.
func TestRestoreOfUnevenArchives(t *testing.T) {
	if *restoresFlag == 0 {
		t.Skip("enable with -restores 10")
	}
	for seed := *seedFlag; seed < *seedFlag+*restoresFlag; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, DeviceCount: 3}
			injector := testutil.Must(newInjector(t.Context(), clustertest.Start(t, NewClusterOptions(3, 3)), options))
			r := &restoreRun{injector: injector, t: t, executable: clustertest.BuildExecutable(t)}
			archive := r.buildUnevenArchive(options)
			r.apply(r.shuffled, r.cluster.Kill, r.cluster.WipeDisk)
			var restored struct {
				WriteOff int64 `json:"restore_write_off"`
			}
			testutil.RequireNoError(t, json.Unmarshal(r.runCommand("restore", "--json", "--archive", archive), &restored))
			t.Logf("%d operations, restored with %+v", len(r.history.Operations), restored)
			r.startRestored()
			operations := slices.Clone(r.history.Operations)
			earnedLimits := r.repeatRedemptions(operations)
			paidIn := r.repeatDeposits(operations)
			r.waitUntilSettled()
			r.recordAudit()
			testutil.RequireNoError(t, r.err)
			r.checkSums(earnedLimits, paidIn, restored.WriteOff)
		})
	}
}

// startRestored starts the brokers, and replaces the admin tokens, which the restore has ended.
func (r *restoreRun) startRestored() {
	settings := r.cluster.Config
	settings.SetRestore(testutil.Must(config.Load(settings.Directory)).Restore)
	r.admin = testutil.Must(adminclient.New(settings, ""))
	testutil.RequireNoError(r.t, r.loadAuthorities(r.ctx, settings))
	r.apply(r.shuffled, r.cluster.Restart)
}

func (r *restoreRun) runCommand(arguments ...string) []byte {
	command := exec.CommandContext(r.ctx, r.executable, append(arguments, "--dir", r.cluster.Config.Directory)...)
	command.Stderr = r.t.Output()
	return testutil.Must(command.Output())
}

// buildUnevenArchive takes one backup for each shard under load, in random order,
// and returns an archive that has each shard from its own backup. Its manifest is that of
// the first, as after an interrupted backup; a later one would mark the earlier shards as damaged.
func (r *restoreRun) buildUnevenArchive(options Options) string {
	defer r.startLoad(r.ctx, options)()
	complete, uneven := r.t.TempDir(), r.t.TempDir()
	for index, shard := range r.random.Perm(shardCount) {
		r.hold()
		r.backupTimes[shard] = r.readClock()
		r.runCommand("backup", "--archive", complete)
		r.endTimes[shard] = r.readClock()
		name := fmt.Sprintf("shard-%04d", shard)
		testutil.RequireNoError(r.t, os.CopyFS(filepath.Join(uneven, name), os.DirFS(filepath.Join(complete, name))))
		if index == 0 {
			manifest := testutil.Must(os.ReadFile(filepath.Join(complete, "archive.json")))
			testutil.RequireNoError(r.t, os.WriteFile(filepath.Join(uneven, "archive.json"), manifest, 0o600))
		}
	}
	return uneven
}

// repeatOperation sends the request of o again, and returns the definite reply.
func (r *restoreRun) repeatOperation(o Operation) *Attempt {
	o.Attempts = nil
	return r.sendUntilDefinite(r.ctx, r.random, &o, 0)
}

// findChainsWithLostClose returns the chains that the payee's shard may have closed after the end of its archive, and before the
// end of the payer's. Their escrow is then settled, so the restore closes them at the payee too.
func (r *restoreRun) findChainsWithLostClose(operations []*Operation) map[payword.ChainID]bool {
	chains := map[payword.ChainID]bool{}
	addClose := func(chain payword.ChainID, earliest time.Duration) {
		// Within one shard, the close and the settlement are one entry.
		spansShards := chain.PayerShard != chain.PayeeShard
		if spansShards && max(earliest, r.backupTimes[chain.PayeeShard]) < r.endTimes[chain.PayerShard] {
			chains[chain] = true
		}
	}
	(&checker{History: &r.history}).visitRedemptions(func(_ *Operation, attempt *Attempt, redemption *payword.Redemption, _ protocol.Code) {
		if redemption.Final {
			addClose(redemption.Terms.Chain, attempt.Call)
		}
	})
	for _, o := range operations {
		for _, commitment := range o.listCommitments() {
			addClose(commitment.Terms.Chain, r.history.findExpiryTime(o))
		}
	}
	return chains
}

// repeatRedemptions repeats all valid redemptions, the latest first, since chains
// expire meanwhile. It returns the least and the most tokens that each account has earned.
func (r *restoreRun) repeatRedemptions(operations []*Operation) (limits [accountCount + 1]struct{ low, high int64 }) {
	// credited is a lower bound on each high-water mark, and revealed an upper bound.
	credited, revealed := map[payword.ChainID]uint16{}, map[payword.ChainID]uint16{}
	raiseMark := func(marks map[payword.ChainID]uint16, redemption *payword.Redemption) (rise uint16) {
		mark := marks[redemption.Terms.Chain]
		marks[redemption.Terms.Chain] = max(mark, redemption.Index)
		return max(mark, redemption.Index) - mark
	}
	archivedChains, closedChains := map[payword.ChainID]bool{}, r.findChainsWithLostClose(operations)
	(&checker{History: &r.history}).visitRedemptions(func(o *Operation, attempt *Attempt, redemption *payword.Redemption, code protocol.Code) {
		limits[o.Account].high += int64(raiseMark(revealed, redemption))
		if code == protocol.CodeOK && attempt.Return < r.backupTimes[o.Redeem.Shard] {
			limits[o.Account].low += int64(raiseMark(credited, redemption))
		}
		if chain := redemption.Terms.Chain; attempt.Call < r.backupTimes[chain.PayerShard] && !closedChains[chain] {
			archivedChains[chain] = true
		}
	})
	for _, o := range slices.Backward(operations) {
		if o.Kind != KindRedeem || o.Invalid != "" {
			continue
		}
		for index, result := range r.repeatOperation(*o).Redeemed {
			redemption := &o.Redeem.Redemptions[index]
			var uncreditedCount uint16
			if result.Code == protocol.CodeOK {
				uncreditedCount = raiseMark(credited, redemption)
			}
			if result.CreditedCount > uncreditedCount {
				r.t.Errorf("the repeat of %v credited %d tokens, expected at most %d", o, result.CreditedCount, uncreditedCount)
			}
			if result.Code == protocol.CodeChainLost && archivedChains[redemption.Terms.Chain] {
				r.t.Errorf("chain %v is lost, although it was opened before the backup of its payer's shard", redemption.Terms.Chain)
			}
			limits[o.Account].low += int64(result.CreditedCount)
		}
	}
	return limits
}

// repeatDeposits repeats the acknowledged operations of billing, and returns the sum
// of those that are acknowledged again. An expiring deposit adds nothing in the end.
func (r *restoreRun) repeatDeposits(operations []*Operation) (paidIn int64) {
	for _, o := range operations {
		if o.Deposit == nil || o.Kind == KindExpiry || !o.isAcknowledged() {
			continue
		}
		repeat := *o
		if repeat.Attempts = []Attempt{*r.repeatOperation(*o)}; repeat.isAcknowledged() && o.Deposit.ExpiresAt.IsZero() {
			paidIn += repeat.computeChange()
		}
	}
	r.waitForExpiry(r.ctx, r.random)
	return paidIn
}

func (r *restoreRun) checkSums(earnedLimits [accountCount + 1]struct{ low, high int64 }, paidIn, writeOff int64) {
	price, fee := int64(r.history.Parameters.Price), int64(r.history.Parameters.Fee)
	var held, fees int64
	for account, balance := range r.history.FinalBalances {
		tokenCount, limit := balance.Earned/(price-fee), earnedLimits[account]
		if tokenCount < limit.low || tokenCount > limit.high {
			r.t.Errorf("account %d has earned %d tokens, expected %d to %d", account, tokenCount, limit.low, limit.high)
		}
		held, fees = held+measureFunds(balance).sum(), fees+tokenCount*fee
	}
	// A spend cannot be repeated, because the restore has ended its session.
	audit := r.history.Audit
	if !audit.Balanced || audit.Totals.Fees != fees || audit.RestoreWriteOff != writeOff || paidIn+writeOff != held+audit.Totals.SpentQuality+fees {
		r.t.Errorf("%d was paid in, the accounts hold %d and the fees are %d, but the audit reports %+v", paidIn, held, fees, *audit)
	}
}
