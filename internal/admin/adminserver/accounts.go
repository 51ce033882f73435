package adminserver

import (
	"cmp"
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/httpjson"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// checkItems checks a bulk request. One invalid item refuses all of them.
func checkItems[Item any](items []Item, validate func(Item) error) *protocol.Error {
	if len(items) > admin.MaxItemsPerRequest {
		return protocol.Errorf(protocol.CodeTooLarge, "request has %d items, maximum %d", len(items), admin.MaxItemsPerRequest)
	}
	for index, item := range items {
		if err := validate(item); err != nil {
			return protocol.Errorf(protocol.CodeInvalidArgument, "item %d: %v", index, err)
		}
	}
	return nil
}

func (s *Server) handleBalances(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	var subjects admin.ItemList[string]
	failure := httpjson.ReadStrictBody(request, admin.MaxBodySize, &subjects)
	if failure = cmp.Or(failure, checkItems(subjects.Items, admin.ValidateAccount)); failure != nil {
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
	return admin.ResultList[protocol.Balance]{Results: balances}, failure
}

// parseAccount returns the ID of the account in the path of request.
func (s *Server) parseAccount(request *http.Request) (payword.AccountID, *protocol.Error) {
	subject := request.PathValue("account")
	if err := admin.ValidateAccount(subject); err != nil {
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
	if failure != nil {
		return nil, failure
	}
	account := admin.Account{Account: request.PathValue("account"), ID: id, Shard: read.shard}
	failure = decodeAccountState(replies[0], &account.AccountState)
	return account, failure
}

// decodeAccountState decodes the reply to an op.GetAccount.
func decodeAccountState(reply protocol.RawMessage, state *op.AccountState) *protocol.Error {
	var outcome op.Outcome
	if failure := reply.Decode(&outcome); failure != nil {
		return failure
	}
	return protocol.ClassifyDecodeError(op.TypeOutcome, codec.Decode(outcome.Record, state))
}
