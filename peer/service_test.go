package peer

import (
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// serviceRecorder keeps the connectedAt of each call of UseService.
type serviceRecorder struct {
	pipeTransport
	mutex sync.Mutex
	times []time.Time
}

func (r *serviceRecorder) UseService(_ []protocol.ICEServer, connectedAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.times = append(r.times, connectedAt)
}

func (r *serviceRecorder) waitForCall(t *testing.T, count int) (connectedAt time.Time) {
	testutil.WaitUntil(t, 5*time.Minute, "the transport receives a Welcome", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if len(r.times) >= count {
			connectedAt = r.times[count-1]
		}
		return len(r.times) >= count
	})
	return connectedAt
}

func TestTransportTellsANewConnectionFromARepeatedWelcome(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		transport := &serviceRecorder{pipeTransport: pipeTransport{swarm: s}}
		v := s.startViewer("alice", Config{Transports: []Transport{transport}})
		first := transport.waitForCall(t, 1)
		time.Sleep(time.Second)
		v.client.RenewLogin()
		testutil.RequireEqual(t, "connectedAt after a renewed login", transport.waitForCall(t, 2), first)
		v.client.Disconnect(time.Second)
		testutil.RequireEqual(t, "connectedAt advances with a new connection", transport.waitForCall(t, 3).After(first), true)
	})
}
