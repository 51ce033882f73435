package adminserver

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/codec"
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

func (s *Server) handleBalances(request *http.Request, record *auditRecord) (any, *protocol.Error) {
	var subjects admin.ItemList[string]
	failure := httpjson.ReadStrictBody(request, admin.MaxBodySize, &subjects)
	if failure != nil {
		return nil, failure
	}
	format, accounts := request.URL.Query().Get("format"), []payword.AccountID{}
	if failure := checkItems(subjects.Items, func(text string) error {
		_, account, err := s.decodeAccount(text, format)
		accounts = append(accounts, account)
		return err
	}); failure != nil {
		return nil, failure
	}
	requests := make([]router.Request, len(accounts))
	for index, account := range accounts {
		requests[index] = router.Request{Shard: account.Shard(s.options.Cluster.ShardCount), Account: account, Message: &protocol.GetBalance{}}
	}
	record.addAccounts(accounts)
	replies, failure := s.callUntilFinal(request.Context(), requests)
	balances := make([]protocol.Balance, len(replies))
	for index := 0; failure == nil && index < len(replies); index++ {
		failure = replies[index].Decode(&balances[index])
	}
	return admin.ResultList[protocol.Balance]{Results: balances}, failure
}

// keepAccountEscaped makes the mux match an account's path in its escaped form. The mux
// would otherwise decode the name %2F, and take it for a trailing slash.
func keepAccountEscaped(address *url.URL) {
	if strings.HasPrefix(address.Path, admin.PathAccounts) {
		address.Path, address.RawPath = cmp.Or(address.RawPath, address.EscapedPath()), ""
	}
}

// parseAccount returns the ID of the account in the path of request.
func (s *Server) parseAccount(request *http.Request) (payword.AccountID, *protocol.Error) {
	_, id, failure := s.parseNamedAccount(request)
	return id, failure
}

// parseNamedAccount also returns the name of the account, unless the path has its ID.
func (s *Server) parseNamedAccount(request *http.Request) (name string, id payword.AccountID, failure *protocol.Error) {
	text, err := url.PathUnescape(request.PathValue("account"))
	if err == nil {
		name, id, err = s.decodeAccount(text, request.URL.Query().Get("format"))
	}
	if err != nil {
		return "", id, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	return name, id, nil
}

// decodeAccount returns the account that text names in format, and its name unless text is an ID.
func (s *Server) decodeAccount(text, format string) (name string, id payword.AccountID, err error) {
	switch format {
	case "", "name":
		name = text
	case "hex":
		var decoded []byte
		decoded, err = hex.DecodeString(text)
		name = string(decoded)
	case "id":
		err = id.UnmarshalText([]byte(text))
		return "", id, err
	default:
		err = fmt.Errorf("format is %.80q, expected name, hex or id", format)
	}
	if err := cmp.Or(err, admin.ValidateAccount(name)); err != nil {
		return "", id, err
	}
	return name, payword.DeriveAccountID(s.accountKey, name), nil
}

func (s *Server) handleAccount(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	name, id, failure := s.parseNamedAccount(request)
	if failure != nil {
		return nil, failure
	}
	read := s.routeRequest(&op.Request{Operation: &op.GetAccount{Account: id}})
	replies, failure := s.executeRequests(request.Context(), []shardRequest{read})
	if failure != nil {
		return nil, failure
	}
	account := admin.Account{Account: name, ID: id, Shard: read.shard}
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
