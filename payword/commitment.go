package payword

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"math/bits"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/multisha"
)

const (
	// maxProofLength is the depth of the largest Merkle tree under one signature.
	maxProofLength = 7
	// CommitmentsPerSignature is the most that SignCommitments covers with one signature.
	CommitmentsPerSignature = 1 << maxProofLength

	leafPrefix, nodePrefix = 0, 1
	commitmentDomain       = "chunkpay commitment 1"
)

// Digest is a node of a Merkle tree.
type Digest [sha256.Size]byte

// MarshalText encodes the digest in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (d *Digest) UnmarshalText(text []byte) error { return decodeHex("digest", d[:], text) }

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// MarshalText encodes the signature in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText decodes 128 hexadecimal digits.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }

// Commitment is the broker's signed statement that a chain is fully escrowed.
// One signature covers the Merkle root of a batch of commitments.
type Commitment struct {
	Terms Terms `json:"terms"`
	// Anchor holds the root of the chain, at index 0.
	Anchor Anchor `json:"anchor"`
	// LeafIndex is the position of the commitment in its batch.
	LeafIndex uint8 `json:"leaf_index"`
	// Proof lists the sibling nodes from the leaf upwards.
	Proof     []Digest  `json:"proof"`
	Signature Signature `json:"signature"`
}

// Transcode implements the binary encoding.
func (m *Commitment) Transcode(c *codec.Codec) {
	m.Terms.Transcode(c)
	m.Anchor.Transcode(c)
	c.Uint8(&m.LeafIndex)
	if c.Decoding() && m.Proof == nil {
		m.Proof = []Digest{} // In JSON, an empty proof is a list and not null.
	}
	f := c.Fields(len(codec.List(c, "proof", &m.Proof, maxProofLength))*len(Digest{}) + len(m.Signature))
	for index := range m.Proof {
		f = f.Array32((*[32]byte)(&m.Proof[index]))
	}
	f.Array32((*[32]byte)(m.Signature[:32])).Array32((*[32]byte)(m.Signature[32:])).End()
}

// MarshalBinary returns the encoding that peers exchange.
func (m *Commitment) MarshalBinary() ([]byte, error) { return codec.Append(nil, m), nil }

// UnmarshalBinary decodes the result of MarshalBinary.
func (m *Commitment) UnmarshalBinary(data []byte) error { return codec.Decode(data, m) }

// Verify checks the signature against the public key that Terms.KeyID names.
// The payee must also check the handle, class, price and fee in Terms.
func (m *Commitment) Verify(publicKey ed25519.PublicKey) error {
	if len(publicKey) != ed25519.PublicKeySize || len(m.Proof) > maxProofLength || m.LeafIndex>>len(m.Proof) != 0 {
		return ErrBadSignature
	}
	node := Digest(sha256.Sum256(m.appendLeaf(make([]byte, 0, leafSize))))
	for level := range m.Proof {
		if m.LeafIndex>>level&1 == 0 {
			node = sha256.Sum256(appendNode(make([]byte, 0, nodeSize), &node, &m.Proof[level]))
		} else {
			node = sha256.Sum256(appendNode(make([]byte, 0, nodeSize), &m.Proof[level], &node))
		}
	}
	if !(signedRoot{[ed25519.PublicKeySize]byte(publicKey), node, m.Signature}).isValid() {
		return ErrBadSignature
	}
	return nil
}

// SignCommitments sets LeafIndex, Proof and Signature of each commitment, with
// one signature for every CommitmentsPerSignature of them. It reuses the capacity of Proof.
func SignCommitments(privateKey ed25519.PrivateKey, commitments []Commitment) {
	inputs := hashInputPool.Get().(*multisha.Batch)
	defer hashInputPool.Put(inputs)
	for batch := range slices.Chunk(commitments, CommitmentsPerSignature) {
		signBatch(privateKey, batch, inputs)
	}
}

var hashInputPool = sync.Pool{New: func() any { return new(multisha.Batch) }}

func signBatch(privateKey ed25519.PrivateKey, batch []Commitment, inputs *multisha.Batch) {
	depth := bits.Len(uint(len(batch) - 1))
	inputs.Reset(len(batch), leafSize)
	for index := range batch {
		batch[index].appendLeaf(inputs.Message(index)[:0])
		batch[index].LeafIndex = uint8(index)
		batch[index].Proof = slices.Grow(batch[index].Proof[:0], maxProofLength)[:depth]
	}
	var storage [1 << maxProofLength]multisha.Digest
	nodes := append(storage[:0], inputs.Sum()...)
	for level := range depth {
		if len(nodes)%2 == 1 {
			// The zero digest has no known preimage, so it proves no commitment.
			nodes = append(nodes, Digest{})
		}
		for index := range batch {
			batch[index].Proof[level] = nodes[index>>level^1]
		}
		inputs.Reset(len(nodes)/2, nodeSize)
		for parent := range len(nodes) / 2 {
			appendNode(inputs.Message(parent)[:0], (*Digest)(&nodes[2*parent]), (*Digest)(&nodes[2*parent+1]))
		}
		nodes = append(nodes[:0], inputs.Sum()...)
	}
	signature := Signature(ed25519.Sign(privateKey, append([]byte(commitmentDomain), nodes[0][:]...)))
	for index := range batch {
		batch[index].Signature = signature
	}
}

const nodeSize = 1 + 2*sha256.Size

var leafSize = len(new(Commitment).appendLeaf(nil))

// appendLeaf appends the input of the commitment's leaf hash.
func (m *Commitment) appendLeaf(output []byte) []byte {
	c := codec.NewEncoder(append(output, leafPrefix))
	m.Terms.Transcode(&c)
	m.Anchor.Transcode(&c)
	return c.Buffer()
}

// appendNode appends the input of the hash of an inner node.
func appendNode(output []byte, left, right *Digest) []byte {
	return append(append(append(output, nodePrefix), left[:]...), right[:]...)
}
