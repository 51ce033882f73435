package admission

import (
	"net"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestDrainAcceptQueueWaitsAndAdmitsNoFurtherConnection(t *testing.T) {
	t.Parallel()
	listener := listenOnHost(t, "127.0.0.1")
	defer testutil.Must(net.Dial("tcp", listener.Addr().String())).Close()
	startTime := time.Now()
	DrainAcceptQueue(listener)
	if duration, expected := time.Since(startTime), maxAcceptQueuePollCount*acceptQueuePollInterval; duration < expected {
		t.Errorf("DrainAcceptQueue returned after %v with a waiting connection, expected at least %v", duration, expected)
	}
	testutil.RequireNoError(t, testutil.Must(listener.Accept()).Close())
	testutil.RequireNoError(t, FilterSYNs(listener, 1, nil))
	testutil.RequireEqual(t, "a SYN is accepted after another process has set its share", isSYNAccepted(listener), false)
}
