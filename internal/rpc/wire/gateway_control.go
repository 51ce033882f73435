package wire

import (
	"math"
	"strconv"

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
	// MethodReadAgreedTime takes an empty struct, and returns the time.Time on which a majority of the brokers agree.
	MethodReadAgreedTime = "ReadAgreedTime"
	// MethodReadStatement takes a StatementQuery, and returns the owner's view of a history.Statement.
	MethodReadStatement = "ReadStatement"
	// MethodReportDeliveries takes a list of delivery.Delivery.
	MethodReportDeliveries = "ReportDeliveries"
	// MethodReportPlayback takes a list of op.Playback.
	MethodReportPlayback = "ReportPlayback"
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

// DefaultDayCount is the span of a statement unless the caller sets another.
const DefaultDayCount = 90

// ParseDayCount parses the span of a statement in a request, which may be empty.
func ParseDayCount(text string) (int, *protocol.Error) {
	if text == "" {
		return DefaultDayCount, nil
	}
	count, err := strconv.ParseUint(text, 10, 16)
	if err != nil || count == 0 {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "days %q is not an integer between 1 and %d", text, math.MaxUint16)
	}
	return int(count), nil
}
