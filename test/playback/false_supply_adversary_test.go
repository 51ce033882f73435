package playback

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/liar"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

func TestFalseSupply(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, test := range map[string]func(*testing.T, *fixture){
		"TenSessionsLockAtMostATenth": func(t *testing.T, f *fixture) { testLiarsLockAtMostATenth(t, f, true) },
		"TenSeeksLockAtMostATenth":    func(t *testing.T, f *fixture) { testLiarsLockAtMostATenth(t, f, false) },
		"SilentUploaderHoldsOneChunk": testSilentUploaderHoldsOneChunk,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, f)
		})
	}
}

// startLiars starts unfunded liars that have one connection each and report nothing, so
// that the tracker cannot tell them from new honest uploaders.
func (f *fixture) startLiars(t *testing.T, count int, strategy liar.Strategy) *liar.Population {
	strategy.SelectPairResult = func(liar.State, protocol.Candidate, liar.Relation) protocol.PairResult { return 0 }
	transport, viewerTLS := startTransport(t), testutil.Must(f.Config.LoadViewerTLS())
	liars := liar.Start(t.Context(), liar.Options{
		Count: count, RingSize: 5, ConnectionCount: 1, Strategy: strategy, Logger: slog.New(slog.DiscardHandler),
		CreateAccount: func(ctx context.Context, accountNumber int, _ bool) (string, error) {
			return f.buildClientConfig(t, fmt.Sprint(formatSwarm(t), "-liar", accountNumber), 0).Login(ctx)
		},
		DialGateway: func(ctx context.Context, _ int) (client.Conn, error) {
			return (&client.TLSDialer{TLS: viewerTLS}).Dial(ctx, f.Config.Nodes(config.RoleGateway)[0].Address)
		},
		DrawSwarm:    func() *liar.Swarm { return &liar.Swarm{Name: formatSwarm(t), ChunkCount: f.chunkCount} },
		GetTransport: func(int) peer.Transport { return transport },
	})
	t.Cleanup(liars.Stop)
	testutil.RequireNoError(t, liars.WaitAnnounced(t.Context()))
	return liars
}

// The liars end each pair at its first request, which draws further chains fastest. Like a
// change of title, a new session starts a client that remembers nothing.
func testLiarsLockAtMostATenth(t *testing.T, f *fixture, startsNewSessions bool) {
	const balance, roundCount, roundDuration = 5_000_000, 10, 1500 * time.Millisecond
	liars := f.startLiars(t, 50, liar.Strategy{AnswerRequest: func(liar.State) liar.Response { return liar.End }})
	var uploaders []*viewer
	for index := range 4 {
		uploaders = append(uploaders, f.startUploader(t, fmt.Sprint("uploader", index), 5_000_000, viewerOptions{}))
	}
	subject := formatSwarm(t) + "-victim"
	f.buildClientConfig(t, subject, balance)
	var victim *viewer
	for round := range uint32(roundCount) {
		if round == 0 || startsNewSessions {
			victim = f.startViewer(t, "victim", viewerOptions{unfunded: true, settings: peer.Settings{CacheSize: 1}})
		}
		start := time.Now()
		victim.waitFor(round%2*(windowCount+8), "the round ends", func(s peer.Statistics) bool { return s.OfferCount > 0 && time.Since(start) > roundDuration })
		if startsNewSessions {
			victim.close()
		}
	}
	for _, v := range append([]*viewer{victim}, uploaders...) {
		v.close()
	}
	escrow := f.getBalance(t, subject).Escrow
	// The refunds of the honest uploaders' chains are asynchronous.
	for start := time.Now(); escrow > balance/10 && time.Since(start) < waitTimeout; time.Sleep(100 * time.Millisecond) {
		escrow = f.getBalance(t, subject).Escrow
	}
	if t.Logf("liars were shown %d commitments, and %.1f%% of the balance is in escrow", liars.CountCommitments(), 100*float64(escrow)/balance); liars.CountCommitments() == 0 || escrow > balance/10 {
		t.Error("expected some commitments, and at most 10% in escrow")
	}
}

func testSilentUploaderHoldsOneChunk(t *testing.T, f *fixture) {
	var requestCount atomic.Int32
	f.startLiars(t, 1, liar.Strategy{AnswerRequest: func(liar.State) liar.Response { requestCount.Add(1); return liar.Ignore }})
	victim := f.startViewer(t, "victim", viewerOptions{policy: peer.Policy{IdleTimeout: 10 * waitTimeout}})
	victim.waitFor(0, "the liar is dropped", func(s peer.Statistics) bool { return requestCount.Load() > 0 && s.UploaderCount == 0 })
	testutil.RequireEqual(t, "requests to the liar", requestCount.Load(), 1)
}
