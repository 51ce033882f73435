//go:build linux

package fleet_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// A proxy cannot repeat a POST that it has sent on an established connection. The test is not
// parallel, since its callers would delay those of other tests.
func TestStoppingHostAnswersEveryEstablishedConnection(t *testing.T) {
	const callerCount, stopCount = 8, 3
	p := startPool(t)
	for _, processCount := range []int{1, 2} {
		h := p.installHost(p.reserveAddress(), processCount)
		for range stopCount {
			p.launchHost(h)
			p.waitForReadiness(h)
			var callers sync.WaitGroup
			var responseCount atomic.Int64
			for range callerCount {
				callers.Go(func() {
					for ; t.Context().Err() == nil; responseCount.Add(1) {
						if err := sendPlainRequest(h.address); errors.Is(err, syscall.ECONNREFUSED) {
							return
						} else if err != nil {
							t.Errorf("with %d processes: %v", processCount, err)
							return
						}
					}
				})
			}
			testutil.WaitUntil(t, testTimeout, "the callers have responses", func() bool { return responseCount.Load() > 10*callerCount || t.Failed() })
			testutil.RequireNoError(t, h.stop())
			callers.Wait()
		}
	}
}

func sendPlainRequest(address string) error {
	// A stopping host waits at least 50 ms for a request, and at most 500 ms for its own processes.
	const maxSendTime, maxAcceptTime = 25 * time.Millisecond, 400 * time.Millisecond
	startTime := time.Now()
	connection, err := net.Dial("tcp", address)
	if errors.Is(err, syscall.ECONNRESET) {
		return nil // No request has been sent.
	} else if err != nil {
		return err
	}
	defer connection.Close()
	_, writeErr := io.WriteString(connection, "GET "+protocol.DirectoryPath+" HTTP/1.0\r\n\r\n")
	sendTime := time.Since(startTime)
	response, err := io.ReadAll(connection)
	if !strings.HasPrefix(string(response), "HTTP/1.0 200") && sendTime < maxSendTime && time.Since(startTime) < maxAcceptTime {
		return fmt.Errorf("the response is %.40q (%w), expected status 200", response, errors.Join(writeErr, err))
	}
	return nil
}
