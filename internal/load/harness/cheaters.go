package harness

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/cheat"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// runCheaters runs each ledger-side cheater from its arrival until ctx ends. A
// ring starts with its first member.
func (g *generator) runCheaters(ctx context.Context, start time.Time) {
	rings := map[int32][]cheat.Account{}
	for _, a := range g.accounts {
		if a.Behavior == workload.Ring {
			rings[a.Ring] = append(rings[a.Ring], g.newCheaterAccount(a))
		}
	}
	environment := &cheat.Environment{Book: g.Book, Recorder: g.Recorder, Logger: g.Logger, FindVictim: g.findVictim}
	random := rand.New(rand.NewPCG(uint64(g.Workload.Seed), uint64(g.job.PartIndex)))
	var cheaters sync.WaitGroup
	for _, action := range g.Part.Actions {
		a := g.accounts[action.Viewer]
		if a.Behavior == workload.Honest || action.Kind != schedule.Resume && action.Kind != schedule.Arrive {
			continue
		}
		g.Recorder.AddCheaterResult(a.Behavior, measure.CheaterResult{Count: 1})
		accounts := []cheat.Account{g.newCheaterAccount(a)}
		if a.Behavior == workload.Ring {
			if accounts = rings[a.Ring]; accounts[0].Record != a.record {
				continue
			}
		}
		firstRoundAt := start.Add(action.At + time.Duration(random.Int64N(int64(cheat.RoundInterval))))
		cheaters.Go(func() {
			if sleep.Until(ctx, firstRoundAt) == nil {
				cheat.Run(ctx, environment, a.Behavior, accounts)
			}
		})
	}
	cheaters.Wait()
}

func (g *generator) newCheaterAccount(a *account) cheat.Account {
	return cheat.Account{Record: a.record, Connect: func(device int) (*client.Client, error) {
		configuration, gateways := g.newClientConfig(a), g.Cluster.ListPublicAddresses()
		configuration.Directory = client.StaticGateways(gateways[(int(a.Index)+device)%len(gateways)])
		configuration.Observer.Frame = func(client.FrameCause) { g.Recorder.AddCount(measure.FormatFrameCounter("cheater"), 1) }
		return client.New(configuration)
	}}
}

func (g *generator) findVictim() *client.Client {
	const maxDrawCount = 64
	for range maxDrawCount {
		candidate := g.sessions[rand.N(len(g.sessions))].Load()
		if candidate != nil && candidate.account.Behavior == workload.Honest && candidate.account.isFunded && candidate.viewer.Client().Connected() {
			return candidate.viewer.Client()
		}
	}
	return nil
}
