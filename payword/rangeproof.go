package payword

import "crypto/sha256"

// The commitments of one open are consecutive leaves of a Merkle tree, so their proofs repeat
// each other, and most of their nodes follow from the commitments themselves. A message therefore
// holds only the boundary of such a range, and its receiver computes the other nodes.

// Follows reports whether m is the leaf after previous, under the same signature.
func (m *Commitment) Follows(previous *Commitment) bool {
	return m.Signature == previous.Signature && len(m.Proof) == len(previous.Proof) && int(m.LeafIndex) == int(previous.LeafIndex)+1
}

// VisitBoundary calls visit for each node that the range of commitments from first to last does not
// determine. From the leaves upwards, those are the left siblings of first and the right siblings of last.
// Both proofs must have the same length.
func VisitBoundary(first, last *Commitment, visit func(node *Digest)) {
	for level := range first.Proof {
		if first.LeafIndex>>level&1 == 1 {
			visit(&first.Proof[level])
		}
		if last.LeafIndex>>level&1 == 0 {
			visit(&last.Proof[level])
		}
	}
}

// CompleteProofs computes every node in the proofs of commitments from their leaves and the nodes of
// VisitBoundary. Each commitment must follow the one before. It does not verify the signature.
func CompleteProofs(commitments []*Commitment) {
	first, last := commitments[0], commitments[len(commitments)-1]
	nodes := make([]Digest, len(commitments))
	for index, commitment := range commitments {
		nodes[index] = sha256.Sum256(commitment.appendLeaf(make([]byte, 0, leafSize)))
	}
	for level := range first.Proof {
		if first.LeafIndex>>level&1 == 1 {
			nodes = append([]Digest{first.Proof[level]}, nodes...)
		}
		if last.LeafIndex>>level&1 == 0 {
			nodes = append(nodes, last.Proof[level])
		}
		firstIndex := first.LeafIndex >> level &^ 1
		for _, commitment := range commitments {
			commitment.Proof[level] = nodes[(commitment.LeafIndex>>level^1)-firstIndex]
		}
		for parent := range len(nodes) / 2 {
			nodes[parent] = sha256.Sum256(appendNode(make([]byte, 0, nodeSize), &nodes[2*parent], &nodes[2*parent+1]))
		}
		nodes = nodes[:len(nodes)/2]
	}
}
