// Package idempotent repeats requests that the service applies at most once.
package idempotent

import (
	"context"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/protocol"
)

// Do is retry.Do for an idempotent request to the service, which it repeats while
// its failure is retryable. If it gives up after any attempt has ended as
// protocol.CodeUnknown, the failure has that code, since that attempt may have had an effect.
func Do[Result any](ctx context.Context, policy retry.Policy, attempt func() (Result, *protocol.Error)) (Result, *protocol.Error) {
	var failure *protocol.Error
	outcomeUnknown := false
	result, _ := retry.Do(ctx, policy, func() (result Result, _ error) {
		if result, failure = attempt(); failure == nil || !failure.Reason.Retryable() {
			return result, nil
		}
		outcomeUnknown = outcomeUnknown || failure.Reason == protocol.CodeUnknown
		return result, failure
	})
	if outcomeUnknown && failure != nil && failure.Reason.Retryable() {
		failure = protocol.Errorf(protocol.CodeUnknown, "%s", failure.Message)
	}
	return result, failure
}
