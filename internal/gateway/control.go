package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/api/idempotent"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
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

// callControlMethod calls broker at the address that the router uses, which follows a restore.
func (s *Server) callControlMethod(ctx context.Context, broker wire.BrokerAddress, method string, argument, answer any) error {
	return s.control.network.CallBroker(ctx, s.router.ResolveBroker(broker), method, argument, answer)
}

// callBroker calls method on the first broker that accepts a connection. listOrder returns the indexes of the brokers to try.
func callBroker[Result any](ctx context.Context, s *Server, listOrder func(brokerCount int) []int, method string, argument any) (result Result, _ *protocol.Error) {
	metadata := s.router.Metadata()
	if metadata == nil {
		return result, hub.NewNoMetadataError()
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	for _, index := range listOrder(len(metadata.Brokers)) {
		var answer wire.ControlAnswer[Result]
		err := s.callControlMethod(ctx, metadata.Brokers[index], method, argument, &answer)
		if errors.Is(err, mtls.ErrNotSent) {
			continue
		}
		if err != nil {
			return result, protocol.Errorf(protocol.CodeUnknown, "broker %d did not answer %s", metadata.Brokers[index].ID, method)
		}
		return answer.Result, answer.Failure
	}
	return result, protocol.Errorf(protocol.CodeUnavailable, "none of %d brokers is reachable for %s", len(metadata.Brokers), method)
}

// sendDeliveries tries the brokers in the order that all gateways use, so that one applies the quota of
// titles. After a failure it uses a random order once, since the first may be cut off from the others.
func (s *Server) sendDeliveries(ctx context.Context, deliveries []delivery.Delivery) *protocol.Error {
	listOrder := rand.New(rand.NewPCG(0, 0)).Perm
	if s.hub.GetDeliveries().HasLastSendFailed() {
		listOrder = rand.Perm
	}
	_, failure := callBroker[struct{}](ctx, s, listOrder, wire.MethodReportDeliveries, deliveries)
	return failure
}

func (s *Server) sendPlayback(ctx context.Context, rows []delivery.Playback) *protocol.Error {
	_, failure := callBroker[struct{}](ctx, s, rand.Perm, wire.MethodReportPlayback, rows)
	return failure
}

// sendReports passes the sums of the viewers' reports to the brokers until ctx ends.
func (s *Server) sendReports(ctx context.Context) {
	var senders sync.WaitGroup
	senders.Go(func() { s.hub.GetDeliveries().Run(ctx, s.sendDeliveries) })
	senders.Go(func() { s.hub.GetPlayback().Run(ctx, s.sendPlayback) })
	senders.Wait()
}

// serveStatement returns the statement of the viewer's own account.
func (s *Server) serveStatement(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	verified, refusal := s.authenticateRequest(writer, request)
	if refusal != nil {
		return refusal
	}
	dayCount, refusal := wire.ParseDayCount(request.URL.Query().Get("days"))
	if refusal != nil {
		return refusal
	}
	s.hub.Lock()
	refusal = s.hub.Accounts.Charge(s.hub.Accounts.FindAccount(verified.Account), budget.LedgerResource, min(statementCost, s.hub.Settings.LedgerRequests.Burst))
	s.hub.Unlock()
	if refusal != nil {
		return refusal
	}
	statement, refusal := idempotent.Do(request.Context(), statementRetries, func() (json.RawMessage, *protocol.Error) {
		return callBroker[json.RawMessage](request.Context(), s, rand.Perm, wire.MethodReadStatement, wire.StatementQuery{Account: verified.Account, DayCount: dayCount})
	})
	if refusal == nil {
		httpjson.WriteResponse(writer, statement, nil)
	} else if refusal.Reason == protocol.CodeUnknown {
		// A read has no effect.
		refusal.Reason = protocol.CodeUnavailable
	}
	return refusal
}
