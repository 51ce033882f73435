package adminserver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/idempotent"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// slowLedger is a Router whose ledger applies one operation in each operationTime, in order of
// arrival. It echoes each message, and also spends time on those whose reply has timed out.
type slowLedger struct {
	Router
	Backend
	mutex         sync.Mutex
	operationTime time.Duration
	idleAt        time.Time
	callCount     int
}

func (*slowLedger) LookUpReferences(context.Context, []router.Request) *protocol.Error { return nil }

func (l *slowLedger) CallAll(_ context.Context, requests []router.Request) (replies []protocol.RawMessage) {
	const maxQueueDelay = time.Second
	l.mutex.Lock()
	l.callCount++
	delay := max(time.Until(l.idleAt), 0)
	for batch := range slices.Chunk(requests, 2048) {
		var failure protocol.Message
		if delay > maxQueueDelay {
			failure = protocol.NewError(protocol.CodeOverloaded)
		} else if delay += time.Duration(len(batch)) * l.operationTime; delay > router.DefaultTimeout {
			failure = protocol.NewError(protocol.CodeUnknown)
		}
		for _, request := range batch {
			replies = append(replies, protocol.AppendMessage(nil, 1, cmp.Or(failure, request.Message)))
		}
	}
	l.idleAt = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(min(delay, router.DefaultTimeout))
	return replies
}

// runImport sends six full requests at once, and repeats each for 30 s, as the admin client does.
func runImport(t *testing.T, server *Server) {
	requests := make([]router.Request, admin.MaxItemsPerRequest)
	for index := range requests {
		requests[index].Message = &protocol.Balance{Earned: int64(index)}
	}
	var callers sync.WaitGroup
	for range 6 {
		callers.Go(func() {
			replies, failure := idempotent.Do(t.Context(), retry.Policy{InitialDelay: time.Second / 5, MaxDelay: time.Second / 2, Timeout: 30 * time.Second},
				func() ([]protocol.RawMessage, *protocol.Error) { return server.callUntilFinal(t.Context(), requests) })
			if failure != nil {
				t.Errorf("callUntilFinal returned %v, expected replies", failure)
				return
			}
			for index := range requests {
				var reply protocol.Balance
				if refusal := replies[index].Decode(&reply); refusal != nil || reply.Earned != int64(index) {
					t.Errorf("reply %d is %v and belongs to request %d", index, refusal, reply.Earned)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestBulkRequestsCompleteOnASlowLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowOperationTime, fastOperationTime = 300 * time.Microsecond, 3 * time.Microsecond
		ledger := &slowLedger{operationTime: slowOperationTime}
		server, startTime := &Server{options: Options{Router: ledger, Backend: ledger}}, time.Now()
		runImport(t, server)
		if elapsed, limit := time.Since(startTime), 6*admin.MaxItemsPerRequest*slowOperationTime*3/2; elapsed > limit {
			t.Errorf("the import took %v, expected at most %v", elapsed, limit)
		}

		ledger.operationTime = fastOperationTime
		for range 5 {
			ledger.callCount = 0
			runImport(t, server)
		}
		testutil.RequireEqual(t, "calls of an import once the ledger is fast", ledger.callCount, 6)
	})
}
