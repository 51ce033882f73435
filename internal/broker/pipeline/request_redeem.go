package pipeline

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// hashesPerRequest is the number of hashes that count as one request towards an
// account's rate limit.
const hashesPerRequest = 256

var redeemDefinition = new(op.Redeem).Definition()

var redeemHandler = &requestHandler{
	name: "redeem", replyType: protocol.TypeRedeemed,
	decode: decodeRedeem, propose: proposeRedeem, countUnpaid: countUnpaidRedemptions,
	encodeReply: encodeRedeemed, encodeExtension: encodeCreditedIndexes,
}

func decodeRedeem(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	p.redemptions = slices.Grow(p.redemptions, protocol.MaxRedemptionsPerRedeem)
	redeem := protocol.Redeem{Redemptions: p.redemptions[len(p.redemptions):]}
	switch r.messageType {
	case protocol.TypeShortRedeem:
		short := protocol.ShortRedeem{Payee: r.account, Redemptions: redeem.Redemptions}
		short.Transcode(c)
		redeem.Redemptions, r.tagDigest = short.Redemptions, short.TagDigest
	case protocol.TypePackedRedeem:
		(*protocol.PackedRedeem)(&redeem).Transcode(c)
	default:
		redeem.Transcode(c)
	}
	var payee *payword.AccountID
	if len(redeem.Redemptions) > 0 {
		payee = &redeem.Redemptions[0].Terms.Payee.Account
	}
	if failure := p.finishDecoding(r, c, payee); failure != nil {
		return demand{}, failure
	}
	if payee == nil {
		return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "redeem has no redemptions")
	}
	result, hashCount := demand{priority: priorityDeferrable}, 0
	for index := range redeem.Redemptions {
		redemption := &redeem.Redemptions[index]
		if redemption.Terms.Payee.Account != *payee {
			return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "redemption %d has payee %v, but redemption 0 has payee %v",
				index, redemption.Terms.Payee.Account, *payee)
		}
		if redemption.Final {
			result.priority = priorityNormal
		}
		hashCount += redemption.CountHashes()
	}
	result.cost = 1 + hashCount/hashesPerRequest
	r.definition, r.fromPayee = redeemDefinition, r.account == *payee
	r.first, r.count = int32(len(p.redemptions)), int32(len(redeem.Redemptions))
	p.redemptions = p.redemptions[:r.first+r.count]
	p.redeemResults = append(p.redeemResults, make([]protocol.RedeemResult, r.count)...)
	return result, nil
}

// proposeRedeem appends the redemptions of r that passed verification and cannot grow the ledger for free.
func proposeRedeem(p *proposal, r *request) {
	redemptions, redeemResults := p.redemptions[r.first:r.first+r.count], p.redeemResults[r.first:r.first+r.count]
	payee, state := redemptions[0].Terms.Payee.Account, p.shard.Ledger
	if r.fromPayee && !r.isOverBudget && !slices.ContainsFunc(redeemResults, isRefusedRedemption) {
		p.batch.Redeem(payee, redemptions)
		return
	}
	// A payer can name any payee, so only the payee's own requests create its account.
	// A payer's final redemption has passed verification only if the payee retired its handle.
	payeeExists := r.fromPayee || state.Account(payee).Exists
	p.accepted = p.accepted[:0]
	for index := range redemptions {
		redemption := &redemptions[index]
		hasSameChain := func(other payword.Redemption) bool { return other.Terms.Chain == redemption.Terms.Chain }
		switch {
		case isRefusedRedemption(redeemResults[index]):
		case !payeeExists && !redemption.Final:
			redeemResults[index], p.hasUnconfirmedRefusal = protocol.RedeemResult{Code: protocol.CodeNotFound}, true
		case r.isOverBudget && (!state.WouldAdvance(redemption) || slices.ContainsFunc(p.accepted, hasSameChain)):
			redeemResults[index] = protocol.RedeemResult{Code: protocol.CodeRateLimited}
		default:
			p.accepted = append(p.accepted, *redemption)
		}
	}
	if len(p.accepted) > 0 {
		p.batch.Redeem(payee, p.accepted)
	}
}

func isRefusedRedemption(result protocol.RedeemResult) bool { return result.Code != protocol.CodeOK }

// countUnpaidRedemptions lets each redemption that credits tokens offset one that has no
// effect. Closing a chain is free: it happens once, and the payer's limit on chains covers it.
func countUnpaidRedemptions(p *proposal, r *request, result *ledger.Result) int {
	count := len(result.Credits)
	for index := r.first; index < r.first+r.count; index++ {
		if redeemResult := &p.redeemResults[index]; redeemResult.CreditedCount > 0 {
			count -= 2
		} else if redeemResult.Code == protocol.CodeOK && p.redemptions[index].Final {
			count--
		}
	}
	return count
}

// encodeRedeemed merges the ledger's credits into the redeemResults of r.
func encodeRedeemed(w *worker, p *proposal, r *request, result *ledger.Result, c *codec.Codec) *protocol.Error {
	redeemed := protocol.Redeemed{Results: p.redeemResults[r.first : r.first+r.count]}
	creditIndex := 0
	for index := range redeemed.Results {
		redeemResult := &redeemed.Results[index]
		if redeemResult.Code == protocol.CodeNotFound && p.shard.Ledger.Account(p.redemptions[r.first].Terms.Payee.Account).Exists {
			redeemResult.Code = protocol.CodeUnavailable // The state is current only now.
		} else if redeemResult.Code == protocol.CodeOK {
			credit := result.Credits[creditIndex]
			creditIndex++
			redeemResult.Code, redeemResult.CreditedCount = credit.Code, credit.TokenCount
			redeemResult.CreditedIndex, redeemResult.WasFinalized = credit.Index, credit.WasFinalized
			if credit.Code != protocol.CodeOK {
				redeemResult.ReceiptTag = payword.Tag{}
			}
		}
		w.counts.redemptions[redeemResult.Code]++
		w.counts.tokens += int(redeemResult.CreditedCount)
	}
	if result != nil && r.fromPayee {
		redeemed.HasBalance, redeemed.Balance = true, result.Balance
	}
	redeemed.Transcode(c)
	return nil
}

func encodeCreditedIndexes(p *proposal, r *request, c *codec.Codec) {
	redeemed := protocol.Redeemed{Results: p.redeemResults[r.first : r.first+r.count]}
	redeemed.TranscodeExtension(c)
}
