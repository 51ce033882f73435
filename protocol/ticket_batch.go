package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/bits"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// MaxTicketsPerSignature is the limit on the tickets of SignTickets.
	MaxTicketsPerSignature = 1 << maxTicketDepth
	maxTicketDepth         = 3

	ticketDomain     = "chunkpay peer ticket 1"
	ticketNodeDomain = "chunkpay ticket node 1"
)

// ticketProof is the path from a Ticket to the signed root of a Merkle tree. A ticket that is
// signed alone is its own root. The proof holds an array, so that tickets are comparable.
type ticketProof struct {
	depth, leafIndex uint8
	siblings         [maxTicketDepth][sha256.Size]byte
}

// hasLocalityFlag marks a ticket that encodes its Locality.
const hasLocalityFlag = 1 << 7

// transcodeFlags encodes Premium in bit 0, the depth in bits 1 and 2, the leaf index above, and hasLocalityFlag.
func (t *Ticket) transcodeFlags(c *codec.Codec) (hasLocality bool) {
	flags := t.proof.leafIndex<<3 | t.proof.depth<<1
	if t.Premium {
		flags |= 1
	}
	if t.Locality != (TicketLocality{}) {
		flags |= hasLocalityFlag
	}
	c.Uint8(&flags)
	hasLocality = flags&hasLocalityFlag != 0
	if !c.Decoding() {
		return hasLocality
	}
	flags &^= hasLocalityFlag
	t.Locality = TicketLocality{}
	t.Premium, t.proof = flags&1 != 0, ticketProof{depth: flags >> 1 & 3, leafIndex: flags >> 3}
	if t.proof.leafIndex>>t.proof.depth != 0 {
		c.Fail(fmt.Errorf("%w: ticket has leaf index %d at depth %d", codec.ErrInvalid, t.proof.leafIndex, t.proof.depth))
	}
	return hasLocality
}

// encodeLeaf returns the ticket without its proof and signature.
func (t *Ticket) encodeLeaf() []byte {
	leaf := *t
	leaf.proof = ticketProof{}
	message := codec.Append(append(make([]byte, 0, 192), ticketDomain...), &leaf)
	return message[:len(message)-len(t.Signature)]
}

func encodeTicketNode(children [2][sha256.Size]byte) []byte {
	return append(append([]byte(ticketNodeDomain), children[0][:]...), children[1][:]...)
}

// encodeRoot returns what Signature covers.
func (t *Ticket) encodeRoot() []byte {
	node := t.encodeLeaf()
	for level, sibling := range t.proof.siblings[:t.proof.depth] {
		children := [2][sha256.Size]byte{sibling, sibling}
		children[t.proof.leafIndex>>level&1] = sha256.Sum256(node)
		node = encodeTicketNode(children)
	}
	return node
}

// SignTickets covers 1 to MaxTicketsPerSignature tickets with one signature.
func SignTickets(privateKey ed25519.PrivateKey, tickets ...*Ticket) {
	// The zero digest of an unused leaf has no known preimage.
	var nodes [MaxTicketsPerSignature][sha256.Size]byte
	depth := bits.Len(uint(len(tickets) - 1))
	for index, ticket := range tickets {
		nodes[index], ticket.proof = sha256.Sum256(ticket.encodeLeaf()), ticketProof{depth: uint8(depth), leafIndex: uint8(index)}
	}
	for level := range depth {
		for index, ticket := range tickets {
			ticket.proof.siblings[level] = nodes[index>>level^1]
		}
		for parent := range 1 << (depth - level - 1) {
			nodes[parent] = sha256.Sum256(encodeTicketNode([2][sha256.Size]byte(nodes[2*parent:])))
		}
	}
	signature := payword.Signature(ed25519.Sign(privateKey, tickets[0].encodeRoot()))
	for _, ticket := range tickets {
		ticket.Signature = signature
	}
}
