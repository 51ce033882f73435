package client

import (
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

func TestHandleListRotatesAndExpires(t *testing.T) {
	const spendWindow = 30 * time.Minute
	start := time.Now()
	handles := handleList{newHandleState(start)}
	first := handles.getCurrent().nonce
	for _, step := range []struct {
		minutes, nextMinutes time.Duration
		created              bool
		expired              []payword.Nonce
	}{{9, 10, false, nil}, {10, 20, true, nil}, {29, 30, true, nil}, {30, 39, false, []payword.Nonce{first}}} {
		created, expired := handles.rotate(spendWindow, start.Add(step.minutes*time.Minute))
		if created != step.created || !slices.Equal(expired, step.expired) {
			t.Fatalf("rotate at minute %d = (%t, %v), expected (%t, %v)", step.minutes, created, expired, step.created, step.expired)
		}
		testutil.RequireEqual(t, "deadline", handles.findDeadline(spendWindow).Sub(start), step.nextMinutes*time.Minute)
	}
	testutil.RequireEqual(t, "expired handle", handles.findHandle(first), nil)
}
