package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/payword"
)

// survivorSet lists the chains from before the last restore that this shard may still credit.
//
// A payee's shard stores no terms, and trusts the tag of a redemption. After a restore, a valid tag no longer proves
// that the escrow exists: the open may be lost, and a discarded history may have given the same chain ID to other
// terms. The restore therefore copies a fingerprint of each surviving escrow from the payer's shard.
type survivorSet struct {
	// generation is the one that the restore started, or 0 if no restore has run at op.Version5.
	generation uint16
	// rows is sorted by compareSurvivors. Snapshots and leaders share it, so it is replaced, never modified.
	rows table[survivorRow]
}

type survivorRow struct {
	sequence               uint64
	payerShard, generation uint16
	fingerprint            uint32
}

func compareSurvivors(a, b *survivorRow) int {
	return cmp.Or(cmp.Compare(a.payerShard, b.payerShard), cmp.Compare(a.generation, b.generation), cmp.Compare(a.sequence, b.sequence))
}

// hashEscrowTerms covers all terms that the payer's shard stores. It needs no key, because only
// terms with a valid tag are compared with it.
func hashEscrowTerms(payer payword.AccountID, record *escrowRecord) uint32 {
	var buffer [24]byte
	input := append(buffer[:0], payer[:]...)
	input = binary.LittleEndian.AppendUint32(input, record.price)
	input = binary.LittleEndian.AppendUint16(input, record.length)
	input = append(input, uint8(record.class), record.payeeBucket)
	return uint32(xxh3.Hash(input))
}

// findRow returns the row of a chain, or nil.
func (s *survivorSet) findRow(payerShard, generation uint16, sequence uint64) *survivorRow {
	key := survivorRow{sequence: sequence, payerShard: payerShard, generation: generation}
	index, found := sort.Find(int(s.rows.rowCount), func(index int) int {
		return compareSurvivors(&key, s.rows.readRow(uint32(index)))
	})
	if !found {
		return nil
	}
	return s.rows.readRow(uint32(index))
}

// excludesChain reports whether a chain precedes the restore and has not survived it.
func (s *survivorSet) excludesChain(payerShard, generation uint16, sequence uint64) bool {
	return generation < s.generation && s.findRow(payerShard, generation, sequence) == nil
}

// ConflictsWithSurvivor reports whether terms have the ID of a chain that has survived a restore with other terms.
// An op.Claim has no payer and no length, so the leader must answer protocol.CodeChainLost itself. It takes no lock.
func (s *Shard) ConflictsWithSurvivor(terms *payword.Terms) bool {
	survivors := s.publishedSurvivors.Load()
	if survivors == nil || terms.Chain.Generation >= survivors.generation {
		return false
	}
	row := survivors.findRow(terms.Chain.PayerShard, terms.Chain.Generation, terms.Chain.Sequence)
	if row == nil {
		return false
	}
	// A record has payeeBucketCount instead of the payee's bucket if the counter of that bucket was full.
	for _, bucket := range [...]uint8{selectPayeeBucket(terms.Payee.Account), payeeBucketCount} {
		record := escrowRecord{price: terms.Price, length: terms.Length, class: terms.Class, payeeBucket: bucket}
		if hashEscrowTerms(terms.Payer, &record) == row.fingerprint {
			return false
		}
	}
	return true
}

// dropSealedSurvivors frees the rows once no epoch from before the restore awaits its seal.
func (s *Shard) dropSealedSurvivors() {
	if s.survivors.rows.rowCount == 0 {
		return
	}
	awaitsSeal := func(received receivedChains) bool {
		return received.generation < s.survivors.generation && len(received.epochs) > 0
	}
	for index := range s.counterparts {
		if slices.ContainsFunc(s.counterparts[index].received, awaitsSeal) {
			return
		}
	}
	s.survivors.rows = table[survivorRow]{}
	s.publishRestores()
}
