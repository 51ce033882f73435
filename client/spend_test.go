package client

import (
	"context"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// interruptingStore calls interrupt before each save.
type interruptingStore struct {
	MemoryStore
	interrupt func()
}

func (s *interruptingStore) Save(data []byte) error {
	s.interrupt()
	return s.MemoryStore.Save(data)
}

func TestSpendThatNeverLeftIsNotPending(t *testing.T) {
	for name, offlineAtStart := range map[string]bool{"offline from the start": true, "offline after the session started": false} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				f.Balances[deriveAccount("alice")] = &Balance{Cash: 100}
				wallet := new(interruptingStore)
				client := f.startClient("alice", withWallet(wallet))
				// The second save follows the start of the session.
				saveCount := 0
				wallet.interrupt = func() {
					if saveCount++; offlineAtStart || saveCount > 1 {
						client.Disconnect(time.Minute)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := client.Spend(ctx, PurposeBill, 30)
				requireError(t, err, ErrNotSpent)
				requireCode(t, err, protocol.CodeUnavailable)
				_, err = f.startClient("alice", withWallet(wallet.Clone())).ResumeSpend(t.Context())
				requireError(t, err, ErrNoPendingSpend)
				advanceTime(5 * time.Minute)
				testutil.RequireEqual(t, "cash", f.readBalance("alice").Cash, 100)
			})
		})
	}
}

func TestPurchaseKeepsItsConditionAcrossARestart(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.Balances[deriveAccount("alice")], f.BillSpent = &Balance{Cash: 100}, 7
		wallet := new(MemoryStore)
		phone, laptop := f.startClient("alice", withWallet(wallet)), f.startClient("alice")
		shown := testutil.Must(phone.GetEntitlement(t.Context()))
		f.interceptNext(1000, protocol.TypePurchase, protocol.NewError(CodeUnknown), false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := phone.Purchase(ctx, shown.BuildPurchase(PurposeBill, 30))
		requireCode(t, err, CodeUnknown)
		phone.Abort()
		f.interceptNext(0, protocol.TypePurchase, nil, false)

		testutil.RequireEqual(t, "cash", testutil.Must(laptop.Purchase(t.Context(), shown.BuildPurchase(PurposeBill, 30))).Balance.Cash, 70)
		phone = f.startClient("alice", withWallet(wallet))
		if purpose, amount, isPending := phone.PendingSpend(); purpose != PurposeBill || amount != 30 || !isPending {
			t.Fatalf("PendingSpend() = (%v, %d, %t), expected (bill, 30, true)", purpose, amount, isPending)
		}
		_, err = phone.ResumeSpend(t.Context())
		requireCode(t, err, protocol.CodeAlreadyPurchased)
		testutil.RequireEqual(t, "cash", f.readBalance("alice").Cash, 70)
	})
}

func TestSpendInterruptedBeforeItsSessionIsReported(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.Balances[deriveAccount("alice")] = &Balance{Cash: 100}
		wallet := new(MemoryStore)
		client := f.startClient("alice", withWallet(wallet))
		client.Disconnect(time.Minute)
		go func() { _, _ = client.Spend(t.Context(), PurposeBill, 30) }()
		advanceTime(time.Second)
		restarted := f.startClient("alice", withWallet(wallet.Clone()))
		client.Abort()

		_, amount, _ := restarted.PendingSpend()
		testutil.RequireEqual(t, "pending amount", amount, 30)
		_, err := restarted.ResumeSpend(t.Context())
		requireError(t, err, ErrNotSpent)
		testutil.RequireEqual(t, "cash after another spend", testutil.Must(restarted.Spend(t.Context(), PurposeBill, 1)).Balance.Cash, 99)
	})
}
