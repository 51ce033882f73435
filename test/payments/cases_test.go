package payments

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

// runTwoViewers calls scenario with two connected processes. Every invariant is checked as in TestRandomFaults.
func runTwoViewers(t *testing.T, scenario func(w *world, downloader, uploader *process)) {
	t.Parallel()
	runWorld(t, 2, func(w *world) {
		downloader, uploader := w.startProcess(w.viewers[0]), w.startProcess(w.viewers[1])
		w.runFor(time.Second)
		scenario(w, downloader, uploader)
	})
}

// joinPair returns a pair with the only candidate of downloader, whose commitment is in transit.
func (w *world) joinPair(downloader *process) *pair {
	downloader.FindAndFundPeers(1, 1)
	var candidates []client.Candidate
	testutil.WaitUntil(w.t, time.Minute, "the join has a candidate", func() bool {
		candidates = w.takeCandidates(downloader)
		return len(candidates) > 0
	})
	p := w.offerPair(downloader, candidates[0])
	w.runFor(time.Second)
	p.sendCommitments()
	return p
}

// payChunks transfers count chunks, of which the last token stays in transit.
func (p *pair) payChunks(count int) {
	for range count {
		testutil.RequireEqual(p.w.t, "success of a transfer", p.deliverMessages() && p.transferChunk(), true)
	}
}

func (w *world) flushRedemptions(p *process) {
	_ = p.Flush(w.t.Context()) // The checks read any loss from Stats.
	w.runFor(time.Second)
}

// loseSignals loses every frame that would bring a viewer a signal.
func loseSignals(frame virtualcluster.Frame) []time.Duration {
	if !frame.IsFromViewer && hasMessage(frame, protocol.TypeSignal) {
		return nil
	}
	return deliverOnce
}

func TestUploaderFinalizesBeforeTheLastTokenIsSubmitted(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, uploader *process) {
		p := w.joinPair(downloader)
		p.payChunks(3)
		w.setFilter(loseSignals)
		p.payee.Close()
		w.runFor(time.Minute)
		p.payer.Abandon()
		w.flushRedemptions(downloader)
		testutil.RequireEqual(w.t, "credit paid", downloader.Stats().CreditPaid, 200)
		testutil.RequireEqual(w.t, "credit earned", uploader.Stats().CreditEarned, 180)
	})
}

func TestLastTokenIsSubmittedBeforeTheUploaderFinalizes(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, uploader *process) {
		p := w.joinPair(downloader)
		p.payChunks(3)
		w.setFilter(loseSignals)
		p.payer.Abandon()
		w.flushRedemptions(downloader)
		p.payee.Close()
		w.runFor(time.Minute)
		testutil.RequireEqual(w.t, "credit paid", downloader.Stats().CreditPaid, 300)
		testutil.RequireEqual(w.t, "credit earned", uploader.Stats().CreditEarned, 270)
	})
}

func TestLateJoinOnAHalfOpenConnectionReleasesNoChainInUse(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, uploader *process) {
		first := downloader.viewer.dialer.GetLastConnection()
		w.setFilter(func(frame virtualcluster.Frame) []time.Duration {
			if frame.Connection == first && hasMessage(frame, protocol.TypeJoin) {
				first.LeaveHalfOpen()
				return []time.Duration{20 * time.Second}
			}
			return deliverOnce
		})
		p := w.joinPair(downloader)
		// The uploader sees the chain only after the late attempt.
		w.requireUnreleasedChain(p, uploader)
	})
}

// No reply shows the uploader that the second restore has taken back 3 tokens, so its earnings grow by only 2.
func TestCreditedTokensAreNotLostAfterARepeatedGeneration(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, uploader *process) {
		takenBack, credited := w.joinPair(downloader), w.joinPair(downloader)
		backup := w.cluster.BackUp()
		w.restore(backup)
		w.runFor(time.Minute)
		w.joinPair(uploader)
		takenBack.payChunks(3)
		takenBack.deliverMessages()
		w.flushRedemptions(uploader)
		credited.payChunks(5)
		credited.deliverMessages()
		w.runFor(2 * time.Second)
		uploader.crashProcess()

		w.restore(backup)
		credited.payer.Abandon()
		w.flushRedemptions(downloader)
		w.passDay()
		next := w.startProcess(uploader.viewer)
		w.flushRedemptions(next)
		testutil.RequireEqual(w.t, "count of lost tokens", next.Stats().TokensLost, 0)
		testutil.RequireEqual(w.t, "count of unknown tokens", next.Stats().TokensUnknown, 5)
	})
}

// The payer's shard has settled the chain, and the payee's has lost the final redemption.
func TestFinalRedemptionThatARestoreHasLostIsNotCredited(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, uploader *process) {
		p := w.joinPair(downloader)
		backup := w.cluster.BackUp()
		p.payChunks(5)
		p.deliverMessages()
		p.payer.Close()
		uploader.closePage()
		w.runFor(2 * time.Second)
		backup[0] = w.cluster.BackUp()[0]
		w.restore(backup)
		next := w.startProcess(uploader.viewer)
		w.flushRedemptions(next)
		stats := next.Stats()
		testutil.RequireEqual(w.t, "count of lost and unknown tokens", stats.TokensLost+stats.TokensUnknown, 5)
	})
}

// The restore ends the session, and the end of the run repeats its first open days later.
func TestLateCopyOfAFirstOpenOpensNothing(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, _ *process) {
		w.forgetsSessions = true
		w.joinPair(downloader)
		w.restore(w.cluster.BackUp())
		w.runFor(time.Minute)
		testutil.RequireEqual(w.t, "count of first opens", len(w.tap.listOpens()), 1)
	})
}

// The connection ends while the second copy is at the ledger, after the first has been answered.
func TestRepeatedJoinOnAClosingConnectionReleasesNoChainInUse(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, uploader *process) {
		var join []byte
		w.setFilter(func(frame virtualcluster.Frame) []time.Duration {
			if hasMessage(frame, protocol.TypeJoin) {
				join = frame.Data
			}
			return deliverOnce
		})
		p := w.joinPair(downloader)
		// Outside a swarm, a join goes to the ledger at once.
		testutil.RequireNoError(w.t, downloader.Announce(client.Announce{}))
		w.runFor(2 * time.Second)
		connection := downloader.viewer.dialer.GetLastConnection()
		testutil.RequireNoError(w.t, connection.WriteFrame(join))
		connection.Close()
		w.requireUnreleasedChain(p, uploader)
	})
}

// The wallet has a receipt for all tokens, from before the restore.
func TestReceiptThatARestoreHasLostIsNotAcknowledgedAgain(t *testing.T) {
	runTwoViewers(t, func(w *world, downloader, uploader *process) {
		p := w.joinPair(downloader)
		var backups []virtualcluster.Backup
		for range 2 {
			p.payChunks(2)
			p.deliverMessages()
			w.flushRedemptions(uploader)
			backups = append(backups, w.cluster.BackUp())
		}
		p.payer.Close()
		uploader.closePage()
		w.runFor(2 * time.Second)
		w.restore(virtualcluster.Backup{w.cluster.BackUp()[0], backups[0][1]})
		w.flushRedemptions(w.startProcess(uploader.viewer))
	})
}

// requireUnreleasedChain waits for any release, and then has p pay uploader with the chain of its join.
func (w *world) requireUnreleasedChain(p *pair, uploader *process) {
	w.runFor(40 * time.Second)
	w.checkReleases()
	p.payChunks(8)
	p.deliverMessages()
	w.flushRedemptions(uploader)
	testutil.RequireEqual(w.t, "credit earned", uploader.Stats().CreditEarned, 720)
}
