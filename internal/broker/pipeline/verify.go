package pipeline

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// worker holds the scratch space of one goroutine that prepares or answers proposals.
type worker struct {
	pipeline *Pipeline
	keyWork  []*keyWork
	output   []byte
	encoder  codec.Codec
	counts   requestCounts
	// recipients lists the connections whose output this worker has made non-empty.
	recipients []*connection
	opened     protocol.Opened
	trace      traceBuffer
}

// keyWork collects the cryptographic work under one key and restore, so that it is done in bulk.
type keyWork struct {
	key           *keystore.LedgerKey
	restoreID     ledger.RestoreID
	authenticator *payword.BatchAuthenticator

	checks []payword.Check
	// origins[i] says where checks[i] came from.
	origins []checkOrigin

	// grants lists the chains to sign, in the order of their replies, which have used sentCount of them.
	grants    []grantLocation
	sentCount int
	// signedBatches holds the last two batches, because one reply can span both.
	signedBatches [2][payword.CommitmentsPerSignature]payword.Commitment
	saltSources   [payword.CommitmentsPerSignature]payword.SaltSource
}

type checkOrigin struct {
	shard   *leaderState
	request *request
	result  *protocol.RedeemResult
}

func newWorker(p *Pipeline) *worker { return &worker{pipeline: p} }

// findKeyWork returns the work for the chains of generation. It returns nil if the key is not installed.
func (w *worker) findKeyWork(s *leaderState, keyID, generation uint16) *keyWork {
	var restoreID ledger.RestoreID
	if generation > 0 {
		restoreID = s.Ledger.FindRestoreID(generation)
	}
	for _, work := range w.keyWork {
		if work.key.ID == keyID && work.restoreID == restoreID {
			return work
		}
	}
	key := w.pipeline.Settings.Keys.FindKey(keyID)
	if key == nil {
		return nil
	}
	w.keyWork = append(w.keyWork, &keyWork{key: key, restoreID: restoreID, authenticator: payword.NewBatchAuthenticator(restoreID.DeriveMACKey(key.MACKey))})
	return w.keyWork[len(w.keyWork)-1]
}

// evictRemovedKeys drops the work of each key whose file is deleted or replaced. No work may be pending.
func (w *worker) evictRemovedKeys() {
	w.keyWork = slices.DeleteFunc(w.keyWork, func(work *keyWork) bool { return w.pipeline.Settings.Keys.FindKey(work.key.ID) != work.key })
}

// verifyRedemptions sets the result of each redemption of an accepted request.
// A valid redemption gets its receipt tag now, but the tag leaves the broker
// only with an acknowledgement.
func (w *worker) verifyRedemptions(proposals []*proposal, limits *accountLimits, now time.Time) {
	w.evictRemovedKeys()
	for _, p := range proposals {
		for index := range p.requests {
			if r := &p.requests[index]; r.definition == redeemDefinition && r.failure == nil {
				for item := r.first; item < r.first+r.count; item++ {
					w.collectCheck(p.shard, r, &p.redemptions[item], &p.redeemResults[item])
				}
			}
		}
	}
	for _, work := range w.keyWork {
		work.authenticator.CheckTags(work.checks)
	}
	for _, p := range proposals {
		p.verifyTagDigests(limits, now)
	}
	for _, work := range w.keyWork {
		for index, origin := range work.origins {
			if check := &work.checks[index]; check.IsShort {
				check.TagValid = origin.request.failure == nil
			}
		}
		work.authenticator.CheckTokens(work.checks)
		for index, origin := range work.origins {
			switch check := &work.checks[index]; {
			case origin.request.failure != nil:
				continue
			case !check.TagValid && origin.shard.Ledger.IsChainOfOtherRestore(check.Redemption.Terms.Chain):
				origin.result.Code = protocol.CodeChainLost
			case !check.TagValid:
				origin.result.Code = protocol.CodeBadTag
			case !check.TokenValid:
				origin.result.Code = protocol.CodeBadToken
			case origin.shard.Ledger.ConflictsWithSurvivor(&check.Redemption.Terms):
				// The chain is authentic, so its sender has done nothing wrong.
				origin.result.Code = protocol.CodeChainLost
				continue
			default:
				origin.result.ReceiptTag = check.ReceiptTag
				continue
			}
			limits.recordFailure(&origin.request.account, now)
		}
		work.checks, work.origins = work.checks[:0], work.origins[:0]
	}
}

// verifyTagDigests refuses each protocol.ShortRedeem whose sender does not know all the tags that CheckTags has computed.
func (p *proposal) verifyTagDigests(limits *accountLimits, now time.Time) {
	for index := range p.requests {
		r := &p.requests[index]
		if r.messageType != protocol.TypeShortRedeem || r.failure != nil {
			continue
		}
		if !payword.VerifyTagDigest(p.redemptions[r.first:r.first+r.count], r.tagDigest) {
			r.failure = protocol.Errorf(protocol.CodeInvalidArgument,
				"tag_digest does not match the %d redemptions; repeat them with their tags", r.count)
			limits.recordFailure(&r.account, now)
		}
	}
}

// collectCheck refuses a redemption that the sender of r may not submit, and otherwise
// queues its verification.
func (w *worker) collectCheck(s *leaderState, r *request, redemption *payword.Redemption, result *protocol.RedeemResult) {
	sender, terms := &r.account, &redemption.Terms
	if *sender != terms.Payee.Account && (*sender != terms.Payer || redemption.Final && !s.retirements.permitsPayerFinal(terms)) {
		result.Code = protocol.CodeForbidden
		return
	}
	work := w.findKeyWork(s, terms.KeyID, terms.Chain.Generation)
	if work == nil {
		result.Code = protocol.CodeUnknownKey
		return
	}
	work.checks = append(work.checks, payword.Check{Redemption: redemption, IsShort: r.messageType == protocol.TypeShortRedeem})
	work.origins = append(work.origins, checkOrigin{s, r, result})
}
