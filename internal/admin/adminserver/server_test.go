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
		audit := newAuditLog(&Options{Logger: slog.New(slog.DiscardHandler)})
		read, write := auditRecord{log: audit}, auditRecord{log: audit}
		testutil.RequireEqual(t, "code before the start", read.recordOutcome(protocol.NewError(code)).Reason, code)
		write.recordStart()
		testutil.RequireEqual(t, "code after the start", write.recordOutcome(protocol.NewError(code)).Reason, expected)
	}
}
