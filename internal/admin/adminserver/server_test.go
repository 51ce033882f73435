package adminserver

import (
	"log/slog"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestFailureAfterTheStartOfAWriteNeverDeniesItsEffect(t *testing.T) {
	for code, expected := range map[protocol.Code]protocol.Code{
		protocol.CodeUnavailable: protocol.CodeUnknown, protocol.CodeOverloaded: protocol.CodeUnknown, protocol.CodeConflict: protocol.CodeConflict,
	} {
		log := writeLog{logger: slog.New(slog.DiscardHandler)}
		testutil.RequireEqual(t, "code before the start", log.recordOutcome(protocol.NewError(code)).Reason, code)
		log.recordStart()
		testutil.RequireEqual(t, "code after the start", log.recordOutcome(protocol.NewError(code)).Reason, expected)
	}
}
