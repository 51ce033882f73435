package broker

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// buildReplies signs the commitments of proposals together, and queues the replies
// to all their batches. The caller must wake the writers of w.recipients.
func (w *worker) buildReplies(proposals []*proposal) {
	for _, p := range proposals {
		if p.code == protocol.CodeOK {
			w.collectCommitments(p)
		}
	}
	for _, work := range w.keyWork {
		work.authenticator.DeriveSalts(work.commitments, work.saltSources)
		work.authenticator.TagCommitments(work.commitments)
		payword.SignCommitments(work.key.SigningKey, work.commitments)
	}
	var counts requestCounts
	for _, p := range proposals {
		w.queueReplies(p, &counts)
	}
	for _, work := range w.keyWork {
		work.commitments, work.saltSources, work.sentCount = work.commitments[:0], work.saltSources[:0], 0
	}
	w.broker.metrics.addCounts(&counts)
}

// collectCommitments builds an unsigned commitment for each chain that p escrowed.
func (w *worker) collectCommitments(p *proposal) {
	for index := range p.requests {
		r := &p.requests[index]
		if r.kind != protocol.TypeOpen || r.failure != nil || p.results.Operations[r.operation].Code != protocol.CodeOK {
			continue
		}
		result := &p.results.Operations[r.operation]
		work := w.findKeyWork(result.Tariff.KeyID)
		if work == nil {
			r.failure = newUnsignedFailure(result.Tariff.KeyID)
			continue
		}
		for position := range result.Grants {
			grant, chain := &result.Grants[position], &p.chains[int(r.first)+position]
			if grant.Code != protocol.CodeOK {
				continue
			}
			// Extending the slice, unlike append, keeps the capacity of Proof.
			work.commitments = slices.Grow(work.commitments, 1)[:len(work.commitments)+1]
			commitment := &work.commitments[len(work.commitments)-1]
			work.saltSources = append(work.saltSources, payword.SaltSource{Session: r.session, Sequence: r.sequence, Position: uint8(position)})
			commitment.Anchor = payword.Anchor{Token: chain.Root}
			commitment.Terms = payword.Terms{
				Chain: grant.Chain, Length: grant.Length, Price: result.Tariff.Price, Fee: result.Tariff.Fee, Class: grant.Class,
				Payer: r.account, Payee: chain.Payee, KeyID: result.Tariff.KeyID,
			}
		}
	}
}

// newUnsignedFailure answers a retry whose first attempt used a key that this
// broker lacks. The request has had its effect, so this is no refusal.
func newUnsignedFailure(keyID uint16) *protocol.Error {
	return protocol.Errorf(protocol.CodeUnknown, "the request is committed, but key %d is not installed on the broker", keyID)
}

func (w *worker) queueReplies(p *proposal, counts *requestCounts) {
	requests, now := p.requests, time.Now()
	for _, batch := range p.batches {
		if p.code != protocol.CodeOK {
			batch.fail(p.code)
			continue
		}
		w.output = wire.BeginReplies(w.output[:0], batch.id, protocol.CodeOK)
		for index := range batch.requestCount {
			w.appendReply(p, &requests[index], counts)
		}
		requests = requests[batch.requestCount:]
		if batch.connection.queue(wire.FinishPacket(w.output, 0)) {
			w.recipients = append(w.recipients, batch.connection)
		}
	}
	if len(p.batches) > 0 {
		w.broker.metrics.latency.Observe(now.Sub(p.batches[0].arrival).Seconds())
	}
}

// appendReply appends the reply to r to w.output.
func (w *worker) appendReply(p *proposal, r *request, counts *requestCounts) {
	var result *ledger.Result
	if r.operation != noOperation {
		result = &p.results.Operations[r.operation]
		if r.failure == nil && result.Code != protocol.CodeOK {
			r.failure = protocol.NewError(result.Code)
		}
	}
	var entitlement payword.Entitlement
	if r.failure == nil && r.kind == protocol.TypeSpend && p.spends[r.first].Purpose == protocol.PurposeQuality {
		entitlement, r.failure = w.signEntitlement(&r.account, result)
	}
	if r.failure != nil {
		counts.failures[r.failure.Reason]++
		w.output = protocol.AppendMessage(w.output, r.id, r.failure)
		return
	}
	counts.acknowledged[r.kind]++
	start := len(w.output)
	// A request has an even type, and its reply the next one.
	c := codec.NewEncoder(protocol.BeginMessage(w.output, r.kind|1, r.id))
	switch r.kind {
	case protocol.TypeStartSession:
		(&protocol.SessionStarted{Session: result.Session, Balance: result.Balance}).Code(&c)
	case protocol.TypeOpen:
		w.encodeOpened(&c, result, counts)
	case protocol.TypeRedeem:
		encodeRedeemed(&c, p, r, result, counts)
	case protocol.TypeGetBalance:
		p.reads[r.first].balance.Code(&c)
	case protocol.TypeSpend:
		(&protocol.Spent{Entitlement: entitlement, Balance: result.Balance}).Code(&c)
	case wire.TypeOutcome:
		p.reads[r.first].outcome.Code(&c)
	case wire.TypeCommand:
		outcome := wire.Outcome{Duplicate: result.Duplicate, Amount: result.Amount, Number: result.Number}
		if p.commands[r.first].Kind == wire.CommandDeliver {
			outcome.Generation, outcome.Number = result.Cursor.Generation, result.Cursor.Offset
		}
		outcome.Code(&c)
	}
	w.output = protocol.FinishMessage(c.Buffer(), start)
}

func (w *worker) signEntitlement(account *payword.AccountID, result *ledger.Result) (payword.Entitlement, *protocol.Error) {
	entitlement := payword.Entitlement{Account: *account, ExpiresAt: result.ExpiresAt, KeyID: result.Tariff.KeyID}
	key := w.broker.keys.findKey(entitlement.KeyID)
	if key == nil {
		return entitlement, newUnsignedFailure(entitlement.KeyID)
	}
	entitlement.Sign(key.SigningKey)
	return entitlement, nil
}

// encodeOpened takes commitments in the order in which collectCommitments built them.
func (w *worker) encodeOpened(c *codec.Codec, result *ledger.Result, counts *requestCounts) {
	work := w.findKeyWork(result.Tariff.KeyID)
	w.opened.Results, w.opened.Balance = slices.Grow(w.opened.Results[:0], len(result.Grants))[:len(result.Grants)], result.Balance
	for position := range result.Grants {
		opened := &w.opened.Results[position]
		if opened.Code = result.Grants[position].Code; opened.Code == protocol.CodeOK {
			opened.Commitment = work.commitments[work.sentCount]
			work.sentCount++
		}
		counts.chains[opened.Code]++
	}
	w.opened.Code(c)
}

// encodeRedeemed merges the ledger's credits into the redeemResults of r.
// result is nil if no redemption passed verification.
func encodeRedeemed(c *codec.Codec, p *proposal, r *request, result *ledger.Result, counts *requestCounts) {
	redeemed := protocol.Redeemed{Results: p.redeemResults[r.first : r.first+r.count]}
	creditIndex := 0
	for index := range redeemed.Results {
		redeemResult := &redeemed.Results[index]
		if redeemResult.Code == protocol.CodeOK {
			credit := result.Credits[creditIndex]
			creditIndex++
			if redeemResult.CreditedCount = credit.TokenCount; credit.Code != protocol.CodeOK {
				*redeemResult = protocol.RedeemResult{Code: credit.Code}
			}
		}
		counts.redemptions[redeemResult.Code]++
		counts.tokens += int(redeemResult.CreditedCount)
	}
	if result != nil && r.fromPayee {
		redeemed.HasBalance, redeemed.Balance = true, result.Balance
	}
	redeemed.Code(c)
}
