package client

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCauseOfFailedDialsIsReportedOnceAMinute(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var log bytes.Buffer
		var refusalCount atomic.Int32
		var isOversized atomic.Bool
		isOversized.Store(true)
		client := f.startClient("alice", func(config *Config) {
			config.Logger = slog.New(slog.NewTextHandler(&log, nil))
			config.Handlers.Refused = func(refusal *Error) {
				if refusal.Reason == protocol.CodeTooLarge {
					refusalCount.Add(1)
				}
			}
			config.Login = func(context.Context) (string, error) {
				if isOversized.Load() {
					return strings.Repeat("a", protocol.MaxLoginTokenSize+1), nil
				}
				return "alice", nil
			}
		})
		testutil.RequireEqual(t, "refusals at the first attempt", refusalCount.Load(), 1)
		advanceTime(failureLogInterval - time.Second)
		testutil.RequireEqual(t, "warnings in the first minute", strings.Count(log.String(), "login token has"), 1)
		isOversized.Store(false)
		advanceTime(10 * time.Minute)
		testutil.RequireEqual(t, "connections", client.Stats().Connections, 1)
		testutil.RequireEqual(t, "reports of the recovery", strings.Count(log.String(), "connected to a gateway"), 1)
	})
}
