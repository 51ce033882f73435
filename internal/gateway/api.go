package gateway

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
)

// maxBodySize limits the JSON body of a request. It fits the largest Redeem.
const maxBodySize = 128 << 10

// newPublicHandler returns the handler of the address that viewers reach.
func (s *Server) newPublicHandler() http.Handler {
	mux := http.NewServeMux()
	addRoute := func(method, path string, handle func(http.ResponseWriter, *http.Request) *wire.Error) {
		mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			// No request carries ambient credentials, so any page may call the API.
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			writer.Header().Set("Cache-Control", "no-store")
			switch request.Method {
			case method:
				if refusal := handle(writer, request); refusal != nil {
					s.writeRefusal(writer, findStatus(refusal.Reason), refusal)
				}
			case http.MethodOptions:
				writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
				writer.Header().Set("Access-Control-Max-Age", "7200")
				writer.WriteHeader(http.StatusNoContent)
			default:
				writer.Header().Set("Allow", method)
				s.writeRefusal(writer, http.StatusMethodNotAllowed,
					wire.Errorf(wire.CodeMalformed, "%s needs method %s, not %s", path, method, request.Method))
			}
		})
	}
	addRoute(http.MethodGet, wire.ConnectPath, s.serveConnect)
	addRoute(http.MethodGet, wire.DirectoryPath, s.serveDirectory)
	addRoute(http.MethodGet, "/v1/account", s.serveAccount)
	addRoute(http.MethodGet, "/v1/balance", newLedgerHandler[wire.GetBalance, wire.Balance](s))
	addRoute(http.MethodPost, "/v1/session", newLedgerHandler[wire.StartSession, wire.SessionStarted](s))
	addRoute(http.MethodPost, "/v1/open", newLedgerHandler[wire.Open, wire.Opened](s))
	addRoute(http.MethodPost, "/v1/redeem", newLedgerHandler[wire.Redeem, wire.Redeemed](s))
	addRoute(http.MethodPost, "/v1/spend", newLedgerHandler[wire.Spend, wire.Spent](s))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		s.writeRefusal(writer, http.StatusNotFound, wire.Errorf(wire.CodeNotFound, "path %q does not exist", request.URL.Path))
	})
	return mux
}

// messagePointer is the pointer to a message of type Body.
type messagePointer[Body any] interface {
	*Body
	wire.Message
}

// newLedgerHandler serves the JSON form of one ledger request and its reply.
func newLedgerHandler[Request, Reply any, RequestPointer messagePointer[Request], ReplyPointer messagePointer[Reply]](
	s *Server,
) func(http.ResponseWriter, *http.Request) *wire.Error {
	return func(writer http.ResponseWriter, request *http.Request) *wire.Error {
		return s.serveLedgerRequest(writer, request, RequestPointer(new(Request)), ReplyPointer(new(Reply)))
	}
}

func (s *Server) serveLedgerRequest(writer http.ResponseWriter, request *http.Request, message, reply wire.Message) *wire.Error {
	verified, refusal := s.authenticateRequest(request)
	if refusal != nil {
		return refusal
	}
	if refusal := decodeRequestBody(http.MaxBytesReader(writer, request.Body, maxBodySize), message); refusal != nil {
		return refusal
	}
	encoded := wire.AppendMessage(nil, 0, message)
	s.metrics.messages[message.Type()].Inc()
	s.hub.lock()
	shard, refusal := s.hub.admitLedgerRequest(s.hub.accounts.findAccount(verified.account), encoded)
	s.hub.unlock()
	if refusal == nil {
		refusal = s.router.Call(request.Context(), shard, verified.account, message, reply)
	}
	if refusal == nil {
		writeJSON(writer, http.StatusOK, reply)
	}
	return refusal
}

func (s *Server) authenticateRequest(request *http.Request) (login, *wire.Error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return login{}, wire.Errorf(wire.CodeUnauthenticated, "header Authorization is missing or is not of the form \"Bearer TOKEN\"")
	}
	return s.hub.verifyLogin(token)
}

// decodeRequestBody decodes one JSON object, or an empty body, into message, and
// checks it against the limits of the binary encoding.
func decodeRequestBody(body io.Reader, message wire.Message) *wire.Error {
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(message)
	if err == nil {
		if _, err = decoder.Token(); err == nil {
			err = errors.New("more data follows the JSON object")
		}
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return wire.Errorf(wire.CodeTooLarge, "request body exceeds %d bytes", maxBodySize)
	}
	if !errors.Is(err, io.EOF) {
		return wire.Errorf(wire.CodeMalformed, "request body: %v", err)
	}
	if redeem, isRedeem := message.(*wire.Redeem); isRedeem && len(redeem.Redemptions) > 0 {
		redeem.Shard = redeem.Redemptions[0].Terms.Chain.PayeeShard
	}
	return wire.ClassifyDecodeError(message.Type(), codec.Decode(codec.Append(nil, message), message))
}

// serveAccount returns what Welcome tells a WebSocket client.
func (s *Server) serveAccount(writer http.ResponseWriter, request *http.Request) *wire.Error {
	verified, refusal := s.authenticateRequest(request)
	if refusal != nil {
		return refusal
	}
	metadata := s.router.Metadata()
	if metadata == nil {
		return newNoMetadataError()
	}
	writeJSON(writer, http.StatusOK, struct {
		Account      payword.AccountID `json:"account"`
		PeersEnabled bool              `json:"peers_enabled"`
		Parameters   wire.Parameters   `json:"parameters"`
	}{verified.account, metadata.PeersEnabled(verified.account), metadata.Parameters})
	return nil
}

func (s *Server) serveDirectory(writer http.ResponseWriter, request *http.Request) *wire.Error {
	metadata := s.router.Metadata()
	if metadata == nil {
		return newNoMetadataError()
	}
	directory := metadata.Directory
	directory.Version = wire.Version
	if directory.Widths == nil {
		directory.Widths = []wire.TitleWidth{}
	}
	writer.Header().Set("Cache-Control", "public, max-age=30, stale-if-error=86400")
	if request.URL.Query().Get("format") == "binary" {
		writer.Header().Set("Content-Type", "application/octet-stream")
		// An error means that the client has gone.
		_, _ = writer.Write(codec.Append(nil, &directory))
	} else {
		writeJSON(writer, http.StatusOK, directory)
	}
	return nil
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	// An error means that the client has gone.
	_ = json.NewEncoder(writer).Encode(value)
}

func (s *Server) writeRefusal(writer http.ResponseWriter, status int, refusal *wire.Error) {
	s.metrics.countRefusal(refusal.Reason)
	if refusal.RetryAfterMillis > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(int((refusal.RetryAfterMillis+999)/1000)))
	}
	if status == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(writer, status, refusal)
}

// findStatus returns the HTTP status of a refusal.
func findStatus(code wire.Code) int {
	switch code {
	case wire.CodeMalformed, wire.CodeInvalidArgument, wire.CodeUnsupportedVersion:
		return http.StatusBadRequest
	case wire.CodeUnauthenticated, wire.CodeLoginExpired:
		return http.StatusUnauthorized
	case wire.CodeForbidden, wire.CodeFrozen:
		return http.StatusForbidden
	case wire.CodeNotFound:
		return http.StatusNotFound
	case wire.CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case wire.CodeRateLimited:
		return http.StatusTooManyRequests
	case wire.CodeUnknown:
		return http.StatusGatewayTimeout
	}
	if code.Retryable() {
		return http.StatusServiceUnavailable
	}
	return http.StatusConflict
}
