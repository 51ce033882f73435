package process_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// replyDropper is a Dialer whose connections discard every frame with a reply of
// one type.
type replyDropper struct {
	client.Dialer
	replyType protocol.Type
	// dropped is closed after the first such reply, which is firstReply.
	dropped    chan struct{}
	firstReply protocol.RawMessage
	once       sync.Once
}

type droppingConn struct {
	client.Conn
	dropper *replyDropper
}

func newReplyDropper(replyType protocol.Type) *replyDropper {
	return &replyDropper{replyType: replyType, dropped: make(chan struct{})}
}

func (d *replyDropper) wrapDialer(settings *client.Config) {
	d.Dialer, settings.Dialer = settings.Dialer, d
}

func (d *replyDropper) Dial(ctx context.Context, address string) (client.Conn, error) {
	conn, err := d.Dialer.Dial(ctx, address)
	return droppingConn{conn, d}, err
}

func (c droppingConn) ReadFrame() ([]byte, error) {
	for {
		frame, err := c.Conn.ReadFrame()
		messages := splitFrame(frame)
		index := slices.IndexFunc(messages, func(message protocol.RawMessage) bool { return message.Type() == c.dropper.replyType })
		if index < 0 {
			return frame, err
		}
		c.dropper.once.Do(func() {
			c.dropper.firstReply = messages[index]
			close(c.dropper.dropped)
		})
	}
}

func splitFrame(frame []byte) (messages []protocol.RawMessage) {
	for {
		message, rest, err := protocol.SplitMessage(frame)
		if err != nil {
			return messages
		}
		messages, frame = append(messages, message), rest
	}
}

// crashBeforeReply runs write, and aborts sender once the reply has been dropped.
func (h *harness) crashBeforeReply(sender device, dropper *replyDropper, write func() error) {
	h.t.Helper()
	result := make(chan error, 1)
	go func() { result <- write() }()
	select {
	case <-dropper.dropped:
	case err := <-result:
		h.t.Fatalf("the write ended with %v before a reply was dropped", err)
	}
	sender.Abort()
	if err := <-result; !errors.Is(err, client.ErrClosed) {
		h.t.Fatalf("the write ended with %v, expected %v", err, client.ErrClosed)
	}
}

// savingStore reports each completed save of a Store.
type savingStore struct {
	client.Store
	saved chan struct{}
}

func (s savingStore) Save(data []byte) error {
	err := s.Store.Save(data)
	select {
	case s.saved <- struct{}{}:
	default:
	}
	return err
}

func withWallet(store client.Store) func(*client.Config) {
	return func(settings *client.Config) { settings.Wallet = store }
}

// TestLostReplyRetriedAfterARestartHasOneEffect sends each write through the first
// gateway, and repeats it from a new client through the second.
func TestLostReplyRetriedAfterARestartHasOneEffect(t *testing.T) {
	t.Parallel()
	h := startCluster(t)

	h.runSubtest("open", func(t *testing.T, h *harness) {
		dropper := newReplyDropper(protocol.TypePackedOpened)
		payer := h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), 0, dropper.wrapDialer)
		chain := buildChain(h.startSession(payer), 1, payword.NewHandle(payword.AccountID{1}), 100)
		h.crashBeforeReply(payer, dropper, func() error { return chain.requestCommitment(h.ctx, payer) })

		payer = h.connectDevice(payer.subject, 1)
		testutil.RequireNoError(t, chain.requestCommitment(h.ctx, payer))
		var lost protocol.Opened
		packed := &protocol.PackedOpened{Reply: &lost, Request: chain.open}
		testutil.RequireEqual(t, "decoding error", dropper.firstReply.Decode(packed), nil)
		testutil.RequireEqual(t, "terms", chain.commitment.Terms, lost.Results[0].Commitment.Terms)
		testutil.RequireEqual(t, "balance", h.readBalance(payer), client.Balance{Allowance: ampleFunds - 100*price, Escrow: 100 * price})
	})

	for name, final := range map[string]bool{"redemption": false, "final redemption": true} {
		h.runSubtest(name, func(t *testing.T, h *harness) {
			dropper, path := newReplyDropper(protocol.TypeRedeemed), filepath.Join(t.TempDir(), "wallet")
			wallet := savingStore{client.NewFileStore(path), make(chan struct{}, 1)}
			payer := h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), 0)
			payee := h.connectDevice(h.createAccount(payword.Cash, 0), 0, dropper.wrapDialer, withWallet(wallet))
			paying, receiving, err := acceptNewChain(h.ctx, payer, payee)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, payTokens(paying, receiving, 7))
			<-wallet.saved
			if final {
				receiving.Close()
			}
			h.crashBeforeReply(payee, dropper, func() error { return payee.Flush(h.ctx) })

			var repeats []client.RedeemEvent
			payee = h.connectDevice(payee.subject, 1, withWallet(client.NewFileStore(path)), func(settings *client.Config) {
				settings.Observer.Redeem = func(event client.RedeemEvent) { repeats = append(repeats, event) }
			})
			testutil.RequireNoError(t, payee.Flush(h.ctx))
			if len(repeats) != 1 || repeats[0].Index != 7 || repeats[0].CreditedCount != 0 {
				t.Errorf("the wallet submitted %+v, expected index 7 with nothing credited", repeats)
			}
			testutil.RequireEqual(t, "balance", h.readBalance(payee), client.Balance{Cash: 7 * earning, Earned: 7 * earning})
			if final {
				testutil.RequireEqual(t, "payer's allowance", h.waitForSettlement(payer).Allowance, ampleFunds-7*price)
			}
		})
	}

	h.runSubtest("spend", func(t *testing.T, h *harness) {
		const amount = 500_000
		dropper, path := newReplyDropper(protocol.TypeSpent), filepath.Join(t.TempDir(), "wallet")
		owner := h.connectDevice(h.createAccount(payword.Cash, ampleFunds), 0, dropper.wrapDialer, withWallet(client.NewFileStore(path)))
		h.crashBeforeReply(owner, dropper, func() error {
			_, err := owner.Spend(h.ctx, client.PurposeQuality, amount)
			return err
		})

		owner = h.connectDevice(owner.subject, 1, withWallet(client.NewFileStore(path)))
		spent, err := owner.ResumeSpend(h.ctx)
		testutil.RequireNoError(t, err)
		var lost protocol.Spent
		testutil.RequireEqual(t, "decoding error", dropper.firstReply.Decode(&lost), nil)
		testutil.RequireEqual(t, "result", spent, lost)
		testutil.RequireEqual(t, "balance", h.readBalance(owner), client.Balance{Cash: ampleFunds - amount})
	})
	h.requireBalancedAudit()
}
