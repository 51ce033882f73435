package payments

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

const (
	initialFunds = 100_000_000
	title        = "film"
	closeTimeout = 20 * time.Second
)

// world is a cluster with its viewers. Only the test's goroutine calls its methods, unless a comment says otherwise.
type world struct {
	t       *testing.T
	cluster *virtualcluster.Cluster
	tap     *wiretap
	policy  client.Policy
	viewers []*viewer
	// processes has every process that has started.
	processes []*process
	// forgetsSessions makes finishRun repeat each first open after the shards have forgotten its session, which takes a second.
	forgetsSessions bool

	// mutex guards the remaining fields, and the records of each process.
	mutex sync.Mutex
	// filter is nil while the network has no faults.
	filter       virtualcluster.Filter
	restoreCount int
	// skippedTime is the serving time that has passed without virtual time.
	skippedTime time.Duration
	// violations has the first violation of each invariant.
	violations map[string]bool
}

// viewer is an account with one device, which runs one process at a time.
type viewer struct {
	subject string
	account payword.AccountID
	wallet  *client.MemoryStore
	dialer  *virtualcluster.Dialer
}

// process is one run of a client.
type process struct {
	*client.Client
	name   string
	viewer *viewer
	// hasExited is set when the exit starts, and stopped is closed when the wallet is unlocked.
	hasExited bool
	stopped   chan struct{}
	// candidates holds the results of searches that the scenario has not taken.
	candidates []client.Candidate
	record     processRecord
}

// runWorld calls scenario in a bubble with viewerCount viewers, which alternate between the shards and the gateways.
func runWorld(t *testing.T, viewerCount int, scenario func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, tap: newWiretap(), policy: client.Policy{ChainLength: 32}, violations: map[string]bool{}}
		w.cluster = virtualcluster.Start(t, w.filterFrame)
		for index := range viewerCount {
			v := &viewer{wallet: new(client.MemoryStore), dialer: w.cluster.NewDialer(index)}
			v.subject, v.account = w.cluster.CreateAccount(fmt.Sprint("viewer", index), uint16(index%virtualcluster.ShardCount), initialFunds)
			w.viewers = append(w.viewers, v)
		}
		defer w.abortProcesses()
		scenario(w)
		w.finishRun()
	})
}

// filterFrame is the cluster's filter, and is called concurrently.
func (w *world) filterFrame(frame virtualcluster.Frame) []time.Duration {
	w.tap.recordFrame(frame)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.filter == nil {
		return deliverOnce
	}
	return w.filter(frame)
}

var deliverOnce = []time.Duration{virtualcluster.DefaultDelay}

// setFilter sets the faults of the network. Calls of filter are not concurrent.
func (w *world) setFilter(filter virtualcluster.Filter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.filter = filter
}

// startProcess starts a client on the wallet of v, which offers uploads.
func (w *world) startProcess(v *viewer) *process {
	p := &process{name: fmt.Sprintf("process %d of %s", len(w.processes), v.subject), viewer: v, stopped: make(chan struct{})}
	p.record = newProcessRecord()
	config := w.cluster.BuildClientConfig(v.subject, v.dialer)
	config.Wallet, config.Policy = v.wallet, w.policy
	config.Observer.Redeem = func(event client.RedeemEvent) { w.recordRedemption(p, event) }
	config.Handlers.Peers = func(candidates []client.Candidate) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		p.candidates = append(p.candidates, candidates...)
	}
	p.Client = testutil.Must(client.New(config))
	announce := client.Announce{Title: title, Position: 100, HeldBehind: 100, HeldAhead: 100, SpareKbps: 50_000, Transports: 1}
	testutil.RequireNoError(w.t, p.Announce(announce))
	w.processes = append(w.processes, p)
	return p
}

func (w *world) takeCandidates(p *process) (candidates []client.Candidate) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	candidates, p.candidates = p.candidates, nil
	return candidates
}

// exitProcess calls exit in the background, unless p has exited.
func (p *process) exitProcess(exit func()) {
	if !p.hasExited {
		p.hasExited = true
		go func() {
			defer close(p.stopped)
			exit()
		}()
	}
}

func (p *process) isStopped() bool {
	select {
	case <-p.stopped:
		return true
	default:
		return false
	}
}

func (p *process) closeProcess() {
	p.exitProcess(func() {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = p.Close(ctx) // The checks read the same losses from Stats.
	})
}

func (p *process) crashProcess() { p.exitProcess(p.Abort) }

// closePage ends p as a browser ends a page, which sends its last frame and reads no reply.
func (p *process) closePage() {
	p.exitProcess(func() {
		p.Suspend()
		time.Sleep(time.Millisecond)
		p.Abort()
	})
}

func (w *world) abortProcesses() {
	for _, p := range w.processes {
		p.crashProcess()
		<-p.stopped
	}
}

func (w *world) listRunning() []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return p.hasExited })
}

// runFor lets duration pass, and then checks the counters of every process.
func (w *world) runFor(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	view := w.readLedger()
	for _, p := range w.processes {
		w.checkStats(p, view)
	}
}

func (w *world) restore(backup virtualcluster.Backup) {
	w.cluster.Restore(backup)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.restoreCount++
}

// closeProcesses ends all processes in an orderly way.
func (w *world) closeProcesses() {
	for _, p := range w.processes {
		p.closeProcess()
	}
	for _, p := range w.processes {
		<-p.stopped
	}
	w.runFor(0)
}

// runSession runs one process of each viewer, which opens a chain, and calls whileConnected.
func (w *world) runSession(whileConnected func()) {
	for _, v := range w.viewers {
		w.startProcess(v)
	}
	w.runFor(time.Second)
	for _, p := range w.listRunning() {
		p.FindAndFundPeers(1, 1)
	}
	w.runFor(time.Second)
	whileConnected()
	w.closeProcesses()
}

// finishRun ends the faults, lets every wallet redeem and every chain settle, and makes the last checks.
func (w *world) finishRun() {
	w.setFilter(nil)
	w.cluster.StallServices(0)
	// This outlasts the delayed frames, and any release that a gateway repeats.
	w.runFor(100 * time.Second)
	w.closeProcesses()
	lateOpens := w.tap.listOpens()
	replayOpens := func() {
		for _, open := range lateOpens {
			w.replayOpen(open)
		}
	}
	w.runSession(replayOpens)
	if w.forgetsSessions {
		w.forgetSessions()
		w.runSession(replayOpens)
	}
	w.passDay()

	view := w.readLedger()
	w.checkCharges(view)
	w.checkReleases()
	w.checkOpens(view)
	if audit := testutil.Must(w.cluster.Admin.RunAudit(w.t.Context())); !audit.Balanced || audit.OpenChainCount > 0 {
		w.t.Errorf("the audit has %d open chains and the violations %q, expected neither", audit.OpenChainCount, audit.Violations)
	}
}

func (w *world) skipServingTime(duration time.Duration) {
	w.cluster.AdvanceServingTime(duration)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.skippedTime += duration
}

// passDay seals every chain. The end of its epoch and the seal each have to reach another shard.
func (w *world) passDay() {
	for _, duration := range []time.Duration{time.Hour, 26 * time.Hour} {
		w.skipServingTime(duration)
		time.Sleep(2 * time.Second)
	}
}

// forgetSessions makes each shard forget the names of all sessions so far. It keeps two tables
// of them, and replaces one after a day if it has minSessionNameCount names.
func (w *world) forgetSessions() {
	const minSessionNameCount = 1 << 15
	unfunded := []protocol.ChainRequest{{Length: 1}}
	for range 2 {
		w.passDay()
		for shard := range uint16(virtualcluster.ShardCount) {
			w.cluster.ApplyToShard(shard, func(batch *ledger.Batch) {
				for range minSessionNameCount + ledger.MaxSessionsPerAccount {
					batch.Open(payword.AccountID{byte(shard)}, &protocol.Open{Session: payword.NewClientSession(), Sequence: 1, Chains: unfunded})
				}
			})
		}
	}
}

// replayOpen sends a copy of an earlier request on a new connection, as a gateway would that was paused until now.
func (w *world) replayOpen(frame []byte) {
	connection := testutil.Must(w.cluster.NewDialer(0).Dial(w.t.Context(), ""))
	testutil.RequireNoError(w.t, connection.WriteFrame(frame))
	time.Sleep(300 * time.Millisecond)
	testutil.RequireNoError(w.t, connection.Close())
}
