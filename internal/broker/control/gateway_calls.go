package control

import (
	"context"
	"strconv"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

// gatewayMethods holds the names of the control methods that gateways may call.
var gatewayMethods = map[string]bool{}

// defineGatewayMethod is defineControlMethod for a method that gateways may call.
func defineGatewayMethod[Argument, Result any](
	name string, handle func(context.Context, *Service, Argument) (Result, *protocol.Error),
) controlMethod[Argument, wire.ControlAnswer[Result]] {
	gatewayMethods[controlPrefix+name] = true
	return defineControlMethod(name, func(ctx context.Context, c *Service, argument Argument) (answer wire.ControlAnswer[Result]) {
		answer.Result, answer.Failure = handle(ctx, c, argument)
		return answer
	})
}

// maxViewerStatements bounds the statements that a broker builds for viewers at
// once, so that they cannot take its cores from payments.
const maxViewerStatements = 4

var viewerStatementSlots = make(chan struct{}, maxViewerStatements)

var _ = defineGatewayMethod(wire.MethodReadStatement, func(ctx context.Context, c *Service, query wire.StatementQuery) (*history.Statement, *protocol.Error) {
	if _, failure := wire.ParseDayCount(strconv.Itoa(query.DayCount)); failure != nil {
		return nil, failure
	}
	// The gateway asks another broker.
	if failure := c.time.checkTime(); failure != nil {
		return nil, failure
	}
	select {
	case viewerStatementSlots <- struct{}{}:
		defer func() { <-viewerStatementSlots }()
	case <-time.After(mtls.ControlDialTimeout):
		return nil, protocol.NewError(protocol.CodeOverloaded)
	}
	accountHistory, failure := c.history.ReadAccountHistory(ctx, query.Account)
	if failure != nil {
		return nil, failure
	}
	statement := accountHistory.BuildStatement(c.time.ReadClock(), query.DayCount)
	statement.RemoveInternalDetails()
	return statement, nil
})
