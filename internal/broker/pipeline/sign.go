package pipeline

import (
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// grantLocation identifies a chain that an open of a proposal has escrowed.
type grantLocation struct {
	proposal               *proposal
	requestIndex, position int32
}

// collectGrants lists the chains that p escrowed, for takeCommitment.
func (w *worker) collectGrants(p *proposal) {
	for index := range p.requests {
		r := &p.requests[index]
		if !r.opensChains() || r.failure != nil || p.results.Operations[r.operation].Code != protocol.CodeOK {
			continue
		}
		result := &p.results.Operations[r.operation]
		work := w.findKeyWork(p.shard, result.Tariff.KeyID, result.Generation)
		if work == nil {
			r.failure = newUnsignedFailure(result.Tariff.KeyID)
			continue
		}
		for position := range result.Grants {
			if result.Grants[position].Code == protocol.CodeOK {
				work.grants = append(work.grants, grantLocation{p, int32(index), int32(position)})
			}
		}
	}
}

// newUnsignedFailure answers a retry whose first attempt used a key that this broker lacks. The
// request is committed, so the code is protocol.CodeUnknown.
func newUnsignedFailure(keyID uint16) *protocol.Error {
	return protocol.Errorf(protocol.CodeUnknown, "the request is committed, but key %d is not installed on the broker", keyID)
}

// takeCommitment returns the signed commitment of the next grant. It stays valid for
// payword.CommitmentsPerSignature further calls. Signing each batch just before its replies
// are encoded keeps the commitments and their proofs in the cache.
func (k *keyWork) takeCommitment() *payword.Commitment {
	batch, offset := &k.signedBatches[k.sentCount/payword.CommitmentsPerSignature%len(k.signedBatches)], k.sentCount%payword.CommitmentsPerSignature
	if offset == 0 {
		grants := k.grants[k.sentCount:min(k.sentCount+payword.CommitmentsPerSignature, len(k.grants))]
		k.signGrants(grants, batch[:len(grants)])
	}
	k.sentCount++
	return &batch[offset]
}

// signGrants overwrites commitments[i] with that of grants[i], and reuses its proof's memory.
func (k *keyWork) signGrants(grants []grantLocation, commitments []payword.Commitment) {
	for index, location := range grants {
		p := location.proposal
		r := &p.requests[location.requestIndex]
		result, chain := &p.results.Operations[r.operation], &p.chains[r.first+location.position]
		if result.Assignment != nil {
			chain.Payee = result.Assignment.Payees[location.position]
		}
		grant := &result.Grants[location.position]
		k.saltSources[index] = payword.SaltSource{Session: r.session, Sequence: r.sequence, Position: uint8(location.position)}
		commitments[index].Anchor = payword.Anchor{Token: chain.Root}
		commitments[index].Terms = payword.Terms{
			Chain: grant.Chain, Length: grant.Length, Price: result.Tariff.Price, Fee: result.Tariff.Fee, Class: grant.Class,
			Payer: r.account, Payee: chain.Payee, KeyID: result.Tariff.KeyID,
		}
	}
	k.authenticator.DeriveSalts(commitments, k.saltSources[:len(grants)])
	k.authenticator.TagCommitments(commitments)
	payword.SignCommitments(k.key.SigningKey, commitments)
}
