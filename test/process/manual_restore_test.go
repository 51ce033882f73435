package process_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

// sentWrite is a deposit, or the redemption of one token.
type sentWrite struct {
	deposit admin.Deposit
	// acknowledgedAt is zero if no answer came.
	sentAt, acknowledgedAt time.Time
}

// sendWrites repeats send until ctx ends, and returns what it has sent.
func sendWrites(ctx context.Context, send func(*sentWrite) (isAcknowledged bool)) (writes []sentWrite) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		write := sentWrite{sentAt: time.Now()}
		if send(&write) {
			write.acknowledgedAt = time.Now()
		}
		writes = append(writes, write)
	}
	return writes
}

// restoreUnderPayments runs the steps of the restore while payments and imports continue. Only a write
// that was acknowledged after the printed cutoff, and sent before the restore had ended, may be lost.
func (p *production) restoreUnderPayments(steps []string) {
	t := p.harness.t
	payer, payee := p.connectPair()
	ctx, stop := context.WithCancel(p.ctx)
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer stop()
	var deposits, payments []sentWrite
	var billing atomic.Pointer[adminclient.Client]
	billing.Store(p.admin)
	traffic.Go(func() {
		deposits = sendWrites(ctx, func(write *sentWrite) bool {
			write.deposit = admin.Deposit{Account: "during-the-restore", Amount: 1, Class: payword.Cash, Reference: rand.Text()}
			results, err := billing.Load().Deposit(ctx, []admin.Deposit{write.deposit})
			return err == nil && results[0].Err() == nil
		})
	})
	traffic.Go(func() {
		payments = sendWrites(ctx, func(*sentWrite) bool { return payOneToken(ctx, payer, payee) })
	})
	p.waitUntil("the archive has payments", func() bool { return p.readBalance(payee).Cash >= 40*earning })
	output := p.runScript(steps[:3]...)
	restoredAt := time.Now()
	p.runScript(steps[3:]...)
	p.followRestore()
	billing.Store(p.admin)
	cashAfterRestore := p.readBalance(payee).Cash
	p.waitUntil("the payments have resumed", func() bool { return p.readBalance(payee).Cash > cashAfterRestore })
	stop()
	traffic.Wait()

	cutoff := parseCutoff(output)
	mustSurvive := func(write sentWrite) bool {
		return !write.acknowledgedAt.IsZero() && (write.acknowledgedAt.Before(cutoff) || write.sentAt.After(restoredAt))
	}
	// This is step 7.
	var repeats []admin.Deposit
	for _, write := range deposits {
		repeats = append(repeats, write.deposit)
	}
	for index, result := range testutil.Must(p.admin.Deposit(p.ctx, repeats)) {
		if result.Err() != nil || mustSurvive(deposits[index]) && !result.Duplicate {
			t.Errorf("the repeat of %+v has the result %+v, with the cutoff %v", deposits[index], result, cutoff)
		}
	}
	p.deposited["during-the-restore"] = int64(len(deposits))
	var survivorCount int64
	for _, write := range payments {
		if mustSurvive(write) {
			survivorCount++
		}
	}
	if cash := p.readBalance(payee).Cash; cash < survivorCount*earning || cash > int64(len(payments))*earning {
		t.Errorf("the payee has %d, expected the earnings of %d to %d tokens", cash, survivorCount, len(payments))
	}
}

// restoreFromSurvivingDisks destroys two of the four disks, and the archive, and runs the steps of the restore with an import.
func (p *production) restoreFromSurvivingDisks(steps []string) {
	t := p.harness.t
	_, importSteps := readSection(t, "backup-and-restore.md", "### Import the surviving disks")
	p.payAndImport()
	// The audit returns once every replica has those writes.
	p.requireAcknowledgedBalances()
	p.controlService("vault", "kill")
	for _, host := range []string{"db1", "db2"} {
		p.controlService(host, "kill")
		p.runScript("ssh root@" + host + " 'rm -r /var/lib/chunkpay/data/*'")
	}
	p.runScript("ssh root@vault rm -r /var/lib/chunkpay/archive")
	output := p.runScript(slices.Concat(steps[:1], importSteps, steps[1:])...)
	for _, expected := range []string{"has a majority of its disks", "has a minority of its disks"} {
		testutil.RequireEqual(t, "presence of "+expected, strings.Contains(output, expected), true)
	}
	p.followRestore()
	p.payAndImport()
}
