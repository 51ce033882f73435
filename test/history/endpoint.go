package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// login is an account and its credentials.
type login struct {
	subject, token string
	id             payword.AccountID
}

// endpoint is one API of one process.
type endpoint interface {
	fmt.Stringer
	// send transmits o once, and stores the reply in attempt. It returns a
	// *protocol.Error for a refusal, and any other error for an unknown outcome.
	send(ctx context.Context, sender *login, o *Operation, attempt *Attempt) error
}

// exchange is a gateway request, and the value that receives its reply.
type exchange struct {
	method, path   string
	request, reply protocol.Message
}

func buildExchange(o *Operation) exchange {
	switch o.Kind {
	case KindSession:
		return exchange{http.MethodPost, "/v1/session", &protocol.StartSession{}, &protocol.SessionStarted{}}
	case KindOpen:
		return exchange{http.MethodPost, "/v1/open", o.Open, &protocol.Opened{}}
	case KindRetire:
		return exchange{request: o.Retire, reply: &protocol.HandlesRetired{}}
	case KindQuote:
		return exchange{http.MethodGet, "/v1/entitlement", &protocol.GetEntitlement{}, &protocol.EntitlementState{}}
	case KindSpend:
		if o.Quote != nil {
			purchase := o.Quote.BuildPurchase(o.Spend.Purpose, o.Spend.Amount)
			purchase.Session, purchase.Sequence = o.Spend.Session, o.Spend.Sequence
			return exchange{http.MethodPost, "/v1/purchase", &purchase, &protocol.Purchased{}}
		}
		return exchange{http.MethodPost, "/v1/spend", o.Spend, &protocol.Spent{}}
	case KindRedeem:
		return exchange{http.MethodPost, "/v1/redeem", o.Redeem, &protocol.Redeemed{}}
	default:
		return exchange{http.MethodGet, "/v1/balance", &protocol.GetBalance{}, &protocol.Balance{}}
	}
}

// storeReply copies the decoded reply to attempt.
func (e exchange) storeReply(o *Operation, attempt *Attempt) error {
	resultCount, expectedCount := 0, 0
	switch reply := e.reply.(type) {
	case *protocol.Balance:
		attempt.Balance = reply
	case *protocol.SessionStarted:
		attempt.Session, attempt.Balance = reply.Session, &reply.Balance
	case *protocol.EntitlementState:
		attempt.Quote, attempt.Balance = reply, &reply.Balance
	case *protocol.Spent:
		attempt.storeSpent(reply)
	case *protocol.Purchased:
		attempt.storeSpent((*protocol.Spent)(reply))
	case *protocol.Opened:
		attempt.Opened, attempt.Balance = reply.Results, &reply.Balance
		resultCount, expectedCount = len(reply.Results), len(o.Open.Chains)
	case *protocol.Redeemed:
		attempt.Redeemed = reply.Results
		resultCount, expectedCount = len(reply.Results), len(o.Redeem.Redemptions)
		// JSON omits a zero balance, and a reply that only refuses has none.
		if reply.HasBalance || reply.Balance != (protocol.Balance{}) {
			attempt.Balance = &reply.Balance
		}
	}
	if resultCount != expectedCount {
		return protocol.Errorf(protocol.CodeMalformed, "the reply has %d results, expected %d", resultCount, expectedCount)
	}
	return nil
}

func (a *Attempt) storeSpent(reply *protocol.Spent) {
	a.Balance, a.Quote = &reply.Balance, &protocol.EntitlementState{Entitlement: reply.Entitlement, ExpiresAt: reply.Entitlement.ExpiresAt}
}

// httpEndpoint is the HTTP and JSON API of a gateway.
type httpEndpoint struct {
	node   config.Node
	client *http.Client
}

func (e *httpEndpoint) String() string { return fmt.Sprintf("gateway-%d/http", e.node.ID) }

func (e *httpEndpoint) send(ctx context.Context, sender *login, o *Operation, attempt *Attempt) error {
	if o.Kind == KindStatement {
		attempt.Statement = new(Statement)
		return e.call(ctx, sender, http.MethodGet, "/v1/statement", nil, attempt.Statement)
	}
	exchange := buildExchange(o)
	var body any
	if o.changesBalance() {
		body = exchange.request
	}
	header, err := e.callWithHeader(ctx, sender, exchange.method, exchange.path, body, exchange.reply)
	if err != nil {
		return err
	}
	attempt.IsRepeated = header.Get(protocol.RepeatedHeader) == "true"
	return exchange.storeReply(o, attempt)
}

func (e *httpEndpoint) call(ctx context.Context, sender *login, method, path string, input, output any) error {
	_, err := e.callWithHeader(ctx, sender, method, path, input, output)
	return err
}

// callWithHeader also returns the header of a successful response.
func (e *httpEndpoint) callWithHeader(
	ctx context.Context, sender *login, method, path string, input, output any,
) (http.Header, error) {
	var body bytes.Buffer
	if input != nil {
		if err := json.NewEncoder(&body).Encode(input); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+e.node.Address+path, &body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+sender.token)
	response, err := e.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Header, json.Unmarshal(data, output)
	}
	var refusal protocol.Error
	if err := json.Unmarshal(data, &refusal); err != nil || refusal.Reason == protocol.CodeOK {
		return nil, protocol.Errorf(protocol.CodeMalformed, "the reply has status %d and no code: %s", response.StatusCode, data)
	}
	return nil, &refusal
}

// adminEndpoint is the admin API of one broker.
type adminEndpoint struct {
	node   config.Node
	client atomic.Pointer[adminclient.Client]
}

// replaceClient installs a client that knows only e.node and never retries, so
// that each call is one attempt.
func (e *adminEndpoint) replaceClient(settings config.Cluster) error {
	settings.Brokers = []config.Node{e.node}
	client, err := adminclient.New(&settings, "")
	if err == nil {
		client.RetryTimeout = 0
		e.client.Store(client)
	}
	return err
}

func (e *adminEndpoint) String() string { return fmt.Sprintf("broker-%d/admin", e.node.ID) }

func (e *adminEndpoint) send(ctx context.Context, sender *login, o *Operation, attempt *Attempt) (err error) {
	client := e.client.Load()
	if o.Kind == KindStatement {
		attempt.Statement, err = adminclient.Call[Statement](ctx, client, http.MethodGet, admin.PathAccounts+sender.subject+"/statement", nil)
		return err
	}
	if o.Deposit == nil {
		account, err := client.GetAccount(ctx, sender.subject)
		if err == nil {
			attempt.Balance = &account.Balance
		}
		return err
	}
	results, err := sendBillingWrite(ctx, client, o)
	if err != nil {
		return err
	}
	attempt.IsDuplicate, attempt.Amount, attempt.Pending = results[0].Duplicate, results[0].Amount, results[0].Pending
	if o.Kind == KindChargeback {
		attempt.Amount += attempt.Pending
	}
	return results[0].Err()
}
