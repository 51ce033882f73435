package idempotent_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/api/idempotent"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/protocol"
)

func TestDoRemembersAnUnknownOutcome(t *testing.T) {
	for last, expected := range map[protocol.Code]protocol.Code{protocol.CodeUnavailable: protocol.CodeUnknown, protocol.CodeConflict: protocol.CodeConflict} {
		code := protocol.CodeUnknown
		_, failure := idempotent.Do(t.Context(), retry.Policy{Timeout: retry.NoTimeout, MaxAttempts: 3}, func() (int, *protocol.Error) {
			defer func() { code = last }()
			return 0, protocol.NewError(code)
		})
		if failure.Reason != expected {
			t.Errorf("code after unknown and %v is %v, expected %v", last, failure.Reason, expected)
		}
	}
}
