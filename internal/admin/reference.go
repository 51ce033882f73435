package admin

import (
	"regexp"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/router"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
)

var paddedNumber = regexp.MustCompile(`^0*(\d+)(\.0+)?$`)

// NormalizeReference returns what a spreadsheet saves for a reference that is a
// whole number, such as "123" for "000123" and "123.0". It returns any other
// reference unchanged.
func NormalizeReference(reference string) string {
	if reference == "" || reference[0] != '0' && reference[len(reference)-1] != '0' {
		return reference
	}
	if match := paddedNumber.FindStringSubmatch(reference); match != nil {
		return match[1]
	}
	return reference
}

// buildNumberClaim returns, for a deposit whose reference is not normalized, the
// claim of the normalized reference. The claimant is derived from the spelling, so
// the ledger refuses every other spelling of the number as a conflict, whichever
// comes first. Deposits stay keyed by their exact reference, as stored ones are.
func (s *Server) buildNumberClaim(item any) (claim router.Request, exists bool) {
	deposit, isDeposit := item.(Deposit)
	normalized := NormalizeReference(deposit.Reference)
	if !isDeposit || normalized == deposit.Reference {
		return claim, false
	}
	spelling := ledger.HashReference(deposit.Reference)
	return s.buildClaim(ledger.HashReference(normalized), payword.AccountID(spelling)), true
}

func (s *Server) buildClaim(reference ledger.Reference, claimant payword.AccountID) router.Request {
	return router.Request{
		Shard: reference.Shard(s.options.Cluster.ShardCount), Account: claimant,
		Message: &wire.Command{Kind: wire.CommandClaimReference, Reference: reference},
	}
}
