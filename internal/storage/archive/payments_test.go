package archive

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func TestFirstChainAppearsInEvents(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.openChain(testPayer, payword.AccountID{testShardCount})
	c.backUp(directory)
	var lines []byte
	testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), 0, EventCursor{}, func(event *Event) {
		lines = append(lines, testutil.Must(json.Marshal(event))...)
	}))
	testutil.RequireEqual(t, "events with a chain", bytes.Count(lines, []byte(`"chain":{"payer_shard":0,`)), 1)
}

func TestRingIsFoundWithoutEntries(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.now = time.Now().Add(-10 * time.Hour)
	members := map[payword.AccountID]payword.AccountID{{0, 9}: {1, 9}, {1, 9}: {2, 9}, {2, 9}: {0, 9}}
	for account := range members {
		c.applyBatch(account.Shard(testShardCount), func(b *ledger.Batch) {
			b.Append(&op.Deposit{Account: account, Reference: ledger.Reference(account), Amount: 100_000 * payerFunds, Class: payword.Promo})
		})
	}
	const roundCount, chainCount = 4, 5
	for round := range roundCount {
		// Chains are redeemed in a later backup than their open, and are settled in some rounds only.
		var chains []payword.Terms
		for payer, payee := range members {
			for range chainCount {
				terms, _ := c.openChain(payer, payee)
				chains = append(chains, terms)
			}
		}
		c.backUp(directory)
		for _, terms := range chains {
			c.redeemChain(terms, terms.Length, round%3 != 0)
		}
		c.deliverAllSettlement()
		c.now = c.now.Add(45 * time.Minute)
	}
	c.backUp(directory)
	for _, path := range listFiles(t, directory, "timeline-*/*.entries") {
		testutil.RequireNoError(t, os.Remove(path))
	}
	found := testutil.Must(c.openArchive(directory).ReadPayments(t.Context(), time.Now().Add(-24*time.Hour))).FindRings(100)
	if len(found) != 1 || len(found[0].Accounts) != 3 || found[0].Internal.Promo != roundCount*chainCount*3*50*100 {
		t.Fatalf("rings are %+v, expected one of %v with all its payments", found, slices.Collect(maps.Keys(members)))
	}
}

func TestPaymentsStateWhatTheRetentionHasDeleted(t *testing.T) {
	c, directory := newFundedCluster(t)
	start := time.Now().Add(-72 * time.Hour)
	for _, now := range []time.Time{start, time.Now()} {
		c.now = now
		terms, _ := c.openChain(testPayer, testPayee)
		c.redeemChain(terms, 5, true)
		c.deliverAllSettlement()
		c.applyBatch(2, func(b *ledger.Batch) { b.Append(&op.Tick{}) })
		c.backUp(directory)
	}
	for window, expectsLoss := range map[time.Duration]bool{96 * time.Hour: true, DefaultRetention: false} {
		since := time.Now().Add(-window)
		payments := testutil.Must(c.openArchive(directory).ReadPayments(t.Context(), since))
		if payments.Since.After(since) != expectsLoss || payments.Since.Before(start) || payments.Until.UnixMilli() != c.now.UnixMilli() {
			t.Errorf("a window of %v covers %v to %v, expected a later start: %t", window, payments.Since, payments.Until, expectsLoss)
		}
	}
}

func TestShardWithoutEntriesEndsThePaymentsAtTheStartOfTheCluster(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	start := time.Now().Add(-10 * time.Hour)
	c.backUp(directory)
	for shard := range uint16(testShardCount - 1) {
		c.now = start.Add(time.Duration(shard) * time.Second)
		c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Tick{}) })
	}
	c.backUp(directory)
	for source, window := range map[string]time.Duration{"entries": graphSpan / 2, "hourly files": 24 * time.Hour} {
		payments := testutil.Must(c.openArchive(directory).ReadPayments(t.Context(), time.Now().Add(-window)))
		if payments.Until.UnixMilli() != start.UnixMilli() {
			t.Errorf("the payments from the %s end at %v, expected %v", source, payments.Until, start)
		}
	}
}

func TestEventOfASlowerClockHasTheLatestEarlierTime(t *testing.T) {
	c, directory := newFundedCluster(t)
	c.backUp(directory)
	shard, latest := testPayer.Shard(testShardCount), c.now.Add(time.Minute)
	c.now = latest
	c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Tick{}) })
	c.now = latest.Add(-2 * time.Second)
	c.applyBatch(shard, func(b *ledger.Batch) {
		b.Append(&op.Deposit{Account: testPayer, Reference: op.HashReference("late"), Amount: 1, Class: payword.Cash})
	})
	c.backUp(directory)
	var last Event
	testutil.Must(c.openArchive(directory).ReplayWholeShard(t.Context(), shard, func(event *Event) { last = *event }))
	testutil.RequireEqual(t, "times of the deposit", [2]int64{last.TimeMillis, last.MaxEarlierMillis}, [2]int64{c.now.UnixMilli(), latest.UnixMilli()})
}
