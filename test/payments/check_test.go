package payments

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

// The invariants, as a failure names them.
const (
	invariantCredited = "only credited tokens are reported as credited"
	invariantLost     = "no credited token is reported as lost"
	invariantEarned   = "earned is exact after a final redemption"
	invariantBound    = "spent is an upper bound"
	invariantSpent    = "spent is exact after a reply"
	invariantRelease  = "a chain has one owner that may release it"
	invariantOpen     = "a request opens its chains once"
)

// indexRetention is the time for which the manual promises the index of a closed chain.
const indexRetention = 5 * time.Minute

// reportViolation fails the test. It requires w.mutex.
func (w *world) reportViolation(invariant, format string, arguments ...any) {
	if !w.violations[invariant] {
		w.violations[invariant] = true
		w.t.Errorf("violation of %q at %s: %s", invariant, formatNow(), fmt.Sprintf(format, arguments...))
	}
}

func formatNow() string { return time.Now().UTC().Format("15:04:05.000") }

// readServingClock requires w.mutex.
func (w *world) readServingClock() time.Time { return time.Now().Add(w.skippedTime) }

// ledgerView has the gross amounts of each chain in the ledger's current history, in micro-credits.
type ledgerView struct {
	escrowed, credited, charged map[payword.ChainID]int64
}

// readLedger may be called by any goroutine.
func (w *world) readLedger() ledgerView {
	view := ledgerView{map[payword.ChainID]int64{}, map[payword.ChainID]int64{}, map[payword.ChainID]int64{}}
	for shard := range uint16(virtualcluster.ShardCount) {
		for _, event := range w.cluster.ListEvents(shard) {
			switch event.Kind {
			case ledger.EventEscrowed:
				view.escrowed[event.Chain] += event.Amount
			case ledger.EventEarned:
				view.credited[event.Chain] += event.Amount + event.Fee
			case ledger.EventSettled:
				view.charged[event.Chain] += event.Amount
			default:
			}
		}
	}
	return view
}

func (v ledgerView) getCreditedIndex(terms payword.Terms) int64 {
	return v.credited[terms.Chain] / int64(terms.Price)
}

// processRecord is what a process has done and has been told, as far as the test can see it without the client's counters.
type processRecord struct {
	earned map[payword.ChainID]*earnedChain
	paid   map[payword.ChainID]*paidChain
	// uncreditedCounts has, for each chain with a refusal, the number of held tokens that the ledger had not credited.
	uncreditedCounts map[payword.ChainID]int64
	// refusedCount is the number of unacknowledged tokens among them, which the client must report.
	refusedCount int64
	// refusals describes each refused redemption, for the message of a failure.
	refusals []string
}

func newProcessRecord() processRecord {
	return processRecord{
		earned: map[payword.ChainID]*earnedChain{}, paid: map[payword.ChainID]*paidChain{}, uncreditedCounts: map[payword.ChainID]int64{},
	}
}

// earnedChain is a chain that a process has accepted.
type earnedChain struct {
	terms         payword.Terms
	acceptedIndex int64
	// statedIndex is the highest credited index at the time of any reply. A restore can have lowered it since.
	statedIndex int64
	// After the last reply, isFinished is set, and so is finalIndex if that reply has closed the chain.
	isFinished bool
	finalIndex int64
}

// paidChain is a chain that a process has sent to its payee.
type paidChain struct {
	terms   payword.Terms
	takenAt time.Time
	// takenRestoreCount and replyRestoreCount are the number of restores before takenAt and before the last reply.
	takenRestoreCount, replyRestoreCount int
	revealedIndex                        int64
	hasReply                             bool
	// uncreditedCount is the number of revealed tokens that a reply has shown to be uncredited for good.
	uncreditedCount int64
}

func (w *world) recordTakenChain(p *process, commitment *payword.Commitment) {
	isReleased := w.tap.isReleasedByViewer(commitment.Anchor.Token)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isReleased {
		w.reportViolation(invariantRelease, "%s uses chain %v after releasing it", p.name, commitment.Terms.Chain)
	}
	p.record.paid[commitment.Terms.Chain] = &paidChain{terms: commitment.Terms, takenAt: w.readServingClock(), takenRestoreCount: w.restoreCount}
}

func (w *world) recordRevealedIndex(p *process, payment client.Payment) payword.Terms {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	chain := p.record.paid[payment.Chain]
	chain.revealedIndex = int64(payment.Index)
	return chain.terms
}

func (w *world) recordAcceptedIndex(p *process, terms payword.Terms, index uint16) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	p.record.ensureEarned(terms).acceptedIndex = int64(index)
}

func (r *processRecord) ensureEarned(terms payword.Terms) *earnedChain {
	if r.earned[terms.Chain] == nil {
		r.earned[terms.Chain] = &earnedChain{terms: terms}
	}
	return r.earned[terms.Chain]
}

// recordRedemption is the observer of p, and is called concurrently.
func (w *world) recordRedemption(p *process, event client.RedeemEvent) {
	if !event.Acknowledged && !event.Dropped {
		return
	}
	creditedIndex, heldIndex := w.readLedger().getCreditedIndex(event.Terms), int64(event.Index)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if event.Code != client.CodeOK {
		p.record.refusals = append(p.record.refusals, fmt.Sprintf("%s: %v for token %d of chain %v, which is credited up to %d",
			formatNow(), event.Code, event.Index, event.Terms.Chain, creditedIndex))
	}
	if event.Acknowledged && creditedIndex < heldIndex {
		w.reportViolation(invariantCredited, "%s takes %v for the credit of token %d of chain %v, which is credited up to %d",
			p.name, event.Code, event.Index, event.Terms.Chain, creditedIndex)
	}
	if event.Source == client.SourcePayer {
		w.recordPayerReply(p.record.paid[event.Terms.Chain], event, creditedIndex)
		return
	}
	if event.Source == client.SourceEarned {
		chain := p.record.ensureEarned(event.Terms)
		chain.statedIndex = max(chain.statedIndex, creditedIndex)
		// The process also counts the tokens that their payer has submitted, which a restore can lose.
		heldIndex = max(heldIndex, chain.acceptedIndex, chain.statedIndex)
		chain.isFinished = event.Final || event.Code != client.CodeOK
		if event.Final && event.Code == client.CodeOK {
			chain.finalIndex = creditedIndex
		}
	}
	if event.Code != client.CodeOK {
		p.record.uncreditedCounts[event.Terms.Chain] = max(heldIndex-creditedIndex, 0)
		p.record.refusedCount += min(max(int64(event.Index)-creditedIndex, 0), int64(event.TokenCount))
	}
}

// recordPayerReply ignores a nil chain, which is one from the wallet or one that never reached its payee.
func (w *world) recordPayerReply(chain *paidChain, event client.RedeemEvent, creditedIndex int64) {
	if chain == nil {
		return
	}
	chain.hasReply, chain.replyRestoreCount = true, w.restoreCount
	hasIndex := w.readServingClock().Sub(chain.takenAt) < indexRetention && chain.takenRestoreCount == w.restoreCount
	if event.Code == client.CodeAlreadyFinal && hasIndex {
		chain.uncreditedCount = chain.revealedIndex - creditedIndex
	}
}

// checkStats compares the counters of p with its record. No callback may be pending.
func (w *world) checkStats(p *process, view ledgerView) {
	stats := p.Stats()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	violationCount := len(w.violations)
	var uncreditedCount, minEarned, maxEarned, maxPaid int64
	for _, count := range p.record.uncreditedCounts {
		uncreditedCount += count
	}
	for _, chain := range p.record.earned {
		minIndex, maxIndex := chain.finalIndex, chain.statedIndex
		if !chain.isFinished {
			minIndex, maxIndex = chain.acceptedIndex, max(chain.acceptedIndex, chain.statedIndex, view.getCreditedIndex(chain.terms))
		}
		earning := int64(chain.terms.Price - chain.terms.Fee)
		minEarned, maxEarned = minEarned+minIndex*earning, maxEarned+maxIndex*earning
	}
	for _, chain := range p.record.paid {
		maxPaid += (chain.revealedIndex - chain.uncreditedCount) * int64(chain.terms.Price)
	}
	if stats.TokensLost > uncreditedCount {
		w.reportViolation(invariantLost, "%s reports %d lost tokens, and %d are refused and uncredited", p.name, stats.TokensLost, uncreditedCount)
	}
	if reportedCount := stats.TokensLost + stats.TokensUnknown; reportedCount < p.record.refusedCount {
		w.reportViolation(invariantCredited, "%s reports %d tokens as lost or unknown, expected at least %d", p.name, reportedCount, p.record.refusedCount)
	}
	if stats.CreditEarned > maxEarned {
		w.reportViolation(invariantCredited, "%s has earned %d, expected at most %d", p.name, stats.CreditEarned, maxEarned)
	}
	if stats.CreditEarned < minEarned {
		w.reportViolation(invariantEarned, "%s has earned %d, expected at least %d", p.name, stats.CreditEarned, minEarned)
	}
	if stats.CreditPaid > maxPaid {
		w.reportViolation(invariantSpent, "%s has spent %d, expected at most %d", p.name, stats.CreditPaid, maxPaid)
	}
	if len(w.violations) > violationCount {
		w.t.Logf("the refusals of %s:\n%s", p.name, strings.Join(p.record.refusals, "\n"))
	}
}

// checkCharges requires that every chain is settled.
func (w *world) checkCharges(view ledgerView) {
	for _, p := range w.processes {
		spent, charged := p.Stats().CreditPaid, int64(0)
		w.mutex.Lock()
		for id, chain := range p.record.paid {
			// A restore can reopen a chain whose final index the payer has read.
			if !chain.hasReply || chain.replyRestoreCount == w.restoreCount {
				charged += view.charged[id]
			}
		}
		if spent < charged {
			w.reportViolation(invariantBound, "%s has spent %d, and is charged %d", p.name, spent, charged)
		}
		w.mutex.Unlock()
	}
}

func (w *world) checkReleases() {
	w.tap.mutex.Lock()
	defer w.tap.mutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for root, chain := range w.tap.gatewayReleases {
		if w.tap.deliveredRoots[root] {
			isInUse := slices.ContainsFunc(w.processes, func(p *process) bool { return p.record.paid[chain] != nil })
			w.reportViolation(invariantRelease, "a gateway has released chain %v, which was delivered; in use = %t", chain, isInUse)
		}
	}
}

func (w *world) checkOpens(view ledgerView) {
	w.tap.mutex.Lock()
	defer w.tap.mutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, chains := range w.tap.grantedChains {
		// A copy may open again what a restore has lost.
		escrowed := slices.DeleteFunc(slices.Clone(chains), func(chain payword.ChainID) bool { return view.escrowed[chain] == 0 })
		if len(escrowed) > 1 {
			w.reportViolation(invariantOpen, "the chains %v have the same root", escrowed)
		}
	}
}
