package watch_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

type fakeDialer struct{ *fakeservice.Service }

func (d fakeDialer) Dial(ctx context.Context, address string) (client.Conn, error) {
	conn, err := d.Connect(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// walletFixture runs the processes of the account alice, which share one directory.
type walletFixture struct {
	*fakeservice.Service
	t         *testing.T
	directory string
	payer     *client.Client
	// acceptedCounts holds the tokens that alice has accepted on each chain.
	acceptedCounts map[uint64]uint16
	// reported sums the last Stats of the ended processes.
	reported client.Stats
	// droppedChains holds the chain of each claim that a process has given up. Service.Update guards it.
	droppedChains []uint64
}

type walletProcess struct {
	*client.Client
	collector *watch.WalletCollector
	// droppedChains is the part of walletFixture.droppedChains that this process has given up.
	droppedChains []uint64
}

func newWalletFixture(t *testing.T) *walletFixture {
	f := &walletFixture{Service: fakeservice.New(), t: t, directory: t.TempDir(), acceptedCounts: map[uint64]uint16{}}
	f.payer = testutil.Must(client.New(f.buildConfig("bob")))
	t.Cleanup(f.payer.Abort)
	return f
}

func (f *walletFixture) buildConfig(account string) client.Config {
	return client.Config{Address: account + ":1", Login: client.StaticLogin(account), Dialer: fakeDialer{f.Service}, Logger: slog.New(slog.DiscardHandler)}
}

func (f *walletFixture) resolveWallet(name string) string {
	return filepath.Join(f.directory, name+".wallet")
}

func (f *walletFixture) startProcess(title string) *walletProcess {
	config, process := f.buildConfig("alice"), new(walletProcess)
	config.Observer.Redeem = func(event client.RedeemEvent) {
		if event.Dropped {
			f.Update(func() { process.droppedChains = append(process.droppedChains, event.Terms.Chain.Sequence) })
		}
	}
	process.Client = testutil.Must(watch.Connect(config, f.resolveWallet(title))).Client()
	process.collector = watch.StartWalletCollector(f.directory, func() (*client.Client, error) { return process.Client, nil }, config.Logger)
	time.Sleep(time.Second)
	return process
}

// endProcess kills the process or closes it, after the second that a crash may lose.
func (f *walletFixture) endProcess(process *walletProcess, isKilled bool) error {
	time.Sleep(time.Second + time.Millisecond)
	synctest.Wait()
	if isKilled {
		process.Abort()
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	process.collector.Stop(ctx)
	err := process.Close(ctx)
	stats := process.Stats()
	f.reported.TokensLost += stats.TokensLost
	f.reported.TokensUnknown += stats.TokensUnknown
	synctest.Wait()
	checkLoss := func() {
		var uncreditedCount int64
		for _, sequence := range process.droppedChains {
			uncreditedCount += int64(f.acceptedCounts[sequence] - f.Chains[sequence].RedeemedIndex)
		}
		if stats.TokensLost > uncreditedCount {
			f.t.Errorf("%d tokens were reported lost, but only %d of the chains %v are not credited", stats.TokensLost, uncreditedCount, process.droppedChains)
		}
	}
	// No later process may have them credited. Two copies of a wallet can each report one loss, so the sum proves nothing.
	f.t.Cleanup(func() { f.Update(checkLoss) })
	f.Update(func() { f.droppedChains = append(f.droppedChains, process.droppedChains...) })
	return err
}

// earnTokens returns the open pair's Payer.
func (f *walletFixture) earnTokens(process *walletProcess, tokenCount int) *client.Payer {
	payer, payee := f.payer.NewPayer(client.Candidate{Handle: process.Handle()}, nil), process.NewPayee(f.payer.Account())
	time.Sleep(time.Second)
	for _, commitment := range payer.TakeCommitments() {
		testutil.RequireNoError(f.t, payee.AcceptCommitment(commitment))
	}
	for range tokenCount {
		testutil.RequireNoError(f.t, payee.Reserve(payword.ChunkSize))
		for _, payment := range testutil.Must(payer.Pay(payword.ChunkSize)) {
			testutil.Must(payee.AcceptPayment(payment))
			f.acceptedCounts[payment.Chain.Sequence] = payment.Index
		}
	}
	return payer
}

func (f *walletFixture) setOutage(hasOutage bool) {
	f.Update(func() {
		f.RefuseDial = func(address string) bool { return hasOutage && address == "alice:1" }
		for _, conn := range f.Conns {
			if hasOutage && conn.Account == fakeservice.DeriveAccount("alice") {
				conn.Close()
			}
		}
	})
}

// requireAccountedTokens checks that only tokens of sealed chains are not credited, and that those were reported.
func (f *walletFixture) requireAccountedTokens() {
	var uncreditedCount int64
	f.Update(func() {
		for sequence, acceptedCount := range f.acceptedCounts {
			chain := f.Chains[sequence]
			if uncreditedCount += int64(acceptedCount - chain.RedeemedIndex); chain.RedeemedIndex != acceptedCount && (!chain.Sealed || !slices.Contains(f.droppedChains, sequence)) {
				f.t.Errorf("chain %d is redeemed to %d of %d accepted tokens, and is not sealed (%t) or not reported", sequence, chain.RedeemedIndex, acceptedCount, !chain.Sealed)
			}
		}
	})
	if f.reported.TokensLost+f.reported.TokensUnknown < uncreditedCount {
		f.t.Errorf("%d tokens are not credited, and %d were reported lost and %d unknown", uncreditedCount, f.reported.TokensLost, f.reported.TokensUnknown)
	}
}

func TestEveryAcceptedTokenIsCreditedOrReported(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, random := newWalletFixture(t), rand.New(rand.NewPCG(seed, 0))
				processes := map[string]*walletProcess{}
				for step := range 80 {
					title := fmt.Sprint("title", random.IntN(4))
					process := processes[title]
					switch action := random.IntN(10); {
					case process == nil:
						processes[title] = f.startProcess(title)
					case action < 4 && process.Parameters().Price != 0:
						if payer := f.earnTokens(process, 1+random.IntN(5)); action == 0 {
							payer.Abandon()
						} else {
							payer.Close()
						}
					case action < 6:
						_ = f.endProcess(process, action == 4) // Its Stats are checked.
						delete(processes, title)
					case action < 8:
						f.setOutage(action == 6)
					case action == 8:
						if data, err := os.ReadFile(f.resolveWallet(title)); err == nil {
							copyPath := f.resolveWallet(fmt.Sprint("copy", step))
							time.AfterFunc(20*time.Second, func() {
								testutil.RequireNoError(t, errors.Join(os.WriteFile(copyPath+".new", data, 0o600), os.Rename(copyPath+".new", copyPath)))
							})
						}
					default:
						f.Update(func() {
							for _, chain := range f.Chains {
								chain.Sealed = chain.Sealed || random.IntN(3) == 0
							}
						})
					}
					time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
				}
				f.setOutage(true)
				for _, process := range processes {
					_ = f.endProcess(process, true)
				}
				time.Sleep(time.Minute)
				f.setOutage(false)
				_ = f.endProcess(f.startProcess("another"), false)
				f.requireAccountedTokens()
				t.Logf("%d chains earned tokens, of which %d were reported lost and %d unknown", len(f.acceptedCounts), f.reported.TokensLost, f.reported.TokensUnknown)
			})
		})
	}
}

func TestTokensEarnedBesideADamagedWalletSurviveTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWalletFixture(t)
		testutil.RequireNoError(t, os.WriteFile(f.resolveWallet("film"), []byte("damaged"), 0o600))
		process := f.startProcess("film")
		if _, err := watch.Connect(f.buildConfig("alice"), f.resolveWallet("film")); !errors.Is(err, client.ErrWalletLocked) {
			t.Fatalf("a second process got %v, expected ErrWalletLocked", err)
		}
		f.setOutage(true)
		f.earnTokens(process, 3)
		_ = f.endProcess(process, true)
		f.setOutage(false)
		testutil.RequireNoError(t, f.endProcess(f.startProcess("film"), false))
		f.requireAccountedTokens()
	})
}

func TestTokensThatCannotBeStoredAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWalletFixture(t)
		f.directory = filepath.Join(f.directory, "absent")
		process := f.startProcess("film")
		f.setOutage(true)
		f.earnTokens(process, 3)
		if err := f.endProcess(process, false); !errors.Is(err, client.ErrEarningsUnknown) || f.reported.TokensUnknown != 3 {
			t.Errorf("Close returned %v with %d unknown tokens, expected ErrEarningsUnknown and 3", err, f.reported.TokensUnknown)
		}
	})
}

func TestEmptyWalletOfAnotherAccountDoesNotPreventTheLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWalletFixture(t)
		for _, account := range []string{"carol", "alice"} {
			connection := testutil.Must(watch.Connect(f.buildConfig(account), f.resolveWallet("film")))
			testutil.RequireNoError(t, connection.Client().WaitConnected(t.Context()))
			testutil.RequireNoError(t, connection.Close(t.Context()))
		}
	})
}

func TestTokensOfAnotherAccountAreKeptAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWalletFixture(t)
		process := f.startProcess("film")
		f.setOutage(true)
		f.earnTokens(process, 3)
		_ = f.endProcess(process, true)
		f.setOutage(false)

		var log bytes.Buffer
		config := f.buildConfig("carol")
		config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		connection := testutil.Must(watch.Connect(config, f.resolveWallet("film")))
		time.Sleep(time.Second)
		synctest.Wait()
		if err := connection.Close(t.Context()); !errors.Is(err, client.ErrWalletAccount) || !strings.Contains(log.String(), "peers are off") {
			t.Errorf("Close returned %v after the log %q, expected ErrWalletAccount and a warning", err, &log)
		}
		testutil.RequireNoError(t, f.endProcess(f.startProcess("film"), false))
		f.requireAccountedTokens()
	})
}
