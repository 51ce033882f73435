package hub

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/novellastream/chunkpay/protocol"
)

// maxCachedGenerators limits the memory of a generatorCache. A miss costs about as much as a signature.
const maxCachedGenerators = 4096

func (t *ticketIssuer) handleIssueTitleTicket(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.IssueTitleTicket
	if refusal := cmp.Or(message.Decode(&request), protocol.ValidateTitle(request.Title)); refusal != nil {
		return refusal
	}
	if request.Title == "" {
		return protocol.Errorf(protocol.CodeInvalidArgument, "the request for a ticket has an empty title")
	}
	return t.issueTicket(ticketRequest{IssueTitleTicket: request, viewer: v, id: message.RequestID()})
}

// resolveTitle returns the title and the class of the ticket that r asks for, and refuses a title that the viewer may not have.
func (r *ticketRequest) resolveTitle() (title string, isPremium bool, refusal *protocol.Error) {
	v := r.viewer
	if r.Title == "" {
		return v.membership.Announce.Title, v.membership.Announce.Premium, v.checkMembership()
	}
	return r.Title, r.Premium, v.checkTitleAccess(r.Title)
}

// generatorCache holds the generators of recent titles. All gateways derive the same ones.
type generatorCache map[protocol.TitleDigest]protocol.TitleGenerator

func (c *generatorCache) getGenerator(ticketKey ed25519.PrivateKey, title protocol.TitleDigest) protocol.TitleGenerator {
	if generator, isCached := (*c)[title]; isCached {
		return generator
	}
	if *c == nil || len(*c) == maxCachedGenerators {
		*c = make(generatorCache)
	}
	mac := hmac.New(sha256.New, ticketKey.Seed())
	mac.Write([]byte("chunkpay title generator 1"))
	mac.Write(title[:])
	logarithm, _ := ecdh.X25519().NewPrivateKey(mac.Sum(nil)) // Any 32 bytes are a valid key.
	(*c)[title] = protocol.TitleGenerator(logarithm.PublicKey().Bytes())
	return (*c)[title]
}
