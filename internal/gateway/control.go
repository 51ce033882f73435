package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/novellastream/chunkpay/internal/base/httpjson"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	controlTimeout = 5 * time.Second
	// statementCost is the number of ledger requests that a statement counts as.
	statementCost = 20
)

// statementRetries covers the restart of a broker and a change of leader.
var statementRetries = retry.Policy{InitialDelay: 50 * time.Millisecond, MaxDelay: 400 * time.Millisecond, Timeout: 3 * time.Second}

// controlClient makes the rare calls to brokers that do not belong in a batch.
type controlClient struct {
	cluster *config.Cluster
	network *mtls.Network
}

// callBroker calls method on the first broker that accepts a connection.
func callBroker[Result any](ctx context.Context, s *Server, method string, argument any) (result Result, _ *protocol.Error) {
	metadata := s.router.Metadata()
	if metadata == nil {
		return result, newNoMetadataError()
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	for _, index := range rand.Perm(len(metadata.Brokers)) {
		var answer wire.ControlAnswer[Result]
		err := s.control.network.CallBroker(ctx, router.ResolveBroker(s.control.cluster, metadata.Brokers[index]), method, argument, &answer)
		if errors.Is(err, mtls.ErrNotSent) {
			continue
		}
		if err != nil {
			return result, protocol.Errorf(protocol.CodeUnknown, "broker %d did not answer %s", metadata.Brokers[index].ID, method)
		}
		return answer.Result, answer.Failure
	}
	return result, protocol.Errorf(protocol.CodeUnavailable, "no broker is reachable")
}

func (s *Server) sendDeliveries(ctx context.Context, deliveries []op.Delivery) *protocol.Error {
	_, failure := callBroker[struct{}](ctx, s, wire.MethodReportDeliveries, deliveries)
	return failure
}

// serveStatement returns the statement of the viewer's own account.
func (s *Server) serveStatement(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	verified, refusal := s.authenticateRequest(writer, request)
	if refusal != nil {
		return refusal
	}
	dayCount, refusal := history.ParseDayCount(request.URL.Query().Get("days"))
	if refusal != nil {
		return refusal
	}
	s.hub.lock()
	refusal = s.hub.charge(s.hub.accounts.findAccount(verified.account), ledgerResource, min(statementCost, s.hub.settings.LedgerRequests.Burst))
	s.hub.unlock()
	if refusal != nil {
		return refusal
	}
	statement, refusal := retry.DoRequest(request.Context(), statementRetries, func() (json.RawMessage, *protocol.Error) {
		return callBroker[json.RawMessage](request.Context(), s, wire.MethodReadStatement, wire.StatementQuery{Account: verified.account, DayCount: dayCount})
	})
	if refusal == nil {
		httpjson.WriteResponse(writer, statement, nil)
	} else if refusal.Reason == protocol.CodeUnknown {
		// A read has no effect.
		refusal.Reason = protocol.CodeUnavailable
	}
	return refusal
}
