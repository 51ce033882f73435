package peer

import (
	"context"
	"fmt"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

// A source or a sink belongs to one Peer, and so to one manifest. To change its title, a pair drains as
// it does at its end, which leaves no chunk in transit and no token owed. Both ends then keep the
// connection and the chains, and start a new source and a new sink on them in the next title.

// maxKeptSinks is the largest number of sinks that one Peer can have.
const maxKeptSinks = (1 + standbySinksPerSlot) * maxSinkSlots

// errKept is the cause of an orderly end that leaves the connection open.
var errKept = fmt.Errorf("%w in this title", errStopped)

// keptPairs bounds the kept pairs of a Connection. Its mutex is acquired after every other.
type keptPairs struct {
	mutex sync.Mutex
	// ctx is the parent of each kept pair's context, or nil.
	ctx       context.Context
	cancel    context.CancelFunc
	sinkCount int
}

// newContext returns the lifetime of one kept pair.
func (k *keptPairs) newContext() (context.Context, context.CancelFunc) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.ctx == nil {
		k.ctx, k.cancel = context.WithCancel(context.Background())
	}
	return context.WithTimeout(k.ctx, pairing.KeptTimeout)
}

// endAll ends the pairs that are kept now.
func (k *keptPairs) endAll() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.ctx != nil {
		k.cancel()
		k.ctx = nil
	}
}

// addSinks changes the number of kept sinks by count, unless it would exceed maxKeptSinks.
func (k *keptPairs) addSinks(count int) (isAdded bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if isAdded = k.sinkCount+count <= maxKeptSinks; isAdded {
		k.sinkCount += count
	}
	return isAdded
}

// pollUntil returns nil once condition holds, or the error of ctx.
func pollUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if err := sleep.For(ctx, pairing.KeptPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func writeMessage(conn Conn, message protocol.Message) error {
	return writeQueued(conn, protocol.AppendMessage(nil, 0, message))
}

// readExpected returns the next message of conn, which must have the type Expected.
func readExpected[Expected protocol.Message](conn Conn) (Expected, error) {
	message, err := peerwire.NewReader(conn).ReadMessage()
	expected, isExpected := message.(Expected)
	if err == nil && !isExpected {
		err = fmt.Errorf("%w: message type %d on a kept pair, expected %d", peerwire.ErrViolation, message.Type(), expected.Type())
	}
	return expected, err
}
