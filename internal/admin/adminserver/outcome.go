package adminserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// Any attempt of a call may arrive after the caller's next call. The ledger therefore stores the
// outcome of each write under an ID that all attempts share.

// clusterShard stores the outcomes of the writes that concern no account.
const clusterShard = 0

// checkCallID refuses a write whose late copy could not be told from a new call.
func checkCallID(request *http.Request) *protocol.Error {
	isOptional := slices.ContainsFunc(admin.WriteRoutes, func(route *admin.WriteRoute) bool { return route.IsCallIDOptional && route.Path == request.URL.Path })
	if isOptional || request.Header.Get(admin.HeaderCallID) != "" {
		return nil
	}
	return protocol.Errorf(protocol.CodeInvalidArgument, "%s %s needs the header %s: send a new random value, such as a UUID, with each call, and the same value with each attempt of that call",
		request.Method, request.URL.Path, admin.HeaderCallID)
}

// deriveWriteIDs returns equal IDs for the writes of two requests only if they have the same callID and operations.
func deriveWriteIDs(writes []pendingWrite, callID string) []op.WriteID {
	ids, digest := make([]op.WriteID, 0, len(writes)), sha256.Sum256([]byte(callID))
	var buffer []byte
	for group := range slices.Chunk(writes, op.WritesPerGroup) {
		c := codec.NewEncoder(append(buffer[:0], digest[:]...))
		for index := range group {
			op.Encode(&c, group[index].Operation)
		}
		buffer = c.Buffer()
		digest = sha256.Sum256(buffer)
		for index := range group {
			ids = append(ids, op.WriteID{Group: [16]byte(digest[:]), Index: uint8(index)})
		}
	}
	return ids
}

// identifyWrites sets the ID of each write, and its scope if request has no call ID.
// All equal requests without one thus share their refusals.
func identifyWrites(request *http.Request, writes []pendingWrite) {
	callID := request.Header.Get(admin.HeaderCallID)
	for index, id := range deriveWriteIDs(writes, cmp.Or(callID, rand.Text())) {
		writes[index].WriteID = id
	}
	if callID != "" {
		return
	}
	for index, id := range deriveWriteIDs(writes, "") {
		writes[index].WriteScope = op.WriteScope{Group: id.Group}
	}
}

// readShards returns the outcome of an op.GetEntryCount for each shard of writes.
func (s *Server) readShards(ctx context.Context, writes []pendingWrite) (map[uint16]op.Outcome, *protocol.Error) {
	var reads []shardRequest
	outcomes := map[uint16]op.Outcome{}
	for index := range writes {
		shard := writes[index].shard
		if _, found := outcomes[shard]; !found {
			outcomes[shard], reads = op.Outcome{}, append(reads, shardRequest{shard, &op.Request{Operation: &op.GetEntryCount{}}})
		}
	}
	replies, failure := s.executeRequests(ctx, reads)
	for index, reply := range replies {
		var outcome op.Outcome
		if refusal := reply.Decode(&outcome); refusal != nil {
			return nil, refusal
		}
		outcomes[reads[index].shard] = outcome
	}
	return outcomes, failure
}

// decision is the result of a check of write outside the ledger.
type decision struct {
	write *pendingWrite
	code  *protocol.Code
}

// storeDecisions stores each code, or replaces it with the one that another copy of its write has stored.
func (s *Server) storeDecisions(ctx context.Context, decisions ...decision) *protocol.Error {
	requests := make([]shardRequest, len(decisions))
	for index, next := range decisions {
		requests[index] = shardRequest{next.write.shard, &op.Request{
			Operation: &op.DecideWrite{Code: *next.code}, WriteID: next.write.WriteID,
		}}
	}
	replies, failure := s.executeRequests(ctx, requests)
	for index, reply := range replies {
		if refusal := reply.Decode(new(op.Outcome)); refusal == nil {
			*decisions[index].code = protocol.CodeOK
		} else {
			*decisions[index].code = refusal.Reason
		}
	}
	return failure
}

// decideCall stores refusal, which is nil or final, as the outcome of write. It returns the stored outcome.
func (s *Server) decideCall(ctx context.Context, write *pendingWrite, refusal *protocol.Error) *protocol.Error {
	var code protocol.Code
	if refusal != nil {
		code = refusal.Reason
	}
	switch failure := s.storeDecisions(ctx, decision{write, &code}); {
	case failure != nil || code == protocol.CodeOK:
		return failure
	case refusal != nil && refusal.Reason == code:
		return refusal
	}
	return newStoredRefusal(code)
}

func newStoredRefusal(code protocol.Code) *protocol.Error {
	return protocol.Errorf(code, "another attempt of this call was refused; a new call needs a new %s", admin.HeaderCallID)
}

func hashCall(request *http.Request, body any) [sha256.Size]byte {
	encoded, _ := json.Marshal([]any{request.Header.Get(admin.HeaderCallID), request.Method, request.URL.Path, body}) // The body was decoded from JSON.
	return sha256.Sum256(encoded)
}

// identifyCall returns the write, without an operation, whose outcome in shard is that of the call.
func identifyCall(request *http.Request, body any, shard uint16) pendingWrite {
	digest := hashCall(request, body)
	return pendingWrite{shard: shard, Request: op.Request{WriteID: op.WriteID{Group: [16]byte(digest[:])}}}
}

// changeClusterOnce runs change, whose arguments are the path of request and body, unless another
// attempt of the call has ended.
func (s *Server) changeClusterOnce(request *http.Request, body any, change func() *protocol.Error) *protocol.Error {
	ctx, write := request.Context(), identifyCall(request, body, clusterShard)
	replies, failure := s.executeRequests(ctx, []shardRequest{{write.shard, &op.Request{Operation: &op.GetWriteOutcome{ID: write.WriteID}}}})
	if failure != nil {
		return failure
	}
	var outcome op.Outcome
	if refusal := replies[0].Decode(&outcome); refusal != nil {
		return newStoredRefusal(refusal.Reason)
	} else if outcome.Duplicate {
		return nil
	}
	if failure = change(); failure != nil && failure.Reason.Retryable() {
		return failure
	}
	stored := s.decideCall(ctx, &write, failure)
	if failure == nil && stored != nil && !stored.Reason.Retryable() {
		return nil // A concurrent attempt was refused, but this one has had its effect.
	}
	return stored
}
