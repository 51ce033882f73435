package wire

import (
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ControlProtocol is the ALPN name of JSON-RPC calls to a broker, and ControlPrefix precedes their method names.
const (
	ControlProtocol = "chunkpay-control-1"
	ControlPrefix   = "Control."
)

// The methods of ControlProtocol that gateways may call. Any broker answers, with a ControlAnswer.
const (
	// MethodReadStatement takes a StatementQuery, and returns the owner's view of a history.Statement.
	MethodReadStatement = "ReadStatement"
	// MethodReportDeliveries takes a list of savings.Delivery.
	MethodReportDeliveries = "ReportDeliveries"
)

// StatementQuery is the argument of MethodReadStatement.
type StatementQuery struct {
	Account  payword.AccountID
	DayCount int
}

// ControlAnswer is the result of a method that can fail.
type ControlAnswer[Result any] struct {
	Result  Result
	Failure *protocol.Error
}
