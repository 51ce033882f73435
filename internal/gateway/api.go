package gateway

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/readiness"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// defaultRetryAfterMillis is for a retryable refusal that names no delay. It exceeds an election.
const defaultRetryAfterMillis = 1000

// newPublicHandler returns the handler of the address that viewers reach.
func (s *Server) newPublicHandler() http.Handler {
	mux := http.NewServeMux()
	addRoute := func(method, path string, handle func(http.ResponseWriter, *http.Request) *protocol.Error) {
		mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			// No request carries ambient credentials, so any page may call the API.
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			// A page without a ticket takes the service's time from Date.
			writer.Header().Set("Access-Control-Expose-Headers", "Retry-After, Date, "+protocol.RepeatedHeader)
			writer.Header().Set("Date", s.clock.Now().UTC().Format(http.TimeFormat))
			closeAfterResponse(writer)
			switch {
			// net/http omits the body of the response to HEAD.
			case request.Method == method || request.Method == http.MethodHead && method == http.MethodGet:
				if refusal := handle(writer, request); refusal != nil {
					s.writeRefusal(writer, refusal)
				}
			case request.Method == http.MethodOptions:
				writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
				writer.Header().Set("Access-Control-Max-Age", "7200")
				writer.WriteHeader(http.StatusNoContent)
			default:
				writer.Header().Set("Allow", method)
				s.writeRefusal(writer, protocol.Errorf(protocol.CodeMalformed, "%s needs method %s, not %s", path, method, request.Method))
			}
		})
	}
	addRoute(http.MethodGet, protocol.ConnectPath, s.connections.ServeConnect)
	addRoute(http.MethodGet, protocol.DirectoryPath, s.serveDirectory)
	addRoute(http.MethodGet, readiness.StatePath, s.serveHostState)
	addRoute(http.MethodPost, registry.OrderPath, func(writer http.ResponseWriter, request *http.Request) *protocol.Error {
		s.hostState.ServeOrder(writer, request)
		return nil
	})
	addRoute(http.MethodGet, "/v1/account", s.serveAccount)
	addRoute(http.MethodGet, "/v1/statement", s.serveStatement)
	addRoute(http.MethodGet, "/v1/balance", newLedgerHandler[protocol.GetBalance, protocol.Balance](s))
	addRoute(http.MethodPost, "/v1/session", newLedgerHandler[protocol.StartSession, protocol.SessionStarted](s))
	addRoute(http.MethodPost, "/v1/open", newLedgerHandler[protocol.Open, protocol.Opened](s))
	addRoute(http.MethodPost, "/v1/redeem", newLedgerHandler[protocol.Redeem, protocol.Redeemed](s))
	addRoute(http.MethodPost, "/v1/spend", newLedgerHandler[protocol.Spend, protocol.Spent](s))
	addRoute(http.MethodGet, "/v1/entitlement", newLedgerHandler[protocol.GetEntitlement, protocol.EntitlementState](s))
	addRoute(http.MethodPost, "/v1/purchase", newLedgerHandler[protocol.Purchase, protocol.Purchased](s))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		closeAfterResponse(writer)
		s.writeRefusal(writer, protocol.Errorf(protocol.CodeNotFound, "path %q does not exist", request.URL.Path))
	})
	return mux
}

// messagePointer is the pointer to a message of type Body.
type messagePointer[Body any] interface {
	*Body
	protocol.Message
}

// newLedgerHandler serves the JSON form of one ledger request and its reply.
func newLedgerHandler[Request, Reply any, RequestPointer messagePointer[Request], ReplyPointer messagePointer[Reply]](
	s *Server,
) func(http.ResponseWriter, *http.Request) *protocol.Error {
	return func(writer http.ResponseWriter, request *http.Request) *protocol.Error {
		return s.serveLedgerRequest(writer, request, RequestPointer(new(Request)), ReplyPointer(new(Reply)))
	}
}

func (s *Server) serveLedgerRequest(writer http.ResponseWriter, request *http.Request, message, reply protocol.Message) *protocol.Error {
	verified, refusal := s.authenticateRequest(writer, request)
	if refusal != nil {
		return refusal
	}
	if refusal := decodeRequestBody(request, message); refusal != nil {
		return refusal
	}
	encoded := protocol.AppendMessage(nil, 0, message)
	s.metrics.Messages[message.Type()].Inc()
	s.hub.Lock()
	refusal = s.hub.Accounts.ChargeMessage(s.hub.Accounts.FindAccount(verified.Account), encoded)
	s.hub.Unlock()
	if refusal != nil {
		return refusal
	}
	shard, refusal := wire.RouteRequest(encoded, verified.Account, s.shardCount)
	if refusal == nil {
		var callCount int
		refusal = repeatUnknownCall(request.Context(), reply, func(ctx context.Context) *protocol.Error {
			callCount++
			if callCount > 1 {
				writer.Header().Set(protocol.RepeatedHeader, "true")
			}
			return s.router.Call(ctx, shard, verified.Account, message, reply)
		})
	}
	if refusal == nil {
		httpjson.WriteResponse(writer, reply, nil)
	}
	return refusal
}

// decodeRequestBody decodes the JSON body of request, if it has one, into message,
// and checks it against the limits of the binary encoding.
func decodeRequestBody(request *http.Request, message protocol.Message) *protocol.Error {
	if request.ContentLength != 0 {
		if refusal := httpjson.ReadBody(request, conn.MaxBodySize, message); refusal != nil {
			return refusal
		}
	}
	if redeem, isRedeem := message.(*protocol.Redeem); isRedeem && len(redeem.Redemptions) > 0 {
		redeem.Shard = redeem.Redemptions[0].Terms.Chain.PayeeShard
	}
	return protocol.ClassifyDecodeError(message.Type(), codec.Decode(codec.Append(nil, message), message))
}

// serveAccount returns what Welcome tells a WebSocket client.
func (s *Server) serveAccount(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	verified, refusal := s.authenticateRequest(writer, request)
	if refusal != nil {
		return refusal
	}
	metadata := s.router.Metadata()
	if metadata == nil {
		return hub.NewNoMetadataError()
	}
	s.hub.Lock()
	peersEnabled := s.hub.ArePeersEnabled(verified.Account)
	s.hub.Unlock()
	httpjson.WriteResponse(writer, struct {
		Account      payword.AccountID   `json:"account"`
		PeersEnabled bool                `json:"peers_enabled"`
		Parameters   protocol.Parameters `json:"parameters"`
	}{verified.Account, peersEnabled, metadata.Parameters}, nil)
	return nil
}

func (s *Server) serveDirectory(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	metadata := s.router.Metadata()
	if metadata == nil {
		return hub.NewNoMetadataError()
	}
	// A load balancer checks with HEAD or conn.HealthCheckQuery. Any other GET still names the other gateways.
	if (request.Method == http.MethodHead || request.URL.RawQuery == conn.HealthCheckQuery) && !s.readOwnState().IsReady {
		return protocol.Errorf(protocol.CodeUnavailable, "the gateway is not ready; /readyz at its admin address names the cause")
	}
	if request.Method == http.MethodHead && request.URL.Query().Has("backlog") && s.connections.IsBacklogged() {
		// 404 is the only status on which HAProxy sends a host no new viewers without marking it as down.
		writer.Header().Set("Retry-After", "2")
		writer.WriteHeader(http.StatusNotFound)
		return nil
	}
	directory := metadata.Directory
	directory.Version = protocol.Version
	writer.Header().Set("Cache-Control", "public, max-age=30, stale-if-error=86400")
	// A write fails only if the client has gone.
	if request.URL.Query().Get("format") == "binary" {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(codec.Append(nil, &directory))
	} else {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(directory)
	}
	return nil
}

func (s *Server) writeRefusal(writer http.ResponseWriter, refusal *protocol.Error) {
	s.metrics.CountRefusal(refusal.Reason)
	if status := httpjson.FindStatus(refusal.Reason); refusal.RetryAfterMillis == 0 && (status == http.StatusTooManyRequests || status >= http.StatusServiceUnavailable) {
		delayed := *refusal // Several requests may share a refusal.
		delayed.RetryAfterMillis, refusal = defaultRetryAfterMillis, &delayed
	}
	httpjson.WriteResponse(writer, nil, refusal)
}
