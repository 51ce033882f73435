package ledger

import "github.com/novellastream/chunkpay/payword"

// FindPayer returns the payer of chain, if this shard holds it in escrow.
func (s *Shard) FindPayer(chain payword.ChainID) (payer payword.AccountID, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	issued := s.counterparts[chain.PayeeShard].findIssued(chain.Generation)
	if issued == nil || chain.Sequence < issued.sealed || chain.Sequence >= issued.next {
		return payer, false
	}
	position, found := issued.chains.findBlock(chain.Sequence / sequencesPerBlock)
	if !found {
		return payer, false
	}
	block := issued.chains.blocks[position].block
	index := block.findValue(chain.Sequence % sequencesPerBlock)
	if index < 0 || block.values[index] == issued.chains.tombstone || block.values[index].length == 0 {
		return payer, false
	}
	return s.accounts.readRow(block.values[index].payerIndex).key, true
}
