package verify

// maxUnacceptedTokens is the number of tokens that a payer can have revealed
// beyond those that its payee accepted: the payee's largest unpaid window.
const maxUnacceptedTokens = 4

// AllowRemoteParties permits chains that have only one end in the Book, which
// weakens two bounds. A payer's outflow has no lower bound for such chains. A
// payee's earnings are bounded by the tokens that it accepted rather than by those
// revealed. The caller passes RecordOpened every commitment that a payee accepts.
func (b *Book) AllowRemoteParties() { b.hasRemoteParties = true }

// boundRemotePaymentsLocked sets the highest token that each remote payer can have revealed.
func (b *Book) boundRemotePaymentsLocked() {
	for index := range uint32(len(b.chainIndexes)) {
		if earning := b.getChainLocked(index); b.hasRemoteParties && earning.payer == noAccount {
			earning.sentIndex = min(earning.acceptedIndex+maxUnacceptedTokens, earning.length)
		}
	}
}
