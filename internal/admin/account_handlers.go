package admin

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"

	"github.com/novellastream/chunkpay/internal/auth"
	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/httpjson"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/router"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxLoggedItems is the largest write whose items are logged one by one.
const maxLoggedItems = 16

// write is an item of a bulk write.
type write interface {
	// Validate returns an error that names the field out of range.
	Validate() error
	buildCommand() (subject string, command wire.Command)
}

func validateReference(reference string) error {
	if reference == "" || len(reference) > MaxReferenceLength {
		return fmt.Errorf("reference has %d bytes, expected 1 to %d", len(reference), MaxReferenceLength)
	}
	return nil
}

func validateAmount(amount, minimum int64) error {
	if amount < minimum || amount > ledger.MaxAmount {
		return fmt.Errorf("amount %d is not between %d and %d", amount, minimum, int64(ledger.MaxAmount))
	}
	return nil
}

// Validate returns an error that names each field out of range.
func (d Deposit) Validate() error {
	var classErr error
	if !d.Class.Valid() {
		classErr = errors.New("class is missing")
	} else if d.Disputable && d.Class == payword.Promo {
		classErr = errors.New("a promo deposit cannot be disputable")
	}
	return errors.Join(auth.ValidateSubject(d.Account), validateAmount(d.Amount, 1), classErr, validateReference(d.Reference))
}

func (d Deposit) buildCommand() (string, wire.Command) {
	return d.Account, wire.Command{
		Kind: wire.CommandDeposit, Reference: ledger.HashReference(d.Reference), Amount: d.Amount, Class: uint8(d.Class), Flag: d.Disputable,
	}
}

// Validate returns an error that names each field out of range.
func (b BillAmount) Validate() error {
	return errors.Join(auth.ValidateSubject(b.Account), validateAmount(b.Amount, 0))
}

func (b BillAmount) buildCommand() (string, wire.Command) {
	return b.Account, wire.Command{Kind: wire.CommandSetBillAmount, Amount: b.Amount, Number: uint64(b.Period), Payload: []byte(b.Account)}
}

// Validate returns an error that names each field out of range.
func (c Chargeback) Validate() error {
	return errors.Join(auth.ValidateSubject(c.Account), validateReference(c.Reference))
}

func (c Chargeback) buildCommand() (string, wire.Command) {
	return c.Account, wire.Command{Kind: wire.CommandChargeBack, Reference: ledger.HashReference(c.Reference)}
}

// Validate returns an error if the account is out of range.
func (f Freeze) Validate() error { return auth.ValidateSubject(f.Account) }

func (f Freeze) buildCommand() (string, wire.Command) {
	return f.Account, wire.Command{Kind: wire.CommandSetFrozen, Flag: f.Frozen}
}

// readItems reads a bulk request. One invalid item refuses all of them.
func readItems[Item any](request *http.Request, validate func(Item) error) ([]Item, *protocol.Error) {
	var list itemList[Item]
	if failure := httpjson.ReadBody(request, maxBodySize, &list); failure != nil {
		return nil, failure
	}
	if len(list.Items) > MaxItemsPerRequest {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "request has %d items, maximum %d", len(list.Items), MaxItemsPerRequest)
	}
	for index, item := range list.Items {
		if err := validate(item); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalidArgument, "item %d: %v", index, err)
		}
	}
	return list.Items, nil
}

func (s *Server) buildRequest(subject string, message protocol.Message) router.Request {
	account := payword.DeriveAccountID(s.accountKey, subject)
	return router.Request{Shard: account.Shard(s.options.Cluster.ShardCount), Account: account, Message: message}
}

func newWriteHandler[Item write](s *Server) handler {
	return func(request *http.Request, log *writeLog) (any, *protocol.Error) {
		items, failure := readItems(request, Item.Validate)
		if failure != nil {
			return nil, failure
		}
		commands, requests := make([]wire.Command, len(items)), make([]router.Request, len(items))
		numberClaims := map[int]router.Request{}
		for index, item := range items {
			if claim, exists := s.buildNumberClaim(item); exists {
				numberClaims[index] = claim
			}
			var subject string
			subject, commands[index] = item.buildCommand()
			requests[index] = s.buildRequest(subject, &commands[index])
		}
		if len(items) <= maxLoggedItems {
			log.recordStart("items", items)
		} else {
			log.recordStart("item_count", len(items), "first", items[0], "last", items[len(items)-1], "digest", hashRequests(requests))
		}
		results, failure := s.executeWrites(request.Context(), requests, numberClaims)
		return resultList[Result]{results}, failure
	}
}

// hashRequests identifies the content of a bulk write in the log.
func hashRequests(requests []router.Request) string {
	digest := sha256.New()
	var buffer []byte
	for _, request := range requests {
		buffer = codec.Append(append(buffer[:0], request.Account[:]...), request.Message)
		digest.Write(buffer)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// executeWrites returns a final result for every request, or a retryable failure.
func (s *Server) executeWrites(ctx context.Context, requests []router.Request, numberClaims map[int]router.Request) ([]Result, *protocol.Error) {
	results := make([]Result, len(requests))
	if failure := s.claimReferences(ctx, requests, numberClaims, results); failure != nil {
		return nil, failure
	}
	var accepted []router.Request
	var positions []int
	for index, request := range requests {
		if results[index].Code == protocol.CodeOK {
			accepted, positions = append(accepted, request), append(positions, index)
		}
	}
	replies, failure := s.callUntilFinal(ctx, accepted)
	if failure != nil {
		return nil, protocol.Errorf(protocol.CodeUnknown, "some items may have been applied; repeat the request: %s", failure.Message)
	}
	for index, reply := range replies {
		var outcome wire.Outcome
		if refusal := reply.Decode(&outcome); refusal != nil {
			results[positions[index]].Code = refusal.Reason
		} else {
			results[positions[index]] = Result{Amount: outcome.Amount, Duplicate: outcome.Duplicate}
		}
	}
	return results, nil
}

// claimReferences binds the reference of each deposit to its account, on the
// reference's own shard, so that no reference credits two accounts. It sets the
// code of the deposits whose claim is refused.
func (s *Server) claimReferences(ctx context.Context, requests []router.Request, numberClaims map[int]router.Request, results []Result) *protocol.Error {
	var claims []router.Request
	var positions []int
	for index, request := range requests {
		if command := request.Message.(*wire.Command); command.Kind == wire.CommandDeposit {
			claims, positions = append(claims, s.buildClaim(command.Reference, request.Account)), append(positions, index)
		}
		if claim, exists := numberClaims[index]; exists {
			claims, positions = append(claims, claim), append(positions, index)
		}
	}
	replies, failure := s.callUntilFinal(ctx, claims)
	for index, reply := range replies {
		if refusal := reply.Decode(new(wire.Outcome)); refusal != nil {
			results[positions[index]].Code = refusal.Reason
		}
	}
	return failure
}

func (s *Server) handleBalances(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	subjects, failure := readItems(request, auth.ValidateSubject)
	if failure != nil {
		return nil, failure
	}
	requests := make([]router.Request, len(subjects))
	for index, subject := range subjects {
		requests[index] = s.buildRequest(subject, &protocol.GetBalance{})
	}
	replies, failure := s.callUntilFinal(request.Context(), requests)
	balances := make([]protocol.Balance, len(replies))
	for index := 0; failure == nil && index < len(replies); index++ {
		failure = replies[index].Decode(&balances[index])
	}
	return resultList[protocol.Balance]{balances}, failure
}

func (s *Server) handleAccount(request *http.Request, _ *writeLog) (any, *protocol.Error) {
	subject := request.PathValue("account")
	if err := auth.ValidateSubject(subject); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	read := s.buildRequest(subject, &wire.Command{Kind: wire.CommandGetAccount})
	replies, failure := s.callUntilFinal(request.Context(), []router.Request{read})
	var outcome wire.Outcome
	if failure == nil {
		failure = replies[0].Decode(&outcome)
	}
	if failure != nil {
		return nil, failure
	}
	account := Account{Account: subject, ID: read.Account, Shard: read.Shard}
	return account, protocol.ClassifyDecodeError(wire.TypeOutcome, codec.Decode(outcome.Payload, &account.AccountState))
}
