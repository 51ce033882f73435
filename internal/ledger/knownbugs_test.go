package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestAllowanceThatReturnsThroughASecondAccountPaysNoInvoice(t *testing.T) {
	f := newOracleFixture(t)
	f.fundAccount(payer, payword.Allowance, 1e6)
	first := f.startDevice(payer)
	first.closeChain(first.openChain(payee, 10), 10)
	second := f.startDevice(payee)
	second.closeChain(second.openChain(payer, 2), 2)
	var violation error
	if paid := f.applyOperation(&op.PayInvoice{Account: payer, Reference: f.makeReference(), Amount: 1e6}).Amount; paid > 0 {
		violation = fmt.Errorf("an account that received only allowance paid %d of an invoice", paid)
	}
	testutil.ExpectBug(t, "K7", violation)
}

func TestAllowanceAfterAChargebackOfEscrowedCashStaysAllowance(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	chargeback, terms := a.depositDisputable(payword.Cash, 100), a.escrowAmount(50, 2)
	a.applyOperation(chargeback)
	a.fundAccount(a.account, payword.Allowance, 100)
	a.closeChain(terms, 0)
	var violation error
	if balance := a.getBalance(a.account); balance != (protocol.Balance{Allowance: 100}) {
		violation = fmt.Errorf("balance is %+v, expected an allowance of 100", balance)
	}
	testutil.ExpectBug(t, "K144", violation)
}

func TestCopyOfAFirstOpenAfterTheRetentionOpensNoChain(t *testing.T) {
	d := &device{fixture: newOracleFixture(t), account: payer, session: payword.NewClientSession()}
	d.fundAccount(payer, payword.Cash, 1e9)
	first, shard := d.buildOpen(payee, 5), d.shards[0]
	d.applyOpen(first)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
	for range 2 * minWriteGroupCount {
		shard.servingTime += writeRetention / minWriteGroupCount * 2
		shard.endedSessions.storeRow(shard, d.makeReference(), 0)
	}
	var violation error
	if d.applyOpen(first).Code == protocol.CodeOK {
		violation = errors.New("the late copy opened a second chain")
	}
	testutil.ExpectBug(t, "K2", violation)
}

func TestEscrowForACrashedPayeeReturnsWithinAnHour(t *testing.T) {
	f := newOracleFixture(t)
	f.fundAccount(payer, payword.Cash, 1e6)
	f.startDevice(payer).openChain(payee, 5)
	f.serveFor(time.Hour)
	var violation error
	if escrow := f.getBalance(payer).Escrow; escrow > 0 {
		violation = fmt.Errorf("escrow is %d after an hour", escrow)
	}
	testutil.ExpectBug(t, "K12", violation)
}
