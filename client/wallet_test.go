package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

func TestCrashLosesAtMostOneSaveInterval(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader", withWallet(wallet))
		pair := f.startPair(downloader, uploader)
		for range 10 {
			pair.transferChunks(1)
			advanceTime(50 * time.Millisecond)
		}
		advanceTime(time.Second / 2)
		pair.transferChunks(2)
		uploader.Abort()

		f.startClient("uploader", withWallet(wallet))
		testutil.RequireEqual(t, "chain", *f.Chains[0], fakeservice.Chain{Terms: f.Chains[0].Terms, RedeemedIndex: 10, Closed: false})
		// The payer supplies the tokens of the last interval.
		pair.payer.Abandon()
		testutil.RequireNoError(t, downloader.Flush(t.Context()))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 12)
	})
}

func TestOldCopyOfAPayeeWalletDoesNoHarm(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		uploader := f.startClient("uploader", withWallet(wallet))
		pair := f.startPair(f.startClient("downloader"), uploader)
		pair.transferChunks(5)
		advanceTime(2 * time.Second)
		oldCopy := wallet.Clone()

		// The copy runs while the original still earns on the chain, and again later.
		pair.transferChunks(5)
		testutil.RequireNoError(t, f.startClient("uploader", withWallet(oldCopy.Clone())).Close(t.Context()))
		pair.transferChunks(5)
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireNoError(t, f.startClient("uploader", withWallet(oldCopy)).Close(t.Context()))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 15)
	})
}

func TestPayerWalletSurvivesACrashAndAnOldCopy(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		downloader := f.startClient("downloader", withWallet(wallet))
		pair := f.startPair(downloader, f.startClient("uploader"))
		pair.revealTokens(7 * chunkSize)
		pair.payer.Abandon()
		completeExchange()
		downloader.Abort()
		for _, store := range []Store{wallet.Clone(), wallet} {
			restarted := f.startClient("downloader", withWallet(store))
			f.startPair(restarted, f.startClient("other")).transferChunks(1)
			testutil.RequireNoError(t, restarted.Close(t.Context()))
			testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 7)
		}
	})
}

func TestWalletOfAnotherAccountIsLeftIntact(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		uploader := f.startClient("uploader", withWallet(wallet))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(1)
		_, err := New(f.buildConfig("uploader", withWallet(wallet)))
		requireError(t, err, ErrWalletLocked)
		completeExchange()
		uploader.Abort()

		f.interceptNext(1, protocol.TypePackedRedeem, protocol.NewError(protocol.CodeBadTag), false)
		otherClient := f.startClient("other", withWallet(wallet))
		requireError(t, otherClient.WaitConnected(t.Context()), ErrWalletAccount)
		requireError(t, otherClient.Close(t.Context()), ErrWalletAccount)
		f.startClient("uploader", withWallet(wallet))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 1)
	})
}

// failingStore fails to save while failing is set.
type failingStore struct {
	MemoryStore
	failing atomic.Bool
}

var errDiskFull = errors.New("disk is full")

func (s *failingStore) Save(data []byte) error {
	if s.failing.Load() {
		return errDiskFull
	}
	return s.MemoryStore.Save(data)
}

func TestFailedSaveIsRepeated(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(failingStore)
		wallet.failing.Store(true)
		f.Balances[deriveAccount("uploader")] = &Balance{Cash: 100}
		uploader := f.startClient("uploader", withWallet(wallet))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		_, err := uploader.Spend(t.Context(), PurposeBill, 10)
		requireError(t, err, errDiskFull)
		testutil.RequireEqual(t, "cash after an unsaved spend", f.readBalance("uploader").Cash, 100)

		advanceTime(5 * time.Second)
		wallet.failing.Store(false)
		advanceTime(2 * time.Second)
		uploader.Abort()
		f.startClient("uploader", withWallet(wallet))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 5)
	})
}

func TestSpendHasOneEffectAcrossRestarts(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		f.Balances[deriveAccount("alice")] = &Balance{Cash: 100}
		client := f.startClient("alice", withWallet(wallet))
		_, err := client.Spend(t.Context(), PurposeBill, 101)
		requireCode(t, err, CodeInsufficientFunds)

		f.interceptNext(1, protocol.TypeSpend, nil, true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = client.Spend(ctx, PurposeBill, 30)
		requireCode(t, err, CodeUnknown)
		client.Abort()
		oldCopy := wallet.Clone()

		for _, store := range []Store{wallet.Clone(), wallet} {
			client = f.startClient("alice", withWallet(store))
			_, err = client.Spend(t.Context(), PurposeBill, 30)
			requireError(t, err, ErrSpendPending)
			spent, err := client.ResumeSpend(t.Context())
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "cash", spent.Balance.Cash, 70)
			_, err = client.ResumeSpend(t.Context())
			requireError(t, err, ErrNoPendingSpend)
		}

		// Once the session has expired, the outcome is unknown rather than refused.
		f.Update(func() { clear(f.Sessions) })
		client = f.startClient("alice", withWallet(oldCopy))
		_, err = client.ResumeSpend(t.Context())
		requireCode(t, err, CodeUnknown)
		spent, err := client.Spend(t.Context(), PurposeBill, 5)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "cash", spent.Balance.Cash, 65)
	})
}

// fixtureContents is what testdata/wallet-v1.bin holds.
var fixtureContents = walletContents{
	account:      payword.AccountID{1},
	pendingSpend: &spendRequest{purchase: protocol.Purchase{Session: payword.SessionID{Shard: 2, Generation: 3, Number: 4}, Sequence: 1, Purpose: PurposeBill, Amount: 5}},
	claims: []storedClaim{{redemption: payword.Redemption{
		Terms: payword.Terms{
			Chain: payword.ChainID{PayerShard: 6, Generation: 7, PayeeShard: 8, Sequence: 9}, Salt: payword.Salt{10},
			Length: 256, Price: 12, Fee: 1, Class: payword.Promo, Payer: payword.AccountID{13},
			Payee: payword.Handle{Account: payword.AccountID{1}, Nonce: payword.Nonce{14}}, KeyID: 15,
		},
		Anchor: payword.Anchor{Index: 16, Token: payword.Token{17}, Tag: payword.Tag{18}},
		Index:  19, Token: payword.Token{20},
	}}},
}

func TestVersion1WalletStaysReadable(t *testing.T) {
	data, err := os.ReadFile("testdata/wallet-v1.bin")
	testutil.RequireNoError(t, err)
	contents, err := decodeWallet(data)
	testutil.RequireNoError(t, err)
	if !reflect.DeepEqual(*contents, fixtureContents) {
		t.Errorf("contents are %+v, expected %+v", *contents, fixtureContents)
	}
}

func TestVersion2WalletStaysReadable(t *testing.T) {
	expected := fixtureContents
	expected.pendingSpend = &spendRequest{purchase: fixtureContents.pendingSpend.purchase, conditional: true}
	purchase := &expected.pendingSpend.purchase
	purchase.QualityPrice, purchase.ExpiresAt, purchase.BillSpent = 21, 22, 23
	expected.claims = []storedClaim{{redemption: fixtureContents.claims[0].redemption, sent: true}}
	expected.claims[0].redemption.Final = true
	contents, err := decodeWallet(testutil.Must(os.ReadFile("testdata/wallet-v2.bin")))
	if err != nil || !reflect.DeepEqual(*contents, expected) {
		t.Errorf("contents are %+v with error %v, expected %+v", contents, err, expected)
	}
}

func TestVersion3And4WalletsStayReadable(t *testing.T) {
	for _, version := range []int{3, 4} {
		expected := fixtureContents
		expected.pendingSpend = &spendRequest{purchase: fixtureContents.pendingSpend.purchase}
		expected.pendingSpend.purchase.BillPeriod = 24
		expected.claims = []storedClaim{{redemption: fixtureContents.claims[0].redemption}}
		contents, err := decodeWallet(testutil.Must(os.ReadFile(fmt.Sprintf("testdata/wallet-v%d.bin", version))))
		if err != nil || !reflect.DeepEqual(*contents, expected) {
			t.Errorf("contents are %+v with error %v, expected %+v", contents, err, expected)
		}
		if encoded := contents.encode(); !bytes.Equal(encoded, testutil.Must(os.ReadFile("testdata/wallet-v3.bin"))) {
			t.Errorf("the contents of version %d are written as %x, expected the wallet of version 3", version, encoded)
		}
	}
}

// Release 0.5.0 stored a generation with each claim of a shard that had been restored.
func TestVersion4WalletWithAGenerationStaysReadable(t *testing.T) {
	data := testutil.Must(os.ReadFile("testdata/wallet-v4.bin"))
	flagsOffset := len(data) - walletChecksumSize - 9
	restored := slices.Concat(data[:flagsOffset], []byte{flagGeneration, 3, 0}, data[flagsOffset+1:len(data)-walletChecksumSize])
	contents, err := decodeWallet(binary.LittleEndian.AppendUint32(restored, crc32.ChecksumIEEE(restored)))
	if expected := testutil.Must(decodeWallet(data)); err != nil || !reflect.DeepEqual(contents, expected) {
		t.Errorf("contents are %+v with error %v, expected %+v", contents, err, expected)
	}
}

func TestDamagedWalletIsRefusedAndKept(t *testing.T) {
	intact := testutil.Must(os.ReadFile("testdata/wallet-v1.bin"))
	requireRefusal := func(damaged []byte, expected error) {
		t.Helper()
		store := &MemoryStore{data: damaged}
		_, err := New((&fixture{newFakeService(), t}).buildConfig("alice", withWallet(store)))
		requireError(t, err, expected)
		if kept, err := store.Open(); err != nil || !bytes.Equal(kept, damaged) {
			t.Fatalf("Open returned %x, %v, expected %x", kept, err, damaged)
		}
	}
	for offset := range intact {
		requireRefusal(intact[:offset], ErrWalletCorrupt)
		flipped, expected := bytes.Clone(intact), ErrWalletCorrupt
		flipped[offset] ^= 1 << (offset % 8)
		if offset >= len(walletMagic) && offset < walletHeaderSize {
			expected = ErrWalletVersion
		}
		requireRefusal(flipped, expected)
	}
}

func FuzzDecodeWallet(f *testing.F) {
	for version := 1; version <= maxWalletVersion; version++ {
		seed := testutil.Must(os.ReadFile(fmt.Sprintf("testdata/wallet-v%d.bin", version)))
		f.Add(seed[:len(seed)-walletChecksumSize])
	}
	f.Fuzz(func(t *testing.T, prefix []byte) {
		// A valid checksum lets the input reach the decoder behind it.
		data := binary.LittleEndian.AppendUint32(bytes.Clone(prefix), crc32.ChecksumIEEE(prefix))
		contents, err := decodeWallet(data)
		if err != nil {
			return
		}
		encoded := contents.encode()
		isWrittenVersion := binary.LittleEndian.Uint16(data[len(walletMagic):]) == writtenWalletVersion
		if again, err := decodeWallet(encoded); err != nil || !reflect.DeepEqual(again, contents) || isWrittenVersion && !bytes.Equal(encoded, data) {
			t.Errorf("%x is encoded again as %x, with error %v", data, encoded, err)
		}
	})
}
