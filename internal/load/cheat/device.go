package cheat

import (
	"context"
	"errors"
	"fmt"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/verify"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// device is one connection of a cheater, with its own ledger session. It reports
// every outcome to the Book. It is not safe for concurrent use.
type device struct {
	Account
	book   *verify.Book
	number int
	// client is nil while the device is disconnected.
	client   *client.Client
	session  payword.SessionID
	sequence uint32
	// lastOpen is the last open request that was answered.
	lastOpen *protocol.Open
}

// ownChain is a chain whose payer is the cheater.
type ownChain struct {
	commitment payword.Commitment
	tokens     *payword.Chain
}

func (d *device) connect(ctx context.Context) (err error) {
	if d.client == nil {
		if d.client, err = d.Connect(d.number); err != nil {
			return err
		}
	}
	return d.client.WaitConnected(ctx)
}

func (d *device) disconnect() {
	if d.client != nil {
		d.client.Abort()
		d.client = nil
	}
}

// advanceSequence prepares the session and sequence of the next open or spend.
func (d *device) advanceSequence(ctx context.Context) error {
	if d.session == (payword.SessionID{}) {
		var started protocol.SessionStarted
		if err := d.client.Call(ctx, &protocol.StartSession{}, &started); err != nil {
			return err
		}
		d.session, d.sequence = started.Session, 0
	}
	d.sequence++
	return nil
}

// isRefusal reports whether err shows that a request had no effect.
func isRefusal(err error) bool {
	refusal, isCoded := errors.AsType[*protocol.Error](err)
	return isCoded && !refusal.Reason.Retryable()
}

// openChains requests count chains, and fails if none is granted.
func (d *device) openChains(ctx context.Context, payee payword.Handle, count int, length uint16) ([]*ownChain, error) {
	if err := d.advanceSequence(ctx); err != nil {
		return nil, err
	}
	request := &protocol.Open{Session: d.session, Sequence: d.sequence, UseCash: true}
	tokens := make([]*payword.Chain, count)
	for index := range tokens {
		tokens[index] = payword.NewChain(payword.DeriveSalt(d.session, d.sequence, uint8(index)), length)
		request.Chains = append(request.Chains, protocol.ChainRequest{Payee: payee, Root: tokens[index].Root(), Length: length})
	}
	results, err := d.sendOpen(ctx, request)
	if err != nil {
		return nil, err
	}
	var chains []*ownChain
	for index, result := range results {
		if result.Code == protocol.CodeOK {
			chains = append(chains, &ownChain{commitment: result.Commitment, tokens: tokens[index]})
		}
	}
	if len(chains) == 0 {
		return nil, protocol.NewError(results[0].Code)
	}
	return chains, nil
}

func (d *device) sendOpen(ctx context.Context, request *protocol.Open) ([]protocol.OpenResult, error) {
	var opened protocol.Opened
	if err := d.client.Call(ctx, request, &opened); err != nil {
		if isRefusal(err) {
			d.session = payword.SessionID{}
		}
		return nil, err
	}
	if len(opened.Results) != len(request.Chains) {
		return nil, fmt.Errorf("open of %d chains returned %d results", len(request.Chains), len(opened.Results))
	}
	d.lastOpen = request
	for _, result := range opened.Results {
		if result.Code == protocol.CodeOK {
			d.book.RecordOpened(&result.Commitment.Terms)
		}
	}
	return opened.Results, nil
}

// redeem submits redemptions to the device's own shard, in one attempt.
func (d *device) redeem(ctx context.Context, redemptions ...payword.Redemption) error {
	request := &protocol.Redeem{Shard: d.Record.ID().Shard(d.client.Parameters().ShardCount), Redemptions: redemptions}
	var redeemed protocol.Redeemed
	if err := d.client.CallOnce(ctx, request, &redeemed); err != nil {
		if !isRefusal(err) {
			d.Record.RecordUnknownOutcome()
		}
		return err
	}
	if len(redeemed.Results) != len(redemptions) {
		return fmt.Errorf("%d redemptions returned %d results", len(redemptions), len(redeemed.Results))
	}
	for index, result := range redeemed.Results {
		if result.Code == protocol.CodeUnknown {
			d.Record.RecordUnknownOutcome()
		}
		sent := &redemptions[index]
		d.book.RecordRedemption(verify.Redemption{
			Chain: sent.Terms.Chain, Index: sent.Index, Final: sent.Final, Code: result.Code, CreditedCount: result.CreditedCount,
		})
	}
	return nil
}

// spend tries to spend amount. A refusal is not an error.
func (d *device) spend(ctx context.Context, purpose protocol.Purpose, amount int64) error {
	if err := d.advanceSequence(ctx); err != nil {
		return err
	}
	err := d.client.Call(ctx, &protocol.Spend{Session: d.session, Sequence: d.sequence, Purpose: purpose, Amount: amount}, new(protocol.Spent))
	if isRefusal(err) {
		return nil
	}
	d.Record.RecordSpend(amount, err == nil)
	return err
}
