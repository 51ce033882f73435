package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/httpjson"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxLoggedItems is the largest write whose items are logged one by one.
const maxLoggedItems = 16

// checkItems checks a bulk request. One invalid item refuses all of them.
func checkItems[Item any](items []Item, validate func(Item) error) *protocol.Error {
	if len(items) > MaxItemsPerRequest {
		return protocol.Errorf(protocol.CodeTooLarge, "request has %d items, maximum %d", len(items), MaxItemsPerRequest)
	}
	for index, item := range items {
		if err := validate(item); err != nil {
			return protocol.Errorf(protocol.CodeInvalidArgument, "item %d: %v", index, err)
		}
	}
	return nil
}

func (s *Server) newWriteHandler(route *WriteRoute) handler {
	return func(request *http.Request, log *writeLog) (any, *protocol.Error) {
		items, failure := route.DecodeItems(func(list any) *protocol.Error { return httpjson.ReadStrictBody(request, maxBodySize, list) })
		if failure = cmp.Or(failure, checkItems(items, Write.Validate)); failure != nil {
			return nil, failure
		}
		writes := make([]pendingWrite, len(items))
		for index, item := range items {
			write := &writes[index]
			write.Operation, write.note = item.BuildOperation(payword.DeriveAccountID(s.accountKey, item.Subject()))
			if write.Operator = log.actor; write.note != (op.Note{}) {
				write.Note = codec.Append(nil, &write.note)
			}
		}
		logWrites(log, writes)
		results, failure := s.executeWrites(request.Context(), writes)
		return ResultList[Result]{results}, failure
	}
}

// pendingWrite is one item of a bulk write.
type pendingWrite struct {
	op.Request
	note op.Note
}

// logWrites logs operations, which have account IDs and digests in place of names and free text.
func logWrites(log *writeLog, writes []pendingWrite) {
	if len(writes) <= maxLoggedItems {
		operations := make([]string, len(writes))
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

func describeOperation(operation op.Operation) string {
	encoded, _ := json.Marshal(operation) // No field of a valid operation can fail to encode.
	return string(encoded)
}

// executeWrites returns a final result for every write, or a retryable failure.
func (s *Server) executeWrites(ctx context.Context, writes []pendingWrite) ([]Result, *protocol.Error) {
	results := make([]Result, len(writes))
	if failure := s.claimReferences(ctx, writes, results); failure != nil {
		return nil, failure
	}
	var accepted []shardRequest
	var indexes []int
	for index := range writes {
		if results[index].Code == protocol.CodeOK {
			accepted, indexes = append(accepted, s.routeRequest(&writes[index].Request)), append(indexes, index)
		}
	}
	replies, failure := s.executeRequests(ctx, accepted)
	if failure != nil {
		return nil, failure
	}
	for index, reply := range replies {
		var outcome op.Outcome
		if refusal := reply.Decode(&outcome); refusal != nil {
			results[indexes[index]].Code = refusal.Reason
		} else {
			results[indexes[index]] = NewResult(&outcome)
		}
	}
	return results, nil
}

// claimReferences binds each reference to its account, on the reference's own
// shard, so that no reference serves two accounts. It sets the code of the writes
// whose claim is refused.
func (s *Server) claimReferences(ctx context.Context, writes []pendingWrite, results []Result) *protocol.Error {
	var claims []shardRequest
	var indexes []int
	for index := range writes {
		referenced, isReferenced := writes[index].Operation.(op.Referenced)
		if !isReferenced {
			continue
		}
		addClaim := func(reference op.Reference, claimant payword.AccountID) {
			claim := &op.Request{Operation: &op.ClaimReference{Account: claimant, Reference: reference}}
			claims, indexes = append(claims, s.routeRequest(claim)), append(indexes, index)
		}
		addClaim(referenced.GetReference(), *referenced.RoutingKey())
		// A number is also claimed in its normalized form. The claimant is derived from the
		// spelling, so the ledger refuses every other spelling, whichever comes first.
		if text := writes[index].note.Reference; NormalizeReference(text) != text {
			addClaim(op.HashReference(NormalizeReference(text)), payword.AccountID(referenced.GetReference()))
		}
	}
	replies, failure := s.executeRequests(ctx, claims)
	for index, reply := range replies {
		if refusal := reply.Decode(new(op.Outcome)); refusal != nil {
			results[indexes[index]].Code = refusal.Reason
		}
	}
	return failure
}

func (s *Server) handleBalances(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	var subjects ItemList[string]
	failure := httpjson.ReadStrictBody(request, maxBodySize, &subjects)
	if failure = cmp.Or(failure, checkItems(subjects.Items, ValidateAccount)); failure != nil {
		return nil, failure
	}
	requests := make([]router.Request, len(subjects.Items))
	for index, subject := range subjects.Items {
		account := payword.DeriveAccountID(s.accountKey, subject)
		requests[index] = router.Request{Shard: account.Shard(s.options.Cluster.ShardCount), Account: account, Message: &protocol.GetBalance{}}
	}
	replies, failure := s.callUntilFinal(request.Context(), requests)
	balances := make([]protocol.Balance, len(replies))
	for index := 0; failure == nil && index < len(replies); index++ {
		failure = replies[index].Decode(&balances[index])
	}
	return ResultList[protocol.Balance]{balances}, failure
}

// parseAccount returns the ID of the account in the path of request.
func (s *Server) parseAccount(request *http.Request) (payword.AccountID, *protocol.Error) {
	subject := request.PathValue("account")
	if err := ValidateAccount(subject); err != nil {
		return payword.AccountID{}, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	return payword.DeriveAccountID(s.accountKey, subject), nil
}

func (s *Server) handleAccount(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	id, failure := s.parseAccount(request)
	if failure != nil {
		return nil, failure
	}
	read := s.routeRequest(&op.Request{Operation: &op.GetAccount{Account: id}})
	replies, failure := s.executeRequests(request.Context(), []shardRequest{read})
	var outcome op.Outcome
	if failure == nil {
		failure = replies[0].Decode(&outcome)
	}
	if failure != nil {
		return nil, failure
	}
	account := Account{Account: request.PathValue("account"), ID: id, Shard: read.shard}
	failure = protocol.ClassifyDecodeError(op.TypeOutcome, codec.Decode(outcome.Record, &account.AccountState))
	return account, failure
}
