package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestNewSessionReplacesTheLeastRecentlyUsedAtTheLimit(t *testing.T) {
	f := newFixture(t, 1)
	f.fundAccount(payer, payword.Cash, 1e9)
	active, idle, other := f.startDevice(payer), f.startDevice(payer), f.startDevice(payee)
	for range 10 {
		f.serveFor(time.Second)
		active.openChain(payee, 1)
		f.serveFor(time.Second)
		for range MaxSessionsPerAccount / 4 {
			f.startDevice(payer)
		}
	}
	expectEqual(t, "session rows", f.shards[0].sessions.rowCount, MaxSessionsPerAccount+1)
	expectEqual(t, "code of the replaced session", idle.applyOpen(idle.buildOpen(payee, 1)).Code, protocol.CodeUnknownSession)
	expectEqual(t, "code of another account's session", other.applyOpen(other.buildOpen(payer, 1)).Code, protocol.CodeOK)
}

func TestSessionReuseIsEqualAfterARestore(t *testing.T) {
	const seed = 1
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	f, restored := newFixture(t, 1), NewShard(0, 1)
	f.onEntry = func(_ uint16, entry []byte) { expectEqual(t, "error", restored.Apply(entry, nil), nil) }
	f.setPolicy(func(policy *Policy) { policy.SessionTimeout = 3 * time.Second })
	issued := map[payword.SessionID]bool{}
	for range 40 {
		busyAccount := random.IntN(4)
		for range random.IntN(2 * MaxSessionsPerAccount) {
			session := f.startDevice(makeAccountID(max(busyAccount, random.IntN(40)-30))).session
			expectEqual(t, "session was issued before", issued[session], false)
			issued[session] = true
		}
		f.serveFor(time.Second)
		expectEqual(t, "hash of the restored replica", hashShard(restored), hashShard(f.shards[0]))
		restoreShard(t, restored, encodeSnapshot(t, restored.Snapshot()))
	}
}

func TestLateCopyOfAFirstOpenStartsNoEndedSession(t *testing.T) {
	t.Parallel()
	expire := func(d *device) {
		d.shards[0].servingTime += DefaultPolicy().SessionTimeout + time.Second
		for range 2 * MaxSessionsPerAccount {
			d.startDevice(payee)
		}
	}
	for name, sendAndEnd := range map[string]func(d *device, first *protocol.Open){
		"timeout": func(d *device, first *protocol.Open) {
			d.applyOpen(first)
			expire(d)
		},
		"restore": func(d *device, first *protocol.Open) {
			d.applyOpen(first)
			d.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
		},
		"refusal": func(d *device, first *protocol.Open) {
			for range MaxSessionsPerAccount {
				d.startDevice(payer)
			}
			expectEqual(d.t, "code of the first attempt", d.applyOpen(first).Code, protocol.CodeUnknownSession)
			expire(d)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := &device{fixture: newOracleFixture(t), account: payer}
			d.session = d.nameSession()
			d.fundAccount(payer, payword.Cash, 1e9)
			first := d.buildOpen(payee, 5)
			sendAndEnd(d, first)
			restoreShard(t, d.shards[0], encodeSnapshot(t, d.shards[0].Snapshot()))
			balance := d.getBalance(payer)
			expectEqual(t, "code of the late copy", d.applyOpen(first).Code, protocol.CodeUnknownSession)
			expectEqual(t, "balance", d.getBalance(payer), balance)
		})
	}
}
