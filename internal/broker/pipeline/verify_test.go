package pipeline

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// redemptionSource builds redemptions for the zero account, which sends every request of encodeRequests.
type redemptionSource struct {
	random        *rand.Rand
	keyID         uint16
	authenticator *payword.Authenticator
}

func (s *redemptionSource) drawValid() payword.Redemption {
	terms := payword.Terms{
		Chain: payword.ChainID{Sequence: s.random.Uint64() >> s.random.IntN(64)}, Salt: payword.Salt{byte(s.random.Uint32())},
		Length: uint16(1 + s.random.IntN(3*payword.MaxImpliedTokenCount)), Price: 100, Fee: uint32(s.random.IntN(2)),
		Class: payword.Class(1 + s.random.IntN(3)), Payer: payword.AccountID{byte(s.random.Uint32())}, KeyID: s.keyID,
	}
	chain := payword.RestoreChain(terms.Salt, payword.Token{byte(s.random.Uint32())}, terms.Length)
	anchorIndex, index := uint16(s.random.IntN(int(terms.Length)+1)), uint16(s.random.IntN(int(terms.Length)+1))
	return payword.Redemption{
		Terms: terms, Anchor: s.authenticator.IssueAnchor(&terms, anchorIndex, chain.Token(anchorIndex)),
		Index: index, Token: chain.Token(index), Final: s.random.IntN(2) == 0,
	}
}

// drawAltered changes one bit of a valid redemption, in any field that a protocol.ShortRedeem states.
func (s *redemptionSource) drawAltered(t *testing.T) (altered payword.Redemption) {
	for {
		valid := s.drawValid()
		encoding := codec.Append(nil, &valid)
		encoding[s.random.IntN(len(encoding)-1)] ^= 1 << s.random.IntN(6)
		testutil.RequireNoError(t, codec.Decode(encoding, &altered))
		isOmitted := altered.ImpliesAnchorToken() && altered.Anchor.Token != valid.Anchor.Token
		if !isOmitted && altered.Terms.Payee.Account == valid.Terms.Payee.Account {
			return altered
		}
	}
}

// Both encodings of the same redemptions share one batch. The short one must get the same results,
// receipts included, or no result at all, and the latter only if a redemption is invalid.
func TestShortRedeemAcceptsWhatPackedRedeemAccepts(t *testing.T) {
	const seed = 11
	cluster := createCluster(t)
	cluster.Broker.AccountFailureRate, cluster.Broker.AccountRequestRate = 1_000_000, 1_000_000
	owner := newOfflinePipeline(cluster)
	key := owner.Settings.Keys.FindKey(owner.Settings.Keys.ListPublicKeys()[0].ID)
	source := redemptionSource{rand.New(rand.NewPCG(seed, 0)), key.ID, payword.NewAuthenticator(key.MACKey)}
	verifier, refusedCount := newWorker(owner), 0
	for round := range 1500 {
		var redemptions []payword.Redemption
		for range source.random.IntN(6) {
			redemptions = append(redemptions, source.drawValid())
		}
		// Two copies of a forgery would cancel out in a digest that is no hash.
		altered := slices.Repeat([]payword.Redemption{source.drawAltered(t)}, round%3)
		redemptions = slices.Insert(append(redemptions, source.drawValid()), source.random.IntN(len(redemptions)+2), altered...)

		requests := encodeRequests(&protocol.PackedRedeem{Redemptions: redemptions}, protocol.NewShortRedeem(redemptions))
		batch := testutil.Must(parseBatch(&connection{pipeline: owner}, requests))
		p := decodeBatch(owner, batch, 0)
		verifier.verifyRedemptions([]*proposal{p}, owner.limits, batch.arrival)
		packedResults, shortResults := p.redeemResults[:len(redemptions)], p.redeemResults[len(redemptions):]
		if failure := p.requests[1].failure; failure != nil {
			refusedCount++
			testutil.RequireEqual(t, "code", failure.Reason, protocol.CodeInvalidArgument)
			if !slices.ContainsFunc(packedResults, isRefusedRedemption) {
				t.Fatalf("seed %d, round %d: valid redemptions are refused: %v", seed, round, failure)
			}
			for _, result := range shortResults {
				testutil.RequireEqual(t, "receipt of a refused request", result.ReceiptTag, payword.Tag{})
			}
			continue
		}
		if !slices.Equal(shortResults, packedResults) {
			t.Fatalf("seed %d, round %d: results are %+v, expected %+v", seed, round, shortResults, packedResults)
		}
		for index, result := range shortResults {
			if completed := p.redemptions[len(redemptions)+index]; result.Code == protocol.CodeOK {
				testutil.RequireEqual(t, "accepted redemption", completed, redemptions[index])
			}
		}
	}
	if refusedCount < 500 {
		t.Errorf("seed %d: %d requests are refused, expected most of the 1,000 altered ones", seed, refusedCount)
	}
}

func TestRefusedShortRedeemEntersNoLogAndCountsAsAFailure(t *testing.T) {
	cluster := createCluster(t)
	cluster.Broker.AccountFailureRate = 1
	owner := newOfflinePipeline(cluster)
	forged := protocol.NewShortRedeem([]payword.Redemption{{Terms: payword.Terms{KeyID: 1, Length: 8, Price: 100}, Index: 8}})
	for range 100 {
		batch := testutil.Must(parseBatch(&connection{pipeline: owner}, encodeRequests(forged)))
		p := decodeBatch(owner, batch, 0)
		if failure := p.requests[0].failure; failure != nil {
			testutil.RequireEqual(t, "code", failure.Reason, protocol.CodeRateLimited)
			return
		}
		newWorker(owner).verifyRedemptions([]*proposal{p}, owner.limits, batch.arrival)
		p.buildEntry()
		testutil.RequireEqual(t, "operation", p.requests[0].operation, noIndex)
	}
	t.Error("100 forged requests were verified, expected a limit of about 60")
}
