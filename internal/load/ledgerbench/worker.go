package ledgerbench

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/api/idempotent"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// tickInterval is how often a worker starts chains and flushes its router.
	tickInterval = 10 * time.Millisecond
	// signatureCheckInterval selects the commitments whose signature is verified.
	// Verifying all would cost 30 times the brokers' work. The brokers check
	// every commitment's tag when it is redeemed.
	signatureCheckInterval = 1024
	minRetryDelay          = 50 * time.Millisecond
	sessionsPerCall        = 10_000
)

// payer is one account with its current chain.
type payer struct {
	account  int32
	payee    int32
	session  payword.SessionID
	sequence uint32
	// redemption is complete once opened is true. Before, it holds the request.
	redemption payword.Redemption
	opened     bool
	// outcomeUnknown is true if an attempt of the current operation may have had an effect.
	outcomeUnknown bool
	paidChainCount int32
	// startedAt is the first attempt of the current operation, and retryAt the next.
	startedAt, retryAt time.Duration
}

// worker drives its share of the accounts over its own connections, as one gateway would.
type worker struct {
	benchmark   *benchmark
	router      *router.Router
	epoch       time.Time
	concurrency int
	// chainRate is in chains a second, or 0.
	chainRate float64

	mutex  sync.Mutex
	random *rand.Rand
	payers []payer
	// idle, oldest first, and retrying hold indexes into payers.
	idle, retrying    []int32
	earnedChainCounts []int32
	statistics        statistics
	violations        []string
	jobs              []payword.HashJob
	message           []byte
	openedReply       protocol.Opened
	redeemedReply     protocol.Redeemed
}

func newWorker(b *benchmark, network *mtls.Network, index, workerCount int) *worker {
	w := &worker{
		benchmark: b, epoch: time.Now(), concurrency: b.options.Concurrency / workerCount,
		chainRate: float64(b.options.Rate) / 2 / float64(workerCount), random: rand.New(rand.NewPCG(b.options.Seed, uint64(index))),
		earnedChainCounts: make([]int32, len(b.subjects)), statistics: newStatistics(),
	}
	for account := index; account < len(b.subjects); account += workerCount {
		w.idle, w.payers = append(w.idle, int32(len(w.payers))), append(w.payers, payer{account: int32(account)})
	}
	w.router = router.Connect(b.cluster, network, router.Options{Deliver: w.handleReplies})
	return w
}

func (w *worker) startSessions(ctx context.Context) error {
	for pending := range slices.Chunk(slices.Clone(w.idle), sessionsPerCall) {
		policy := retry.Policy{InitialDelay: minRetryDelay, MaxDelay: minRetryDelay, Timeout: drainTimeout}
		if _, failure := idempotent.Do(ctx, policy, func() (_ struct{}, failure *protocol.Error) {
			pending, failure = w.tryStartSessions(pending)
			return struct{}{}, failure
		}); failure != nil {
			return fmt.Errorf("start a session: %w", failure)
		}
	}
	// Payers that started their sessions together have adjacent rows in the
	// ledger. Real viewers do not come in that order.
	w.random.Shuffle(len(w.idle), func(i, j int) { w.idle[i], w.idle[j] = w.idle[j], w.idle[i] })
	return nil
}

// tryStartSessions returns the payers that failed, and the last failure.
func (w *worker) tryStartSessions(indexes []int32) (failed []int32, lastFailure *protocol.Error) {
	requests := make([]router.Request, len(indexes))
	for position, index := range indexes {
		account := w.benchmark.accountIDs[w.payers[index].account]
		requests[position] = router.Request{Shard: account.Shard(w.benchmark.cluster.ShardCount), Account: account, Message: &protocol.StartSession{}}
	}
	for position, reply := range w.router.CallAll(context.Background(), requests) {
		var started protocol.SessionStarted
		if failure := reply.Decode(&started); failure != nil {
			failed, lastFailure = append(failed, indexes[position]), failure
		}
		w.payers[indexes[position]].session = started.Session
	}
	return failed, lastFailure
}

// run starts chains until stop is closed, and returns when all have ended.
func (w *worker) run(ctx context.Context, stop <-chan struct{}) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	start, offeredCount := time.Now(), 0
	var drainDeadline time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-stop:
			stop, drainDeadline = nil, time.Now().Add(drainTimeout)
		case <-ticker.C:
		}
		dueCount := w.concurrency
		if stop == nil {
			dueCount = 0
		} else if w.chainRate > 0 {
			dueCount = int(time.Since(start).Seconds()*w.chainRate) - offeredCount
			offeredCount += dueCount
		}
		activeCount := w.runTick(dueCount)
		w.router.Flush()
		if stop == nil && activeCount == 0 {
			return nil
		}
		if stop == nil && time.Now().After(drainDeadline) {
			return fmt.Errorf("%d chains are unfinished %v after the load ended", activeCount, drainTimeout)
		}
	}
}

// runTick submits the retries that are due and up to dueCount new chains. It
// returns the number of chains in progress.
func (w *worker) runTick(dueCount int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Since(w.epoch)
	waiting := w.retrying
	w.retrying = nil
	for _, index := range waiting {
		if w.payers[index].retryAt <= now {
			w.submitLocked(index, now)
		} else {
			w.retrying = append(w.retrying, index)
		}
	}
	activeCount := len(w.payers) - len(w.idle)
	starting := w.idle[:min(dueCount, len(w.idle), w.concurrency-activeCount)]
	w.idle = w.idle[len(starting):]
	w.buildChainsLocked(starting, now)
	for _, index := range starting {
		w.submitLocked(index, now)
	}
	return len(w.payers) - len(w.idle)
}

func (w *worker) buildChainsLocked(indexes []int32, now time.Duration) {
	w.jobs = w.jobs[:0]
	for _, index := range indexes {
		p := &w.payers[index]
		p.sequence, p.startedAt, p.opened, p.outcomeUnknown, p.payee = p.sequence+1, now, false, false, 0
		if w.random.Float64() >= w.benchmark.options.HotFraction {
			p.payee = int32(w.benchmark.payees.DrawRank(w.random))
		}
		if p.payee == p.account { // No account can pay itself.
			p.payee = (p.payee + 1) % int32(len(w.benchmark.accountIDs))
		}
		p.redemption = payword.Redemption{Index: tokensPerChain, Final: true}
		p.redemption.Terms.Payee.Account = w.benchmark.accountIDs[p.payee]
		binary.LittleEndian.PutUint64(p.redemption.Token[:], w.random.Uint64())
		w.jobs = append(w.jobs, payword.HashJob{Salt: payword.DeriveSalt(p.session, p.sequence, 0), Token: p.redemption.Token, Index: tokensPerChain})
	}
	payword.HashTokens(w.jobs)
	for position, index := range indexes {
		w.payers[index].redemption.Anchor.Token = w.jobs[position].Token
	}
}

// submitLocked sends the current operation of a payer.
func (w *worker) submitLocked(index int32, now time.Duration) {
	p := &w.payers[index]
	terms := &p.redemption.Terms
	sender, kind := terms.Payee.Account, protocol.TypeRedeem
	if !p.opened {
		sender, kind = w.benchmark.accountIDs[p.account], protocol.TypeOpen
	}
	c := codec.NewEncoder(protocol.BeginMessage(w.message[:0], kind, p.sequence))
	if p.opened {
		(&protocol.Redeem{Shard: terms.Chain.PayeeShard, Redemptions: []payword.Redemption{p.redemption}}).Transcode(&c)
	} else {
		chain := protocol.ChainRequest{Payee: terms.Payee, Root: p.redemption.Anchor.Token, Length: tokensPerChain}
		(&protocol.Open{Session: p.session, Sequence: p.sequence, Chains: []protocol.ChainRequest{chain}}).Transcode(&c)
	}
	w.message = protocol.FinishMessage(c.Buffer(), 0)
	if failure := w.router.Submit(sender.Shard(w.benchmark.cluster.ShardCount), sender, w.message, uint64(index)); failure != nil {
		w.handleFailureLocked(index, failure, now)
	}
}

func (w *worker) handleReplies(replies []router.Reply) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Since(w.epoch)
	for _, reply := range replies {
		index := int32(reply.Tag)
		p := &w.payers[index]
		check := w.checkOpenedLocked
		if p.opened {
			check = w.checkRedeemedLocked
		}
		if failure := check(p, reply.Message); failure != nil {
			w.handleFailureLocked(index, failure, now)
			continue
		}
		w.statistics.latencies.AddSample(now - p.startedAt)
		if p.opened {
			p.paidChainCount++
			w.earnedChainCounts[p.payee]++
			w.idle = append(w.idle, index)
		} else {
			p.opened, p.outcomeUnknown, p.startedAt = true, false, now
			w.submitLocked(index, now)
		}
	}
}

func (w *worker) checkOpenedLocked(p *payer, message protocol.RawMessage) *protocol.Error {
	if failure := message.Decode(&w.openedReply); failure != nil {
		return failure
	}
	if len(w.openedReply.Results) != 1 {
		return protocol.Errorf(protocol.CodeMalformed, "open has %d results, expected 1", len(w.openedReply.Results))
	}
	if code := w.openedReply.Results[0].Code; code != protocol.CodeOK {
		return protocol.NewError(code)
	}
	commitment := &w.openedReply.Results[0].Commitment
	terms := &commitment.Terms
	if terms.Length != tokensPerChain || terms.Payee != p.redemption.Terms.Payee || commitment.Anchor.Token != p.redemption.Anchor.Token {
		return protocol.Errorf(protocol.CodeMalformed, "commitment on chain %v does not match the request", terms.Chain)
	}
	if w.random.IntN(signatureCheckInterval) == 0 {
		if err := commitment.Verify(w.benchmark.parameters.FindPublicKey(terms.KeyID)); err != nil {
			return protocol.Errorf(protocol.CodeMalformed, "commitment on chain %v: %v", terms.Chain, err)
		}
	}
	p.redemption.Terms, p.redemption.Anchor = *terms, commitment.Anchor
	return nil
}

func (w *worker) checkRedeemedLocked(p *payer, message protocol.RawMessage) *protocol.Error {
	if failure := message.Decode(&w.redeemedReply); failure != nil {
		return failure
	}
	if len(w.redeemedReply.Results) != 1 {
		return protocol.Errorf(protocol.CodeMalformed, "redeem has %d results, expected 1", len(w.redeemedReply.Results))
	}
	switch result := w.redeemedReply.Results[0]; {
	case result.Code == protocol.CodeAlreadyFinal && p.outcomeUnknown:
		return nil
	case result.Code != protocol.CodeOK:
		return protocol.NewError(result.Code)
	case result.CreditedCount != tokensPerChain:
		return protocol.Errorf(protocol.CodeMalformed, "redemption credited %d tokens, expected %d", result.CreditedCount, tokensPerChain)
	}
	return nil
}

// handleFailureLocked schedules a retry, except for a refused open: the next
// chain replaces that, so refusals do not lower the offered rate.
func (w *worker) handleFailureLocked(index int32, failure *protocol.Error, now time.Duration) {
	p := &w.payers[index]
	p.outcomeUnknown = p.outcomeUnknown || failure.Reason == protocol.CodeUnknown
	if failure.Reason.Retryable() {
		w.statistics.failureCounts[failure.Reason]++
	} else if len(w.violations) < maxListedViolations {
		w.violations = append(w.violations, fmt.Sprintf("sequence %d of account %s: %v", p.sequence, w.benchmark.subjects[p.account], failure))
	}
	if failure.Reason.Retryable() && (p.opened || p.outcomeUnknown) {
		p.retryAt, w.retrying = now+max(minRetryDelay, failure.RetryAfter()), append(w.retrying, index)
	} else {
		w.idle = append(w.idle, index)
	}
}
