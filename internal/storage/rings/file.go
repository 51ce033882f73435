package rings

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// minStoredShare is the part of a payer's payments below which an edge is not
// encoded. That drops most edges of honest viewers, whose uploaders keep changing.
const minStoredShare = 0.02

// Transcode implements the binary encoding. A decoder adds to the graph, so that
// decoding the graphs of consecutive times merges them.
func (g *Graph) Transcode(c *codec.Codec) {
	if c.Decoding() {
		g.decode(c)
		return
	}
	c.Length("accounts", len(g.accounts), math.MaxInt32)
	for index := range g.accounts {
		g.accounts[index].transcode(c)
	}
	var stored []payment
	for _, payer := range g.accounts {
		stored = stored[:0]
		for _, payment := range payer.payees {
			if float64(payment.value.Sum()) >= minStoredShare*float64(payer.paid) {
				stored = append(stored, payment)
			}
		}
		transcodePayments(c, &stored)
	}
}

func (g *Graph) decode(c *codec.Codec) {
	indexes := make([]int32, c.Length("accounts", 0, math.MaxInt32))
	for index := range indexes {
		var stored account
		stored.transcode(c)
		indexes[index] = g.ensureAccount(stored.id)
		merged := &g.accounts[indexes[index]]
		merged.paid, merged.received = merged.paid+stored.paid, merged.received+stored.received
		merged.peakWindowPaid, merged.minuteCount = max(merged.peakWindowPaid, stored.peakWindowPaid), merged.minuteCount+stored.minuteCount
	}
	var payments []payment
	for _, payer := range indexes {
		transcodePayments(c, &payments)
		for _, payment := range payments {
			if payment.payee < 0 || int(payment.payee) >= len(indexes) {
				c.Fail(codec.ErrInvalid)
				return
			}
			g.accounts[payer].editPayment(indexes[payment.payee]).Add(payment.value)
		}
	}
}

func (a *account) transcode(c *codec.Codec) {
	c.Array(a.id[:])
	c.Varint(&a.paid)
	c.Varint(&a.received)
	c.Varint(&a.peakWindowPaid)
	c.Varint(&a.minuteCount)
}

func transcodePayments(c *codec.Codec, payments *[]payment) {
	for index := range codec.List(c, "payees", payments, maxPayees) {
		payment := &(*payments)[index]
		payee := int64(payment.payee)
		c.Varint(&payee)
		payment.payee = int32(payee)
		for _, class := range ledger.Classes {
			c.Varint(payment.value.Of(class))
		}
	}
}
