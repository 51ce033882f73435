package adminserver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (s *Server) newWriteHandler(route *admin.WriteRoute) handler {
	return func(request *http.Request, log *auditRecord) (any, *protocol.Error) {
		items, failure := route.DecodeItems(func(list any) *protocol.Error { return httpjson.ReadStrictBody(request, admin.MaxBodySize, list) })
		if failure = cmp.Or(failure, checkItems(items, admin.Write.Validate)); failure != nil {
			return nil, failure
		}
		writes, deriveAccountID := make([]pendingWrite, len(items)), payword.NewAccountIDDeriver(s.accountKey)
		for index, item := range items {
			write := &writes[index]
			write.subject = item.Subject()
			write.Operation, write.note = item.BuildOperation(deriveAccountID(write.subject))
			write.shard = s.routeRequest(&write.Request).shard
			if write.Operator = log.actor; write.note != (op.Note{}) {
				write.Note = codec.Append(nil, &write.note)
			}
		}
		logWrites(log, writes)
		identifyWrites(request, writes)
		results, failure := s.executeWrites(request.Context(), writes)
		if failure == nil {
			log.addAttributes("item_codes", countCodes(results))
		}
		return admin.ResultList[admin.Result]{Results: results}, failure
	}
}

// pendingWrite is one item of a bulk write.
type pendingWrite struct {
	op.Request
	note    op.Note
	subject string
	shard   uint16
}

// logWrites logs operations, which have account IDs and digests in place of names and free text.
func logWrites(log *auditRecord, writes []pendingWrite) {
	if len(writes) <= maxLoggedItems {
		operations := make([]json.RawMessage, len(writes))
		for index := range writes {
			operations[index] = describeOperation(writes[index].Operation)
		}
		log.recordStart("items", operations)
		return
	}
	digest := sha256.New()
	var buffer []byte
	for index := range writes {
		buffer = codec.Append(buffer[:0], writes[index].Operation)
		digest.Write(buffer)
	}
	log.recordStart("item_count", len(writes), "first", describeOperation(writes[0].Operation),
		"last", describeOperation(writes[len(writes)-1].Operation), "digest", hex.EncodeToString(digest.Sum(nil)))
}

// countCodes returns the number of results for the name of each code.
func countCodes(results []admin.Result) map[string]int {
	counts := map[string]int{}
	for _, result := range results {
		counts[result.Code.String()]++
	}
	return counts
}

func describeOperation(operation op.Operation) json.RawMessage {
	encoded, _ := json.Marshal(operation) // No field of a valid operation can fail to encode.
	return encoded
}

// executeWrites returns a final result for every write, or a retryable failure.
func (s *Server) executeWrites(ctx context.Context, writes []pendingWrite) ([]admin.Result, *protocol.Error) {
	results := make([]admin.Result, len(writes))
	if failure := s.checkAccountsExist(ctx, writes, results); failure != nil {
		return nil, failure
	}
	if failure := s.checkPaddedReferences(ctx, writes, results); failure != nil {
		return nil, failure
	}
	if failure := s.claimReferences(ctx, writes, results); failure != nil {
		return nil, failure
	}
	if failure := s.admitExactRepeats(ctx, writes, results); failure != nil {
		return nil, failure
	}
	accepted, indexes := make([]shardRequest, 0, len(writes)), make([]int, 0, len(writes))
	for index := range writes {
		if results[index].Code == protocol.CodeOK {
			accepted, indexes = append(accepted, s.routeRequest(&writes[index].Request)), append(indexes, index)
		}
	}
	replies, failure := s.executeWithQuota(ctx, accepted)
	if failure != nil {
		return nil, failure
	}
	for index, reply := range replies {
		var outcome op.Outcome
		if refusal := reply.Decode(&outcome); refusal != nil {
			results[indexes[index]].Code = refusal.Reason
		} else {
			results[indexes[index]] = admin.NewResult(&outcome)
		}
	}
	return results, nil
}

// checkAccountsExist sets the code of the writes that need an account that does not exist. Their
// references are then not claimed, and stay usable with a corrected name. No account is ever deleted.
func (s *Server) checkAccountsExist(ctx context.Context, writes []pendingWrite, results []admin.Result) *protocol.Error {
	var reads []shardRequest
	var indexes []int
	for index := range writes {
		if operation := writes[index].Operation; operation.Definition().NeedsAccount {
			read := &op.Request{Operation: &op.GetAccount{Account: *operation.RoutingKey()}}
			reads, indexes = append(reads, s.routeRequest(read)), append(indexes, index)
		}
	}
	replies, failure := s.executeRequests(ctx, reads)
	decisions := make([]decision, len(replies))
	for index := 0; failure == nil && index < len(replies); index++ {
		var state op.AccountState
		decisions[index] = decision{&writes[indexes[index]], &results[indexes[index]].Code}
		if failure = decodeAccountState(replies[index], &state); !state.Exists {
			*decisions[index].code = protocol.CodeNotFound
		}
	}
	if failure != nil {
		return failure
	}
	return s.storeDecisions(ctx, decisions...)
}

// checkPaddedReferences sets the code of the writes whose account has used their number with leading zeros.
// Release 0.2.0 claimed no canonical form for it, so this concerns only shards that have been upgraded.
func (s *Server) checkPaddedReferences(ctx context.Context, writes []pendingWrite, results []admin.Result) *protocol.Error {
	if !slices.ContainsFunc(writes, func(write pendingWrite) bool { return len(admin.ListPaddedForms(write.note.Reference)) > 0 }) {
		return nil
	}
	shards, failure := s.readShards(ctx, writes)
	if failure != nil {
		return failure
	}
	var checks []shardRequest
	var indexes []int
	for index := range writes {
		write := &writes[index]
		if _, isReferenced := write.Operation.(op.Referenced); isReferenced && results[index].Code == protocol.CodeOK && shards[write.shard].Amount > 0 {
			for _, form := range admin.ListPaddedForms(write.note.Reference) {
				check := &op.CheckUnusedReference{Account: *write.Operation.RoutingKey(), Reference: op.HashReference(form)}
				checks, indexes = append(checks, shardRequest{write.shard, &op.Request{Operation: check}}), append(indexes, index)
			}
		}
	}
	return s.executeChecks(ctx, checks, indexes, results)
}

// admitExactRepeats clears the conflict of each write whose account has used exactly its reference. The ledger answers
// such a write from its record, without an effect. Release 0.2.0 could store two spellings of one number.
func (s *Server) admitExactRepeats(ctx context.Context, writes []pendingWrite, results []admin.Result) *protocol.Error {
	var checks []shardRequest
	var indexes []int
	for index := range writes {
		if referenced, isReferenced := writes[index].Operation.(op.Referenced); isReferenced && results[index].Code == protocol.CodeConflict {
			check := &op.CheckUnusedReference{Account: *referenced.RoutingKey(), Reference: referenced.GetReference()}
			checks, indexes = append(checks, shardRequest{writes[index].shard, &op.Request{Operation: check}}), append(indexes, index)
		}
	}
	replies, failure := s.executeRequests(ctx, checks)
	for index, reply := range replies {
		if refusal := reply.Decode(new(op.Outcome)); refusal != nil && refusal.Reason == protocol.CodeConflict {
			results[indexes[index]].Code = protocol.CodeOK
		}
	}
	return failure
}

// executeChecks sets the code of results[indexes[i]] if checks[i] is refused.
func (s *Server) executeChecks(ctx context.Context, checks []shardRequest, indexes []int, results []admin.Result) *protocol.Error {
	replies, failure := s.executeRequests(ctx, checks)
	for index, reply := range replies {
		if refusal := reply.Decode(new(op.Outcome)); refusal != nil {
			results[indexes[index]].Code = refusal.Reason
		}
	}
	return failure
}

// claimReferences binds each reference to its account, on the reference's own
// shard, so that no reference serves two accounts. It sets the code of the writes
// whose claim is refused.
func (s *Server) claimReferences(ctx context.Context, writes []pendingWrite, results []admin.Result) *protocol.Error {
	claims, indexes := make([]shardRequest, 0, len(writes)), make([]int, 0, len(writes))
	for index := range writes {
		referenced, isReferenced := writes[index].Operation.(op.Referenced)
		if !isReferenced || results[index].Code != protocol.CodeOK {
			continue
		}
		addClaim := func(reference op.Reference, claimant payword.AccountID) {
			claim := &op.Request{Operation: &op.ClaimReference{Account: claimant, Reference: reference}}
			claims, indexes = append(claims, s.routeRequest(claim)), append(indexes, index)
		}
		addClaim(referenced.GetReference(), *referenced.RoutingKey())
		text := writes[index].note.Reference
		for _, form := range admin.ListCanonicalForms(text) {
			// The claimant is derived from the spelling, so the ledger refuses every other
			// spelling of a number, whichever comes first.
			if form != text {
				addClaim(op.HashReference(form), payword.AccountID(referenced.GetReference()))
			}
		}
	}
	return s.executeChecks(ctx, claims, indexes, results)
}
