package ledger

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// undatedSession is a name as the clients of release 0.5.0 choose it.
var undatedSession = payword.SessionID{Shard: 1<<16 - 1, Number: 1<<63 | 1}

func newSessionFixture(t *testing.T) *fixture {
	f := newFixture(t, 2)
	f.upgradeShards()
	f.fundAccount(payer, payword.Cash, 1e9)
	return f
}

// buildFirstOpen returns a function that applies one first open of session, and each time returns its code.
func (f *fixture) buildFirstOpen(session payword.SessionID) func() protocol.Code {
	d := &device{fixture: f, account: payer, session: session}
	first := d.buildOpen(payee, 5)
	return func() protocol.Code { return d.applyOpen(first).Code }
}

// rotateEndedSessions stores names until the shard of payer drops its previous table, and reloads that shard.
func (f *fixture) rotateEndedSessions() {
	shard := f.shards[0]
	shard.servingTime += writeRetention
	for isRotated := false; !isRotated; isRotated = shard.endedSessions.current.rowCount == 0 {
		shard.storeEndedSession(payword.AccountID(f.makeReference()), 0)
	}
	restoreShard(f.t, shard, encodeSnapshot(f.t, shard.Snapshot()))
}

func TestCopyOfAFirstOpenAfterTheRetentionOpensNoChain(t *testing.T) {
	for name, nameSession := range map[string]func(now time.Time) payword.SessionID{
		"at the shard's time": payword.NewClientSessionAt,
		"two minutes ahead":   func(now time.Time) payword.SessionID { return payword.NewClientSessionAt(now.Add(2 * time.Minute)) },
		"without a time":      func(time.Time) payword.SessionID { return undatedSession },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSessionFixture(t)
			applyFirst := f.buildFirstOpen(nameSession(f.now))
			expectEqual(t, "code of the first attempt", applyFirst(), protocol.CodeOK)
			f.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
			balance := f.getBalance(payer)
			for range 3 {
				f.rotateEndedSessions()
				expectEqual(t, "code of the late copy", applyFirst(), protocol.CodeUnknownSession)
			}
			expectEqual(t, "balance", f.getBalance(payer), balance)
			f.now = f.now.Add(2*time.Minute + time.Second)
			expectEqual(t, "code of a later name", f.buildFirstOpen(f.nameSession())(), protocol.CodeOK)
		})
	}
}

func TestOldNameIsAcceptedUntilALaterOneIsForgotten(t *testing.T) {
	f := newSessionFixture(t)
	expectEqual(t, "code of a current name", f.buildFirstOpen(f.nameSession())(), protocol.CodeOK)
	f.rotateEndedSessions()
	yesterday := f.now.Add(-24 * time.Hour)
	expectEqual(t, "code of an old name", f.buildFirstOpen(payword.NewClientSessionAt(yesterday))(), protocol.CodeOK)
	expectEqual(t, "code of a name without a time", f.buildFirstOpen(undatedSession)(), protocol.CodeOK)
	f.rotateEndedSessions()
	expectEqual(t, "code of another old name", f.buildFirstOpen(payword.NewClientSessionAt(yesterday))(), protocol.CodeUnknownSession)
}

func TestNameFromTheFutureStaysRefusedAndBlocksNoOther(t *testing.T) {
	f := newSessionFixture(t)
	applyEarly := f.buildFirstOpen(payword.NewClientSessionAt(f.now.Add(2*time.Minute + time.Second)))
	expectEqual(t, "code of an early name", applyEarly(), protocol.CodeUnknownSession)
	f.now = f.now.Add(time.Minute)
	expectEqual(t, "code of its copy", applyEarly(), protocol.CodeUnknownSession)

	expectEqual(t, "code of a name of next year", f.buildFirstOpen(payword.NewClientSessionAt(f.now.AddDate(1, 0, 0)))(), protocol.CodeUnknownSession)
	f.rotateEndedSessions()
	f.rotateEndedSessions()
	expectEqual(t, "code of a current name", f.buildFirstOpen(f.nameSession())(), protocol.CodeOK)
}

// To remember every name from the future would take unbounded memory, and to refuse every earlier time would block
// all viewers. docs/promises.md states this bound.
func TestForgottenNameFromTheFutureOpensItsChainsAtMostOnce(t *testing.T) {
	f := newSessionFixture(t)
	applyEarly := f.buildFirstOpen(payword.NewClientSessionAt(f.now.Add(time.Hour)))
	expectEqual(t, "code of an early name", applyEarly(), protocol.CodeUnknownSession)
	f.now = f.now.Add(time.Hour)
	f.rotateEndedSessions()
	expectEqual(t, "code of a copy within the retention", applyEarly(), protocol.CodeUnknownSession)
	f.rotateEndedSessions()
	expectEqual(t, "code of a copy after the retention", applyEarly(), protocol.CodeOK)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
	for range 3 {
		f.rotateEndedSessions()
		expectEqual(t, "code of a further copy", applyEarly(), protocol.CodeUnknownSession)
	}
}

func TestNameThatVersion4HasForgottenIsRefusedAfterTheUpgrade(t *testing.T) {
	f := newFixture(t, 2)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version4}) })
	f.fundAccount(payer, payword.Cash, 1e9)
	applyFirst := f.buildFirstOpen(undatedSession)
	expectEqual(t, "code of the first attempt", applyFirst(), protocol.CodeOK)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
	f.rotateEndedSessions()
	f.rotateEndedSessions()
	f.upgradeShards()
	expectEqual(t, "code of the late copy", applyFirst(), protocol.CodeUnknownSession)
	expectEqual(t, "code of a current name", f.buildFirstOpen(f.nameSession())(), protocol.CodeOK)
}
